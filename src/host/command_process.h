// Runs the executable of a command model in a host process.
#pragma once

#include <sys/types.h>

#include "host/isolation.h"

namespace parareal {

// Called about once a second while the command runs, with the root of its process tree. An error
// kills the command.
using CommandMonitor = std::function<Result<void>(pid_t process_id)>;

// Returns once the command and all its descendants have ended, as they also do with this process.
// Its standard output and error go to the new file `output_path`, and unless `is_quiet` to standard
// error. Fails with kModelFailure unless it exits with code 0, or with the error of `monitor`.
// Fails with kResourceExhausted if the file system of `output_path` is full at any poll or at the
// end.
Result<void> run_model_command(const ModelImage& image, const ModelCommand& command,
                               const std::filesystem::path& output_path,
                               const CommandMonitor& monitor);

}  // namespace parareal
