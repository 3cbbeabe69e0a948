// A worker's end of its channel to the daemon.
#pragma once

#include <deque>

#include "common/digest.h"
#include "common/result.h"
#include "worker/process/worker_channel.h"
#include "worker/worker.pb.h"

namespace parareal {

// Not thread-safe. Every function blocks, and fails once the daemon has closed the channel.
class DaemonChannel {
 public:
  bool read_request(pb::WorkerRequest& request);
  bool write_response(const pb::WorkerResponse& response) const;
  // Waits until the node has that input of the job. Call it only while serving a request.
  Result<pb::WorkerInput> request_input(const Digest& digest);

 private:
  bool read_message(pb::WorkerRequest& message) const;

  const int descriptor_ = kWorkerChannelDescriptor;
  std::deque<pb::WorkerRequest> queued_requests_;  // Those that arrived before a provided input.
};

}  // namespace parareal
