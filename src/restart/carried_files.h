// A state carries each restart file that its launch has left unwritten, as one directory would. A
// model may need such a file, or mistake it for its latest restart. Only a comparison with one
// launch tells which. Where none can be made, launches without some files show which ones it uses.
#pragma once

#include <cstdint>
#include <span>
#include <string>

#include "common/result.h"
#include "restart/check_context.h"
#include "restart/launch_file.h"

namespace parareal::restart {

inline constexpr const char* kCarriedFileRemedy =
    "The state keeps the restart files of earlier launches, as one directory would: if the model "
    "must get only the last ones, give their time a placeholder in model.state, such as "
    "\"restart_{{end_step}}\", or let the command remove the others";

bool has_carried_files(std::span<const LaunchFile> state);

// Whether two launches have written the same restart files and outputs.
Result<bool> has_equal_written_files(const SplitCheckContext& context, const LaunchFiles& files,
                                     const LaunchFiles& others);

// Returns the name of a start file that the launch which has written `files` ignores, but uses once
// carried files are gone, or else an empty string. `previous` is as LaunchRequest::previous.
Result<std::string> find_displaced_file(const SplitCheckContext& context, int64_t start_step,
                                        int64_t end_step, const LaunchFiles* previous,
                                        const LaunchFiles& files);

// Returns the name of a start file that the preceding launch has written, if this launch depends on
// a carried file whose name differs only in numbers. Otherwise returns an empty string.
Result<std::string> find_file_with_required_predecessor(const SplitCheckContext& context,
                                                        int64_t start_step, int64_t end_step,
                                                        const LaunchFiles& files);

// Whether the launch depends on any start file that the preceding launch has written.
Result<bool> uses_preceding_launch(const SplitCheckContext& context, int64_t start_step,
                                   int64_t end_step, const LaunchFiles& files);

}  // namespace parareal::restart
