#include "protocol/record/record_state.h"

#include <algorithm>
#include <tuple>

#include "protocol/runs/run_directory.h"
#include "protocol/slices/checkpoint.h"
#include "protocol/slices/thinning.h"

namespace parareal {

std::string get_saved_slice_key_prefix(const std::string& run_id) {
  return kSavedSliceKeyPrefix + run_id + "/";
}

void erase_orphaned_slices(MetadataWriter& metadata, const StoredState& stored_state) {
  const size_t prefix_size = std::string_view(kSavedSliceKeyPrefix).size();
  for (const auto& [key, value] : stored_state.metadata) {
    if (!key.starts_with(kSavedSliceKeyPrefix)) continue;
    const std::string run_id = key.substr(prefix_size, key.rfind('/') - prefix_size);
    if (!stored_state.metadata.contains(kRecordKeyPrefix + run_id)) metadata.erase(key);
  }
}

bool is_valid_register(const pb::Register& value, const std::string& run_id) {
  return value.summary().run_id() == run_id && !value.summary().holders().empty() &&
         (!is_created(value.summary()) || value.definition().has_data_set() ||
          is_valid_definition(value.definition()));
}

bool is_lower_ballot(const pb::Ballot& first, const pb::Ballot& second) {
  return std::tuple(first.roster_change_count(), first.round(), first.proposal_id()) <
         std::tuple(second.roster_change_count(), second.round(), second.proposal_id());
}

int get_quorum_size(const NodeContext& context, const pb::RunSummary& summary) {
  const int majority_size = summary.holders_size() / 2 + 1;
  const int surviving_count = count_surviving_holders(context.membership, summary);
  // Without any voter of an undecided creation left, a catch-up has nothing to wait for.
  const int min_size = is_created(summary) ? 1 : 0;
  return surviving_count < majority_size && context.settled_roster.covers_all_retirements()
             ? std::max(surviving_count, min_size)
             : majority_size;
}

bool may_have_lost_outcome(const Membership& membership, const pb::RunSummary& summary) {
  return summary.state() == pb::RUN_STATE_RUNNING &&
         2 * count_surviving_holders(membership, summary) < summary.holders_size();
}

int count_surviving_holders(const Membership& membership, const pb::RunSummary& summary) {
  return std::ranges::count_if(summary.holders(),
                               [&](const auto& holder) { return !membership.is_retired(holder); });
}

RecordState::RecordState(MetadataWriter& metadata, pb::Register decided) : metadata_(metadata) {
  *stored_.mutable_decided() = std::move(decided);
  update_definition();
  store(kRecordKeyPrefix + get_run_id(), stored_);
}

RecordState::RecordState(MetadataWriter& metadata, pb::StoredRecord stored,
                         const StoredState& stored_state)
    : metadata_(metadata), stored_(std::move(stored)) {
  update_definition();
  for (const auto& slice :
       load_messages<pb::SavedSlice>(stored_state, get_saved_slice_key_prefix(get_run_id()))) {
    set_slice(slice);
  }
}

int RecordState::get_saved_count() const {
  const bool is_limited =
      get_summary().has_final_saved_count() && get_summary().state() != pb::RUN_STATE_RUNNING;
  return is_limited ? std::min(saved_count_, get_summary().final_saved_count()) : saved_count_;
}

void RecordState::adopt_register(const pb::Register& decided) {
  if (!is_valid_register(decided, get_run_id()) ||
      !is_newer_summary(decided.summary(), get_summary())) {
    return;
  }
  *stored_.mutable_decided() = decided;
  stored_.clear_acceptor();
  update_definition();
  release_expired_checkpoints();
  for (pb::SavedSlice& slice : slices_) {
    if (mark_released_states(get_register(), slice)) store_slice(slice);
  }
  store(kRecordKeyPrefix + get_run_id(), stored_);
}

void RecordState::merge_acceptor(const pb::AcceptorState& acceptor) {
  const bool has_higher_promise = is_lower_ballot(get_acceptor().promised(), acceptor.promised());
  const bool has_later_value = is_lower_ballot(get_acceptor().accepted(), acceptor.accepted());
  if (has_higher_promise) *stored_.mutable_acceptor()->mutable_promised() = acceptor.promised();
  if (has_later_value) {
    *stored_.mutable_acceptor()->mutable_accepted() = acceptor.accepted();
    *stored_.mutable_acceptor()->mutable_accepted_value() = acceptor.accepted_value();
  }
  if (has_higher_promise || has_later_value) store(kRecordKeyPrefix + get_run_id(), stored_);
}

void RecordState::merge_slice(const pb::SavedSlice& slice) {
  const int old_saved_count = saved_count_;
  if (!set_slice(slice)) return;
  pb::SavedSlice& merged = slices_[slice.certificate().slice_index()];
  if (has_expired(merged.checkpoint())) release_checkpoint(get_job().problem(), merged);
  mark_released_states(get_register(), merged);
  store_slice(merged);
  if (saved_count_ != old_saved_count) release_expired_checkpoints();
}

bool RecordState::has_expired(const pb::Checkpoint& checkpoint) const {
  return checkpoint.expiry_saved_count() <= get_saved_count() ||
         get_summary().state() == pb::RUN_STATE_COMPLETE || get_summary().is_deleted();
}

void RecordState::release_expired_checkpoints() {
  for (pb::SavedSlice& slice : slices_) {
    if (has_expired(slice.checkpoint()) && release_checkpoint(get_job().problem(), slice))
      store_slice(slice);
  }
}

void RecordState::store_slice(const pb::SavedSlice& slice) {
  store(
      get_saved_slice_key_prefix(get_run_id()) + std::to_string(slice.certificate().slice_index()),
      slice);
}

void RecordState::erase() {
  metadata_.erase(kRecordKeyPrefix + get_run_id());
  erase_slices();
}

void RecordState::update_definition() {
  if (!is_created(get_summary())) return;
  job_blobs_ = list_job_blobs(get_job());
  const uint64_t hash = compute_definition_hash(get_register().definition());
  if (std::exchange(definition_hash_, hash) == hash &&
      std::ssize(slices_) == get_job().problem().slice_count())
    return;
  erase_slices();
  slices_.assign(get_job().problem().slice_count(), {});
  saved_count_ = 0;
}

void RecordState::erase_slices() {
  for (size_t index = 0; index < slices_.size(); ++index) {
    if (slices_[index].revision())
      metadata_.erase(get_saved_slice_key_prefix(get_run_id()) + std::to_string(index));
  }
}

bool RecordState::set_slice(const pb::SavedSlice& slice) {
  const int index = slice.certificate().slice_index();
  if (index < 0 || index >= std::ssize(slices_)) return false;
  pb::SavedSlice& known = slices_[index];
  if (known.revision() > 0 &&
      known.certificate().SerializeAsString() != slice.certificate().SerializeAsString()) {
    conflict_index_ = index;
    return false;
  }
  if (slice.revision() <= known.revision()) return false;
  known = slice;
  for (; saved_count_ < std::ssize(slices_) && slices_[saved_count_].revision(); ++saved_count_) {
    if (saved_count_ > 0 && slices_[saved_count_].certificate().predecessor_output_digest() !=
                                slices_[saved_count_ - 1].certificate().output().digest()) {
      conflict_index_ = saved_count_;
      break;
    }
  }
  return true;
}

void RecordState::store(const std::string& key, const google::protobuf::MessageLite& value) {
  metadata_.put(key, value);
  write_position_ = metadata_.get_position();
  ++change_count_;
}

}  // namespace parareal
