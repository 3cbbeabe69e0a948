#include "netcdf/value_mask.h"

#include <algorithm>
#include <cmath>
#include <limits>

namespace parareal::netcdf {

ValueMask::ValueMask(const Variable& variable, const InputOptions& options,
                     std::function<bool(double)> is_realistic)
    : valid_range_{variable.get_valid_range()[0], variable.get_valid_range()[1]},
      packing_error_(variable.get_packing_error()),
      missing_values_(options.missing_values.value_or(std::vector<double>())),
      use_valid_range_(options.use_valid_range),
      is_realistic_(std::move(is_realistic)) {}

void ValueMask::add_missing_value(double value) { missing_values_.push_back(value); }

bool ValueMask::is_stored_as(double value, double exact_value) const {
  return std::abs(value - exact_value) <=
         packing_error_ + std::numeric_limits<float>::epsilon() * std::abs(exact_value);
}

void ValueMask::mask_values(std::span<double> values) {
  for (double& value : values) {
    bool is_missing = std::ranges::any_of(
        missing_values_, [&](double missing_value) { return is_stored_as(value, missing_value); });
    if (!is_missing && (value < valid_range_.first || value > valid_range_.last)) {
      is_missing = use_valid_range_ ? *use_valid_range_ : !is_realistic_(value);
      (is_missing ? masked_example_ : kept_example_) = value;
    }
    if (is_missing) value = std::numeric_limits<double>::quiet_NaN();
  }
}

Warnings ValueMask::get_warnings() const {
  Warnings warnings;
  const auto add_warning = [&](const std::optional<double>& example, std::string_view outcome) {
    if (!example || use_valid_range_) return;
    warnings.push_back(fmt::format(
        "values such as {:g} lie outside the range {:g} to {:g} of valid_min, valid_max "
        "or valid_range, and {}",
        *example, valid_range_.first, valid_range_.last, outcome));
  };
  add_warning(kept_example_,
              "are used because they are realistic; use_valid_range = true makes them missing");
  add_warning(masked_example_, "count as missing; use_valid_range = false keeps them");
  return warnings;
}

}  // namespace parareal::netcdf
