// Checks the bound on repeated work: a saved slice is computed again only if one of its blobs may
// have no reachable copy, or if its checkpoint is released and its successor is computed again.
#pragma once

#include <deque>
#include <map>
#include <string>
#include <vector>

#include "protocol/core/timing.h"
#include "simulator/simulated_node.h"

namespace parareal::simulator {

class RepeatedWorkChecker {
 public:
  RepeatedWorkChecker(SimulationContext& context, std::deque<SimulatedNode>& nodes,
                      Duration heartbeat_interval);

  void check_task_start(const TaskStart& start);

 private:
  struct NodeHistory {
    Instant ready_at{0};
    Instant faulty_at = kDistantPast;       // Other nodes may have had to do without its copies.
    Instant link_faulty_at = kDistantPast;  // It may have missed copies and the runs' progress.
  };

  // Repeats four times per heartbeat interval.
  void sample_cluster();
  bool is_recent(Instant time) const;
  bool may_repeat_slice(const std::string& run_id, int slice_index);
  bool may_lack_copy(const pb::SavedSlice& slice);

  SimulationContext& context_;
  std::deque<SimulatedNode>& nodes_;
  const Duration heartbeat_interval_;
  std::vector<NodeHistory> node_histories_;
  // The latest period in which some node was paused, and so learned of no progress.
  Instant pause_begin_time_ = kDistantPast;
  Instant pause_end_time_ = kDistantPast;
  // By run ID and slice index: when a client first saw the slice as saved.
  std::map<std::string, std::vector<Instant>> saved_times_;
};

}  // namespace parareal::simulator
