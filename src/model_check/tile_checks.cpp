#include "model_check/tile_checks.h"

#include <fmt/ranges.h>

#include <array>

#include "scheme/oracles/thread_gang.h"
#include "scheme/tiling/tile_layout.h"
#include "scheme/tiling/tile_task_execution.h"

namespace parareal::model_check {
namespace {

// Allows for rounding, and for cell counts that are estimated.
constexpr double kMinReportedWorkFraction = 0.99;

struct Split {
  std::vector<PararealTile> tiles;
  GangHints hints;
};

// The hints lead a model that adapts its halo depth to a shallow and to a deep one.
std::array<Split, 3> make_splits(const PararealTiling& tiling) {
  const std::array<double, kMaxCheckedTileCount> speeds{9, 1, 40, 17, 0.1, 25};
  const auto make_tiles = [&](size_t count) {
    return compute_tile_layout(tiling, std::span(speeds).first(count)).tiles;
  };
  return {Split{make_tiles(kMaxCheckedTileCount), {1, 1, 1e-9}}, Split{make_tiles(4), {}},
          Split{make_tiles(1), {1, 1e-3, 1e-9}}};
}

std::string format_tiles(std::span<const PararealTile> tiles) {
  std::vector<std::string> texts;
  for (const auto& [begin, end] : tiles) {
    texts.push_back(fmt::format("[{}:{}, {}:{}]", begin[0], end[0], begin[1], end[1]));
  }
  return fmt::to_string(fmt::join(texts, " "));
}

Result<void> compare_outputs(const Result<ThreadGangOutput>& split, const TaskOutput& expected) {
  RETURN_IF_ERROR(split);
  const State& state = split->output.arrays.front();
  if (!is_bitwise_equal(state, expected.arrays.front())) {
    return make_error(ErrorCode::kModelFailure,
                      "the output differs from the unsplit one by {:.3g}; each value must come "
                      "from the same operations in the same order",
                      compute_distance(state, expected.arrays.front()));
  }
  const double work = expected.result.work();
  if (split->output.result.work() != work) {
    return make_error(ErrorCode::kModelFailure, "work={}; expected the unsplit solve's {}",
                      split->output.result.work(), work);
  }
  double reported_work = 0;
  for (const ThreadGangCounters& member : split->members) reported_work += member.reported_work;
  if (reported_work >= kMinReportedWorkFraction * work) return {};
  return make_error(ErrorCode::kModelFailure,
                    "the calls of report_work add up to {:.6g}; expected at least work={:.6g}",
                    reported_work, work);
}

}  // namespace

Finding check_tiles(ModelInstance& model, const pb::Problem& problem,
                    std::span<const Sample> samples,
                    std::span<const std::unique_ptr<ModelInstance>> members) {
  constexpr const char* kName = "tiles";
  const PararealTiling& tiling = model.get_info().tiling;
  const std::array splits = make_splits(tiling);
  for (int split_index = 0; split_index < std::ssize(splits); ++split_index) {
    const auto& [tiles, hints] = splits[split_index];
    const Sample& sample = samples[samples.size() - 1 - split_index % samples.size()];
    std::vector tasks{make_chain_task(pb::TASK_KIND_FINE, sample.slice_index, {}, 0)};
    for (const int solver_index : problem.split_solver_indexes()) {
      if (tiles.size() == 1) break;
      tasks.push_back(make_chain_task(pb::TASK_KIND_COARSE, sample.slice_index, {}, solver_index));
    }
    for (const pb::Task& task : tasks) {
      const std::span<const double> inputs[] = {sample.start_state};
      const TaskOutput expected = execute_task(model, problem, task, inputs);
      if (expected.arrays.empty()) return {kName, Verdict::kFailed, expected.result.failure()};
      const auto solve_tile = [&](TileGang& gang, std::span<double> tile_state) {
        ModelInstance& member = *members[gang.get_interface().member_index];
        return execute_tile_task(member, problem, task, gang, tile_state);
      };
      const Result<void> status = compare_outputs(
          solve_tiles_on_threads(tiling, inputs[0], tiles, solve_tile, hints), expected);
      if (status) continue;
      const bool is_fine = task.kind() == pb::TASK_KIND_FINE;
      return {kName, Verdict::kFailed,
              fmt::format("slice {} with solver_index={} on the tiles {}: {}", sample.slice_index,
                          is_fine ? PARAREAL_FINE_SOLVER_INDEX : task.solver_index(),
                          format_tiles(tiles), status.error().message)};
    }
  }
  return {kName, Verdict::kPassed,
          fmt::format("the fine solver and {} coarse solvers keep their bits on uneven tiles",
                      problem.split_solver_indexes_size())};
}

}  // namespace parareal::model_check
