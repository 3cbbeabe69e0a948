// Measures what the host process adds to each step of the tiled plug-in "uneven", which exchanges a
// halo and reports its work at every step. The same library runs alternately in this process and in
// sandboxes, on a gang of four threads.
#include <dlfcn.h>

#include <algorithm>

#include "common/steady_time.h"
#include "scheme/oracles/thread_gang.h"
#include "worker/testing/test_models.h"

namespace parareal {
namespace {

constexpr int kTileSize = 100;
constexpr int kLevelCount = 4;
constexpr int kStepCount = 50;
constexpr int kTrialCount = 15;

double measure_step_time_ms(const PararealModel& model, int step_cost_us) {
  pb::Problem problem;
  problem.set_step_count(kStepCount);
  problem.set_slice_count(1);
  pb::ModelSpecification& specification = *problem.mutable_model();
  specification.set_name(model.name);
  *specification.add_parameters() = make_number_parameter("grid_size", 2 * kTileSize);
  *specification.add_parameters() = make_number_parameter("level_count", kLevelCount);
  *specification.add_parameters() = make_number_parameter("step_us", step_cost_us);
  std::vector<PararealTile> tiles;
  for (const int y : {0, kTileSize}) {
    for (const int x : {0, kTileSize}) tiles.push_back({{y, x}, {y + kTileSize, x + kTileSize}});
  }
  double duration_s = 0;
  const auto outcome = run_thread_gang(tiles, [&](TileGang& gang) -> Result<void> {
    const auto instance = *ModelInstance::create(model, problem, {});
    std::vector<double> state(kLevelCount * kTileSize * kTileSize);
    for (const int step_count : {3, kStepCount}) {  // The first call waits for all members.
      const double start_time_s = get_steady_time_s();
      RETURN_IF_ERROR(instance->advance_tile(gang.get_interface(), PARAREAL_FINE_SOLVER_INDEX,
                                             state, 0, step_count));
      if (gang.get_interface().member_index == 0) duration_s = get_steady_time_s() - start_time_s;
    }
    return {};
  });
  CHECK(outcome, "the gang failed: {}", outcome.error().message);
  return 1000 * duration_s / kStepCount;
}

void compare_step_times(const PararealModel& loaded_model, const PararealModel& hosted_model,
                        int step_cost_us) {
  std::vector<double> loaded_times;
  std::vector<double> hosted_times;
  for (int trial_index = 0; trial_index < kTrialCount; ++trial_index) {
    loaded_times.push_back(measure_step_time_ms(loaded_model, step_cost_us));
    hosted_times.push_back(measure_step_time_ms(hosted_model, step_cost_us));
  }
  std::ranges::sort(loaded_times);
  std::ranges::sort(hosted_times);
  const auto format_times = [](const std::vector<double>& times) {
    return fmt::format("{:.3f} ({:.3f} to {:.3f})", times[kTrialCount / 2], times.front(),
                       times.back());
  };
  fmt::print("step_cost_us={} in_process_ms={} hosted_ms={} loss_percent={:.1f}\n", step_cost_us,
             format_times(loaded_times), format_times(hosted_times),
             100 * (hosted_times[kTrialCount / 2] / loaded_times[kTrialCount / 2] - 1));
}

}  // namespace
}  // namespace parareal

int main() {
  using namespace parareal;
  void* symbol = dlsym(dlopen(UNEVEN_PATH, RTLD_NOW), "parareal_get_model");
  CHECK(symbol != nullptr, "cannot load {}", UNEVEN_PATH);
  const PararealModel* hosted_model = *load_bundled_model(
      bundle_test_model(UNEVEN_PATH), make_test_worker_command().bundle_cache_directory,
      pb::ISOLATION_NAMESPACE);
  for (const int step_cost_us : {0, 20'000, 80'000}) {
    compare_step_times(*reinterpret_cast<decltype(&parareal_get_model)>(symbol)(), *hosted_model,
                       step_cost_us);
  }
}
