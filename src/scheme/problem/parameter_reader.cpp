#include "scheme/problem/parameter_reader.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <cmath>
#include <ranges>
#include <utility>

#include "common/utf8.h"

namespace parareal {
namespace {

// Numbers are stored as doubles, in which a larger integer may stand for its neighbour.
constexpr int64_t kMaxExactInteger = (int64_t{1} << 53) - 1;

struct IntegerRange {
  IntegerRange(int64_t minimum_value, int64_t maximum_value)
      : minimum(std::max(minimum_value, -kMaxExactInteger)),
        maximum(std::min(maximum_value, kMaxExactInteger)) {}

  bool contains(double value) const {
    return value == std::floor(value) && value >= static_cast<double>(minimum) &&
           value <= static_cast<double>(maximum);
  }

  int64_t minimum;
  int64_t maximum;
};

std::string format_value(const pb::ModelParameter& parameter) {
  switch (parameter.value_case()) {
    case pb::ModelParameter::kNumber:
      return fmt::format("{}", parameter.number());
    case pb::ModelParameter::kBoolean:
      return fmt::format("{}", parameter.boolean());
    case pb::ModelParameter::kText:
      return fmt::format("{:?}", parameter.text());
    case pb::ModelParameter::kNumbers:
      return fmt::format("[{}]", fmt::join(parameter.numbers().values(), ", "));
    case pb::ModelParameter::VALUE_NOT_SET:
      break;
  }
  return "(no value)";
}

// Adding +0.0 turns -0.0 into +0.0, so that both spellings give one digest.
void normalize_zeros(pb::ModelParameter& parameter) {
  if (parameter.has_number()) parameter.set_number(parameter.number() + 0.0);
  if (!parameter.has_numbers()) return;
  for (double& value : *parameter.mutable_numbers()->mutable_values()) value += 0.0;
}

std::optional<pb::ModelParameter> keep_if(bool is_valid, pb::ModelParameter parameter) {
  if (!is_valid) return std::nullopt;
  return parameter;
}

pb::ModelParameter make_parameter(const std::string& key) {
  pb::ModelParameter parameter;
  parameter.set_key(key);
  return parameter;
}

}  // namespace

ParameterReader::ParameterReader(std::string table_name, const ParameterList& parameters)
    : table_name_(std::move(table_name)) {
  for (const pb::ModelParameter& parameter : parameters) {
    const auto [entry, is_new] = parameters_.emplace(parameter.key(), parameter);
    normalize_zeros(entry->second);
    if (!is_new) report_error(fmt::format("{}.{} is given twice", table_name_, parameter.key()));
  }
}

double ParameterReader::get_number(const std::string& key, double default_value, double minimum,
                                   double maximum) {
  const auto is_valid = [&](double value) {
    return std::isfinite(value) && value >= minimum && value <= maximum;
  };
  const pb::ModelParameter* parameter = find_parameter(
      key, keep_if(is_valid(default_value), make_number_parameter(key, default_value + 0.0)));
  if (parameter == nullptr) return is_valid(default_value) ? default_value + 0.0 : default_value;
  if (parameter->has_number() && is_valid(parameter->number())) return parameter->number();
  reject_value(*parameter, fmt::format("a finite number in [{}, {}]", minimum, maximum));
  return default_value;
}

int64_t ParameterReader::get_integer(const std::string& key, int64_t default_value, int64_t minimum,
                                     int64_t maximum) {
  const IntegerRange range(minimum, maximum);
  const auto default_number = static_cast<double>(default_value);
  const pb::ModelParameter* parameter = find_parameter(
      key, keep_if(range.contains(default_number), make_number_parameter(key, default_number)));
  if (parameter == nullptr) return default_value;
  if (parameter->has_number() && range.contains(parameter->number())) {
    return static_cast<int64_t>(parameter->number());
  }
  reject_value(*parameter, fmt::format("an integer in [{}, {}]", range.minimum, range.maximum));
  return default_value;
}

bool ParameterReader::get_boolean(const std::string& key, bool default_value) {
  const pb::ModelParameter* parameter =
      find_parameter(key, make_boolean_parameter(key, default_value));
  if (parameter == nullptr) return default_value;
  if (parameter->has_boolean()) return parameter->boolean();
  reject_value(*parameter, "true or false");
  return default_value;
}

void ParameterReader::get_integers(const std::string& key, std::span<int64_t> values,
                                   int64_t minimum, int64_t maximum) {
  const IntegerRange range(minimum, maximum);
  const auto is_valid = [&](const pb::ModelParameter& parameter) {
    const auto& numbers = parameter.numbers().values();
    return parameter.has_numbers() && std::cmp_equal(numbers.size(), values.size()) &&
           std::ranges::all_of(numbers, [&](double value) { return range.contains(value); });
  };
  const pb::ModelParameter defaults = make_integers_parameter(key, values);
  const pb::ModelParameter* parameter = find_parameter(key, keep_if(is_valid(defaults), defaults));
  if (parameter == nullptr) return;
  if (!is_valid(*parameter)) {
    reject_value(*parameter, fmt::format("{} integers, each in [{}, {}]", values.size(),
                                         range.minimum, range.maximum));
    return;
  }
  std::ranges::transform(parameter->numbers().values(), values.begin(),
                         [](double value) { return static_cast<int64_t>(value); });
}

const char* ParameterReader::get_text(const std::string& key, const char* default_value) {
  std::optional<pb::ModelParameter> default_parameter;
  if (default_value != nullptr) {
    default_value = default_texts_.emplace(default_value).first->c_str();
    default_parameter =
        keep_if(is_valid_utf8(default_value), make_text_parameter(key, default_value));
  }
  const pb::ModelParameter* parameter = find_parameter(key, default_parameter);
  if (parameter == nullptr) return default_value;
  if (parameter->has_text() && parameter->text().find('\0') == std::string::npos) {
    return parameter->text().c_str();
  }
  reject_value(*parameter, "a string without null characters");
  return default_value;
}

int ParameterReader::get_choice(const std::string& key, int default_index,
                                std::span<const std::string> choices) {
  const pb::ModelParameter* parameter = find_parameter(key, std::nullopt);
  if (parameter == nullptr) return default_index;
  const auto choice = std::ranges::find(choices, parameter->text());
  if (parameter->has_text() && choice != choices.end()) {
    return static_cast<int>(choice - choices.begin());
  }
  reject_value(*parameter, fmt::format("one of: {}", fmt::join(choices, ", ")));
  return default_index;
}

void ParameterReader::report_error(std::string message) {
  if (!first_error_) first_error_ = std::move(message);
}

Result<void> ParameterReader::get_first_error() const {
  if (first_error_) return Error{ErrorCode::kInvalidArgument, *first_error_};
  return {};
}

Result<void> ParameterReader::finish(const std::set<std::string>& optional_keys) const {
  RETURN_IF_ERROR(get_first_error());
  for (const auto& [key, parameter] : parameters_) {
    if (was_read(key) || optional_keys.contains(key)) continue;
    return make_error(ErrorCode::kInvalidArgument, "unknown key {}.{}={}; expected one of: {}",
                      table_name_, key, format_value(parameter),
                      fmt::join(std::views::keys(defaults_), ", "));
  }
  return {};
}

ParameterList ParameterReader::get_values_in_effect() const {
  std::map<std::string, pb::ModelParameter> parameters = parameters_;
  for (const auto& [key, parameter] : defaults_) {
    if (parameter && is_valid_utf8(key)) parameters.try_emplace(key, *parameter);
  }
  ParameterList values;
  for (const auto& [key, parameter] : parameters) *values.Add() = parameter;
  return values;
}

std::vector<std::string> ParameterReader::list_omitted_defaults() const {
  std::vector<std::string> assignments;
  for (const auto& [key, parameter] : first_valid_defaults_) {
    if (!parameters_.contains(key) && !defaults_.at(key))
      assignments.push_back(format_assignment(parameter));
  }
  return assignments;
}

const pb::ModelParameter* ParameterReader::find_parameter(
    const std::string& key, const std::optional<pb::ModelParameter>& default_value) {
  if (default_value) first_valid_defaults_.try_emplace(key, *default_value);
  std::optional<pb::ModelParameter>& common_default =
      defaults_.try_emplace(key, default_value).first->second;
  if (common_default && (!default_value || default_value->SerializeAsString() !=
                                               common_default->SerializeAsString())) {
    common_default.reset();
  }
  const auto entry = parameters_.find(key);
  return entry == parameters_.end() ? nullptr : &entry->second;
}

void ParameterReader::reject_value(const pb::ModelParameter& parameter,
                                   const std::string& expectation) {
  report_error(fmt::format("{}.{}={} is invalid; expected {}", table_name_, parameter.key(),
                           format_value(parameter), expectation));
}

std::string format_assignment(const pb::ModelParameter& parameter) {
  return fmt::format("{:?}={}", parameter.key(), format_value(parameter));
}

pb::ModelParameter make_number_parameter(const std::string& key, double value) {
  pb::ModelParameter parameter = make_parameter(key);
  parameter.set_number(value);
  return parameter;
}

pb::ModelParameter make_boolean_parameter(const std::string& key, bool value) {
  pb::ModelParameter parameter = make_parameter(key);
  parameter.set_boolean(value);
  return parameter;
}

pb::ModelParameter make_text_parameter(const std::string& key, const std::string& value) {
  pb::ModelParameter parameter = make_parameter(key);
  parameter.set_text(value);
  return parameter;
}

pb::ModelParameter make_integers_parameter(const std::string& key,
                                           std::span<const int64_t> values) {
  pb::ModelParameter parameter = make_parameter(key);
  pb::ModelParameter::Numbers& numbers = *parameter.mutable_numbers();
  for (const int64_t value : values) numbers.add_values(static_cast<double>(value));
  return parameter;
}

}  // namespace parareal
