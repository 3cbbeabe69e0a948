#include "ocean_heat/coarse/merged_grid_solver.h"

#include <algorithm>
#include <map>
#include <utility>

namespace parareal::ocean_heat {
namespace {

// Every second face value, and always the last.
std::vector<double> select_coarse_faces(const std::vector<double>& values) {
  std::vector<double> selected;
  for (size_t index = 0; index + 1 < values.size(); index += 2) selected.push_back(values[index]);
  selected.push_back(values.back());
  return selected;
}

Grid coarsen_grid(const Grid& fine) {
  const int nx = (fine.nx + 1) / 2;
  const int ny = (fine.ny + 1) / 2;
  Grid grid{.nx = nx,
            .ny = ny,
            .nz = fine.nz,
            .x = make_axis_from_faces(select_coarse_faces(fine.x.faces_m)),
            .y = make_axis_from_faces(select_coarse_faces(fine.y.faces_m)),
            .z = fine.z,
            .row_scales = std::vector<double>(ny),
            .face_scales = select_coarse_faces(fine.face_scales),
            .level_counts = std::vector<int>(int64_t{nx} * ny)};
  for (int y_index = 0; y_index < fine.ny; ++y_index) {
    grid.row_scales[y_index / 2] +=
        fine.row_scales[y_index] * fine.y.get_width(y_index) / grid.y.get_width(y_index / 2);
    for (int x_index = 0; x_index < fine.nx; ++x_index) {
      int& level_count = grid.level_counts[y_index / 2 * nx + x_index / 2];
      level_count = std::max(level_count, fine.get_level_count(x_index, y_index));
    }
  }
  return grid;
}

// The mean of get_value(x_index, y_index) over the fine cells that are wet at `level` and belong
// to a merged cell; 0 if there is none.
template <typename Function>
double average_wet_cells(const Grid& fine, int merged_x, int merged_y, int level,
                         const Function& get_value) {
  double sum = 0;
  int count = 0;
  for (const int y_index : {2 * merged_y, 2 * merged_y + 1}) {
    for (const int x_index : {2 * merged_x, 2 * merged_x + 1}) {
      if (level >= fine.get_level_count(x_index, y_index)) continue;
      sum += get_value(x_index, y_index);
      ++count;
    }
  }
  return count == 0 ? 0.0 : sum / count;
}

// The weights of the nearest merged cell and of the second nearest, along one axis.
constexpr double kNearWeight = 0.75;
constexpr double kFarWeight = 0.25;

int get_far_index(int fine_index) { return fine_index / 2 + (fine_index % 2 == 0 ? -1 : 1); }

// A weighted sum over wet cells, and the sum of their weights.
struct WeightedSum {
  double value = 0;
  double weight = 0;
};

// Interpolates one level of the merged grid to the fine row `y_index`. Merged column x is
// row[x + 1], between two dry entries.
void interpolate_to_row(const Grid& grid, std::span<const double> reduced_state, int y_index,
                        int level, std::vector<WeightedSum>& row) {
  row.assign(grid.nx + 2, {});
  for (const auto& [merged_y, weight] :
       {std::pair(y_index / 2, kNearWeight), std::pair(get_far_index(y_index), kFarWeight)}) {
    for (int merged_x = 0; merged_x < grid.nx; ++merged_x) {
      if (level >= grid.get_level_count(merged_x, merged_y)) continue;
      row[merged_x + 1].value +=
          weight * reduced_state[grid.get_state_index(merged_x, merged_y, level)];
      row[merged_x + 1].weight += weight;
    }
  }
}

}  // namespace

MergedGridSolver::MergedGridSolver(const Basin& fine_basin)
    : fine_basin_(fine_basin), fine_grid_(fine_basin.grid), grid_(coarsen_grid(fine_grid_)) {}

double MergedGridSolver::compute_cell_ratio() const {
  return static_cast<double>(grid_.count_wet_cells()) /
         static_cast<double>(fine_grid_.count_wet_cells());
}

Forcing MergedGridSolver::coarsen_forcing() const {
  Forcing forcing = fine_basin_.forcing;
  const auto coarsen_field = [this](const AlignedVector<double>& field) {
    return make_column_field(grid_, [&](int merged_x, int merged_y) {
      return average_wet_cells(fine_grid_, merged_x, merged_y, 0, [&](int x_index, int y_index) {
        return field[fine_basin_.stencil.layout.get_column_index(x_index, y_index)];
      });
    });
  };
  forcing.target_records = forcing.target_records.transform_records(coarsen_field);
  forcing.flux_records = forcing.flux_records.transform_records(coarsen_field);
  forcing.weather_cosines = coarsen_field(forcing.weather_cosines);
  forcing.weather_sines = coarsen_field(forcing.weather_sines);
  return forcing;
}

OpenBoundary MergedGridSolver::coarsen_boundary() const {
  const OpenBoundary& fine = fine_basin_.boundary;
  if (fine.rows.empty()) return {};
  // By merged y and x index: the surface index and the level count of each open fine column.
  std::map<std::pair<int, int>, std::vector<std::pair<size_t, int>>> sources;
  for (int y_index = 0; y_index < fine_grid_.ny; ++y_index) {
    for (const auto [x_index, surface_index] : fine.rows[y_index]) {
      sources[{y_index / 2, x_index / 2}].emplace_back(
          surface_index, fine_grid_.get_level_count(x_index, y_index));
    }
  }
  OpenBoundary boundary;
  boundary.rows.resize(grid_.ny);
  boundary.record_times = fine.record_times;
  for (size_t surface_index = 0; const auto& [indexes, columns] : sources) {
    const auto [merged_y, merged_x] = indexes;
    boundary.rows[merged_y].push_back({merged_x, surface_index});
    surface_index += grid_.get_level_count(merged_x, merged_y);
  }
  boundary.records =
      fine.records.transform_records([this, sources](const std::vector<double>& fine_record) {
        std::vector<double> record;
        for (const auto& [indexes, columns] : sources) {
          for (int level = 0; level < grid_.get_level_count(indexes.second, indexes.first);
               ++level) {
            WeightedSum sum;
            for (const auto& [surface_index, level_count] : columns) {
              if (level >= level_count) continue;
              sum.value += fine_record[surface_index + level];
              ++sum.weight;
            }
            record.push_back(sum.weight > 0 ? sum.value / sum.weight : record.back());
          }
        }
        return record;
      });
  return boundary;
}

void MergedGridSolver::restrict_state(std::span<const double> state,
                                      std::span<double> reduced_state) {
  std::ranges::fill(reduced_state, 0.0);
  grid_.visit_wet_cells([&](int merged_x, int merged_y, int level) {
    reduced_state[grid_.get_state_index(merged_x, merged_y, level)] =
        average_wet_cells(fine_grid_, merged_x, merged_y, level, [&](int x_index, int y_index) {
          return state[fine_grid_.get_state_index(x_index, y_index, level)];
        });
  });
}

void MergedGridSolver::prolong_state(std::span<const double> reduced_state,
                                     std::span<double> state) {
  std::vector<WeightedSum> row;
  for (int level = 0; level < fine_grid_.nz; ++level) {
    for (int y_index = 0; y_index < fine_grid_.ny; ++y_index) {
      interpolate_to_row(grid_, reduced_state, y_index, level, row);
      for (int x_index = 0; x_index < fine_grid_.nx; ++x_index) {
        const WeightedSum& near = row[x_index / 2 + 1];
        const WeightedSum& far = row[get_far_index(x_index) + 1];
        state[fine_grid_.get_state_index(x_index, y_index, level)] =
            level < fine_grid_.get_level_count(x_index, y_index)
                ? (kNearWeight * near.value + kFarWeight * far.value) /
                      (kNearWeight * near.weight + kFarWeight * far.weight)
                : 0.0;
      }
    }
  }
}

}  // namespace parareal::ocean_heat
