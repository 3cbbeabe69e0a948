#include "simulator/repeated_work_checker.h"

#include <algorithm>
#include <set>

#include "protocol/record/record_state.h"
#include "protocol/slices/saved_blobs.h"
#include "simulator/message_format.h"

namespace parareal::simulator {
namespace {

// In heartbeat intervals. A node that is absent for less is never taken for dead.
constexpr int kMinFaultDuration = 2;
// Until a recomputation that a fault has caused is abandoned.
constexpr int kFaultEffectDuration = 60;
// Until a second owner of a slice has polled the run's progress.
constexpr int kProgressDelay = 4;

bool has_whole_checkpoint(const pb::SavedSlice& slice) {
  pb::LinkHistory history;
  if (!slice.has_checkpoint() || !history.ParseFromString(slice.checkpoint().link_history()))
    return false;
  std::set<Digest> digests;
  for (const BlobRole role : list_blob_roles(slice)) digests.insert(get_blob(slice, role).digest());
  history.mutable_messages()->MergeFrom(history.segment_states());
  return std::ranges::all_of(history.messages(), [&](const pb::SliceMessage& message) {
    return std::ranges::all_of(message.blobs(),
                               [&](const auto& blob) { return digests.contains(blob.digest()); });
  });
}

}  // namespace

RepeatedWorkChecker::RepeatedWorkChecker(SimulationContext& context,
                                         std::deque<SimulatedNode>& nodes,
                                         Duration heartbeat_interval)
    : context_(context), nodes_(nodes), heartbeat_interval_(heartbeat_interval) {
  context.task_checker = std::bind_front(&RepeatedWorkChecker::check_task_start, this);
  sample_cluster();
}

void RepeatedWorkChecker::sample_cluster() {
  const Instant now = context_.loop.get_time();
  node_histories_.resize(nodes_.size(), {.ready_at = now});
  for (SimulatedNode& node : nodes_) {
    NodeHistory& history = node_histories_[node.get_index()];
    if (node.is_ready()) history.ready_at = now;
    if (context_.network.has_faults(node.get_index()))
      history.faulty_at = history.link_faulty_at = now;
    if (now - history.ready_at >= kMinFaultDuration * heartbeat_interval_ ||
        node.get_faults().sync_failure_probability > 0) {
      history.faulty_at = now;
    }
    if (!node.is_paused()) continue;
    if (!is_recent(pause_end_time_)) pause_begin_time_ = now;
    pause_end_time_ = now;
  }
  for (const auto& [run_id, run] : context_.checker.get_runs()) {
    saved_times_[run_id].resize(run.knowledge.accepted_count, now);
  }
  context_.loop.schedule(heartbeat_interval_ / 4, [this] { sample_cluster(); });
}

bool RepeatedWorkChecker::is_recent(Instant time) const {
  return context_.loop.get_time() - time < kFaultEffectDuration * heartbeat_interval_;
}

void RepeatedWorkChecker::check_task_start(const TaskStart& start) {
  const int slice_index = start.task.slice_index();
  const std::vector<Instant>& saved_times = saved_times_[start.run_id];
  // A node tests itself with slice 0.
  if (slice_index == 0 || start.node_index >= std::ssize(node_histories_) ||
      slice_index >= std::ssize(saved_times) || context_.checker.may_be_lost(start.run_id) ||
      context_.checker.get_runs().at(start.run_id).may_be_deleted ||
      is_recent(node_histories_[start.node_index].link_faulty_at) ||
      is_recent(context_.network.get_replay_time(start.run_id))) {
    return;
  }
  const Instant informed_time =
      is_recent(pause_end_time_) ? pause_begin_time_ : context_.loop.get_time();
  if (informed_time - saved_times[slice_index] < kProgressDelay * heartbeat_interval_) return;
  context_.loop.require(may_repeat_slice(start.run_id, slice_index),
                        "repeated work: {} starts a task of saved slice {} of run {}, whose blobs "
                        "have copies: {}",
                        nodes_[start.node_index].get_name(), slice_index, start.run_id,
                        format_message(start.task));
}

bool RepeatedWorkChecker::may_repeat_slice(const std::string& run_id, int slice_index) {
  const std::string key = get_saved_slice_key_prefix(run_id) + std::to_string(slice_index);
  bool is_recorded = false;
  bool is_released = false;
  for (SimulatedNode& node : nodes_) {
    const auto& rows = node.get_disk().get_image().metadata;
    pb::SavedSlice slice;
    if (!rows.contains(key) || !slice.ParseFromString(rows.at(key))) continue;
    if (may_lack_copy(slice)) return true;
    is_recorded = true;
    is_released |= !has_whole_checkpoint(slice);
  }
  const int slice_count =
      context_.checker.get_runs().at(run_id).reference->get_problem().slice_count();
  return !is_recorded || (is_released && slice_index + 1 < slice_count &&
                          may_repeat_slice(run_id, slice_index + 1));
}

bool RepeatedWorkChecker::may_lack_copy(const pb::SavedSlice& slice) {
  return std::ranges::any_of(list_blob_roles(slice), [&](BlobRole role) {
    const Digest& digest = get_blob(slice, role).digest();
    int intact_count = 0;
    int faulty_count = 0;
    for (size_t index = 0; index < node_histories_.size(); ++index) {
      SimulatedNode& node = nodes_[index];
      const bool is_listed = std::ranges::count(get_copies(slice, role), node.get_name(),
                                                &pb::NodeReference::name) > 0;
      if (node.get_disk().get_destroyed_copy_count(digest) > 0) {
        ++faulty_count;
      } else if (is_recent(node_histories_[index].faulty_at)) {
        faulty_count += node.get_disk().has_durable_blob(digest);
      } else {
        intact_count += is_listed;
      }
    }
    // A recomputation may outlast the repair that has changed the list.
    return intact_count == 0 || faulty_count >= kRequiredCopyCount;
  });
}

}  // namespace parareal::simulator
