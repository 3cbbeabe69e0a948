// Parses a model's NetCDF and HDF5 files in a process of their own, which has limits on its memory
// and time. In a sandbox, it sees only those files and the shared libraries.
#pragma once

#include <string_view>

#include "command/checked_launch.h"

namespace parareal {

// With this as its only argument, an executable that uses run_inspection_process must return
// serve_inspection_request().
inline constexpr std::string_view kInspectionFlag = "--inspect-model-files";

// Starts this executable again. A crash or an exceeded limit is kModelFailure.
Result<pb::InspectionResponse> run_inspection_process(pb::Isolation isolation,
                                                      const InterruptCheck& check_interrupt,
                                                      const pb::InspectionRequest& request);

// Returns the exit code.
int serve_inspection_request();

}  // namespace parareal
