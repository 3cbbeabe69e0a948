#include "job/output_json.h"

#include <array>
#include <cmath>

#include "common/limits.h"
#include "scheme/output/interval.h"

namespace parareal {
namespace {

using nlohmann::json;

constexpr std::array<std::string_view, 2> kPrecisionNames{"float64", "float32"};
constexpr std::string_view kIntervalExpectation =
    R"(a number of steps, or of hours, days, months or years such as "month" or "6 hours")";
constexpr size_t kMaxRangeCount = 16;

// Returns nothing if `key` is absent.
std::optional<pb::OutputInterval> read_interval(JsonReader& table, const std::string& key) {
  const json* value = table.get_value(key);
  if (value == nullptr) return std::nullopt;
  std::optional<pb::OutputInterval> interval;
  if (value->is_string()) {
    interval = parse_interval(value->get<std::string>());
  } else if (const auto step_count = convert_to_integer(*value, 1, kMaxStepCount)) {
    interval.emplace().set_count(*step_count);
  }
  if (!interval) table.refuse_value(key, kIntervalExpectation);
  return interval.value_or(pb::OutputInterval());
}

void read_intervals(JsonReader& table, pb::OutputRequest& request) {
  const auto means = read_interval(table, "means");
  const auto sampling = read_interval(table, "sampling");
  const auto snapshots = read_interval(table, "snapshots");
  if (!means && (sampling || !snapshots)) table.refuse_value("means", kIntervalExpectation);
  if (means && !sampling && means->unit() < pb::OutputInterval::UNIT_MONTH) {
    table.refuse_value("sampling", kIntervalExpectation);
  }
  if (means) *request.mutable_means() = *means;
  if (sampling) *request.mutable_sampling() = *sampling;
  if (snapshots) *request.mutable_snapshots() = *snapshots;
}

bool is_finite_number(const json& value) {
  return value.is_number() && std::isfinite(value.get<double>());
}

void read_range(JsonReader& region, const std::string& key, pb::OutputRange& range) {
  const json& value = *region.get_value(key);
  const json limits = value.is_number() ? json::array({value, value}) : value;
  if (!limits.is_array() || limits.size() != 2 || !is_finite_number(limits[0]) ||
      !is_finite_number(limits[1])) {
    return region.refuse_value(key, "one number, or [minimum, maximum]");
  }
  range.set_key(key);
  range.set_minimum(limits[0].get<double>() + 0.0);  // Turns -0.0 into +0.0.
  range.set_maximum(limits[1].get<double>() + 0.0);
}

}  // namespace

pb::OutputRequest read_output_request(JsonReader table) {
  pb::OutputRequest request;
  read_intervals(table, request);
  request.set_is_float32(table.get_choice("precision", kPrecisionNames, 0) == 1);
  request.set_is_compressed(table.get_boolean("compression", false));
  JsonReader region = table.get_object("region");
  const std::vector<std::string> keys = region.get_unread_keys();
  if (keys.size() > kMaxRangeCount) {
    table.refuse_value("region", fmt::format("a table of at most {} keys", kMaxRangeCount));
  } else {
    for (const std::string& key : keys) read_range(region, key, *request.add_region());
  }
  table.refuse_unread_keys();
  return request;
}

json format_output_request(const pb::OutputRequest& request) {
  json table{{"precision", kPrecisionNames[request.is_float32() ? 1 : 0]},
             {"compression", request.is_compressed()}};
  if (request.has_means()) table["means"] = format_interval(request.means());
  if (request.has_sampling()) table["sampling"] = format_interval(request.sampling());
  if (request.has_snapshots()) table["snapshots"] = format_interval(request.snapshots());
  for (const pb::OutputRange& range : request.region()) {
    table["region"][range.key()] = {range.minimum(), range.maximum()};
  }
  return table;
}

}  // namespace parareal
