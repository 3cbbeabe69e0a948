#pragma once

#include <algorithm>
#include <cstdint>

#include "ocean_heat/basin/grid.h"

namespace parareal::ocean_heat {

// The columns [x_begin, x_end) of one row.
struct RowSpan {
  int y_index;
  int x_begin;
  int x_end;
};

// The columns [x_begin, x_end) x [y_begin, y_end).
struct Region {
  int x_begin;
  int x_end;
  int y_begin;
  int y_end;

  int get_width() const { return x_end - x_begin; }
  int get_height() const { return y_end - y_begin; }
  int64_t get_column_count() const { return int64_t{get_width()} * get_height(); }
  bool is_empty() const { return x_begin >= x_end || y_begin >= y_end; }
  bool has_row(int y_index) const { return y_index >= y_begin && y_index < y_end; }
  bool operator==(const Region&) const = default;
};

inline Region get_whole_region(const Grid& grid) { return {0, grid.nx, 0, grid.ny}; }

inline Region intersect_regions(const Region& left, const Region& right) {
  return {std::max(left.x_begin, right.x_begin), std::min(left.x_end, right.x_end),
          std::max(left.y_begin, right.y_begin), std::min(left.y_end, right.y_end)};
}

// Adds `distance` to the indexes of both axes.
inline Region shift_region(const Region& region, int distance) {
  return {region.x_begin + distance, region.x_end + distance, region.y_begin + distance,
          region.y_end + distance};
}

inline Region pad_region(const Region& region, int distance) {
  return {region.x_begin - distance, region.x_end + distance, region.y_begin - distance,
          region.y_end + distance};
}

// Returns the sum of compute_span(span) over the rows of `region`.
template <typename Function>
auto sum_over_rows(const Region& region, const Function& compute_span) {
  decltype(compute_span(RowSpan{})) sum = 0;
  for (int y_index = region.y_begin; y_index < region.y_end; ++y_index) {
    sum += compute_span(RowSpan{y_index, region.x_begin, region.x_end});
  }
  return sum;
}

// Moves each side of `region` outward by `distance`, but not beyond `bounds`. A negative `distance`
// moves only the sides that are not those of `bounds`, and may leave an empty region.
inline Region expand_region(const Region& region, int distance, const Region& bounds) {
  const auto move_begin = [distance](int index, int bound) {
    return index == bound ? bound : std::max(index - distance, bound);
  };
  const auto move_end = [distance](int index, int bound) {
    return index == bound ? bound : std::min(index + distance, bound);
  };
  return {move_begin(region.x_begin, bounds.x_begin), move_end(region.x_end, bounds.x_end),
          move_begin(region.y_begin, bounds.y_begin), move_end(region.y_end, bounds.y_end)};
}

// Calls visit(x_begin, x_end) for the parts of a row of `outer` that are not in `inner`. They may
// be empty.
template <typename Visitor>
void visit_row_difference(int y_index, const Region& outer, const Region& inner,
                          const Visitor& visit) {
  if (inner.is_empty() || !inner.has_row(y_index)) return visit(outer.x_begin, outer.x_end);
  visit(outer.x_begin, inner.x_begin);
  visit(inner.x_end, outer.x_end);
}

}  // namespace parareal::ocean_heat
