#include "ocean_heat/tiling/boundary_values.h"

#include <algorithm>

namespace parareal::ocean_heat {

void write_boundary_values(const Subdomain& subdomain, const HaloField& field, RowSpan span,
                           double step_index) {
  const Basin& basin = subdomain.get_parent();
  const OpenBoundary& boundary = basin.boundary;
  if (boundary.rows.empty()) return;
  const Region& window = subdomain.get_window();
  const int parent_y_index = window.y_begin + span.y_index;
  const BlockLayout layout(window.get_width(), window.get_height(), field.level_count);
  const OpenBoundary::Sample sample = boundary.get_sample(basin.forcing.find_position(
      boundary.record_times, boundary.records.size(), step_index * basin.step_duration_s));
  for (const OpenBoundary::Column& column : boundary.rows[parent_y_index]) {
    const int x_index = column.x_index - window.x_begin;
    if (x_index < span.x_begin || x_index >= span.x_end) continue;
    const int end_level = std::min(field.first_level + field.level_count,
                                   basin.grid.get_level_count(column.x_index, parent_y_index));
    for (int level = field.first_level; level < end_level; ++level) {
      field.values[layout.get_cell_index(x_index, span.y_index, level - field.first_level)] =
          sample.interpolate_value(column, level);
    }
  }
}

}  // namespace parareal::ocean_heat
