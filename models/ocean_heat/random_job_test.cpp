// Searches extreme jobs for a step whose true error exceeds its certificate. For a longer search,
// set RC_PARAMS="seed=2 max_success=5000".
#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include <algorithm>

#include "ocean_heat/ocean_heat.h"
#include "ocean_heat/test_problems.h"
#include "scheme/certificate/certificate_chain.h"
#include "scheme/model/model_instance.h"
#include "scheme/oracles/in_process_executor.h"
#include "scheme/oracles/serial.h"
#include "scheme/problem/problem.h"
#include "scheme/problem/state_algebra.h"
#include "scheme/selection/problem_completion.h"

namespace parareal::ocean_heat {
namespace {

class RandomJob {
 public:
  explicit RandomJob(uint64_t seed) : engine_(seed) {
    problem_.mutable_model()->set_name(get_model().name);
    draw_parameters();
    if (draw_boolean(0.3)) draw_input_fields();
    if (draw_boolean(0.3)) draw_continuation();
    draw_steps();
    draw_scheme();
    if (!problem_.scheme_options().empty() && draw_boolean(0.5)) {
      *problem_.add_scheme_options() =
          make_number_parameter("segment_slices", static_cast<double>(draw_count(7) + 1));
    }
  }

  pb::Problem& get_problem() { return problem_; }
  std::vector<std::span<const double>> get_inputs() const {
    return {inputs_.begin(), inputs_.end()};
  }

  // Shortens the time step until it is monotone, so that many jobs are near that limit.
  Result<std::unique_ptr<ModelInstance>> create_instance() {
    pb::ModelParameter& parameter = *problem_.mutable_model()->add_parameters();
    for (double dt_s = draw_logarithmic(1, 1e7);; dt_s *= 0.8) {
      parameter = make_number_parameter("dt_s", dt_s);
      auto instance = ModelInstance::create(get_model(), problem_, get_inputs());
      if (instance || instance.error().message.find("unstable") == std::string::npos) {
        return instance;
      }
    }
  }

 private:
  double draw_fraction() { return static_cast<double>(engine_() >> 11) * 0x1p-53; }
  bool draw_boolean(double probability) { return draw_fraction() < probability; }
  double draw_logarithmic(double minimum, double maximum) {
    return minimum * std::pow(maximum / minimum, draw_fraction());
  }
  int64_t draw_count(int64_t maximum) {
    return std::llround(draw_logarithmic(0.6, static_cast<double>(maximum)));
  }
  std::string draw_text(std::initializer_list<const char*> choices) {
    return std::data(choices)[engine_() % choices.size()];
  }

  void add_parameter(const pb::ModelParameter& parameter) {
    *problem_.mutable_model()->add_parameters() = parameter;
  }

  void draw_number_parameter(const std::string& key, double minimum, double maximum) {
    if (draw_boolean(0.5)) return;
    const double value = draw_logarithmic(minimum > 0 ? minimum : 1e-8 * maximum, maximum);
    add_parameter(make_number_parameter(key, draw_boolean(0.1) ? minimum : value));
  }

  void draw_parameters() {
    add_parameter(make_integers_parameter("grid", std::array{nx_, ny_, nz_}));
    draw_number_parameter("dx_m", 1, 1e7);
    draw_number_parameter("depth_m", 0.1, 1e5);
    draw_number_parameter("peak_current_m_s", 0, 20);
    draw_number_parameter("horizontal_diffusivity_m2_s", 0, 1e5);
    draw_number_parameter("vertical_diffusivity_m2_s", 0, 10);
    draw_number_parameter("restoring_time_days", 1e-3, 1e12);
    add_parameter(make_boolean_parameter("convection", draw_boolean(0.7)));
    add_parameter(make_boolean_parameter("weather", draw_boolean(0.5)));
    add_parameter(make_number_parameter("seed", static_cast<double>(draw_count(1000))));
  }

  void add_input(const std::string& name, const std::vector<int64_t>& shape, State values) {
    pb::ModelInput& input = *problem_.mutable_model()->add_inputs();
    input.set_name(name);
    input.mutable_shape()->Assign(shape.begin(), shape.end());
    *input.mutable_blob() = describe_blob(values);
    inputs_.push_back(std::move(values));
  }

  // Uneven steps within `range`.
  void draw_axis(const std::string& name, int64_t count, Interval range) {
    State values = draw_values(count, range, engine_());
    std::ranges::sort(values);
    add_input(name, {count}, std::move(values));
  }

  // Noise within `range`, with some values replaced by `special_value`.
  void draw_field(const std::string& name, const std::vector<int64_t>& shape, Interval range,
                  double special_value = std::nan("")) {
    int64_t count = 1;
    for (const int64_t extent : shape) count *= extent;
    State values = draw_values(count, range, engine_());
    std::ranges::replace_if(values, [&](double) { return draw_boolean(0.02); }, special_value);
    add_input(name, shape, std::move(values));
  }

  void draw_input_fields() {
    const double extent_degrees = draw_logarithmic(0.5, 180);
    draw_axis("longitude", nx_, {0, extent_degrees});
    draw_axis("latitude", ny_, {90 - extent_degrees, 90});
    draw_axis("depth", nz_, {0, 5000});
    const double speed_m_s = draw_logarithmic(0.01, 20);
    draw_field("bathymetry", {ny_, nx_}, {-500, 8000});
    draw_field("initial_temperature", {nz_, ny_, nx_}, {-100, 100});
    draw_field("eastward_velocity", {nz_, ny_, nx_}, {-speed_m_s, speed_m_s});
    draw_field("northward_velocity", {nz_, ny_, nx_}, {-speed_m_s, speed_m_s});
    if (draw_boolean(0.5)) draw_field("surface_temperature", {3, ny_, nx_}, {-100, 100});
  }

  void draw_continuation() {
    problem_.set_first_step_index(draw_count(1'000'000'000'000));
    const double magnitude = draw_boolean(0.2) ? 1e-310 : draw_logarithmic(1e-3, 1e6);
    draw_field(kInitialStateInputName, {nx_ * ny_ * nz_}, {-magnitude, magnitude}, -0.0);
  }

  void draw_steps() {
    problem_.set_slice_count(static_cast<int>(draw_count(40)) + 1);
    problem_.set_step_count(problem_.slice_count() * draw_count(400) + draw_count(9) - 1);
    // A step rounds by about 1e-13, so the third choice lies around the rounding floor.
    const std::array tolerances = {
        1e-3, draw_logarithmic(1e-9, 1e3),
        draw_logarithmic(1e-14, 1e-12) * static_cast<double>(problem_.step_count())};
    problem_.set_tolerance(draw_boolean(0.03) ? 0 : tolerances[engine_() % tolerances.size()]);
  }

  void draw_scheme() {
    if (draw_boolean(0.4)) problem_.set_schedule(pb::SCHEDULE_LATENCY);
    if (draw_boolean(0.15)) return;
    if (draw_boolean(0.3)) {
      *problem_.add_scheme_options() = make_text_parameter("method", "single-sweep");
      *problem_.add_scheme_options() = make_number_parameter("max_work_ratio", 100);
      *problem_.add_scheme_options() =
          make_number_parameter("window", static_cast<double>(draw_count(16)));
      return;
    }
    // Without a [scheme] table, most of these jobs are solved serially. This key has its default.
    *problem_.add_scheme_options() = make_text_parameter("method", "multilevel");
    if (draw_boolean(0.4)) return;
    const auto draw_option = [&](const pb::ModelParameter& option) {
      if (draw_boolean(0.5)) *problem_.add_scheme_options() = option;
    };
    problem_.mutable_scheme_options(0)->set_text(draw_text({"windowed", "textbook", "multilevel"}));
    draw_option(make_text_parameter(
        "coarse_solver", draw_text({"imex1", "red-black-short", "red-black", "multirate-middle"})));
    draw_option(make_number_parameter("window", static_cast<double>(draw_count(64))));
    draw_option(make_boolean_parameter("adaptive_window", false));
    draw_option(make_number_parameter("reuse_factor", draw_logarithmic(0.01, 100)));
    draw_option(make_number_parameter("upfront_budget", draw_boolean(0.5) ? 0 : 1));
  }

  std::mt19937_64 engine_;
  int64_t nx_ = draw_count(20);
  int64_t ny_ = draw_count(12);
  int64_t nz_ = draw_count(20);
  pb::Problem problem_;
  std::vector<State> inputs_;
};

void assert_success(const auto& result) {
  if (!result) RC_FAIL(result.error().message);
}

// Compares every step of the slice with `serial_state`, which it advances to the slice's end.
void check_trajectory(ModelInstance& model, StepRange steps, double error_bound, State& state,
                      State& serial_state) {
  for (int64_t offset = 0;; ++offset) {
    RC_ASSERT(compute_distance(state, serial_state) <= error_bound);
    RC_ASSERT(error_bound > 0 || get_bits(state) == get_bits(serial_state));
    RC_ASSERT(is_within_range(serial_state, model.get_value_range()));
    if (offset == steps.step_count) return;
    assert_success(model.advance_fine(state, steps.first_step_index + offset, 1));
    assert_success(model.advance_fine(serial_state, steps.first_step_index + offset, 1));
  }
}

RC_GTEST_PROP(RandomJobTest, EveryStepIsWithinItsBound, ()) {
  const uint64_t seed = *rc::gen::noShrink(rc::gen::resize(100, rc::gen::arbitrary<uint64_t>()));
  RandomJob job(seed);
  const auto model = job.create_instance();
  if (!model) RC_DISCARD(model.error().message);
  pb::Problem& problem = job.get_problem();
  assert_success(complete_problem(**model, problem));

  State serial_state = *solve_to_step(**model, problem, problem.first_step_index());
  CertificateChainChecker checker(problem, serial_state);
  const auto check_slice = [&](const pb::Certificate& certificate, std::span<const double> start,
                               std::span<const double> output) {
    State state(start.begin(), start.end());
    check_trajectory(**model, get_step_range(problem, certificate.slice_index()),
                     certificate.error_bound(), state, serial_state);
    RC_ASSERT(compute_digest(state) == certificate.output().digest());
    return checker.check_next(certificate, start, output);
  };
  const Result<InProcessRun> run =
      run_in_process(get_model(), problem, job.get_inputs(), {1, check_slice});
  assert_success(run);
  if (run->failure) RC_FAIL(run->failure->message());
  RC_ASSERT(std::ssize(run->certificates) == problem.slice_count());

  double task_work = 0;
  for (const auto& [task, result] : run->task_results) task_work += result.work();
  const double work_ratio = compute_work_ratio(problem, run->certificates);
  RC_ASSERT(task_work / static_cast<double>(problem.step_count()) <= work_ratio * (1 + 1e-9));
}

}  // namespace
}  // namespace parareal::ocean_heat
