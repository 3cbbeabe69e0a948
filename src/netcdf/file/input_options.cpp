#include "netcdf/file/input_options.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <cmath>
#include <nlohmann/json.hpp>

#include "netcdf/file/axis.h"
#include "netcdf/file/path_pattern.h"
#include "netcdf/file/text.h"

namespace parareal::netcdf {
namespace {

using nlohmann::json;

constexpr double kMaxDepthM = 12000;

// Reads the keys of one table and keeps the first error.
class TableReader {
 public:
  TableReader(const json& table, std::string name, std::initializer_list<std::string_view> keys)
      : table_(table), name_(std::move(name)) {
    if (!table.is_object()) {
      status_ = make_error(ErrorCode::kInvalidArgument, "{}={}; expected a table with the keys {}",
                           name_, table.dump(), fmt::join(keys, ", "));
      return;
    }
    for (const auto& [key, value] : table.items()) {
      require(is_one_of(key, keys), key, fmt::format("one of the keys {}", fmt::join(keys, ", ")));
    }
  }

  void require(bool condition, const std::string& key, std::string_view expected) {
    if (condition || !status_) return;
    status_ = make_error(ErrorCode::kInvalidArgument, "{}.{}{}; expected {}", name_, key,
                         table_.contains(key) ? "=" + table_[key].dump() : " is missing", expected);
  }

  std::string get_text(const std::string& key) {
    if (!table_.contains(key)) return "";
    require(table_[key].is_string(), key, "a string");
    return table_[key].is_string() ? table_[key].get<std::string>() : "";
  }

  std::optional<bool> get_boolean(const std::string& key) {
    if (!table_.contains(key)) return std::nullopt;
    require(table_[key].is_boolean(), key, "true or false");
    return table_[key] == true;
  }

  // Returns a list of numbers, or a single number as a list, if each lies in `range` and
  // `is_valid(list)` holds. Otherwise, and if the key is absent, the result is empty.
  template <typename Predicate>
  std::vector<double> get_numbers(const std::string& key, Interval range, std::string_view form,
                                  Predicate is_valid) {
    if (!table_.contains(key)) return {};
    const json list = table_[key].is_array() ? table_[key] : json::array({table_[key]});
    std::vector<double> numbers;
    for (const json& item : list) {
      if (item.is_number() && item >= range.first && item <= range.last) numbers.push_back(item);
    }
    if (!numbers.empty() && numbers.size() == list.size() && is_valid(numbers)) return numbers;
    require(false, key, fmt::format("{} from {} to {}", form, range.first, range.last));
    return {};
  }

  std::optional<double> get_number(const std::string& key, Interval range) {
    const auto numbers =
        get_numbers(key, range, "a number", [](const auto& list) { return list.size() == 1; });
    return numbers.empty() ? std::nullopt : std::optional(numbers.front());
  }

  const Result<void>& get_status() const { return status_; }

 private:
  const json& table_;
  std::string name_;
  Result<void> status_;
};

std::optional<Interval> make_interval(const std::vector<double>& numbers) {
  if (numbers.empty()) return std::nullopt;
  return Interval{numbers.front(), numbers.back()};
}

bool is_strictly_ascending(const std::vector<double>& numbers) {
  return std::ranges::adjacent_find(numbers, std::greater_equal()) == numbers.end();
}

bool is_index_range(const std::vector<double>& numbers) {
  return numbers.size() <= 2 && numbers.front() <= numbers.back() &&
         std::ranges::all_of(numbers, [](double number) { return number == std::floor(number); });
}

// An eastern limit below the western one denotes a region across the date line or the seam.
double compute_width_degrees(const std::vector<double>& limits) {
  return limits.back() - limits.front() + (limits.back() < limits.front() ? 360 : 0);
}

bool is_longitude_range(const std::vector<double>& limits) {
  const double width = compute_width_degrees(limits);
  return limits.size() == 2 && width > 0 && width <= 360;
}

std::optional<TimeReading> read_time_stamp(TableReader& reader) {
  const std::string text = normalize_spelling(reader.get_text("time_stamp"));
  if (text == "start") return TimeReading::kStampAtStart;
  if (is_one_of(text, {"centre", "center"})) return TimeReading::kStampAtCentre;
  if (text == "end") return TimeReading::kStampAtEnd;
  reader.require(text.empty(), "time_stamp", R"("start", "centre" or "end")");
  return std::nullopt;
}

bool is_same_name(std::string first, std::string second) {
  std::erase(first, '-');
  std::erase(second, '-');
  return normalize_spelling(first) == normalize_spelling(second);
}

// The keys that the job sets itself take precedence.
void apply_era5_flux_convention(double period_s, InputOptions& options) {
  if (!options.period_s && !options.has_interval_period) {
    options.period_s = period_s;
    options.has_implied_daily_period = !options.expects_hourly_stamps;
  }
  options.has_implied_direction = options.positive.empty();
  if (options.positive.empty()) options.positive = "down";
  if (!options.missing_values) options.missing_values.emplace();
  for (const char* key : {"period_s", "positive", "missing_value"})
    options.key_sources.emplace(key, options.key_sources.at("convention"));
}

void apply_convention(TableReader& reader, InputOptions& options) {
  const std::string name = reader.get_text("convention");
  std::optional<TimeReading> reading;
  std::vector<std::string_view> names;
  for (const TimeKey& key : kTimeKeys) {
    if (key.name != std::string_view("convention")) continue;
    names.push_back(key.value);
    if (is_same_name(name, std::string(key.value))) reading = key.reading;
  }
  options.expects_hourly_stamps = is_same_name(name, "era5-hourly-flux");
  if (options.expects_hourly_stamps || is_same_name(name, "era5-monthly-flux")) {
    reader.require(options.is_flux(), "convention", "this value only for surface_heat_flux");
    reading = options.expects_hourly_stamps ? TimeReading::kStampAtEnd : TimeReading::kMonth;
    apply_era5_flux_convention(options.expects_hourly_stamps ? 3600 : 86400, options);
  }
  reader.require(
      reading.has_value(), "convention",
      fmt::format("one of {}, era5-hourly-flux, era5-monthly-flux", fmt::join(names, ", ")));
  reader.require(!options.time_reading || options.time_reading == reading, "time_stamp",
                 "only one of the keys time_stamp and convention");
  options.time_reading = reading;
  options.key_sources.emplace("time_stamp", options.key_sources.at("convention"));
}

std::optional<std::vector<double>> read_missing_values(const json& table, TableReader& reader) {
  if (!table.contains("missing_value")) return std::nullopt;
  if (table["missing_value"] == json::array()) return std::vector<double>();
  return reader.get_numbers("missing_value", {-1e308, 1e308}, "at most 16 numbers",
                            [](const auto& list) { return list.size() <= 16; });
}

std::array<bool, kEdgeNames.size()> read_open_edges(const json& table, TableReader& reader) {
  if (!table.contains("edges")) return {true, true, true, true};
  const std::string expected = fmt::format("one or more of {}", fmt::join(kEdgeNames, ", "));
  const json names = table["edges"].is_array() ? table["edges"] : json::array({table["edges"]});
  reader.require(!names.empty(), "edges", expected);
  std::array<bool, kEdgeNames.size()> is_open{};
  for (const json& name : names) {
    const auto* edge =
        std::ranges::find(kEdgeNames, name.is_string() ? normalize_spelling(name) : "");
    reader.require(edge != kEdgeNames.end(), "edges", expected);
    if (edge != kEdgeNames.end()) is_open[edge - kEdgeNames.begin()] = true;
  }
  return is_open;
}

}  // namespace

Result<InputOptions> parse_input_options(const std::string& name, const json& table,
                                         const std::filesystem::path& job_directory) {
  TableReader reader(table, "model.inputs." + name,
                     {"path", "variable", "units", "positive", "time_index", "time_stamp",
                      "period_s", "repeat", "max_gap_days", "missing_value", "allow_missing",
                      "use_valid_range", "edges", "allow_adjustment", "convention", "land_value",
                      "max_dry_fraction", "max_adjustment", "series"});
  const std::string path = reader.get_text("path");
  Result<std::vector<std::filesystem::path>> paths = expand_path_pattern(job_directory, path);
  if (!paths) {
    return make_error(paths.error().code, "model.inputs.{}.path=\"{}\": {}", name, path,
                      paths.error().message);
  }
  const bool has_interval_period = table.contains("period_s") && table["period_s"].is_string();
  reader.require(!has_interval_period || is_same_name(table["period_s"], "interval"), "period_s",
                 R"(a number without quotes, or "interval")");
  InputOptions options{
      .name = name,
      .path = job_directory / path,
      .variable = reader.get_text("variable"),
      .units = reader.get_text("units"),
      .positive = normalize_spelling(reader.get_text("positive")),
      .time_indexes = make_interval(
          reader.get_numbers("time_index", {0, 1e9},
                             "an integer or [first, last], ascending integers", is_index_range)),
      .time_reading = read_time_stamp(reader),
      .period_s = has_interval_period ? std::nullopt : reader.get_number("period_s", {1, 1e9}),
      .has_interval_period = has_interval_period,
      .repeat = reader.get_boolean("repeat"),
      .max_gap_days = reader.get_number("max_gap_days", {0, 1e7}).value_or(0),
      .allows_missing = reader.get_boolean("allow_missing").value_or(false),
      .is_series = reader.get_boolean("series").value_or(false),
      .missing_values = read_missing_values(table, reader),
      .land_value = reader.get_number("land_value", {-1e308, 1e308}),
      .use_valid_range = reader.get_boolean("use_valid_range"),
      .max_dry_fraction = reader.get_number("max_dry_fraction", {0, 1}),
      .matched_paths = *std::move(paths),
      .is_edge_open = read_open_edges(table, reader),
      .are_edges_listed = table.contains("edges")};
  reader.require(!path.empty(), "path", "the path of a NetCDF file");
  reader.require(!options.variable.empty(), "variable", "the name of a variable in the file");
  reader.require(is_one_of(options.positive, {"", "up", "down"}), "positive", R"("up" or "down")");
  reader.require(options.positive.empty() || is_one_of(name, {"bathymetry", "surface_heat_flux"}),
                 "positive", "this key only for bathymetry and surface_heat_flux");
  reader.require(!table.contains("edges") || name == "boundary_temperature", "edges",
                 "this key only for boundary_temperature");
  std::ignore = reader.get_boolean("allow_adjustment");
  reader.require(
      !reader.get_number("max_adjustment", {0, 1}) || table["max_adjustment"].is_number(),
      "max_adjustment", "a number");
  for (const char* key : {"allow_adjustment", "max_adjustment"}) {
    reader.require(!table.contains(key) || name.ends_with("ward_velocity"), key,
                   "this key only for eastward_velocity and northward_velocity");
  }
  reader.require(
      !options.max_dry_fraction || is_one_of(name, {"initial_temperature", "bathymetry"}),
      "max_dry_fraction", "this key only for initial_temperature and bathymetry");
  reader.require(!options.land_value || name != "bathymetry", "land_value",
                 "missing_value instead, because bathymetry defines the land");
  for (const char* key : {"repeat", "max_gap_days", "series"}) {
    reader.require(!table.contains(key) || !is_one_of(name, {"initial_temperature", "bathymetry"}),
                   key, "this key only for an input that varies in time");
  }
  for (const char* key : {"convention", "time_stamp", "period_s"}) {
    reader.require(!table.contains(key) || name != "bathymetry", key,
                   "this key only for an input that has a date");
  }
  RETURN_IF_ERROR(reader.get_status());
  for (const auto& [key, value] : table.items())
    options.key_sources[key] = fmt::format("key {} = {}", key, value.dump());
  if (table.contains("convention")) apply_convention(reader, options);
  RETURN_IF_ERROR(reader.get_status());
  return options;
}

std::optional<double> parse_max_adjustment(const json& table) {
  if (table.contains("max_adjustment")) return table["max_adjustment"].get<double>();
  return table.value("allow_adjustment", false) ? std::optional(1.0) : std::nullopt;
}

Result<Region> parse_region(const json& table) {
  TableReader reader(
      table, "model.region",
      {"longitude", "latitude", "resolution_degrees", "max_depth_m", "levels_m", "layer_edges_m"});
  Region region;
  const std::vector<double> limits = reader.get_numbers(
      "longitude", {-360, 720}, "[west, east], at most 360 degrees apart,", is_longitude_range);
  if (!limits.empty()) {
    const double west = wrap_longitude(limits.front());
    region.longitude = {west, round_coordinate(west + compute_width_degrees(limits))};
  }
  region.latitude = make_interval(reader.get_numbers(
      "latitude", {-90, 90}, "[south, north], ascending,",
      [](const auto& list) { return list.size() == 2 && is_strictly_ascending(list); }));
  region.resolution_degrees = reader.get_number("resolution_degrees", {0.001, 90});
  region.max_depth_m = reader.get_number("max_depth_m", {0, kMaxDepthM});
  region.levels_m =
      reader.get_numbers("levels_m", {0, kMaxDepthM}, "ascending depths", is_strictly_ascending);
  region.layer_edges_m = reader.get_numbers(
      "layer_edges_m", {0, 2 * kMaxDepthM}, "ascending depths that start with 0,",
      [](const auto& list) { return list.front() == 0 && is_strictly_ascending(list); });
  reader.require(!region.resolution_degrees || (region.longitude && region.latitude),
                 "resolution_degrees", "it only together with longitude and latitude");
  RETURN_IF_ERROR(reader.get_status());
  return region;
}

InputError add_input_context(const InputOptions& options, const InputError& error) {
  return error.add_context(fmt::format("{} (variable \"{}\" of {})", options.get_table_name(),
                                       options.variable, options.path.string()));
}

}  // namespace parareal::netcdf
