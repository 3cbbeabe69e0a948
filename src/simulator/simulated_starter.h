// Sends one node the requests of the daemon's ContinuationStarter. The reference set replaces the
// validation that completes a queued run's problem.
#pragma once

#include "simulator/simulated_node.h"

namespace parareal::simulator {

class SimulatedStarter {
 public:
  SimulatedStarter(SimulationContext& context, SimulatedNode& node)
      : context_(context), node_(node) {}

  void poll_start_requests();

 private:
  void read_run(const std::string& run_id);
  void handle_predecessor(const pb::RunStatus& run, const pb::ClientResponse& response);
  void fetch_inputs(const pb::RunStatus& run, const pb::Problem& problem, int input_index);
  void fail_run(const std::string& run_id, const std::string& code);
  void decline_run(const std::string& run_id, const std::string& message);
  void dequeue_run(const std::string& run_id, pb::ClientRequest request);
  // The checker sees each answer, as it does a client's.
  void send_request(const pb::ClientRequest& request, ResponseHandler on_response);

  SimulationContext& context_;
  SimulatedNode& node_;
  // A crash fails the pending requests, which ends the attempts.
  std::set<std::string> attempted_run_ids_;
  std::map<std::string, int> fetch_attempt_counts_;
};

}  // namespace parareal::simulator
