// A worker's answers for a command model.
#pragma once

#include <filesystem>

#include "common/result.h"
#include "worker/process/daemon_channel.h"
#include "worker/worker.pb.h"

namespace parareal {

// Handles any request that needs the model of `creation`.
Result<void> handle_command_request(const pb::WorkerRequest::CreateModel& creation,
                                    const std::filesystem::path& bundle_cache_directory,
                                    const DaemonChannel& channel, const pb::WorkerRequest& request,
                                    pb::WorkerResponse& response);

}  // namespace parareal
