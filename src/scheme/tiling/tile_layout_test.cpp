#include "scheme/tiling/tile_layout.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <cmath>
#include <numeric>
#include <random>

#include "scheme/tiling/tile.h"

namespace parareal {
namespace {

constexpr int kBasinSize = 200;

// The wet levels of a basin with a coast, a shelf and a ridge.
std::vector<double> make_basin_costs() {
  std::vector<double> costs;
  for (int y = 0; y < kBasinSize; ++y) {
    for (int x = 0; x < kBasinSize; ++x) {
      const double coast_distance = 105 - std::hypot(x - 100, y - 90) + 8 * std::sin(0.1 * y);
      costs.push_back(std::floor(std::clamp(2 * coast_distance, 0.0, 42 + 8 * std::sin(0.07 * x))));
    }
  }
  return costs;
}

std::vector<double> draw_speeds(int member_count, double spread, std::mt19937& generator) {
  std::vector<double> speeds(member_count);
  for (double& speed : speeds) speed = std::uniform_real_distribution(1.0, spread)(generator);
  return speeds;
}

TEST(TileLayoutTest, TilesPartitionColumnsWithinLimits) {
  std::mt19937 generator(1);
  const auto draw = [&](int low, int high) {
    return std::uniform_int_distribution(low, high)(generator);
  };
  for (int case_index = 0; case_index < 200; ++case_index) {
    SCOPED_TRACE(case_index);
    PararealTiling tiling{{2, draw(1, 30), draw(1, 30), 3},
                          {draw(0, 6), draw(0, 6)},
                          {draw(0, 4), draw(0, 4)},
                          nullptr,
                          {}};
    std::vector<double> costs(tiling.shape[1] * tiling.shape[2]);
    for (double& cost : costs) cost = draw(0, 9) == 0 ? draw(0, 50) : 0;
    if (draw(0, 1) == 0) tiling.column_costs = costs.data();
    const int member_count = draw(1, 60);
    std::vector<int> node_indexes(case_index % 2 == 0 ? 0 : member_count);
    for (int node_index = 0; int& index : node_indexes) index = node_index += draw(0, 3) / 3;
    const TileLayout layout =
        compute_tile_layout(tiling, draw_speeds(member_count, 20, generator), node_indexes);
    ASSERT_EQ(layout.tiles.size(), std::min(member_count, get_max_tile_count(tiling)));

    std::vector<double> state(6 * costs.size());
    std::iota(state.begin(), state.end(), 1);
    std::vector<double> gathered_state(state.size());
    int64_t column_count = 0;
    for (const PararealTile& tile : layout.tiles) {
      for (const int axis : {0, 1}) {
        ASSERT_GE(get_extent(tile, axis),
                  std::clamp<int64_t>(tiling.min_tile_size[axis], 1, tiling.shape[axis + 1]));
        ASSERT_EQ(tile.begin[axis] % std::max<int64_t>(1, tiling.alignment[axis]), 0);
      }
      insert_tile(tiling, tile, extract_tile(tiling, tile, state), gathered_state);
      column_count += get_column_count(tile);
    }
    ASSERT_EQ(gathered_state, state);
    ASSERT_EQ(column_count, costs.size());
    ASSERT_NEAR(std::reduce(layout.cost_shares.begin(), layout.cost_shares.end()), 1, 1e-9);
  }
}

TEST(TileLayoutTest, TilesAreBalancedAndCompact) {
  const std::vector<double> costs = make_basin_costs();
  const PararealTiling tiling{{50, kBasinSize, kBasinSize, 1}, {}, {}, costs.data(), {}};
  std::mt19937 generator(2);
  for (const auto& [member_count, load_limit] :
       {std::pair(3, 1.01), {4, 1.015}, {16, 1.015}, {61, 1.025}, {200, 1.04}, {512, 1.06}}) {
    for (const double spread : {1.0, 2.0}) {
      const std::vector<double> speeds = draw_speeds(member_count, spread, generator);
      const double speed_sum = std::reduce(speeds.begin(), speeds.end());
      const TileLayout layout = compute_tile_layout(tiling, speeds);
      double max_load = 0;
      double perimeter_ratio_sum = 0;  // Each relative to a square of the same area.
      for (int index = 0; index < member_count; ++index) {
        const PararealTile& tile = layout.tiles[index];
        max_load = std::max(max_load, layout.cost_shares[index] * speed_sum / speeds[index]);
        perimeter_ratio_sum += static_cast<double>(get_extent(tile, 0) + get_extent(tile, 1)) /
                               (2 * std::sqrt(get_column_count(tile)));
      }
      EXPECT_LE(max_load, load_limit) << member_count << " members";
      EXPECT_LE(perimeter_ratio_sum / member_count, 1.15) << member_count << " members";
    }
  }
}

// The length of the boundaries between tiles on different nodes.
int64_t count_remote_edges(const TileLayout& layout, std::span<const int> node_indexes) {
  int64_t edge_count = 0;
  for (size_t index = 0; index < layout.tiles.size(); ++index) {
    for (size_t peer_index = 0; peer_index < index; ++peer_index) {
      if (node_indexes[index] == node_indexes[peer_index]) continue;
      for (const int axis : {0, 1}) {
        const PararealTile halo = intersect_tiles(expand_tile(layout.tiles[index], axis, 1 - axis),
                                                  layout.tiles[peer_index]);
        if (!is_tile_empty(halo)) edge_count += get_column_count(halo);
      }
    }
  }
  return edge_count;
}

TEST(TileLayoutTest, NodesWithSeveralMembersShareShortBoundaries) {
  const std::vector<double> costs = make_basin_costs();
  const PararealTiling tiling{{50, kBasinSize, kBasinSize, 1}, {}, {}, costs.data(), {}};
  std::mt19937 generator(3);
  for (const auto& [member_counts, max_edge_count] : {std::pair(std::vector{8, 5}, 200),
                                                      {{3, 8}, 200},
                                                      {{2, 8, 3}, 400},
                                                      {{8, 1, 4}, 330},
                                                      {{8, 8, 8, 8}, 400},
                                                      {{5, 8, 8, 8, 8, 8, 8, 8, 3}, 900}}) {
    std::vector<int> node_indexes;
    for (int node_index = 0; const int count : member_counts)
      node_indexes.insert(node_indexes.end(), count, node_index++);
    const std::vector<double> speeds = draw_speeds(std::ssize(node_indexes), 1.2, generator);
    const TileLayout layout = compute_tile_layout(tiling, speeds, node_indexes);
    SCOPED_TRACE(testing::PrintToString(member_counts));
    EXPECT_LE(count_remote_edges(layout, node_indexes), max_edge_count);
    for (size_t index = 0; index < speeds.size(); ++index) {
      EXPECT_LE(
          layout.cost_shares[index] * std::reduce(speeds.begin(), speeds.end()) / speeds[index],
          1.03);
    }
  }
}

}  // namespace
}  // namespace parareal
