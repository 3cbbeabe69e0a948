#include "job/parameter_json.h"

#include <algorithm>
#include <cmath>

namespace parareal {
namespace {

using nlohmann::json;

constexpr size_t kMaxParameterTextSizeBytes = 4096;
constexpr size_t kMaxParameterArraySize = 1024;
// Parameters are stored as doubles, which hold every integer up to this one.
constexpr int64_t kMaxExactInteger = int64_t{1} << 53;

bool is_exact_double(const json& value) {
  if (value.is_number_float()) return std::isfinite(value.get<double>());
  return convert_to_integer(value, -kMaxExactInteger, kMaxExactInteger).has_value();
}

}  // namespace

void read_parameter(JsonReader& table, const std::string& key, pb::ModelParameter& parameter) {
  parameter.set_key(key);
  const json& value = *table.get_value(key);
  if (value.is_boolean()) {
    parameter.set_boolean(value.get<bool>());
  } else if (value.is_string()) {
    parameter.set_text(table.get_text(key, kMaxParameterTextSizeBytes));
  } else if (is_exact_double(value)) {
    parameter.set_number(value.get<double>());
  } else if (value.is_array() && value.size() <= kMaxParameterArraySize &&
             std::all_of(value.begin(), value.end(), is_exact_double)) {
    auto& numbers = *parameter.mutable_numbers();
    for (const json& element : value) numbers.add_values(element.get<double>());
  } else {
    table.refuse_value(key, fmt::format("a boolean, a string, a finite number (an integer at most "
                                        "2^53 in magnitude) or an array of at most {} such numbers",
                                        kMaxParameterArraySize));
  }
}

json format_number(double number) {
  const auto integer = convert_to_integer(number, -kMaxExactInteger, kMaxExactInteger);
  const bool is_negative_zero = number == 0 && std::signbit(number);
  return integer && !is_negative_zero ? json(*integer) : json(number);
}

json format_parameter(const pb::ModelParameter& parameter) {
  if (parameter.has_boolean()) return parameter.boolean();
  if (parameter.has_text()) return parameter.text();
  if (parameter.has_number()) return format_number(parameter.number());
  json numbers = json::array();
  for (const double number : parameter.numbers().values()) numbers.push_back(format_number(number));
  return numbers;
}

}  // namespace parareal
