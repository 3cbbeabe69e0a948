// Coordinate axes in a form that does not depend on how a file orders or labels them.
#pragma once

#include <cstddef>
#include <optional>
#include <span>
#include <utility>
#include <vector>

#include "common/result.h"
#include "netcdf/file/dataset.h"

namespace parareal::netcdf {

// In canonical order: longitude varies fastest.
enum AxisKind { kTime, kDepth, kLatitude, kLongitude, kAxisKindCount };

inline constexpr const char* kAxisNames[] = {"time", "depth", "latitude", "longitude"};

struct Axis {
  // Strictly ascending: degrees, metres below the surface, or the fraction of a year.
  std::vector<double> coordinates;
  std::vector<size_t> file_indexes;  // Of each coordinate.
  bool is_periodic = false;
  // The top and bottom of each level, if the file gives them. NaN marks a missing one.
  std::vector<std::pair<double, double>> bounds;
  std::string bounds_error = {};  // Why the bounds that the file declares are unusable.
  // The file indexes of a longitude that occurs twice: the one in `file_indexes`, and the other.
  std::vector<std::pair<size_t, size_t>> repeated_indexes = {};
  bool has_lost_bounds = false;  // An attribute names a bounds variable that the file lacks.
};

// Classifies a dimension by its coordinate variable, if it has one, or else by its name.
std::optional<AxisKind> identify_axis(const Dimension& dimension,
                                      const std::optional<Variable>& coordinate_variable);

// Whether its units, standard name or name say that a variable is a longitude or a latitude. The
// attribute `axis` does not: index axes and projected axes have it too.
bool is_geographic(const Variable& variable);

// Reads a depth, latitude or longitude axis. A longitude axis starts in [-180, 180) and continues
// past 180 if it crosses the date line.
Result<Axis> read_spatial_axis(AxisKind kind, const Variable& coordinate_variable);

// Returns each index i for which a band of points is absent between the ascending `coordinates` i
// and i + 1.
std::vector<size_t> find_axis_gaps(std::span<const double> coordinates);

// Sorts `coordinates`, whose positions are their file indexes.
Axis make_sorted_axis(std::span<const double> coordinates);

// Returns copies of `axis` shifted by `first_shift` to `last_shift` periods, concatenated.
Axis repeat_axis(const Axis& axis, double period, int first_shift, int last_shift);

// Shifts, and if it is periodic repeats, a longitude axis so that it overlaps [west, east].
Axis align_longitude_axis(const Axis& axis, double west, double east);

// Rounds to 1e-6, so that 277.1 - 360 and -82.9 are the same double.
double round_coordinate(double coordinate);

// Returns the equivalent longitude in [-180, 180), rounded.
double wrap_longitude(double longitude);

}  // namespace parareal::netcdf
