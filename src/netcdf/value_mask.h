// Missing values beyond a variable's fill values: those that the job declares, and those outside
// the variable's valid range.
#pragma once

#include <functional>
#include <optional>
#include <span>
#include <vector>

#include "netcdf/dataset.h"
#include "netcdf/input_options.h"

namespace parareal::netcdf {

class ValueMask {
 public:
  // Tools keep a valid range when they change the values. Unless `options.use_valid_range` is set,
  // a value outside it is therefore kept if `is_realistic(value)` holds.
  ValueMask(const Variable& variable, const InputOptions& options,
            std::function<bool(double)> is_realistic);

  void add_missing_value(double value);
  // Whether the file stores `value` for 0.
  bool is_zero(double value) const { return is_stored_as(value, 0); }

  // Replaces the missing ones of `values`, which are unpacked, by NaN.
  void mask_values(std::span<double> values);

  // Describes the values outside the valid range that `mask_values` has seen.
  Warnings get_warnings() const;

 private:
  bool is_stored_as(double value, double exact_value) const;

  Interval valid_range_;
  double packing_error_;
  std::vector<double> missing_values_;
  std::optional<bool> use_valid_range_;
  std::function<bool(double)> is_realistic_;
  std::optional<double> kept_example_;
  std::optional<double> masked_example_;
};

}  // namespace parareal::netcdf
