// The body of a worker process.
#pragma once

#include <filesystem>

namespace parareal {

// Answers the requests on kWorkerChannelDescriptor until it closes. Returns the exit code.
// `temporary_directory` does not exist yet, and becomes the TMPDIR of a model that is not built in.
int serve_worker_requests(const std::filesystem::path& model_directory,
                          const std::filesystem::path& temporary_directory);

}  // namespace parareal
