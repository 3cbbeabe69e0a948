#include "netcdf/file/value_mask.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <cmath>
#include <limits>

namespace parareal::netcdf {

Decision describe_missing_values(const Variable& variable, const InputOptions& options) {
  std::string values = "NaN";
  std::vector<std::string> sources;
  const auto add_values = [&](std::span<const double> numbers) {
    for (const double number : numbers.first(std::min<size_t>(numbers.size(), 16))) {
      if (const std::string text = fmt::format(", {:g}", number); !values.ends_with(text))
        values += text;
    }
  };
  for (const char* name : {"_FillValue", "missing_value"}) {
    add_values(variable.get_numeric_attribute(name));
    if (variable.has_attribute(name))
      sources.push_back(fmt::format("attribute {}:{}", variable.get_name(), name));
  }
  if (options.missing_values) add_values(*options.missing_values);
  if (const auto [minimum, maximum] = variable.get_valid_range(); options.use_valid_range == true)
    values += fmt::format(", values outside {:g} to {:g}", minimum, maximum);
  for (const char* key : {"missing_value", "use_valid_range"}) {
    if (options.key_sources.contains(key)) sources.push_back(options.key_sources.at(key));
  }
  return {values, sources.empty() ? "default" : fmt::to_string(fmt::join(sources, ", "))};
}

KeyChoice make_missing_value_choice(const InputOptions& options, std::optional<double> value) {
  if (!value) return options.make_choice("missing_value", "[]", "such values are data");
  return options.make_choice("missing_value", fmt::format("[{}]", *value),
                             "it marks land or absent data, and all other values are data");
}

ValueMask::ValueMask(const Variable& variable, const InputOptions& options,
                     Interval realistic_range)
    : options_(options),
      valid_range_{variable.get_valid_range()[0], variable.get_valid_range()[1]},
      packing_error_(variable.get_packing_error()),
      missing_values_(options.missing_values.value_or(std::vector<double>())),
      is_valid_range_confirmed_(options.use_valid_range == true),
      realistic_range_(realistic_range) {
  if (!options.missing_values) converted_fill_values_ = variable.list_converted_fill_values();
  const bool has_overlap =
      valid_range_.first <= realistic_range.last && realistic_range.first <= valid_range_.last;
  if (!options.use_valid_range.value_or(has_overlap)) valid_range_ = kUnboundedInterval;
}

void ValueMask::add_missing_value(double value) { missing_values_.push_back(value); }

bool ValueMask::is_stored_as(double value, double exact_value) const {
  return std::abs(value - exact_value) <=
         packing_error_ + std::numeric_limits<float>::epsilon() * std::abs(exact_value);
}

InputResult<void> ValueMask::mask_values(std::span<double> values) const {
  for (double& value : values) {
    if (std::ranges::find(converted_fill_values_, value) != converted_fill_values_.end()) {
      return InputError(make_error(ErrorCode::kInvalidArgument,
                                   "the variable's type cannot hold its _FillValue, so packing may "
                                   "have turned missing values into {}",
                                   value),
                        {make_missing_value_choice(options_, value),
                         make_missing_value_choice(options_, std::nullopt)},
                        "If it is both, pack the original again with a _FillValue such as -32767.");
    }
    const bool is_declared_missing = std::ranges::any_of(
        missing_values_, [&](double missing_value) { return is_stored_as(value, missing_value); });
    if (!is_declared_missing && valid_range_.contains(value)) continue;
    const bool is_flag = value == 0 || std::abs(value) == 999 || std::abs(value) == 9999;
    if (!is_declared_missing && !is_flag && !is_valid_range_confirmed_ &&
        realistic_range_.contains(value)) {
      return InputError(make_error(ErrorCode::kInvalidArgument,
                                   "the value {:g} lies outside the range {:g} to {:g} of "
                                   "valid_min, valid_max or valid_range, which may be stale",
                                   value, valid_range_.first, valid_range_.last),
                        {options_.make_choice("use_valid_range", "true", "such values are missing"),
                         options_.make_choice("use_valid_range", "false", "such values are data")});
    }
    value = std::numeric_limits<double>::quiet_NaN();
  }
  return {};
}

}  // namespace parareal::netcdf
