// The departure of a compute node that has notice of its end.
//
// The node publishes that it is leaving, so all nodes choose other owners and members. Its slices,
// leaders and members then hand over by themselves. No result depends on any of this.
#pragma once

#include "protocol/slices/slice_host.h"

namespace parareal {

class WorkHandover {
 public:
  WorkHandover(NodeContext& context, const BlobExchange& exchange, Scheduler& scheduler,
               const LeaderTable& leaders, const SliceHost& slices)
      : context_(context),
        exchange_(exchange),
        scheduler_(scheduler),
        leaders_(leaders),
        slices_(slices) {}

  // Does nothing after the first call.
  void begin();
  void handle_tick();
  // Whether the handover has begun, and this node has nothing left that another one could use.
  bool is_complete() const;

 private:
  NodeContext& context_;
  const BlobExchange& exchange_;
  Scheduler& scheduler_;
  const LeaderTable& leaders_;
  const SliceHost& slices_;
  Instant busy_at_{};  // When the node last had a task, a gang or a slice to hand over.
};

}  // namespace parareal
