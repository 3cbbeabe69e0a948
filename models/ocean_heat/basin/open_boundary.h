// The open columns: those on the edges of the grid whose temperatures are prescribed.
#pragma once

#include <algorithm>
#include <cstddef>
#include <vector>

#include "ocean_heat/basin/record_times.h"

namespace parareal::ocean_heat {

// Every member is empty in a closed basin.
struct OpenBoundary {
  struct Column {
    int x_index;
    size_t surface_index;  // In a record. The column's other wet levels follow it.
  };

  bool is_open(int x_index, int y_index) const {
    return !rows.empty() &&
           std::ranges::binary_search(rows[y_index], x_index, {}, &Column::x_index);
  }
  double interpolate_value(const RecordPosition& position, const Column& column, int level) const {
    const double earlier = records[position.earlier_index][column.surface_index + level];
    const double later = records[position.later_index][column.surface_index + level];
    return earlier + position.later_weight * (later - earlier);
  }

  std::vector<std::vector<Column>> rows;  // By y index, each by ascending x index.
  std::vector<std::vector<double>> records;
  std::vector<double> record_times;
};

}  // namespace parareal::ocean_heat
