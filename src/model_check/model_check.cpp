#include "model_check/model_check.h"

#include <algorithm>
#include <array>
#include <chrono>
#include <memory>
#include <utility>

#include "model_check/bound_checks.h"
#include "model_check/coarse_checks.h"
#include "model_check/determinism_checks.h"
#include "model_check/prediction.h"
#include "model_check/tile_checks.h"
#include "scheme/selection/method.h"
#include "scheme/selection/problem_completion.h"
#include "scheme/selection/scheme_description.h"

namespace parareal::model_check {
namespace {

constexpr double kSerialTimeBudgetS = 5;
constexpr int kMinDefaultSliceCount = 8;

class Checker {
 public:
  Checker(const PararealModel& model, const pb::Problem& problem, const InputValues& inputs,
          const Options& options)
      : model_(model),
        submitted_problem_(problem),
        problem_(problem),
        inputs_(inputs),
        options_(options) {}

  Result<Report> run_checks() {
    RETURN_IF_ERROR(recreate_instance());
    RETURN_IF_ERROR(complete_problem(*instance_, problem_));
    report_.model_name = model_.name;
    report_.model_version = model_.version;
    report_.value_count = instance_->get_info().value_count;
    report_.warnings = get_problem_warnings(problem_);
    RETURN_IF_ERROR(collect_samples());
    RETURN_IF_ERROR(instance_->check_results());
    instance_.reset();
    RETURN_IF_ERROR(check_processes());
    RETURN_IF_ERROR(recreate_instance());
    RETURN_IF_ERROR(check_solvers());
    check_record_steps();
    if (report_.is_passed() && problem_.max_tile_count() > 0) RETURN_IF_ERROR(check_gang());
    // Growth is meaningless for a solver that is not a function of its arguments.
    if (report_.is_passed()) RETURN_IF_ERROR(check_bounds());
    instance_.reset();
    if (report_.is_passed()) RETURN_IF_ERROR(check_trial_run());
    return report_;
  }

 private:
  Result<std::unique_ptr<ModelInstance>> create_instance() const {
    return ModelInstance::create(model_, submitted_problem_, inputs_);
  }

  Result<void> recreate_instance() {
    instance_.reset();
    auto instance = create_instance();
    RETURN_IF_ERROR(instance);
    instance_ = *std::move(instance);
    return {};
  }

  int select_slice_count(double slice_duration_s) const {
    const double default_count =
        std::max<double>(kMinDefaultSliceCount, kSerialTimeBudgetS / slice_duration_s);
    return static_cast<int>(std::min<double>(
        problem_.slice_count(), options_.slice_count ? *options_.slice_count : default_count));
  }

  // Keeps the first, the middle and the last of the leading slices.
  Result<void> collect_samples() {
    State state(report_.value_count);
    RETURN_IF_ERROR(instance_->write_initial_state(state));
    const auto start_time = std::chrono::steady_clock::now();
    for (int slice_index = 0; slice_index < slice_count_; ++slice_index) {
      const StepRange steps = get_step_range(problem_, slice_index);
      Result<State> output = solve_fine(*instance_, state, steps);
      RETURN_IF_ERROR(output);
      const std::chrono::duration<double> duration = std::chrono::steady_clock::now() - start_time;
      report_.slice_duration_s = duration.count() / (slice_index + 1);
      if (slice_index == 0) slice_count_ = select_slice_count(report_.slice_duration_s);
      if (slice_index == 0 || slice_index == slice_count_ / 2 || slice_index == slice_count_ - 1) {
        samples_.push_back({slice_index, steps, state, *output});
      }
      state = *std::move(output);
      RETURN_IF_ERROR(options_.on_progress("serial solve", slice_index + 1, slice_count_));
    }
    return {};
  }

  Result<void> check_processes() {
    int created_count = 0;
    const Result<Finding> finding = check_new_processes(
        problem_, samples_.front(), [&]() -> Result<std::unique_ptr<ModelInstance>> {
          RETURN_IF_ERROR(options_.on_progress("new processes", ++created_count, kNewProcessCount));
          return create_instance();
        });
    RETURN_IF_ERROR(finding);
    report_.findings.push_back(*finding);
    return {};
  }

  // The coarse solvers run first, so that any effect they have on the fine solver is detected.
  Result<void> check_solvers() {
    RETURN_IF_ERROR(options_.on_progress("checks", 0, 2));
    CoarseFinding coarse =
        check_coarse_solvers(*instance_, problem_, samples_, report_.slice_duration_s);
    for (const auto check : {check_repeatability, check_split_solves}) {
      Result<Finding> finding = check(*instance_, samples_);
      RETURN_IF_ERROR(finding);
      report_.findings.push_back(*std::move(finding));
    }
    report_.findings.push_back(std::move(coarse.finding));
    report_.coarse_solvers = std::move(coarse.solvers);
    return {};
  }

  void check_record_steps() {
    if (!instance_->has_record_steps()) return;
    const std::string& read = instance_->get_undeclared_read();
    report_.findings.push_back({"record_steps", read.empty() ? Verdict::kPassed : Verdict::kFailed,
                                read.empty() ? "each solve read only its declared records" : read});
  }

  Result<void> check_gang() {
    std::array<std::unique_ptr<ModelInstance>, kMaxCheckedTileCount> members;
    for (std::unique_ptr<ModelInstance>& member : members) {
      auto instance = create_instance();
      RETURN_IF_ERROR(instance);
      member = *std::move(instance);
    }
    report_.findings.push_back(check_tiles(*instance_, problem_, samples_, members));
    return {};
  }

  Result<void> check_bounds() {
    RETURN_IF_ERROR(options_.on_progress("checks", 1, 2));
    report_.findings.push_back(check_value_range(*instance_, problem_, samples_));
    const GrowthFinding growth = check_error_bounds(*instance_, problem_, samples_);
    report_.findings.push_back(growth.finding);
    report_.max_growth = growth.max_growth;
    return {};
  }

  // The trial run has fewer slices, which must not change its method.
  pb::Problem make_trial_problem() const {
    pb::Problem problem = submitted_problem_;
    if (problem.scheme_options().empty()) {
      problem.set_schedule(pb::SCHEDULE_THROUGHPUT);
      *problem.add_scheme_options() =
          make_text_parameter("method", get_method_name(get_method(problem_)));
    }
    return problem;
  }

  Result<void> check_trial_run() {
    const double step_duration_s =
        report_.slice_duration_s / static_cast<double>(samples_.front().steps.step_count) +
        options_.artificial_step_cost_s;
    const Result<Prediction> prediction = predict_performance(
        model_, make_trial_problem(), inputs_, slice_count_, step_duration_s,
        [&](int accepted_count) {
          return options_.on_progress("trial run", accepted_count, slice_count_);
        });
    if (!prediction && prediction.error().code != ErrorCode::kModelFailure)
      return prediction.error();
    if (prediction) report_.prediction = *prediction;
    report_.findings.push_back({"trial_run", prediction ? Verdict::kPassed : Verdict::kFailed,
                                prediction ? fmt::format("{} slices were accepted", slice_count_)
                                           : prediction.error().message});
    return {};
  }

  const PararealModel& model_;
  const pb::Problem& submitted_problem_;
  pb::Problem problem_;  // Complete.
  const InputValues& inputs_;
  const Options& options_;
  std::unique_ptr<ModelInstance> instance_;
  int slice_count_ = 1;
  std::vector<Sample> samples_;
  Report report_;
};

}  // namespace

Result<Report> check_model(const PararealModel& model, const pb::Problem& problem,
                           const InputValues& inputs, const Options& options) {
  return Checker(model, problem, inputs, options).run_checks();
}

}  // namespace parareal::model_check
