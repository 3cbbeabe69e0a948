// Serializes the deadlines that several nodes are about to accept, whose runs are in no listing
// yet. The first two responsive storage nodes keep the claims in memory. If neither answers, all
// others are asked, and if none of those does, a node decides from its own listing.
#pragma once

#include <deque>
#include <span>

#include "protocol/requests/request_router.h"

namespace parareal {

class DeadlineClaims {
 public:
  explicit DeadlineClaims(NodeContext& context) : context_(context) {}

  void handle_request(const pb::ClientRequest::ClaimDeadline& request,
                      const ResponseHandler& handler);

 private:
  struct Claim {
    pb::RunStatus run;
    Instant claimed_at;
  };

  // `handler` gets the answer of the first of `names` that answers in time, so that all senders use
  // the same node's claims.
  void send_claims(std::span<const std::string> names,
                   const pb::ClientRequest::ClaimDeadline& request, const ResponseHandler& handler);
  // `handler` gets an error if the node does not answer in time.
  void send_claim(const std::string& name, const pb::ClientRequest::ClaimDeadline& request,
                  const ResponseHandler& handler);
  pb::ClientResponse add_claim(const pb::ClientRequest::ClaimDeadline& request);
  // Omits a run that has ended or is held. Once the catalog has the claim's control version, the
  // run gets the precedence that it has there.
  void add_run(const pb::RunStatus& run, pb::ClientResponse& response) const;

  NodeContext& context_;
  std::deque<Claim> claims_;  // Oldest first.
};

}  // namespace parareal
