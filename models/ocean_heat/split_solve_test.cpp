// Solves on gangs of threads, against the unsplit solve.
#include <gtest/gtest.h>

#include <functional>
#include <random>

#include "ocean_heat/coarse/imex_solver.h"
#include "ocean_heat/coarse/multirate_solver.h"
#include "ocean_heat/test_problems.h"
#include "scheme/oracles/thread_gang.h"
#include "scheme/tiling/tile.h"
#include "scheme/tiling/tile_layout.h"

namespace parareal::ocean_heat {
namespace {

using Tiles = std::vector<PararealTile>;
// Returns the cost in physics cell updates.
using TileSolve = std::function<int64_t(Integrator&, Gang&, std::span<double>)>;

constexpr int64_t kFirstStepIndex = 30000;
constexpr int64_t kFineStepCount = 37;

// From a halo depth of 1 to the largest, with and without overlap, and moving tiles.
constexpr std::array<GangHints, 7> kHints = {
    {{}, {1, 0.05, 0}, {1, 1e-6, 0}, {1, 0.005, 0}, {1, 1, 1e-9}, {1e-9, 1e-10, 0}, {1e-3, 1, 0}}};

int64_t advance_fine(Integrator& integrator, Gang& gang, std::span<double> state) {
  integrator.advance_fine(gang, state, kFirstStepIndex, kFineStepCount);
  return kFineStepCount * integrator.get_basin().grid.count_wet_cells();
}

int64_t advance_imex(Integrator& integrator, Gang& gang, std::span<double> state) {
  return ImexSolver(integrator).advance_tile(gang, state, kFirstStepIndex, 100);
}

int64_t advance_chain(Integrator& integrator, Gang& gang, std::span<double> state) {
  return MultirateSolver(integrator, get_chain_settings(integrator.get_basin()))
      .advance_tile(gang, state, kFirstStepIndex, 200);
}

// A deep level takes several Runge-Kutta steps per macro step.
int64_t advance_with_short_steps(Integrator& integrator, Gang& gang, std::span<double> state) {
  MultirateSettings settings = get_chain_settings(integrator.get_basin());
  settings.deep_levels.max_duration_s = 20 * integrator.get_basin().step_duration_s;
  settings.deep_levels.max_courant_number = 0.1;
  return MultirateSolver(integrator, settings).advance_tile(gang, state, kFirstStepIndex, 50);
}

// Cuts a random tile at a random index, `cut_count` times.
Tiles draw_tiles(const Grid& grid, int cut_count, uint64_t seed) {
  std::mt19937_64 engine(seed);
  Tiles tiles = {{{0, 0}, {grid.ny, grid.nx}}};
  for (int cut = 0; cut < cut_count; ++cut) {
    PararealTile& tile = tiles[engine() % tiles.size()];
    const int axis = static_cast<int>(engine() % 2);
    if (get_extent(tile, axis) == 1) continue;
    PararealTile other = tile;
    tile.end[axis] = other.begin[axis] =
        tile.begin[axis] + 1 + static_cast<int64_t>(engine() % (get_extent(tile, axis) - 1));
    tiles.push_back(other);
  }
  return tiles;
}

// Checks the bits and each member's cost. Members use different instruction sets. Returns the sums
// of their counters, with the reported work relative to the solve's.
ThreadGangCounters check_split_solve(const Basin& basin, const TileSolve& solve, const State& start,
                                     const Tiles& tiles, const GangHints& hints = {}) {
  const Grid& grid = basin.grid;
  Integrator unsplit_integrator(basin);
  Gang unsplit_gang(grid);
  State expected = start;
  const int64_t expected_cost = solve(unsplit_integrator, unsplit_gang, expected);

  PararealTiling tiling{};
  std::ranges::copy(std::array{grid.nz, grid.ny, grid.nx, 1}, tiling.shape);
  const std::vector<const Kernels*> kernels = list_supported_kernels();
  State state(start.size());
  const auto run_member = [&](TileGang& host) {
    Integrator integrator(basin, *kernels[host.get_interface().member_index % kernels.size()]);
    Gang gang(grid, &host.get_interface());
    State tile_state = extract_tile(tiling, host.get_tile(), start);
    EXPECT_EQ(solve(integrator, gang, tile_state), expected_cost);
    insert_tile(tiling, host.get_tile(), tile_state, state);
    return host.get_status();
  };
  const auto members = run_thread_gang(tiles, run_member, hints);
  if (!members) {
    ADD_FAILURE() << members.error().message;
    return {};
  }
  EXPECT_EQ(get_bits(state), get_bits(expected));
  ThreadGangCounters sums;
  for (const ThreadGangCounters& member : *members) {
    sums.reported_work += member.reported_work * static_cast<double>(grid.count_wet_cells()) /
                          static_cast<double>(expected_cost);
    sums.sent_message_count += member.sent_message_count;
    sums.sent_size_bytes += member.sent_size_bytes;
    sums.modeled_time_s += member.modeled_time_s;
  }
  return sums;
}

using SplitSolveTest = AllGridsTest;
INSTANTIATE_TEST_SUITE_P(Grids, SplitSolveTest, kTestGrids);

TEST_P(SplitSolveTest, FineAndImexSolversKeepBitsAndCostForAnyTilesAndHaloDepth) {
  const State start = draw_state(grid_, {0, 25}, 1);
  uint64_t seed = 0;
  for (const GangHints& hints : kHints) {
    for (const int cut_count : {2, 12}) {
      SCOPED_TRACE(++seed);
      for (const auto solve : {advance_fine, advance_imex}) {
        check_split_solve(problem_.basin, solve, start, draw_tiles(grid_, cut_count, seed), hints);
      }
    }
  }
}

TEST_P(SplitSolveTest, MultirateSolverKeepsBitsAndCostForAnyTiles) {
  // Convection deepens in the western third only, so some members repeat a macro step for others.
  State deepening = make_initial_state();
  grid_.visit_wet_cells([&](int x_index, int y_index, int level) {
    deepening[grid_.get_state_index(x_index, y_index, level)] =
        25 - (3 * x_index < grid_.nx ? 1e-6 : 0.05) * level;
  });
  uint64_t seed = 0;
  for (const State& start : {make_initial_state(), deepening, draw_state(grid_, {10, 11}, 1)}) {
    for (const auto solve : {advance_chain, advance_with_short_steps}) {
      SCOPED_TRACE(++seed);
      const ThreadGangCounters sums =
          check_split_solve(problem_.basin, solve, start, draw_tiles(grid_, 6, seed));
      // The cost is rounded up to a whole update.
      EXPECT_NEAR(sums.reported_work, 1, 0.1 / static_cast<double>(grid_.count_wet_cells()));
    }
  }
}

TEST(SplitRoughBasinTest, TilesOfOneColumnKeepBitsEvenOnLand) {
  const Problem problem = make_rough_problem();
  const Grid& grid = problem.basin.grid;
  ASSERT_EQ(std::ranges::min(grid.level_counts), 0);
  const Tiles tiles = draw_tiles(grid, 5000, 1);
  ASSERT_EQ(std::ssize(tiles), grid.get_column_count());
  for (const GangHints& hints : {kHints[0], kHints[1]}) {
    for (const auto solve : {advance_fine, advance_imex, advance_chain}) {
      check_split_solve(problem.basin, solve, draw_state(grid, {0, 25}, 2), tiles, hints);
    }
  }
}

class TwoTileTest : public testing::Test {
 protected:
  double count_row_cells(int y_index) const {
    int cell_count = 0;
    for (int x_index = 0; x_index < grid_.nx; ++x_index) {
      cell_count += grid_.get_level_count(x_index, y_index);
    }
    return cell_count;
  }

  const Problem problem_ = *make_problem({.grid = {24, 80, 6}});
  const Grid& grid_ = problem_.basin.grid;
  const State start_ = draw_state(grid_, {0, 25}, 3);
  const Tiles tiles_ = {{{0, 0}, {40, 24}}, {{40, 0}, {80, 24}}};
};

TEST_F(TwoTileTest, WithoutHintsEachStepSendsOneRowOfWetCellsAndRepeatsNoWork) {
  const ThreadGangCounters sums = check_split_solve(problem_.basin, advance_fine, start_, tiles_);
  EXPECT_EQ(sums.sent_message_count, 2 * kFineStepCount);
  EXPECT_EQ(sums.sent_size_bytes, 8 * kFineStepCount * (count_row_cells(39) + count_row_cells(40)));
  EXPECT_NEAR(sums.reported_work, 1, 1e-12);
  EXPECT_NEAR(check_split_solve(problem_.basin, advance_imex, start_, tiles_).reported_work, 1,
              1e-4);
}

TEST_F(TwoTileTest, SlowNetworkGetsDeepHaloWhoseRedundantCellsAreReported) {
  const ThreadGangCounters sums =
      check_split_solve(problem_.basin, advance_fine, start_, tiles_, kHints.back());
  EXPECT_EQ(sums.sent_message_count, 4);
  double redundant_count = 0;
  for (const int depth : {kMaxHaloDepth, int{kFineStepCount} - kMaxHaloDepth}) {
    for (int distance = 1; distance < depth; ++distance) {
      redundant_count +=
          (depth - distance) * (count_row_cells(39 + distance) + count_row_cells(40 - distance));
    }
  }
  EXPECT_NEAR(sums.reported_work,
              1 + redundant_count / static_cast<double>(kFineStepCount * grid_.count_wet_cells()),
              1e-12);
}

class FailingChannel final : public GangChannel {
 public:
  Result<void> send(int, MessageStream, std::span<const std::byte>) override { return {}; }
  Result<void> receive(int, MessageStream, std::span<std::byte>) override {
    return make_error(ErrorCode::kUnavailable, "the peer is lost");
  }
  Result<void> report_work(double) override { return {}; }
};

TEST(MovingTilesTest, CostlyTilesShareMessagesAmongStepsAndHideTheirLatency) {
  const Problem problem = *make_problem({.grid = {150, 150, 2}});
  const Grid& grid = problem.basin.grid;
  const std::vector<double> column_costs(grid.level_counts.begin(), grid.level_counts.end());
  const Tiles tiles =
      compute_tile_layout({{grid.nz, grid.ny, grid.nx, 1}, {}, {}, column_costs.data(), {}},
                          std::vector(9, 1.0))
          .tiles;
  const State start = draw_state(grid, {0, 25}, 4);
  const ThreadGangCounters fixed = check_split_solve(problem.basin, advance_fine, start, tiles);
  // A message takes as long as a step of a tile.
  const ThreadGangCounters moving =
      check_split_solve(problem.basin, advance_fine, start, tiles, {9, 1, 0});
  EXPECT_NEAR(moving.reported_work, 1, 1e-12);
  EXPECT_LT(moving.sent_message_count, fixed.sent_message_count / 5);
  EXPECT_LT(moving.sent_size_bytes, 1.1 * fixed.sent_size_bytes);
  EXPECT_LT(moving.modeled_time_s / 9, 1.1 * kFineStepCount);
}

// These tiles move by 4 columns, like those of a full-size run. Those of kTestGrids are too small.
TEST(MovingTilesTest, LongLegsKeepTheMultirateSolversBitsAndCost) {
  const Problem problem = *make_problem({.grid = {72, 66, 8}, .weather = true});
  const Tiles tiles = {
      {{0, 0}, {31, 40}}, {{0, 40}, {31, 72}}, {{31, 0}, {66, 37}}, {{31, 37}, {66, 72}}};
  State start(problem.basin.grid.get_cell_count());
  problem.write_initial_state(start);
  for (const auto solve : {advance_chain, advance_with_short_steps})
    check_split_solve(problem.basin, solve, start, tiles);
}

TEST_F(TwoTileTest, AbandonedSolveReturnsAndLeavesSolverUsable) {
  Integrator integrator(problem_.basin);
  const State expected = solve_fine(integrator, start_, 0, 9);
  for (const auto solve : {advance_fine, advance_imex, advance_chain}) {
    FailingChannel channel;
    TileGang host(channel, tiles_, 0);
    Gang gang(grid_, &host.get_interface());
    State tile_state(start_.size() / 2, std::nan(""));
    solve(integrator, gang, tile_state);
    EXPECT_TRUE(gang.is_abandoned());
    EXPECT_EQ(get_bits(solve_fine(integrator, start_, 0, 9)), get_bits(expected));
  }
}

}  // namespace
}  // namespace parareal::ocean_heat
