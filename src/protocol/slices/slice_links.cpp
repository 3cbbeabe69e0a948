#include "protocol/slices/slice_links.h"

#include <algorithm>

#include "common/check.h"

namespace parareal {
namespace {

constexpr Intervals kMinAnnouncementGap{10};
// Most open slices wait well ahead of the frontier. An unsaved predecessor repeats its pushes by
// itself, so their pulls only revive one that was lost.
constexpr int kFrontierSliceCount = 3;
constexpr Intervals kSlowPullPeriod{4};

}  // namespace

bool LinkPeer::follow_owner(NodeContext& context, Run& run, int slice_index) {
  const std::string name = run.get_owner_name(slice_index);
  const uint64_t boot_id = context.membership.get_boot_id(name);
  if (name == name_ && boot_id == boot_id_) return false;
  name_ = name;
  boot_id_ = boot_id;
  const std::string placed_name = run.get_placed_name(slice_index);
  if (run.should_bypass(placed_name)) context.late_nodes.send_notice(name, placed_name);
  return true;
}

void PredecessorLink::handle_push(const pb::SlicePush& push) {
  size_t index = push.first_index();
  for (const pb::SliceMessage& message : push.messages()) {
    log_.add_input(index++, message);
    for (const pb::Blob& blob : message.blobs()) run_.record_state_size(blob.size_bytes());
  }
  for (int state_index = 0; const pb::SliceMessage& state : push.segment_states())
    log_.add_segment_state(state_index++, state);
  for (const pb::TaskRecord& record : push.results()) log_.add_predecessor_result(record);
  pulled_at_ = kDistantPast;
}

bool PredecessorLink::poll_saved_predecessor() {
  if (!lookup_.has_slice(predecessor_index_)) {
    if (!run_.is_slice_on_demand(predecessor_index_) && !was_prompted_) return false;
    // The latest answer may predate the save.
    if (!std::exchange(has_renewed_answer_, true)) lookup_.expire_answer();
  }
  return lookup_.poll_answer() && lookup_.is_conclusive(predecessor_index_);
}

void PredecessorLink::restore_inputs() {
  if (log_.has_final_input() || !poll_saved_predecessor()) return;
  std::optional<pb::LinkHistory> history = lookup_.find_predecessor_history();
  if (!history) return;
  pb::SlicePush push;
  push.mutable_messages()->Swap(history->mutable_messages());
  push.mutable_segment_states()->Swap(history->mutable_segment_states());
  handle_push(push);
}

void PredecessorLink::fetch_blob(const Digest& digest, bool is_repair) {
  const bool is_saved = poll_saved_predecessor();
  if (is_saved && exchange_.fetch(digest, lookup_.list_copy_names(digest), advance_call_) !=
                      FetchState::kExhausted) {
    return;
  }
  exchange_.fetch_from_slice(digest, run_.get_id(), predecessor_index_,
                             run_.get_owner_name(predecessor_index_), /*is_replay=*/is_saved,
                             is_repair, advance_call_);
  if (is_saved && !is_repair) report_awaited_replay();
}

void PredecessorLink::report_awaited_replay() {
  if (context_.catalog.has_ended(run_.get_id()) ||
      !context_.runtime.restart_if_elapsed(reported_at_, kRetryPeriod)) {
    return;
  }
  pb::Envelope message = run_.make_envelope(predecessor_index_ + 1);
  message.mutable_record_report()->set_awaits_replay(true);
  for (const std::string& name : run_.get_holder_names()) context_.messenger.send(name, message);
}

void PredecessorLink::advance(bool is_repair) {
  const int slice_index = log_.get_stored().slice_index();
  if (slice_index == 0) return;
  const bool had_peer = !peer_.get_name().empty();
  if (peer_.follow_owner(context_, run_, slice_index - 1) && had_peer) {
    send_backup(context_, run_, slice_index - 1, log_.get_stored().predecessor_results());
    pulled_at_ = kDistantPast;
  }
  const bool is_waiting = !log_.has_final_input();
  if (!is_waiting && pulled_at_ != kDistantPast) return;
  const bool is_ahead = slice_index > run_.get_progress().saved_count() + kFrontierSliceCount;
  if (!context_.runtime.restart_if_elapsed(pulled_at_, is_ahead ? kSlowPullPeriod : kRetryPeriod))
    return;

  pb::Envelope message = run_.make_envelope(slice_index - 1);
  pb::SlicePull& pull = *message.mutable_slice_pull();
  pull.set_received_count(log_.get_stored().inputs_size());
  pull.set_segment_state_count(log_.get_stored().segment_states_size());
  pull.set_is_waiting(is_waiting);
  pull.set_is_repair(is_repair);
  pull.set_is_replay(is_waiting && poll_saved_predecessor());
  if (pull.is_replay() && !is_repair) report_awaited_replay();
  context_.messenger.send(peer_.get_name(), std::move(message));
}

void SuccessorLink::handle_pull(const pb::SlicePull& pull) {
  // The count goes down if the successor was lost. A stale pull only causes a repeat.
  acknowledged_count_ = pull.received_count();
  acknowledged_state_count_ = pull.segment_state_count();
}

void SuccessorLink::advance(const SliceOutput& output, bool is_saved) {
  const std::vector<pb::SliceMessage>& messages = output.messages;
  const std::vector<pb::SliceMessage>& states = output.segment_states;
  const int successor_index = log_.get_stored().slice_index() + 1;
  if (successor_index == run_.get_problem().slice_count()) return;
  // A successor starts with its predecessor's first input, and not before: it would start the next.
  if (successor_index > 1 && log_.get_stored().inputs().empty() &&
      log_.get_stored().segment_states().empty())
    return;

  // A new peer gets every message, even acknowledged ones, so that it detects any difference.
  const bool is_new_peer = peer_.follow_owner(context_, run_, successor_index);
  if (is_new_peer) {
    ++peer_count_;
    sent_count_ = acknowledged_count_ = sent_result_count_ = 0;
    sent_state_count_ = acknowledged_state_count_ = 0;
  }
  if (context_.runtime.has_elapsed(pushed_at_, kRetryPeriod)) {
    sent_count_ = std::min(sent_count_, acknowledged_count_);
    sent_state_count_ = std::min(sent_state_count_, acknowledged_state_count_);
  }
  const int input_count = log_.get_stored().inputs_size();
  const bool has_new_input = std::exchange(observed_input_count_, input_count) != input_count;
  // Any push makes the successor prepare its model, so an empty one announces the next message
  // while it is computed. After a recent push the model probably still exists.
  const bool must_announce =
      has_new_input && context_.runtime.has_elapsed(pushed_at_, kMinAnnouncementGap);
  if (!is_new_peer && !must_announce && sent_count_ == messages.size() &&
      sent_state_count_ == states.size())
    return;

  pb::Envelope message = run_.make_envelope(successor_index);
  pb::SlicePush& push = *message.mutable_slice_push();
  push.set_first_index(sent_count_);
  push.set_is_first_recipient(peer_count_ == 1 && !is_saved);
  CHECK(sent_count_ <= messages.size(), "run_id={} has sent_count={} of {} messages", run_.get_id(),
        sent_count_, messages.size());
  push.mutable_messages()->Add(messages.begin() + sent_count_, messages.end());
  push.mutable_segment_states()->Add(states.begin(), states.end());
  const TaskRecords& results = log_.get_stored().results();
  push.mutable_results()->Add(results.begin() + sent_result_count_, results.end());
  context_.messenger.send(peer_.get_name(), std::move(message));
  sent_count_ = messages.size();
  sent_result_count_ = results.size();
  sent_state_count_ = states.size();
  pushed_at_ = context_.runtime.get_time();
}

void send_backup(NodeContext& context, Run& run, int slice_index, const TaskRecords& records) {
  if (records.empty()) return;
  pb::Envelope message = run.make_envelope(slice_index);
  *message.mutable_slice_backup()->mutable_results() = records;
  context.messenger.send(run.get_owner_name(slice_index), std::move(message));
}

}  // namespace parareal
