// Runs the DepartureChecks that drains and removals ask for. A check continues between queries.
//
// Invariant: a running node's check passes only if the node has been draining since before its
// first request. Of two nodes that check at once, at least one therefore does not count the other.
#pragma once

#include <map>
#include <memory>
#include <vector>

#include "protocol/requests/departure_check.h"
#include "protocol/requests/mode_round.h"
#include "protocol/requests/request_router.h"

namespace parareal {

// Asks each running node, or this one about silent nodes, and sums their answers. A node waits a
// few heartbeat intervals for its check to pass.
void query_departure(NodeContext& context, const Departure& departure,
                     const ResultHandler<pb::DepartureStatus>& handler);

// Answers ClientRequest.CheckDrain.
void check_drain(NodeContext& context, const std::string& name, const ResponseHandler& handler);

class DepartureService {
 public:
  DepartureService(NodeContext& context, BlobTable& blobs, const RecordService& records);

  void handle_tick();

 private:
  struct Session {
    std::unique_ptr<DepartureCheck> check;
    std::vector<pb::Member> initial_members;
    Instant queried_at;
    std::vector<std::pair<Caller, Instant>> callers;  // With the times of their queries.
  };

  void handle_query(const pb::Envelope& message);
  // Whether the node has been leaving without interruption since its entry was `initial_member`.
  bool is_still_leaving(const Departure& departure, const pb::Member& initial_member) const;
  void end_outdated_sessions();
  void answer_queries();

  NodeContext& context_;
  const BlobTable& blobs_;
  const RecordService& records_;
  DeferredCall answer_call_{context_.runtime, [this] { answer_queries(); }};
  std::map<Departure, Session> sessions_;
};

}  // namespace parareal
