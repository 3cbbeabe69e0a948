// Runs a slice's SliceMachine: executes its tasks, and fetches or recomputes the blobs they need.
#pragma once

#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "protocol/execution/task_executor.h"
#include "protocol/runs/unreserved_space.h"
#include "protocol/slices/slice_links.h"
#include "protocol/slices/space_claim.h"
#include "scheme/machines/slice_machine.h"

namespace parareal {

struct SliceServices {
  NodeContext& context;
  BlobTable& blobs;
  BlobExchange& exchange;
  TaskExecutor& executor;
  ClaimedStateCounts& claimed_states;
  UnreservedSpace& unreserved_space;
};

// One pass is `begin_pass`, any number of calls that require something, then `end_pass`. Whatever a
// pass does not require is abandoned.
class SliceComputation : private TaskSource {
 public:
  // `run` has its definition. `advance_call` is requested when another pass should follow.
  SliceComputation(const SliceServices& services, std::shared_ptr<Run> run, SliceLog& log,
                   PredecessorLink& predecessor_link, DeferredCall& advance_call);

  // Without `may_start`, tasks in progress continue but nothing new is fetched or computed.
  // With `is_repair`, the tasks use only slots that nothing else needs, until a hedge wins.
  void begin_pass(bool may_start, bool is_repair);
  // Requires the tasks for which the machine waits.
  void require_pending_tasks();
  // Whether the inputs or the results so far name the blob, so that require_blob can get it.
  bool knows_blob(const Digest& digest) const { return producers_.contains(digest); }
  // Returns whether the blob is here.
  bool require_blob(const Digest& digest);
  // Executes a task whose inputs the machine has named. Its result enters the log.
  void require_task(const pb::Task& task);
  // Requires the blobs that the slice will need later.
  void prefetch_blobs();
  void end_pass();

  // Names a node that may have outputs of this slice's tasks.
  void add_source(const std::string& name);

  const SliceOutput& get_output() const { return machine_->get_output(); }
  std::vector<pb::Blob> get_live_blobs() const { return machine_->get_live_blobs(); }
  // Returns the last outcome of a task that has failed repeatedly since the last call.
  std::optional<TaskOutcome> take_repeated_failure() {
    return std::exchange(repeated_failure_, std::nullopt);
  }
  // Whether a task is in this node's scheduler.
  bool has_tasks() const;
  // Whether the latest pass has asked another node for a blob.
  bool is_fetching() const { return is_fetching_; }
  // Ignores recomputations, which may repeat for ever.
  bool has_advancing_gang() const;
  // Whether an output of a gang's task does not fit this node's disk.
  bool lacks_space_for_output() const;
  pb::SliceActivity::Phase get_phase() const;
  // Sets the phase, and the gang or the other run for which the slice waits.
  void describe_phase(pb::SliceActivity& activity) const;

 private:
  const pb::TaskResult* request_task(const pb::Task& task) override;
  const pb::TaskResult* request_sweep_task(const pb::Task& task, int sweep_end_index) override;
  const pb::TaskResult* request_segment_task(const pb::Task& task, int begin_index,
                                             int end_index) override;
  void handle_outcome(const pb::Task& task, const TaskOutcome& outcome);

  SliceServices services_;
  std::shared_ptr<Run> run_;
  SliceLog& log_;
  PredecessorLink& predecessor_link_;
  DeferredCall& advance_call_;
  const int slice_index_;
  std::unique_ptr<SliceMachine> machine_;
  int added_input_count_ = 0;
  int added_segment_state_count_ = 0;

  // The first task that gave each blob, or none for a blob from the predecessor. A blob is named
  // before it is used, so following these never cycles.
  std::map<Digest, std::optional<pb::Task>> producers_;
  std::vector<std::string> source_names_;
  // No source had these. They stay required while the sources are asked again.
  std::set<Digest> regenerated_digests_;
  // By task key.
  std::map<std::string, TaskExecution> executions_;
  std::map<std::string, TaskSequence> sequences_;
  std::map<std::pair<std::string, TaskFailure>, int> failure_counts_;
  Instant task_failed_at_ = kDistantPast;
  std::optional<TaskOutcome> repeated_failure_;

  bool may_start_ = false;
  bool is_repair_ = false;
  // The last result came from another node during a repair, so this node's workers may hang. As
  // repairs, the next tasks would wait behind other runs' hung tasks, and be hedged late.
  bool has_hedge_won_repair_ = false;
  bool is_fetching_ = false;
  std::vector<pb::Task> requested_tasks_;
  std::set<std::string> required_task_keys_;
};

}  // namespace parareal
