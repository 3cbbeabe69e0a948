#include "ocean_heat/problem/face_records.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>
#include <cstring>
#include <map>
#include <utility>

#include "common/digest.h"

namespace parareal::ocean_heat {
namespace {

using FacePair = std::array<float, 2>;

// A summary is the hash of the grid, and then {2 * level + is_bottom, diffusion_factor,
// advection_rate} for each term.
constexpr size_t kTermValueCount = 3;
constexpr double kMaxRate = 1e30;

// The points (diffusion_factor, advection_rate) that no other exceeds in both.
class ParetoFront {
 public:
  using Point = std::pair<double, double>;

  void add_point(double diffusion_factor, double advection_rate) {
    auto position = points_.lower_bound(diffusion_factor);
    if (position != points_.end() && position->second >= advection_rate) return;
    position = points_.insert_or_assign(position, diffusion_factor, advection_rate);
    while (position != points_.begin() && std::prev(position)->second <= advection_rate)
      points_.erase(std::prev(position));
  }

  std::vector<Point> compute_convex_hull() const {
    const auto is_above_chord = [](const Point& left, const Point& middle, const Point& right) {
      return (middle.second - left.second) * (right.first - left.first) >
             (right.second - left.second) * (middle.first - left.first);
    };
    std::vector<Point> hull;
    for (const Point point : points_) {
      while (hull.size() >= 2 && !is_above_chord(hull[hull.size() - 2], hull.back(), point))
        hull.pop_back();
      hull.push_back(point);
    }
    return hull;
  }

 private:
  std::map<double, double> points_;
};

std::vector<double> encode_summary(double grid_hash, const std::map<double, ParetoFront>& fronts) {
  std::vector summary = {grid_hash};
  for (const auto& [cell_class, front] : fronts) {
    for (const auto& [diffusion_factor, advection_rate] : front.compute_convex_hull())
      summary.insert(summary.end(), {cell_class, diffusion_factor, advection_rate});
  }
  return summary;
}

// Returns 48 bits of the digest of everything on which the adjustment of the currents depends.
double compute_grid_hash(const Grid& grid, const OpenBoundary& boundary) {
  std::vector<double> values;
  for (const auto* axis : {&grid.x.centres_m, &grid.x.faces_m, &grid.y.centres_m, &grid.y.faces_m})
    values.insert(values.end(), axis->begin(), axis->end());
  for (int index = 0; index < grid.get_column_count(); ++index) {
    const bool is_open = boundary.is_open(index % grid.nx, index / grid.nx);
    values.push_back(2 * grid.level_counts[index] + (is_open ? 1 : 0));
  }
  uint64_t hash = 0;
  std::memcpy(&hash, compute_digest(values).data(), 6);
  return static_cast<double>(hash);
}

// `stencil` has a horizontal diffusivity of 1. The terms are those of ColumnGroup::compute_weights.
ParetoFront::Point compute_cell_terms(const Grid& grid, const Stencil& stencil,
                                      const FaceVelocities& velocities, int x_index, int y_index,
                                      int level) {
  const RowCoefficients& row = stencil.rows[y_index];
  ParetoFront::Point terms;
  const auto add_face = [&](int x_offset, int y_offset, double diffusion, double advection) {
    if (level >= grid.get_level_count(x_index + x_offset, y_index + y_offset)) return;
    const int64_t index = stencil.layout.get_cell_index(x_index + std::max(x_offset, 0),
                                                        y_index + std::max(y_offset, 0), level);
    const float velocity = (x_offset != 0 ? velocities.eastward : velocities.northward)[index];
    terms.first += diffusion;
    terms.second += std::max(0.0, advection * velocity);
  };
  const double x_advection = row.x_advection * stencil.x_advection[x_index];
  add_face(-1, 0, row.x_diffusion * stencil.west_diffusion[x_index], x_advection);
  add_face(1, 0, row.x_diffusion * stencil.east_diffusion[x_index], -x_advection);
  add_face(0, -1, row.south_diffusion, row.south_advection);
  add_face(0, 1, row.north_diffusion, -row.north_advection);
  return terms;
}

}  // namespace

std::vector<double> encode_face_velocities(const Grid& grid, const FaceVelocities& velocities) {
  const BlockLayout layout(grid);
  std::vector<double> record(grid.get_cell_count());
  grid.visit_wet_cells([&](int x_index, int y_index, int level) {
    const int64_t index = layout.get_cell_index(x_index, y_index, level);
    record[grid.get_state_index(x_index, y_index, level)] =
        std::bit_cast<double>(FacePair{velocities.eastward[index], velocities.northward[index]});
  });
  return record;
}

Result<FaceVelocities> decode_face_velocities(const Grid& grid, std::span<const double> record) {
  const BlockLayout layout(grid);
  FaceVelocities velocities(grid);
  bool is_finite = true;
  for (int y_index = 0; y_index < grid.ny; ++y_index) {
    for (int x_index = 0; x_index < grid.nx; ++x_index) {
      const int level_count = grid.get_level_count(x_index, y_index);
      const int west_level_count = grid.get_level_count(x_index - 1, y_index);
      const int south_level_count = grid.get_level_count(x_index, y_index - 1);
      int64_t index = layout.get_cell_index(x_index, y_index, 0);
      for (int level = 0; level < level_count; ++level, index += kBlockWidth) {
        const auto faces =
            std::bit_cast<FacePair>(record[grid.get_state_index(x_index, y_index, level)]);
        const float eastward = level < west_level_count ? faces[0] : 0;
        const float northward = level < south_level_count ? faces[1] : 0;
        velocities.eastward[index] = eastward;
        velocities.northward[index] = northward;
        is_finite &= std::isfinite(eastward + northward);
      }
    }
  }
  if (is_finite) return velocities;
  return make_error(ErrorCode::kInvalidArgument,
                    "model.inputs.face_velocities has a velocity that is not finite");
}

std::vector<double> summarize_currents(const Grid& grid, const OpenBoundary& boundary,
                                       const FaceVelocities& velocities) {
  const Stencil stencil(grid, {.horizontal_diffusivity_m2_s = 1});
  std::map<double, ParetoFront> fronts;
  grid.visit_wet_cells([&](int x_index, int y_index, int level) {
    const auto [diffusion_factor, advection_rate] =
        compute_cell_terms(grid, stencil, velocities, x_index, y_index, level);
    const bool is_bottom = level + 1 == grid.get_level_count(x_index, y_index);
    fronts[2 * level + (is_bottom ? 1 : 0)].add_point(diffusion_factor, advection_rate);
  });
  return encode_summary(compute_grid_hash(grid, boundary), fronts);
}

std::vector<double> merge_current_summaries(std::span<const double> first,
                                            std::span<const double> second) {
  if (second.empty()) return {first.begin(), first.end()};
  std::map<double, ParetoFront> fronts;
  for (const std::span<const double> summary : {first, second}) {
    for (size_t index = 1; index + kTermValueCount <= summary.size(); index += kTermValueCount)
      fronts[summary[index]].add_point(summary[index + 1], summary[index + 2]);
  }
  return encode_summary(second[0], fronts);
}

Result<std::vector<RateTerm>> parse_current_summary(const Grid& grid, const OpenBoundary& boundary,
                                                    std::span<const double> summary) {
  if (summary.size() <= 1 || summary.size() % kTermValueCount != 1) {
    return make_error(ErrorCode::kInvalidArgument,
                      "model.inputs.face_velocities_summary has {} values; expected 1 and a "
                      "positive multiple of {}",
                      summary.size(), kTermValueCount);
  }
  if (summary[0] != compute_grid_hash(grid, boundary)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the currents were converted for another grid, coast, bathymetry or set of "
                      "open edges; expected those of this job: import the currents again");
  }
  std::vector<RateTerm> terms;
  for (size_t index = 1; index < summary.size(); index += kTermValueCount) {
    const std::span<const double> values = summary.subspan(index, kTermValueCount);
    const auto is_in_range = [](double value) { return value >= 0 && value <= kMaxRate; };
    if (!std::ranges::all_of(values, is_in_range) || values[0] >= 2 * grid.nz) {
      return make_error(ErrorCode::kInvalidArgument,
                        "model.inputs.face_velocities_summary has the term ({}, {}, {}); expected "
                        "a class below {} and two numbers from 0 to {}",
                        values[0], values[1], values[2], 2 * grid.nz, kMaxRate);
    }
    const int cell_class = static_cast<int>(values[0]);
    terms.push_back({cell_class / 2, cell_class % 2 == 1, values[1], values[2]});
  }
  return terms;
}

}  // namespace parareal::ocean_heat
