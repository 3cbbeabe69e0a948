// Refuses zeros that may be an undeclared fill value. It changes no value.
#pragma once

#include <cmath>
#include <map>

#include "netcdf/file/value_mask.h"
#include "netcdf/grid/chunked_regrid.h"
#include "netcdf/ocean/land_value.h"
#include "netcdf/ocean/record_selection.h"
#include "netcdf/ocean/zero_pattern.h"

namespace parareal::netcdf {

// The constructor's arguments must outlive the check.
class ZeroCheck {
 public:
  // `records` lie in one file, which stores `zero` for 0 in the model's units.
  ZeroCheck(const OceanField& field, std::span<const SelectedRecord> records,
            const WaterMask& water, double zero)
      : field_(field), records_(records), water_(water), zero_(zero) {}

  double get_zero() const { return zero_; }
  bool has_zeros() const { return has_zeros_; }
  // `chunk` is in the file's units, and `mask` has been applied to it.
  void add_chunk(const SourceChunk& chunk, const ValueMask& mask);

  // Fails for over 1% of zeros in one level of a record. A record of currents or fluxes passes if
  // it has missing values, and so another way to mark land. Also fails for any zeros that lie far
  // from all other temperatures of their level.
  InputResult<void> check_levels() const;
  // Fails if most values on the job's land are zeros in every record. `masked` and `unmasked` are
  // the records on the grid, with and without zero as a missing value. Returns the zeros
  // that all records have.
  InputResult<ZeroPattern> check_land(const RegriddedField& masked,
                                      const RegriddedField& unmasked) const;
  // Fails if the zeros of a wet cell lie far from the temperatures around it.
  InputResult<void> check_neighbours(const LandValueLocator& locator) const;

 private:
  struct Counts {
    size_t present_count = 0;
    size_t zero_count = 0;
    Interval nonzero_range = {INFINITY, -INFINITY};  // Only of a temperature.
  };
  struct RecordCounts {
    std::map<size_t, Counts> levels;
    bool has_missing_value = false;
    bool has_nonzero_value = false;
  };

  InputError request_key(const std::string& cause) const;

  const OceanField& field_;
  std::span<const SelectedRecord> records_;
  const WaterMask& water_;
  double zero_;
  bool has_zeros_ = false;
  std::map<size_t, RecordCounts> counts_;  // By the record's index in its file.
};

}  // namespace parareal::netcdf
