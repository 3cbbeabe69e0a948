// The open columns: those on the edges of the grid whose temperatures are prescribed.
#pragma once

#include <algorithm>
#include <cstddef>
#include <vector>

#include "ocean_heat/basin/record_store.h"
#include "ocean_heat/basin/record_times.h"

namespace parareal::ocean_heat {

using BoundaryRecords = RecordStore<std::vector<double>, kRetainedForcingRecordCount>;

// Every member is empty in a closed basin.
struct OpenBoundary {
  struct Column {
    int x_index;
    size_t surface_index;  // In a record. The column's other wet levels follow it.
  };

  // The temperatures at one time.
  struct Sample {
    BoundaryRecords::Pointer earlier_record;
    BoundaryRecords::Pointer later_record;
    double later_weight;

    double interpolate_value(const Column& column, int level) const {
      const double earlier = (*earlier_record)[column.surface_index + level];
      const double later = (*later_record)[column.surface_index + level];
      return earlier + later_weight * (later - earlier);
    }
  };

  bool is_open(int x_index, int y_index) const {
    return !rows.empty() &&
           std::ranges::binary_search(rows[y_index], x_index, {}, &Column::x_index);
  }
  Sample get_sample(const RecordPosition& position) const {
    return {records.get_record(position.earlier_index), records.get_record(position.later_index),
            position.later_weight};
  }

  std::vector<std::vector<Column>> rows;  // By y index, each by ascending x index.
  BoundaryRecords records;
  std::vector<double> limits;  // The minimum and maximum of records that are not resident.
  std::vector<double> record_times;
};

}  // namespace parareal::ocean_heat
