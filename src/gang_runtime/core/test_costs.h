// A square grid whose true costs differ from the declared ones, for tests.
#pragma once

#include <functional>
#include <numeric>
#include <vector>

#include "protocol/core/gang_environment.h"
#include "scheme/tiling/tile_layout.h"

namespace parareal {

inline PararealTiling make_square_tiling(int64_t size) {
  PararealTiling tiling{};
  tiling.shape[0] = tiling.shape[3] = 1;
  tiling.shape[1] = tiling.shape[2] = size;
  return tiling;
}

// `get_cost` takes y and x in [0, 1).
inline CostTable make_cost_table(int64_t size,
                                 const std::function<double(double, double)>& get_cost) {
  std::vector<double> costs;
  for (int64_t y = 0; y < size; ++y) {
    for (int64_t x = 0; x < size; ++x) costs.push_back(get_cost(1.0 * y / size, 1.0 * x / size));
  }
  PararealTiling tiling = make_square_tiling(size);
  tiling.column_costs = costs.data();
  return CostTable(tiling);
}

inline double get_uniform_cost(double /*y*/, double /*x*/) { return 1; }
// Half of the cost lies in 1/16 of the grid, on top of its share of the other half.
inline double get_corner_cost(double y, double x) { return y < 0.25 && x < 0.25 ? 17 : 1; }

// A member's ID is its index.
inline std::vector<GangMemberAddress> make_members(size_t member_count) {
  std::vector<GangMemberAddress> members(member_count);
  for (size_t index = 0; index < member_count; ++index) members[index].member_id = index;
  return members;
}

}  // namespace parareal
