// The job's [model.inputs] and [model.region] tables.
#pragma once

#include <array>
#include <filesystem>
#include <limits>
#include <nlohmann/json_fwd.hpp>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "common/result.h"

namespace parareal::netcdf {

// Inclusive at both ends.
struct Interval {
  double first;
  double last;

  bool contains(double value) const { return value >= first && value <= last; }
};

inline constexpr Interval kUnboundedInterval = {-std::numeric_limits<double>::infinity(),
                                                std::numeric_limits<double>::infinity()};

// Where a record's time lies in the interval that the record stands for.
enum class TimeStamp { kStart, kCentre, kEnd };

inline constexpr std::string_view kTimeStampAdvice =
    R"(set time_stamp = "start", "centre" or "end" to say where in its interval a record is stamped)";

inline constexpr std::array<std::string_view, 4> kEdgeNames = {"south", "north", "west", "east"};

// An array of an inherited grid. For each column of the edges, it is 1 if the earlier run had a
// wall there although the edge was open.
inline constexpr const char* kWallFlagsName = "wall_flags";

struct InputOptions {
  std::string name;
  std::filesystem::path path;  // It may contain wildcards.
  std::string variable;
  std::string units;     // Overrides the variable's attribute if not empty.
  std::string positive;  // "up", "down" or empty.
  std::optional<Interval> time_indexes;
  std::optional<TimeStamp> time_stamp;
  std::optional<double> period_s;  // Over which each value is averaged or accumulated.
  std::optional<bool> repeat;
  double max_gap_days = 0;
  bool allows_missing = false;
  // In the file's units. If it is set, undeclared fill values are not inferred.
  std::optional<std::vector<double>> missing_values = {};
  std::optional<bool> use_valid_range = {};
  std::vector<std::filesystem::path> matched_paths;  // At least one.
  std::array<bool, kEdgeNames.size()> is_edge_open;
  bool are_edges_listed = false;
  std::vector<double> wall_flags{};  // The array kWallFlagsName of a continuation, or empty.
  bool uses_earlier_rules = false;   // See read_model_inputs.

  bool has_wildcards() const { return matched_paths.front() != path; }
};

struct Region {
  // From west to east: `first` is in [-180, 180) and `last` at most 360 degrees larger.
  std::optional<Interval> longitude;
  std::optional<Interval> latitude;
  std::optional<double> resolution_degrees;
  std::optional<double> max_depth_m;
  std::vector<double> levels_m;
};

Result<InputOptions> parse_input_options(const std::string& name, const nlohmann::json& table,
                                         const std::filesystem::path& job_directory);
Result<Region> parse_region(const nlohmann::json& table);

// Prefixes the message with the input's key, file and variable.
Error add_input_context(const InputOptions& options, const Error& error);

}  // namespace parareal::netcdf
