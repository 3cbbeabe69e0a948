// A command run cannot reserve disk space, since only its launches show the size of its files. So
// it may use only the space that the other runs have not reserved.
#pragma once

#include <cstdint>
#include <optional>

#include "protocol/context/node_context.h"
#include "protocol/gossip/load_table.h"

namespace parareal {

class UnreservedSpace {
 public:
  UnreservedSpace(NodeContext& context, const LoadTable& loads)
      : context_(context), loads_(loads) {}

  // Whether storing `size_bytes` would take space that another run has reserved.
  bool is_exceeded_by(int64_t size_bytes);
  // Whether a command run has started, and the largest possible state would take such space.
  bool may_delay_command_run();
  // What a started run has written counts as used and as reserved. Returns how much of that each
  // run may have before its reservation is worth lowering.
  int64_t compute_tolerated_excess_bytes();

 private:
  // Returns nothing until each storage node has reported its space.
  std::optional<int64_t> count_free_bytes() const;
  int64_t count_reserved_bytes() const;

  NodeContext& context_;
  const LoadTable& loads_;
  int64_t reserved_bytes_ = 0;
  Instant counted_at_ = kDistantPast;
};

}  // namespace parareal
