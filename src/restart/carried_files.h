// A state carries each restart file that its launch has left unwritten, as one directory would. A
// model may need such a file, or mistake it for its latest restart. Only a comparison with one
// launch tells which, and a launch without the file shows whether that comparison is needed.
#pragma once

#include <cstdint>
#include <span>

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

// Records the state from which the next slice starts.
void record_carried_files(std::span<const LaunchFile> state, pb::CarriedFileEvidence& evidence);

// Returns whether `files`, which a slice has written, depend on carried files of its start state
// that no earlier slice has required. Then it adds them to `evidence`, and the caller must compare
// the slice with one launch.
Result<bool> find_required_files(const SplitCheckContext& context, int64_t start_step,
                                 int64_t end_step, const LaunchFiles& files,
                                 pb::CarriedFileEvidence& evidence);

// A continuation of one slice, which has written `files`, cannot tell which files of its start
// state are carried. So this tests a further slice after its end, if the model can run one.
Result<void> check_restart_at_end(const SplitCheckContext& context, const LaunchFiles& files);

}  // namespace parareal::restart
