// Updates the free disk space in this node's roster entry, whenever a decision depends on it.
#pragma once

#include <cstdint>
#include <set>

#include "protocol/context/node_context.h"

namespace parareal {

// Each update changes every node's view, so a node with ample space makes none.
class FreeSpacePublisher {
 public:
  explicit FreeSpacePublisher(NodeContext& context)
      : context_(context), published_at_(context.runtime.get_time()) {}

  // `state_sizes_bytes` are those of the runs for which this node has recently worked.
  void update_entry(const std::set<int64_t>& state_sizes_bytes);

 private:
  bool is_entry_outdated(int64_t free_bytes, const std::set<int64_t>& state_sizes_bytes) const;

  NodeContext& context_;
  Instant published_at_;
};

}  // namespace parareal
