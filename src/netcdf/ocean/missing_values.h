// Distinguishes an input whose coast differs from the job's from one that lacks data.
#pragma once

#include "netcdf/ocean/record_merger.h"

namespace parareal::netcdf {

// `has_any_value` says for each point of `mask` whether any of the input's records has a value.
InputResult<void> check_record_presence(const OceanField& field, const TargetGrid& grid,
                                        const WaterMask& mask,
                                        const std::vector<bool>& has_any_value,
                                        const MergedRecord& record);

// The same without the input's files. The message lacks a subject.
Result<void> check_converted_presence(const OceanFieldType& type, const InputOptions& options,
                                      const TargetGrid& grid, const WaterMask& mask,
                                      const std::vector<bool>& has_any_value, bool is_dated,
                                      std::span<const double> record);

}  // namespace parareal::netcdf
