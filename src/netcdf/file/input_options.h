// The job's [model.inputs] and [model.region] tables.
#pragma once

#include <array>
#include <filesystem>
#include <limits>
#include <map>
#include <nlohmann/json_fwd.hpp>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "netcdf/file/input_error.h"

namespace parareal::netcdf {

// Inclusive at both ends.
struct Interval {
  double first;
  double last;

  bool contains(double value) const { return value >= first && value <= last; }
};

inline constexpr Interval kUnboundedInterval = {-std::numeric_limits<double>::infinity(),
                                                std::numeric_limits<double>::infinity()};

// The interval that a record stands for.
enum class TimeReading {
  kDay,
  kMonth,
  kYear,
  kSeason,
  kQuarter,
  kMonthsOfBounds,
  kBounds,
  kStampAtStart,
  kStampAtEnd,
  kStampAtCentre,
};

// The assignment `name` = "`value`", which selects `reading`.
struct TimeKey {
  TimeReading reading;
  const char* name;
  std::string_view value;
  std::string_view meaning;  // Where a record then lies.
};

// Indexed by TimeReading, in the order in which a refusal lists them.
inline constexpr std::array<TimeKey, 10> kTimeKeys = {{
    {TimeReading::kDay, "convention", "daily-means", "the middle of its day"},
    {TimeReading::kMonth, "convention", "monthly-means", "the middle of its month"},
    {TimeReading::kYear, "convention", "annual-means", "the middle of its year"},
    {TimeReading::kSeason, "convention", "seasonal-means", "the middle of its season"},
    {TimeReading::kQuarter, "convention", "quarterly-means", "the middle of its quarter"},
    {TimeReading::kMonthsOfBounds, "convention", "months-of-bounds",
     "the middle of the months from its first to its last bound"},
    {TimeReading::kBounds, "convention", "time-bounds", "the middle of its bounds"},
    {TimeReading::kStampAtStart, "time_stamp", "start",
     "the middle of the interval after its stamp"},
    {TimeReading::kStampAtEnd, "time_stamp", "end", "the middle of the interval before its stamp"},
    {TimeReading::kStampAtCentre, "convention", "instants", "its stamp"},
}};

inline const TimeKey& get_time_key(TimeReading reading) {
  return kTimeKeys.at(static_cast<size_t>(reading));
}

// How one aspect of an input is read.
struct Decision {
  std::string reading;
  std::string source;  // The key or attribute that selected it, or the default that applies.
};

// By aspect, such as "time" or "sign".
using Decisions = std::map<std::string, Decision>;

inline constexpr std::string_view kInputTablePrefix = "model.inputs.";
inline constexpr const char* kRegionTableName = "model.region";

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
  std::optional<TimeReading> time_reading;
  bool expects_hourly_stamps = false;
  std::optional<double> period_s;    // Over which each value is averaged or accumulated.
  bool has_interval_period = false;  // period_s = "interval".
  // An ERA5 convention, and no key of its own, gives period_s = 86400, or `positive`.
  bool has_implied_daily_period = false;
  bool has_implied_direction = false;
  std::optional<bool> repeat;
  double max_gap_days = 0;
  bool allows_missing = false;
  bool is_series = false;  // It is streamed whatever its size.
  // In the file's units. If it is set, all other values are data.
  std::optional<std::vector<double>> missing_values = {};
  std::optional<double> land_value = {};  // Missing on land, and data in open water.
  std::optional<bool> use_valid_range = {};
  std::optional<double> max_dry_fraction = {};
  std::vector<std::filesystem::path> matched_paths;  // At least one.
  std::array<bool, kEdgeNames.size()> is_edge_open;
  bool are_edges_listed = false;
  std::vector<double> wall_flags{};  // The array kWallFlagsName of a continuation, or empty.
  // For each key that is set, also by a convention, the source of its Decision.
  std::map<std::string, std::string> key_sources{};

  std::string get_table_name() const { return std::string(kInputTablePrefix) + name; }
  KeyChoice make_choice(std::string key, std::string value, std::string effect) const {
    return {get_table_name(), std::move(key), std::move(value), std::move(effect)};
  }
  bool is_flux() const { return name == "surface_heat_flux"; }
  bool has_wildcards() const { return matched_paths.front() != path; }
};

struct Region {
  // From west to east: `first` is in [-180, 180) and `last` at most 360 degrees larger.
  std::optional<Interval> longitude;
  std::optional<Interval> latitude;
  std::optional<double> resolution_degrees;
  std::optional<double> max_depth_m;
  std::vector<double> levels_m;
  std::vector<double> layer_edges_m;
};

Result<InputOptions> parse_input_options(const std::string& name, const nlohmann::json& table,
                                         const std::filesystem::path& job_directory);
// The limit that the keys of a valid velocity input state, if any.
std::optional<double> parse_max_adjustment(const nlohmann::json& table);
Result<Region> parse_region(const nlohmann::json& table);

// Prefixes the message with the input's key, file and variable.
InputError add_input_context(const InputOptions& options, const InputError& error);

}  // namespace parareal::netcdf
