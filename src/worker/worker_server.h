// The body of a worker process.
#pragma once

#include <filesystem>

namespace parareal {

// Answers the requests on kWorkerChannelDescriptor until it closes. Returns the exit code.
// `scratch_prefix` is empty or the argument of set_scratch_prefix.
int serve_worker_requests(const std::filesystem::path& bundle_cache_directory,
                          const std::filesystem::path& scratch_prefix);

}  // namespace parareal
