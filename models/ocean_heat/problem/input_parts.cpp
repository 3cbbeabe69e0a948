#include "ocean_heat/problem/input_parts.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "common/input_parts.h"

namespace parareal::ocean_heat {

Result<void> ValueRange::check_values(std::string_view input_name,
                                      std::span<const double> values) const {
  for (const double value : values) {
    if ((value >= minimum && value <= maximum) || (allows_missing_values && std::isnan(value)))
      continue;
    return make_error(ErrorCode::kInvalidArgument,
                      "model.inputs.{} contains {}; expected {} to {} {}", input_name, value,
                      minimum, maximum, units);
  }
  return {};
}

Result<void> InputParts::add_input(const std::string& name, size_t record_value_count,
                                   ValueRange range) {
  Input input{record_value_count, range};
  for (size_t index = 0; const size_t value_count = count_values(name, index); ++index) {
    if (value_count % record_value_count != 0) {
      return make_error(ErrorCode::kInvalidArgument,
                        "model.inputs.{} has {} values; expected whole records of {}",
                        format_part_name(name, index), value_count, record_value_count);
    }
    input.first_record_indexes.push_back(input.first_record_indexes.back() +
                                         value_count / record_value_count);
  }
  inputs_.emplace(name, std::move(input));
  return {};
}

std::span<const double> InputParts::add_series(const std::string& name, size_t record_count,
                                               size_t record_value_count,
                                               std::optional<ValueRange> range) {
  Input& input = inputs_[name];
  input = {.record_value_count = record_value_count,
           .range = range,
           .first_record_indexes = {0, record_count},
           .values = std::vector<double>(record_value_count),
           .is_series = true};
  return input.values;
}

bool InputParts::is_split(const std::string& name) const {
  return is_series(name) || (count_values(name, 0) > 0 && count_values(name, 1) > 0);
}

size_t InputParts::count_records(const std::string& name) const {
  return inputs_.contains(name) ? inputs_.at(name).first_record_indexes.back() : 0;
}

std::span<const double> InputParts::load_record(const std::string& name, size_t record_index) {
  if (count_records(name) == 0) return {};
  Input& input = inputs_.at(name);
  if (input.is_series) {
    if (std::exchange(input.loaded_part_index, record_index) == record_index) return input.values;
    const int64_t value_count = std::ssize(input.values);
    if (read_input_range_(input_store_, name.c_str(),
                          static_cast<int64_t>(record_index) * value_count, value_count,
                          input.values.data()) != 0) {
      report_error(make_error(ErrorCode::kIo, "cannot read record {} of model.inputs.{}",
                              record_index, name));
    }
    check_loaded_values(name, input);
    return input.values;
  }
  const auto part = std::ranges::upper_bound(input.first_record_indexes, record_index) - 1;
  const size_t part_index = part - input.first_record_indexes.begin();
  if (std::exchange(input.loaded_part_index, part_index) != part_index) {
    const std::string part_name = format_part_name(name, part_index);
    input.values.resize(count_values(name, part_index));
    read_input_(input_store_, part_name.c_str(), input.values.data());
    check_loaded_values(part_name, input);
  }
  return std::span(input.values)
      .subspan((record_index - *part) * input.record_value_count, input.record_value_count);
}

void InputParts::check_loaded_values(const std::string& name, Input& input) {
  if (!input.range) return;
  if (const Result<void> status = input.range->check_values(name, input.values); !status) {
    report_error(status.error());
    std::ranges::fill(input.values, 0.0);
  }
}

void InputParts::report_error(const Error& error) {
  if (status_) status_ = error;
}

size_t InputParts::count_values(const std::string& name, size_t part_index) const {
  return read_input_(input_store_, format_part_name(name, part_index).c_str(), nullptr);
}

}  // namespace parareal::ocean_heat
