#include "ocean_heat/problem/generated_currents.h"

#include <algorithm>
#include <cmath>
#include <vector>

#include "ocean_heat/support/distance_transform.h"
#include "ocean_heat/support/portable_math.h"

namespace parareal::ocean_heat {
namespace {

constexpr double kBoundaryLayerCellCount = 5;
constexpr double kDecayDepthM = 500;
// Differences of multiples of this speed are exact in float up to 64 m/s.
constexpr double kSpeedQuantumMS = 0x1p-18;

// The unscaled stream function at the cell corners (i, j):
// (1 - i / nx) sin(2 pi j / ny) (1 - exp(-distance to land / 5)) exp(-depth / 500 m).
class StreamFunction {
 public:
  explicit StreamFunction(const Grid& grid)
      : grid_(grid), width_(grid.nx + 1), corner_count_(int64_t{width_} * (grid.ny + 1)) {
    for (int i = 0; i <= grid.nx; ++i) x_factors_.push_back(1 - static_cast<double>(i) / grid.nx);
    for (int j = 0; j <= grid.ny; ++j) {
      y_factors_.push_back(compute_sine(static_cast<double>(j) / grid.ny));
    }
    const int max_distance = std::min({grid.nx / 2, grid.ny / 2, kMaxDistance});
    for (int squared = 0; squared <= max_distance * max_distance; ++squared) {
      tapers_.push_back(1 - compute_exponential(-std::sqrt(squared) / kBoundaryLayerCellCount));
    }
    compute_distances();
  }

  // Writes the nx + 1 values of corner row `j`.
  void evaluate_row(int j, int level, std::vector<double>& values) const {
    const double factor = y_factors_[j] * level_factors_[level];
    const uint16_t* distances = &squared_distances_[level * corner_count_ + int64_t{j} * width_];
    for (int i = 0; i < width_; ++i) values[i] = x_factors_[i] * tapers_[distances[i]] * factor;
  }

 private:
  void compute_distances() {
    std::vector<int> corner_level_counts;
    for (int j = 0; j <= grid_.ny; ++j) {
      for (int i = 0; i <= grid_.nx; ++i) {
        corner_level_counts.push_back(
            std::min({grid_.get_level_count(i - 1, j - 1), grid_.get_level_count(i, j - 1),
                      grid_.get_level_count(i - 1, j), grid_.get_level_count(i, j)}));
      }
    }
    squared_distances_.resize(corner_count_ * grid_.nz);
    for (int level = 0; level < grid_.nz; ++level) {
      const auto plane =
          std::span(squared_distances_).subspan(level * corner_count_, corner_count_);
      std::ranges::transform(corner_level_counts, plane.begin(),
                             [&](int level_count) { return level < level_count; });
      transform_to_squared_distances(plane, width_);
      level_factors_.push_back(compute_exponential(-grid_.z.centres_m[level] / kDecayDepthM));
    }
  }

  const Grid& grid_;
  int width_;
  int64_t corner_count_;
  std::vector<double> x_factors_, y_factors_, level_factors_;
  std::vector<double> tapers_;               // By squared distance.
  std::vector<uint16_t> squared_distances_;  // [level][j][i], to a corner that touches land.
};

// Calls visit(x_index, y_index, level, eastward, northward) with the velocities through each
// cell's west and south faces, for the stream function transform(psi).
template <typename Transform, typename Visitor>
void visit_velocities(const Grid& grid, const StreamFunction& stream_function,
                      const Transform& transform, const Visitor& visit) {
  // Row 0 is a wall.
  std::vector<std::vector<double>> south_rows(grid.nz, std::vector<double>(grid.nx + 1));
  std::vector<double> north(grid.nx + 1);
  for (int y_index = 0; y_index < grid.ny; ++y_index) {
    for (int level = 0; level < grid.nz; ++level) {
      std::vector<double>& south = south_rows[level];
      stream_function.evaluate_row(y_index + 1, level, north);
      std::ranges::transform(north, north.begin(), transform);
      for (int x_index = 0; x_index < grid.nx; ++x_index) {
        visit(x_index, y_index, level, south[x_index] - north[x_index],
              south[x_index + 1] - south[x_index]);
      }
      south.swap(north);
    }
  }
}

}  // namespace

FaceVelocities generate_currents(const Grid& grid, double peak_speed_m_s) {
  FaceVelocities velocities(grid);
  const StreamFunction stream_function(grid);
  std::vector<double> peaks(grid.nx);  // One for each x index lets the loop be vectorized.
  visit_velocities(grid, stream_function, std::identity(),
                   [&](int x_index, int, int, double eastward, double northward) {
                     const double speed = std::max(std::abs(eastward), std::abs(northward));
                     peaks[x_index] = peaks[x_index] > speed ? peaks[x_index] : speed;
                   });
  const double unscaled_peak = std::ranges::max(peaks);
  if (unscaled_peak == 0) return velocities;

  // The sum's unit in the last place is kSpeedQuantumMS, so the addition rounds to a multiple.
  constexpr double kRoundingOffset = 0x1.8p52 * kSpeedQuantumMS;
  const double scale = peak_speed_m_s / unscaled_peak;
  const BlockLayout layout(grid);
  visit_velocities(
      grid, stream_function,
      [&](double value) { return (value * scale + kRoundingOffset) - kRoundingOffset; },
      [&](int x_index, int y_index, int level, double eastward, double northward) {
        const int64_t index = layout.get_cell_index(x_index, y_index, level);
        velocities.eastward[index] = static_cast<float>(eastward);
        velocities.northward[index] = static_cast<float>(northward);
      });
  return velocities;
}

}  // namespace parareal::ocean_heat
