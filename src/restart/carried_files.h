// A state carries each restart file that its launch has left unwritten, as one directory would. A
// model may need such a file, or mistake it for its latest restart. Only a comparison with one
// launch tells which, and a launch without the file shows whether that comparison is needed.
#pragma once

#include <cstdint>
#include <span>
#include <string>

#include "common/result.h"
#include "restart/check_context.h"
#include "restart/launch_file.h"
#include "restart/restart.pb.h"

namespace parareal::restart {

inline constexpr const char* kCarriedFileRemedy =
    "The state keeps the restart files of earlier launches, as one directory would: if the model "
    "must get only the last ones, give their time a placeholder in model.state, such as "
    "\"restart_{{end_step}}\", or let the command remove the others";

bool has_carried_files(std::span<const LaunchFile> state);

// Whether two launches have written the same restart files and outputs.
Result<bool> has_equal_written_files(const SplitCheckContext& context, const LaunchFiles& files,
                                     const LaunchFiles& others);

// Returns whether `files`, which a slice has written, depend on carried files of its start state
// that no earlier slice has required, or ignore the newest of such files for the first time. Then
// it adds them to `evidence`, and the caller must compare the slice with one launch.
Result<bool> find_required_files(const SplitCheckContext& context, int64_t start_step,
                                 int64_t end_step, const LaunchFiles& files,
                                 pb::CarriedFileEvidence& evidence);

// Returns the name of a start file that the launch which has written `files` ignores, but uses once
// carried files are gone, or else an empty string. `previous` is as LaunchRequest::previous.
Result<std::string> find_displaced_file(const SplitCheckContext& context, int64_t start_step,
                                        int64_t end_step, const LaunchFiles* previous,
                                        const LaunchFiles& files);

// No launch can cross the start of a continuation, whose first slice has written `files`. So this
// fails with kInvalidArgument if that slice has a displaced file.
Result<void> check_inherited_files(const SplitCheckContext& context, const LaunchFiles& files);

}  // namespace parareal::restart
