// Missing values beyond a variable's fill values: those that the job declares, and those outside
// the variable's valid range.
#pragma once

#include <span>
#include <vector>

#include "netcdf/file/dataset.h"
#include "netcdf/file/input_options.h"

namespace parareal::netcdf {

// The values that the attributes and keys declare as missing.
Decision describe_missing_values(const Variable& variable, const InputOptions& options);

// Declares that `value` is the only further missing value, or that there is none.
KeyChoice make_missing_value_choice(const InputOptions& options, std::optional<double> value);

// The constructor's `options` must outlive the mask.
class ValueMask {
 public:
  // Tools keep a valid range when they change the values. Unless `options.use_valid_range` is set,
  // it is therefore ignored if it does not overlap `realistic_range`, which is in the file's units.
  ValueMask(const Variable& variable, const InputOptions& options, Interval realistic_range);

  void add_missing_value(double value);
  // Whether the file stores `value` for `exact_value`.
  bool is_stored_as(double value, double exact_value) const;

  // Replaces the missing ones of `values`, which are unpacked, by NaN. Fails if the valid range
  // excludes a realistic value, and the job does not say which of the two is right, or if a value
  // may stand for a _FillValue that the variable's type cannot hold.
  InputResult<void> mask_values(std::span<double> values) const;

 private:
  const InputOptions& options_;
  Interval valid_range_;
  double packing_error_;
  std::vector<double> missing_values_;
  std::vector<double> converted_fill_values_;  // They may be data too.
  bool is_valid_range_confirmed_;
  Interval realistic_range_;
};

}  // namespace parareal::netcdf
