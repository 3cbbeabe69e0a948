// Removes wall-clock stamps from NetCDF files, so that equal launches store equal bytes.
#pragma once

#include <span>
#include <string>

#include "common/result.h"
#include "restart/launch_file.h"

namespace parareal::restart {

// Replaces a NetCDF file by a copy in the same format without the attributes, of any group or
// variable, that `volatile_attributes` names or that usually hold stamps, such as `history`. The
// copy's bytes depend only on the remaining content, unless `file.uses_library_encoder` is set.
// Leaves other files unchanged, and those whose copy would lack an object. Needs disk space for the
// copy beside the file, and memory for a few blocks of values. Fails with kModelFailure if the file
// is invalid.
Result<void> canonicalize_file(const LaunchFile& file,
                               std::span<const std::string> volatile_attributes);

}  // namespace parareal::restart
