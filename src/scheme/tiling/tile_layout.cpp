// Recursive bisection with a branch-and-bound search. One row of a small tile is a tenth of its
// cost, so the balance depends on choosing cuts whose parts divide evenly (journal/tile-layout.md).
#include "scheme/tiling/tile_layout.h"

#include <algorithm>
#include <cmath>
#include <limits>
#include <numeric>
#include <ranges>

#include "common/check.h"
#include "scheme/tiling/tile.h"

namespace parareal {
namespace {

// A load is cost over speed, relative to that of the whole gang. The search stops at this one.
constexpr double kSufficientLoad = 1.003;
// The search tries this many cuts of a region with at most so many members, and otherwise one.
constexpr size_t kSearchWidth = 8;
constexpr int kMaxSearchedMemberCount = 64;
// Keeps tiles compact: a side is cut only if it has this fraction of the other side's length.
constexpr double kMinSideRatio = 0.5;
// Among cuts of nearly equal load, prefers to halve the members and the longer side.
constexpr double kShapePenalty = 0.005;
// The most uneven division of a group's members, and that of a cut between nodes. Beyond the
// latter, the smaller part has a shorter boundary in a corner than along a whole side.
constexpr int kMaxMemberRatio = 2;
constexpr int kMaxNodeMemberRatio = 4;

int64_t divide_rounding_up(int64_t dividend, int64_t divisor) {
  return (dividend + divisor - 1) / divisor;
}

// The sizes that tiles may have along one axis.
struct AxisLimits {
  AxisLimits(const PararealTiling& tiling, int axis)
      : alignment(std::clamp<int64_t>(tiling.alignment[axis], 1, tiling.shape[axis + 1])),
        min_size(std::clamp<int64_t>(tiling.min_tile_size[axis], 1, tiling.shape[axis + 1])),
        min_aligned_size(divide_rounding_up(min_size, alignment) * alignment) {}

  int64_t get_max_part_count(int64_t extent) const {
    return 1 + (extent - min_size) / min_aligned_size;
  }
  int64_t get_min_extent(int64_t part_count) const {
    return min_size + (part_count - 1) * min_aligned_size;
  }

  int64_t alignment;
  int64_t min_size;
  int64_t min_aligned_size;
};

// A region and the consecutive members that share it.
struct Group {
  PararealTile region;
  int first_index;
  int member_count;
};

struct Cut {
  Group lower;
  Group upper;
  double load;  // The larger of the two, and so a lower bound for the tiles within them.
  double rank;  // The search tries cuts in ascending order of it.
};

class LayoutSearch {
 public:
  LayoutSearch(const PararealTiling& tiling, std::span<const double> speeds,
               std::span<const int> node_indexes)
      : limits_{{tiling, 0}, {tiling, 1}},
        costs_(tiling),
        speed_sums_(speeds.size() + 1),
        node_indexes_(node_indexes) {
    std::partial_sum(speeds.begin(), speeds.end(), speed_sums_.begin() + 1);
  }

  TileLayout find_layout(const Group& gang) && {
    divide_group(gang, kSufficientLoad, kNoLoad);
    TileLayout layout{std::move(tiles_), {}};
    for (const PararealTile& tile : layout.tiles) {
      layout.cost_shares.push_back(costs_.get_share(tile));
    }
    return layout;
  }

 private:
  static constexpr double kNoLoad = std::numeric_limits<double>::infinity();

  // Appends the group's tiles to `tiles_` and returns their largest load. Appends nothing and
  // returns kNoLoad if it finds no layout below `load_limit`.
  double divide_group(const Group& group, double sufficient_load, double load_limit) {
    if (group.member_count == 1) {
      tiles_.push_back(group.region);
      return get_load(group);
    }
    const auto first_tile_index = std::ssize(tiles_);
    double best_load = kNoLoad;
    for (const Cut& cut : list_cuts(group)) {
      if (cut.load >= load_limit) continue;
      const auto best_end_index = std::ssize(tiles_);
      double load = cut.load;
      for (const Group& part : {cut.lower, cut.upper}) {
        if (load == kNoLoad) break;
        load = std::max(load, divide_group(part, std::max(sufficient_load, load), load_limit));
      }
      if (load == kNoLoad) {
        tiles_.resize(best_end_index);
        continue;
      }
      tiles_.erase(tiles_.begin() + first_tile_index, tiles_.begin() + best_end_index);
      best_load = load_limit = load;
      if (best_load <= sufficient_load) break;
    }
    return best_load;
  }

  std::vector<Cut> list_cuts(const Group& group) const {
    const auto height = static_cast<double>(get_extent(group.region, 0));
    const auto width = static_cast<double>(get_extent(group.region, 1));
    const int long_axis = height >= width ? 0 : 1;
    const double side_ratio = std::min(height, width) / std::max(height, width);
    std::vector<Cut> cuts;
    add_cuts(group, long_axis, 0, cuts);
    if (cuts.empty() || side_ratio >= kMinSideRatio) {
      add_cuts(group, 1 - long_axis, 4 * kShapePenalty * (1 - side_ratio), cuts);
    }
    const auto divides_node = [this](const Cut& cut) {
      return !is_node_boundary(cut.upper.first_index);
    };
    if (!std::ranges::all_of(cuts, divides_node)) std::erase_if(cuts, divides_node);
    std::ranges::sort(cuts, {}, &Cut::rank);
    const size_t max_count = group.member_count <= kMaxSearchedMemberCount ? kSearchWidth : 1;
    cuts.resize(std::min(cuts.size(), max_count));
    return cuts;
  }

  // Adds the best cut of `axis` for each division of the members that is at least 1:2. If the axis
  // can be cut at all, one of them leaves both parts enough columns for their members.
  void add_cuts(const Group& group, int axis, double penalty, std::vector<Cut>& cuts) const {
    const AxisLimits& limits = limits_[axis];
    const int64_t tiles_per_row =
        limits_[1 - axis].get_max_part_count(get_extent(group.region, 1 - axis));
    const auto get_min_extent = [&](int member_count) {
      return limits.get_min_extent(divide_rounding_up(member_count, tiles_per_row));
    };
    const int count = group.member_count;
    const auto is_even = [count](int lower_count, int max_ratio) {
      return (1 + max_ratio) * std::min(lower_count, count - lower_count) >= count;
    };
    const auto is_even_boundary = [&](int lower_count) {
      return is_even(lower_count, kMaxMemberRatio) &&
             is_node_boundary(group.first_index + lower_count);
    };
    const bool has_even_boundary =
        std::ranges::any_of(std::views::iota(1, count), is_even_boundary);
    for (int lower_count = 1; lower_count < count; ++lower_count) {
      const bool is_uneven_cut_allowed =
          !has_even_boundary && is_node_boundary(group.first_index + lower_count);
      if (!is_even(lower_count, is_uneven_cut_allowed ? kMaxNodeMemberRatio : kMaxMemberRatio))
        continue;
      // Positions are in units of the alignment.
      const int64_t first = divide_rounding_up(
          group.region.begin[axis] + get_min_extent(lower_count), limits.alignment);
      const int64_t last =
          (group.region.end[axis] - get_min_extent(count - lower_count)) / limits.alignment;
      if (first > last) continue;
      const auto make_cut = [&](int64_t position) {
        Cut cut{{group.region, group.first_index, lower_count},
                {group.region, group.first_index + lower_count, count - lower_count},
                0,
                0};
        cut.lower.region.end[axis] = cut.upper.region.begin[axis] = position * limits.alignment;
        cut.load = std::max(get_load(cut.lower), get_load(cut.upper));
        cut.rank = cut.load + penalty + kShapePenalty * std::abs(count - 2 * lower_count) / count;
        return cut;
      };
      const auto positions = std::views::iota(static_cast<int>(first), static_cast<int>(last));
      const auto is_lower_lighter = [&](int position) {
        const Cut cut = make_cut(position);
        return get_load(cut.lower) < cut.load;
      };
      const int64_t position =
          first + (std::ranges::partition_point(positions, is_lower_lighter) - positions.begin());
      cuts.push_back(std::ranges::min(make_cut(position), make_cut(std::max(first, position - 1)),
                                      {}, &Cut::load));
    }
  }

  bool is_node_boundary(int member_index) const {
    return node_indexes_.empty() || node_indexes_[member_index - 1] != node_indexes_[member_index];
  }

  double get_load(const Group& group) const {
    constexpr double kMinSpeedShare = 1e-12;  // A smaller one may round to 0 in `speed_sums_`.
    const double speed =
        speed_sums_[group.first_index + group.member_count] - speed_sums_[group.first_index];
    return costs_.get_share(group.region) / std::max(speed / speed_sums_.back(), kMinSpeedShare);
  }

  AxisLimits limits_[2];
  CostTable costs_;
  std::vector<double> speed_sums_;
  std::span<const int> node_indexes_;
  std::vector<PararealTile> tiles_;
};

}  // namespace

CostTable::CostTable(const PararealTiling& tiling)
    : width_(tiling.shape[2]), column_count_(tiling.shape[1] * width_) {
  if (tiling.column_costs == nullptr) return;
  sums_.resize(column_count_);
  for (int64_t y = 0; y < tiling.shape[1]; ++y) {
    double row_sum = 0;
    for (int64_t x = 0; x < width_; ++x) {
      row_sum += tiling.column_costs[y * width_ + x];
      sums_[y * width_ + x] = get_sum(y, x + 1) + row_sum;
    }
  }
  if (sums_.back() == 0) sums_.clear();
}

double CostTable::get_share(const PararealTile& tile) const {
  constexpr double kAreaWeight = 1e-6;
  const double area_share =
      static_cast<double>(get_column_count(tile)) / static_cast<double>(column_count_);
  if (sums_.empty()) return area_share;
  const double cost = get_sum(tile.end[0], tile.end[1]) - get_sum(tile.begin[0], tile.end[1]) -
                      get_sum(tile.end[0], tile.begin[1]) + get_sum(tile.begin[0], tile.begin[1]);
  return (1 - kAreaWeight) * std::max(cost, 0.0) / sums_.back() + kAreaWeight * area_share;
}

int get_max_tile_count(const PararealTiling& tiling) {
  if (tiling.shape[0] == 0) return 0;
  const int64_t count = AxisLimits(tiling, 0).get_max_part_count(tiling.shape[1]) *
                        AxisLimits(tiling, 1).get_max_part_count(tiling.shape[2]);
  return static_cast<int>(std::min<int64_t>(count, kMaxTileCount));
}

TileLayout compute_tile_layout(const PararealTiling& tiling, std::span<const double> speeds,
                               std::span<const int> node_indexes) {
  const int tile_count = std::min(static_cast<int>(speeds.size()), get_max_tile_count(tiling));
  CHECK(tile_count > 0, "no tile for {} members", speeds.size());
  for (const double speed : speeds) CHECK(std::isfinite(speed) && speed > 0, "speed={}", speed);
  return LayoutSearch(tiling, speeds.first(tile_count), node_indexes)
      .find_layout({get_whole_tile(tiling), 0, tile_count});
}

}  // namespace parareal
