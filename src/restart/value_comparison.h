// Bitwise comparisons of values. A difference is described by a phrase such as "differs by up to
// 1.4", and equality by an empty string.
#pragma once

#include <span>
#include <string>

#include "common/result.h"
#include "restart/launch_file.h"
#include "restart/netcdf_file.h"

namespace parareal::restart {

// Compares the concatenation of `parts` with `reference`.
Result<std::string> compare_bytes(std::span<const LaunchFile> parts, const LaunchFile& reference);

Result<std::string> compare_hyperslabs(const NetcdfVariable& variable, const Hyperslab& region,
                                       const NetcdfVariable& reference,
                                       const Hyperslab& reference_region);

// Returns the name of an attribute that differs, as "VARIABLE:NAME" or ":NAME", or an empty string.
std::string find_different_attribute(const NetcdfFile& file, const NetcdfFile& reference);

}  // namespace parareal::restart
