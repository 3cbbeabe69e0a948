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

std::optional<TimeStamp> read_time_stamp(TableReader& reader) {
  const std::string text = normalize_spelling(reader.get_text("time_stamp"));
  if (text == "start") return TimeStamp::kStart;
  if (is_one_of(text, {"centre", "center"})) return TimeStamp::kCentre;
  if (text == "end") return TimeStamp::kEnd;
  reader.require(text.empty(), "time_stamp", R"("start", "centre" or "end")");
  return std::nullopt;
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
                      "use_valid_range", "edges", "allow_adjustment"});
  const std::string path = reader.get_text("path");
  Result<std::vector<std::filesystem::path>> paths = expand_path_pattern(job_directory, path);
  if (!paths) {
    return make_error(paths.error().code, "model.inputs.{}.path=\"{}\": {}", name, path,
                      paths.error().message);
  }
  InputOptions options{.name = name,
                       .path = job_directory / path,
                       .variable = reader.get_text("variable"),
                       .units = reader.get_text("units"),
                       .positive = normalize_spelling(reader.get_text("positive")),
                       .time_indexes = make_interval(reader.get_numbers(
                           "time_index", {0, 1e9},
                           "an integer or [first, last], ascending integers", is_index_range)),
                       .time_stamp = read_time_stamp(reader),
                       .period_s = reader.get_number("period_s", {1, 1e9}),
                       .repeat = reader.get_boolean("repeat"),
                       .max_gap_days = reader.get_number("max_gap_days", {0, 1e7}).value_or(0),
                       .allows_missing = reader.get_boolean("allow_missing").value_or(false),
                       .missing_values = read_missing_values(table, reader),
                       .use_valid_range = reader.get_boolean("use_valid_range"),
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
  // The client's adjustment of the currents reads this key.
  reader.require(
      !reader.get_boolean("allow_adjustment").has_value() || name.ends_with("ward_velocity"),
      "allow_adjustment", "this key only for eastward_velocity and northward_velocity");
  for (const char* key : {"repeat", "max_gap_days"}) {
    reader.require(!table.contains(key) || !is_one_of(name, {"initial_temperature", "bathymetry"}),
                   key, "this key only for an input that varies in time");
  }
  RETURN_IF_ERROR(reader.get_status());
  return options;
}

Result<Region> parse_region(const json& table) {
  TableReader reader(table, "model.region",
                     {"longitude", "latitude", "resolution_degrees", "max_depth_m", "levels_m"});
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
  reader.require(!region.resolution_degrees || (region.longitude && region.latitude),
                 "resolution_degrees", "it only together with longitude and latitude");
  RETURN_IF_ERROR(reader.get_status());
  return region;
}

Error add_input_context(const InputOptions& options, const Error& error) {
  return make_error(error.code, "model.inputs.{} (variable \"{}\" of {}): {}", options.name,
                    options.variable, options.path.string(), error.message);
}

}  // namespace parareal::netcdf
