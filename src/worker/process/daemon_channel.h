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
  // Call these two only while serving a request. The second waits until the node has the awaited
  // part.
  Result<void> announce_demand(const pb::InputDemand& demand) const;
  Result<pb::WorkerInput> request_input(const pb::InputDemand& demand);

 private:
  bool read_message(pb::WorkerRequest& message) const;

  const int descriptor_ = kWorkerChannelDescriptor;
  std::deque<pb::WorkerRequest> queued_requests_;  // Those that arrived before a provided input.
};

}  // namespace parareal
