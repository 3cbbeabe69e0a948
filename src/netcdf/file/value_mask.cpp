#include "netcdf/file/value_mask.h"

#include <algorithm>
#include <cmath>
#include <limits>

namespace parareal::netcdf {

ValueMask::ValueMask(const Variable& variable, const InputOptions& options,
                     Interval realistic_range)
    : valid_range_{variable.get_valid_range()[0], variable.get_valid_range()[1]},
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

Result<void> ValueMask::mask_values(std::span<double> values) const {
  for (double& value : values) {
    if (std::ranges::find(converted_fill_values_, value) != converted_fill_values_.end()) {
      return make_error(
          ErrorCode::kInvalidArgument,
          "the variable's type cannot hold its _FillValue, so packing may have turned "
          "missing values into {0}; pack the original again with a _FillValue such as "
          "-32767, or set missing_value = {0}, or missing_value = [] if that is data",
          value);
    }
    const bool is_declared_missing = std::ranges::any_of(
        missing_values_, [&](double missing_value) { return is_stored_as(value, missing_value); });
    if (!is_declared_missing && valid_range_.contains(value)) continue;
    const bool is_flag = value == 0 || std::abs(value) == 999 || std::abs(value) == 9999;
    if (!is_declared_missing && !is_flag && !is_valid_range_confirmed_ &&
        realistic_range_.contains(value)) {
      return make_error(
          ErrorCode::kInvalidArgument,
          "the value {:g} lies outside the range {:g} to {:g} of valid_min, valid_max "
          "or valid_range, which may be stale; set use_valid_range = false if such "
          "values are data, and true if they are missing",
          value, valid_range_.first, valid_range_.last);
    }
    value = std::numeric_limits<double>::quiet_NaN();
  }
  return {};
}

}  // namespace parareal::netcdf
