// Lists runs. The catalog alone may lack a run that was acknowledged a moment ago, or during a
// partition, so every list first asks the other nodes what they know.
#pragma once

#include "protocol/gossip/neighbours.h"
#include "protocol/record/record_service.h"
#include "protocol/requests/request_router.h"
#include "protocol/requests/run_index.h"

namespace parareal {

class RunLister {
 public:
  RunLister(NodeContext& context, const Neighbours& neighbours, const RecordService& records,
            RunQueue& queue);

  // `handler` runs once, perhaps before the function returns.
  void list_runs(const pb::ClientRequest::ListRuns& request, ResponseHandler handler);

 private:
  // This node's answer, without its catalog.
  pb::RunList describe_unpublished_runs() const;
  void handle_query(const pb::Envelope& message);

  NodeContext& context_;
  const Neighbours& neighbours_;
  const RecordService& records_;
  RunIndex index_;
};

}  // namespace parareal
