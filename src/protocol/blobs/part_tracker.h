// Tells each node that needs a part of an input which peers have fetched it just before.
//
// Query n is referred first to query n - lowbit(n), and then to ever later ones up to n - 1. A
// burst of k queries thus forms a tree with a depth and a fan-out of O(log k), and only its first
// needs a storage node, whatever the earlier peers have evicted.
#pragma once

#include <deque>
#include <map>
#include <string>

#include "protocol/context/node_context.h"

namespace parareal {

class PartTracker {
 public:
  explicit PartTracker(NodeContext& context);

  void remove_expired_parts();

 private:
  struct Queries {
    uint64_t count = 0;
    std::deque<std::string> sender_names;  // From the latest.
    Instant received_at = kDistantPast;
  };

  void handle_query(const pb::Envelope& message);

  NodeContext& context_;
  std::map<Digest, Queries> queries_by_digest_;
};

}  // namespace parareal
