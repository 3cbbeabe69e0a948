// Enforces the limit on active runs. Concurrent submissions are in no catalog yet, so each first
// gets a reservation from one node, the first live one of the roster.
#pragma once

#include <map>
#include <set>
#include <string>

#include "protocol/client/request_router.h"

namespace parareal {

// The storage that the active runs need.
int64_t count_reserved_disk_bytes(const NodeContext& context);

class RunReservations {
 public:
  explicit RunReservations(NodeContext& context);

  // Calls `handler` with an empty response or with kResourceExhausted, perhaps before it returns.
  // If a node does not answer, the next one is asked. After three, this node decides: a partition
  // may let the limit be exceeded, but blocks no submission.
  void reserve_run(const std::string& run_id, ResponseHandler handler);
  // Includes the reservations that this node has granted.
  int64_t count_active_runs();

 private:
  void send_request(const std::string& run_id, std::set<std::string> unresponsive_names,
                    ResponseHandler handler);
  void handle_request(const pb::Envelope& message);
  pb::ClientResponse add_reservation(const std::string& run_id);

  NodeContext& context_;
  std::map<std::string, Instant> reservation_times_;  // By run ID.
  Instant last_submission_time_ = kDistantPast;
};

}  // namespace parareal
