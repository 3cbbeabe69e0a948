#include "job/deadline.h"

#include <fmt/chrono.h>

#include <algorithm>
#include <charconv>
#include <map>
#include <optional>

namespace parareal {
namespace {

constexpr double kMaxDurationValue = 1e9;
constexpr std::time_t kMaxTimeS = 253'402'300'799;  // The end of the year 9999.
constexpr size_t kMaxTextSizeBytes = 64;

std::optional<std::time_t> parse_duration(const std::string& text) {
  static const std::map<std::string, double> unit_durations_s{
      {"s", 1}, {"m", 60}, {"min", 60}, {"h", 3600}, {"d", 86'400}};
  double value = 0;
  const auto [unit, status] = std::from_chars(text.data(), text.data() + text.size(), value);
  if (status != std::errc{} || !(value >= 0 && value <= kMaxDurationValue)) return std::nullopt;
  const auto unit_duration_s = unit_durations_s.find(unit);
  if (unit_duration_s == unit_durations_s.end()) return std::nullopt;
  return static_cast<std::time_t>(value * unit_duration_s->second);
}

// Fields that `format` lacks are those of the local date at `now`, and 0 seconds.
std::optional<std::tm> parse_fields(const std::string& text, const std::string& format,
                                    std::time_t now) {
  std::tm fields{};
  localtime_r(&now, &fields);
  fields.tm_sec = 0;
  const char* end = strptime(text.c_str(), format.c_str(), &fields);
  if (end == nullptr || *end != '\0') return std::nullopt;
  fields.tm_isdst = -1;
  std::tm normalized = fields;
  timegm(&normalized);
  if (normalized.tm_mday != fields.tm_mday) return std::nullopt;  // Such as February 30.
  return fields;
}

std::time_t convert_local_time(std::tm fields) { return std::mktime(&fields); }

// Erases the fraction of a second, which strptime does not read.
std::string erase_fraction(std::string text) {
  const size_t index = text.find('.');
  if (index != std::string::npos && std::ranges::count(text.substr(0, index), ':') == 2)
    text.erase(index, text.find_first_not_of("0123456789", index + 1) - index);
  return text;
}

std::optional<std::time_t> parse_time_stamp(const std::string& text) {
  for (const char* format :
       {"%Y-%m-%dT%H:%M%z", "%Y-%m-%dT%H:%M:%S%z", "%Y-%m-%d %H:%M%z", "%Y-%m-%d %H:%M:%S%z"}) {
    if (std::optional<std::tm> fields = parse_fields(text, format, /*now=*/0)) {
      const long offset_s = fields->tm_gmtoff;
      return timegm(&*fields) - offset_s;
    }
  }
  return std::nullopt;
}

std::optional<std::time_t> parse_local_time(const std::string& text, std::time_t now) {
  for (const std::string time_format : {"%H:%M", "%H:%M:%S"}) {
    if (std::optional<std::tm> fields = parse_fields(text, time_format, now)) {
      if (convert_local_time(*fields) <= now) ++fields->tm_mday;
      return convert_local_time(*fields);
    }
    for (const std::string& format : {"%Y-%m-%dT" + time_format, "%Y-%m-%d " + time_format}) {
      if (const auto fields = parse_fields(text, format, now)) return convert_local_time(*fields);
    }
  }
  return std::nullopt;
}

bool is_in_range(std::optional<std::time_t> time_s) { return time_s > 0 && time_s <= kMaxTimeS; }

}  // namespace

Result<std::time_t> parse_deadline(const std::string& text, std::time_t now, std::string_view key) {
  std::optional<std::time_t> time_s = parse_time_stamp(erase_fraction(text));
  if (!time_s) time_s = parse_local_time(erase_fraction(text), now);
  if (const std::optional<std::time_t> duration_s = parse_duration(text))
    time_s = now + *duration_s;
  if (time_s && is_in_range(time_s)) return *time_s;
  return make_error(ErrorCode::kInvalidArgument,
                    "{}={} is invalid; expected a time such as 07:00 or 2030-01-31T07:00, "
                    "or a duration such as 8h",
                    key, text);
}

int64_t read_deadline_at_ms(JsonReader& reader) {
  if (reader.get_value("deadline") == nullptr) return 0;
  const std::optional<std::time_t> time_s =
      parse_time_stamp(erase_fraction(reader.get_text("deadline", kMaxTextSizeBytes)));
  if (time_s && is_in_range(time_s)) return 1000 * *time_s;
  reader.refuse_value("deadline", "a time stamp with a UTC offset, such as 2030-01-31T07:00+01:00");
  return 0;
}

std::string format_deadline(int64_t deadline_at_ms) {
  return fmt::format("{:%FT%T}Z", fmt::gmtime(static_cast<std::time_t>(deadline_at_ms / 1000)));
}

}  // namespace parareal
