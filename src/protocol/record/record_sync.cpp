#include "protocol/record/record_sync.h"

#include <algorithm>
#include <ranges>

#include "protocol/membership/run_control.h"
#include "protocol/record/paxos_round.h"
#include "protocol/runs/run_directory.h"

namespace parareal {

RecordSync::RecordSync(NodeContext& context, BlobTable& blobs, RecordState& state,
                       bool is_caught_up, DeferredCall& advance_call)
    : context_(context),
      blobs_(blobs),
      state_(state),
      advance_call_(advance_call),
      is_caught_up_(is_caught_up),
      may_have_lost_record_(!context.is_caught_up && (is_created(state.get_summary()) ||
                                                      !context.is_run_new(state.get_run_id()))) {
  context.run_ages.record_end(state.get_register());
}

bool RecordSync::has_majority_age(int64_t age_ms) const {
  const pb::RunSummary& summary = state_.get_summary();
  const int count = count_holders(summary, context_.run_ages.get_age_ms(summary.run_id()) >= age_ms,
                                  [&](const Peer& peer) { return peer.age_ms >= age_ms; });
  return 2 * count > summary.holders_size();
}

int64_t RecordSync::estimate_majority_age_ms() const {
  std::vector<int64_t> ages_ms;
  for (const pb::NodeReference& holder : state_.get_summary().holders()) {
    int64_t& age_ms = ages_ms.emplace_back(0);
    if (is_same_disk(holder, context_.membership.get_self_reference())) {
      age_ms = context_.run_ages.get_age_ms(state_.get_run_id());
    }
    const auto entry = peers_by_disk_id_.find(holder.disk_id());
    if (entry == peers_by_disk_id_.end() || entry->second.call_number == 0 ||
        !context_.membership.is_alive(holder)) {
      continue;
    }
    const Peer& peer = entry->second;
    age_ms =
        peer.age_ms + (context_.runtime.get_time() - peer.called_at) / std::chrono::milliseconds(1);
  }
  if (ages_ms.empty()) return 0;
  std::ranges::sort(ages_ms, std::greater());
  return ages_ms[ages_ms.size() / 2];
}

int RecordSync::count_responsive_holders(const pb::RunSummary& summary) const {
  return count_holders(summary, true, [&](const Peer& peer) {
    return peer.saved_count >= confirmed_count_ &&
           !context_.runtime.has_elapsed(peer.called_at, kQuorumTimeout);
  });
}

std::vector<int> RecordSync::list_missing_inputs() const {
  std::vector<int> indexes;
  for (int index = 0; index < std::ssize(state_.get_job_blobs()); ++index) {
    if (!blobs_.is_pinned(state_.get_run_id(), get_input_digest(index))) indexes.push_back(index);
  }
  return indexes;
}

const Digest& RecordSync::get_input_digest(int input_index) const {
  return state_.get_job_blobs()[input_index].blob.digest();
}

bool RecordSync::can_store_input(int input_index) const {
  const pb::Blob& blob = state_.get_job_blobs()[input_index].blob;
  return blobs_.contains(blob.digest()) ||
         blob.size_bytes() <= context_.runtime.get_environment().get_free_disk_bytes();
}

bool RecordSync::is_input_unverified(int input_index) const {
  const Digest& digest = get_input_digest(input_index);
  if (!blobs_.is_pinned(state_.get_run_id(), digest)) return blobs_.is_unreadable(digest);
  // A draining holder may have the only intact copy.
  return std::ranges::any_of(state_.get_summary().holders(), [&](const auto& holder) {
    const pb::Member* member = context_.membership.find(holder.name());
    return member && member->mode() == pb::NODE_MODE_DRAINING &&
           !blobs_.is_verified_since_drain(digest, *member);
  });
}

std::vector<int> RecordSync::verify_inputs() {
  std::vector<int> indexes;
  for (int index = 0; index < std::ssize(state_.get_job_blobs()); ++index) {
    if (!is_input_unverified(index)) continue;
    blobs_.expire_verification(get_input_digest(index));
    blobs_.make_durable(get_input_digest(index));
    indexes.push_back(index);
  }
  return indexes;
}

InputPresence RecordSync::get_input_presence(const pb::NodeReference& holder,
                                             int input_index) const {
  if (is_same_disk(holder, context_.membership.get_self_reference())) {
    if (is_input_unverified(input_index)) return InputPresence::kUnknown;
    const Digest& digest = get_input_digest(input_index);
    return blobs_.is_pinned(state_.get_run_id(), digest) ? InputPresence::kStored
                                                         : InputPresence::kMissing;
  }
  const auto entry = peers_by_disk_id_.find(holder.disk_id());
  if (entry == peers_by_disk_id_.end()) return InputPresence::kUnknown;
  const Peer& peer = entry->second;
  if (context_.runtime.has_elapsed(peer.called_at, kQuorumTimeout) ||
      peer.version != state_.get_summary().version() ||
      peer.boot_id != context_.membership.get_boot_id(holder.name())) {
    return InputPresence::kUnknown;
  }
  if (std::ranges::count(peer.unverified_input_indexes, input_index) > 0)
    return InputPresence::kUnknown;
  return std::ranges::binary_search(peer.missing_input_indexes, input_index)
             ? InputPresence::kMissing
             : InputPresence::kStored;
}

bool RecordSync::has_answered(const pb::NodeReference& holder) const {
  if (is_same_disk(holder, context_.membership.get_self_reference())) return true;
  const auto entry = peers_by_disk_id_.find(holder.disk_id());
  return entry != peers_by_disk_id_.end() && entry->second.call_number > 0;
}

bool RecordSync::was_input_missing(const pb::NodeReference& holder, int input_index) const {
  if (is_same_disk(holder, context_.membership.get_self_reference())) {
    return !blobs_.is_pinned(state_.get_run_id(), get_input_digest(input_index));
  }
  const auto entry = peers_by_disk_id_.find(holder.disk_id());
  return entry != peers_by_disk_id_.end() &&
         std::ranges::binary_search(entry->second.missing_input_indexes, input_index);
}

void RecordSync::adopt_register(const pb::Register& decided) {
  const pb::RunSummary& summary = state_.get_summary();
  const uint64_t old_version = summary.version();
  const pb::RunState old_state = summary.state();
  const bool has_record = is_holder(summary, context_.membership.get_self_reference()) &&
                          (old_version > 0 || !may_have_lost_record_);
  const bool had_final_count = state_.get_summary().has_final_saved_count();
  const uint64_t old_definition_hash = state_.get_definition_hash();
  state_.adopt_register(decided);
  context_.run_ages.record_end(state_.get_register());
  if (state_.get_definition_hash() != old_definition_hash) {
    confirmed_count_ = 0;
    for (Confirmation& confirmation : confirmations_) confirmation.saved_count.reset();
  }
  // Under a version that it skips, this node may have been no holder. The versions that decide
  // the outcome and the final count keep the holders.
  const bool has_new_outcome = state_.get_summary().state() != old_state;
  const bool has_new_final_count = state_.get_summary().has_final_saved_count() && !had_final_count;
  const uint64_t covered_version_count = has_record ? 1 + has_new_outcome + has_new_final_count : 0;
  if (state_.get_summary().version() > old_version + covered_version_count) restart_catch_up();
}

void RecordSync::restart_catch_up() {
  is_caught_up_ = false;
  first_catch_up_call_number_ = call_count_ + 1;
}

void RecordSync::confirm(ConfirmationHandler handler, bool awaits_live_holders) {
  verify_inputs();
  confirmations_.push_back({.handler = std::move(handler),
                            .requested_at = context_.runtime.get_time(),
                            .first_call_number = call_count_ + 1,
                            .awaits_live_holders = awaits_live_holders,
                            .saved_count = {}});
  advance_call_.request();
}

bool RecordSync::is_receiving_input() const {
  return std::ranges::any_of(list_missing_inputs(), [&](int index) {
    return context_.runtime.get_environment().is_receiving_blob(get_input_digest(index));
  });
}

bool RecordSync::has_advancing_copy() const {
  return is_receiving_input() || std::ranges::any_of(peers_by_disk_id_, [&](const auto& entry) {
           return entry.second.has_advancing_copy &&
                  !context_.runtime.has_elapsed(entry.second.called_at, kQuorumTimeout);
         });
}

void RecordSync::handle_request(const pb::Envelope& message, bool has_advancing_repair) {
  const pb::RecordSync& request = message.record_sync();
  if (request.is_confirmation()) peer_confirmation_time_ = context_.runtime.get_time();
  merge(request);
  pb::Envelope reply;
  pb::RecordSync& sync = *reply.mutable_record_sync();
  sync = describe_state(request.version(),
                        {request.revisions().data(), static_cast<size_t>(request.revisions_size())},
                        /*include_slices=*/true);
  *sync.mutable_acceptor() = state_.get_acceptor();
  sync.set_is_caught_up(is_caught_up_);
  // A holder does not get the others' reports, which would circulate for ever.
  sync.set_has_advancing_copy(
      has_advancing_repair ||
      (request.version() == 0 ? has_advancing_copy() : is_receiving_input()));
  sync.set_starts_hash(context_.membership.hash_starts(state_.get_summary().holders()));
  for (const int index : list_missing_inputs()) sync.add_missing_input_indexes(index);
  for (const int index : verify_inputs()) sync.add_unverified_input_indexes(index);
  // The caller repeats its call once it has the register.
  if (sync.has_decided() && sync.ByteSizeLong() > kMaxRegisterMessageSizeBytes)
    *reply.mutable_run_information()->mutable_decided() = state_.get_register();
  reply_when_durable(Caller(message), std::move(reply));
}

void RecordSync::reply_when_durable(Caller caller, pb::Envelope reply) {
  context_.metadata.run_when_durable(
      state_.get_write_position(), [&messenger = context_.messenger, caller = std::move(caller),
                                    reply = std::move(reply)] { messenger.reply(caller, reply); });
  advance_call_.request();
}

void RecordSync::advance(BackgroundSync background) {
  std::erase_if(confirmations_, std::bind_front(&RecordSync::advance_confirmation, this));
  if (context_.catalog.is_deleted(state_.get_run_id())) return;
  const bool should_catch_up =
      !is_caught_up_ && (background != BackgroundSync::kNone || !confirmations_.empty() ||
                         !context_.runtime.has_elapsed(peer_confirmation_time_, kRetryPeriod));
  uint64_t required_call_number = 0;
  for (const Confirmation& confirmation : confirmations_) {
    if (confirmation.saved_count) continue;
    required_call_number = std::max(required_call_number, confirmation.first_call_number);
  }

  is_idle_ = is_caught_up_ && confirmations_.empty();
  const Membership& membership = context_.membership;
  for (const pb::NodeReference& holder : state_.get_summary().holders()) {
    if (is_same_disk(holder, membership.get_self_reference()) || !membership.is_alive(holder)) {
      continue;
    }
    Peer& peer = peers_by_disk_id_[holder.disk_id()];
    const bool is_behind = peer.synced_change_count != state_.get_change_count() ||
                           peer.boot_id != membership.get_boot_id(holder.name());
    const bool needs_update = confirmations_.empty()
                                  ? is_behind && background == BackgroundSync::kUpdatePeers
                                  : is_behind || !peer.is_caught_up;
    if (peer.call_number >= required_call_number && !needs_update &&
        (!should_catch_up || counts_in_catch_up(holder, peer))) {
      continue;
    }
    is_idle_ = false;
    if (!peer.is_calling && context_.runtime.has_elapsed(peer.failed_at, kTickPeriod)) {
      call_peer(holder, peer);
    }
  }
}

bool RecordSync::is_calling() const {
  return std::ranges::any_of(peers_by_disk_id_,
                             [](const auto& entry) { return entry.second.is_calling; });
}

pb::RecordSync RecordSync::describe_state(uint64_t peer_version,
                                          std::span<const uint32_t> peer_revisions,
                                          bool include_slices) const {
  pb::RecordSync sync;
  sync.set_version(state_.get_summary().version());
  sync.set_definition_hash(state_.get_definition_hash());
  sync.set_age_ms(context_.run_ages.get_age_ms(state_.get_run_id()));
  if (peer_version != sync.version()) *sync.mutable_decided() = state_.get_register();
  const std::vector<pb::SavedSlice>& slices = state_.get_slices();
  for (size_t index = 0; index < slices.size(); ++index) {
    const uint32_t revision = slices[index].revision();
    sync.add_revisions(revision);
    if (include_slices && revision > (index < peer_revisions.size() ? peer_revisions[index] : 0)) {
      *sync.add_slices() = slices[index];
    }
  }
  return sync;
}

void RecordSync::merge(const pb::RecordSync& sync) {
  adopt_register(sync.decided());
  if (are_different_definitions(sync.definition_hash(), state_.get_definition_hash())) return;
  if (sync.version() == state_.get_summary().version() &&
      get_retention_days(state_.get_summary(), state_.get_job()) > 0) {
    context_.run_ages.raise_age(state_.get_run_id(), sync.age_ms());
  }
  for (const pb::SavedSlice& slice : sync.slices()) state_.merge_slice(slice);
}

void RecordSync::call_peer(const pb::NodeReference& holder, Peer& peer) {
  pb::Envelope message = make_envelope(state_.get_run_id());
  // The first call only learns what the peer has.
  *message.mutable_record_sync() =
      describe_state(peer.version, peer.revisions, peer.call_number > 0);
  message.mutable_record_sync()->set_is_confirmation(!confirmations_.empty());
  peer.is_calling = true;
  const auto handler = [this, holder, &peer, called_at = context_.runtime.get_time(),
                        call_number = ++call_count_](const pb::Envelope* reply) {
    peer.is_calling = false;
    if (reply && reply->has_record_sync() && is_same_disk(reply->sender(), holder)) {
      peer.called_at = called_at;
      handle_reply(peer, call_number, *reply);
    } else {
      peer.failed_at = context_.runtime.get_time();
    }
    if (reply && reply->run_information().has_decided())
      adopt_register(reply->run_information().decided());
    if (reply && !reply->rumors().runs().empty()) {
      context_.catalog.merge(reply->rumors().runs(0), /*is_rumor=*/false);
    }
    advance_call_.request();
  };
  context_.messenger.call(holder.name(), std::move(message), guard_.wrap(handler));
}

void RecordSync::handle_reply(Peer& peer, uint64_t call_number, const pb::Envelope& reply) {
  const pb::RecordSync& sync = reply.record_sync();
  merge(sync);
  if (!is_caught_up_ && sync.version() == state_.get_summary().version()) {
    state_.merge_acceptor(sync.acceptor());
  }
  const bool is_unchanged = peer.call_number > 0 && peer.version == sync.version() &&
                            std::ranges::equal(peer.revisions, sync.revisions());
  peer.boot_id = reply.sender().boot_id();
  peer.call_number = call_number;
  peer.version = sync.version();
  peer.revisions.assign(sync.revisions().begin(), sync.revisions().end());
  peer.saved_count = std::ranges::find(peer.revisions, 0) - peer.revisions.begin();
  peer.is_caught_up = sync.is_caught_up();
  peer.has_advancing_copy = sync.has_advancing_copy();
  // The voters of an undecided creation may disagree on its holders.
  peer.knows_same_starts =
      !is_created(state_.get_summary()) ||
      sync.starts_hash() == context_.membership.hash_starts(state_.get_summary().holders());
  peer.age_ms = std::clamp<int64_t>(sync.age_ms(), 0, kMaxRunAgeMs);
  peer.unverified_input_indexes.assign(sync.unverified_input_indexes().begin(),
                                       sync.unverified_input_indexes().end());
  peer.missing_input_indexes.assign(sync.missing_input_indexes().begin(),
                                    sync.missing_input_indexes().end());

  const bool is_equal =
      peer.version == state_.get_summary().version() &&
      std::ranges::equal(peer.revisions, state_.get_slices(), {}, {}, &pb::SavedSlice::revision);
  peer.synced_change_count = is_equal ? std::optional(state_.get_change_count()) : std::nullopt;
  // A call that can make no progress yet is not repeated at once.
  const bool is_in_roster = peer.boot_id == context_.membership.get_boot_id(reply.sender().name());
  if (is_unchanged && (!peer.is_caught_up || !peer.knows_same_starts || !is_in_roster ||
                       state_.get_conflict_index())) {
    peer.failed_at = context_.runtime.get_time();
  }
}

bool RecordSync::counts_in_catch_up(const pb::NodeReference& holder, const Peer& peer) const {
  if (peer.call_number < first_catch_up_call_number_ || !peer.knows_same_starts) return false;
  const Membership& membership = context_.membership;
  return peer.is_caught_up || (!membership.has_old_disk(holder.name()) &&
                               membership.get_failure_domain(holder.name()) !=
                                   context_.runtime.get_config().failure_domain);
}

void RecordSync::check_catch_up() {
  // The node's catch-up has published every run that it may have held.
  if (context_.is_caught_up && !context_.catalog.find(state_.get_run_id())) {
    may_have_lost_record_ = false;
  }
  if (is_caught_up_ || !context_.is_ready) return;
  const pb::RunSummary& summary = state_.get_summary();
  // A majority that included this node has holder_count / 2 other members. At least one of them has
  // answered if fewer than that many holders are missing.
  // The voters of an undecided creation can include several disks of a node, but no group does.
  const auto get_key = [&](const pb::NodeReference& node) {
    return std::pair(std::string_view(node.name()), is_created(summary) ? node.disk_id() : 0);
  };
  const auto own_key = get_key(context_.membership.get_self_reference());
  std::map<std::pair<std::string_view, uint64_t>, bool> is_missing_by_key;
  int silent_count = 0;
  for (const pb::NodeReference& holder : summary.holders()) {
    bool& is_missing = is_missing_by_key[get_key(holder)];
    if (get_key(holder) == own_key) continue;
    const auto peer = peers_by_disk_id_.find(holder.disk_id());
    const bool has_answered =
        peer != peers_by_disk_id_.end() && peer->second.call_number >= first_catch_up_call_number_;
    is_missing |= !has_answered || !counts_in_catch_up(holder, peer->second);
    silent_count += !has_answered && !context_.membership.is_retired(holder);
  }
  const int64_t missing_count = std::ranges::count(std::views::values(is_missing_by_key), true);
  is_caught_up_ = missing_count < std::ssize(is_missing_by_key) / 2 ||
                  (silent_count == 0 && count_surviving_holders(context_.membership, summary) >=
                                            get_quorum_size(context_, summary));
}

bool RecordSync::advance_confirmation(Confirmation& confirmation) {
  const uint64_t version = state_.get_summary().version();
  if (std::exchange(confirmation.version, version) != version) confirmation.saved_count.reset();
  const auto has_answered = [&](const Peer& peer) {
    return peer.call_number >= confirmation.first_call_number;
  };
  const auto is_awaited = [&](const pb::NodeReference& holder) {
    return !is_same_disk(holder, context_.membership.get_self_reference()) &&
           context_.membership.is_alive(holder) &&
           !has_answered(peers_by_disk_id_[holder.disk_id()]);
  };
  if (confirmation.awaits_live_holders && !context_.catalog.is_deleted(state_.get_run_id()) &&
      !context_.runtime.has_elapsed(confirmation.requested_at, kCallTimeout) &&
      std::ranges::any_of(state_.get_summary().holders(), is_awaited)) {
    return false;
  }
  if (!confirmation.saved_count && has_quorum(true, has_answered)) {
    confirmation.saved_count = state_.get_saved_count();
    confirmation.write_position = state_.get_write_position();
  }

  std::optional<int> result;
  if (confirmation.saved_count) {
    const bool is_durable = context_.metadata.is_durable(confirmation.write_position);
    if (has_quorum(is_durable, [&](const Peer& peer) {
          return peer.saved_count >= *confirmation.saved_count;
        })) {
      result = confirmation.saved_count;
    } else if (!is_durable) {
      context_.metadata.run_when_durable(confirmation.write_position,
                                         advance_call_.make_requester());
    }
  }
  // The other holders have dropped a deleted run's record, or soon will.
  if (!result && !context_.runtime.has_elapsed(confirmation.requested_at, kQuorumTimeout) &&
      !context_.catalog.is_deleted(state_.get_run_id())) {
    return false;
  }
  if (result) {
    confirmed_count_ = std::max(confirmed_count_, *result);
    context_.catalog.merge(state_.get_summary(), /*is_rumor=*/true);
  }
  // Not deferred: the handler reads the register at the confirmed version.
  confirmation.handler(result);
  return true;
}

int RecordSync::count_holders(const pb::RunSummary& summary, bool includes_self,
                              const std::function<bool(const Peer&)>& predicate) const {
  return std::ranges::count_if(summary.holders(), [&](const pb::NodeReference& holder) {
    if (is_same_disk(holder, context_.membership.get_self_reference())) {
      return includes_self && is_caught_up_;
    }
    const auto peer = peers_by_disk_id_.find(holder.disk_id());
    return peer != peers_by_disk_id_.end() && !context_.membership.is_retired(holder) &&
           peer->second.is_caught_up && peer->second.version == state_.get_summary().version() &&
           predicate(peer->second);
  });
}

bool RecordSync::has_quorum(bool includes_self,
                            const std::function<bool(const Peer&)>& predicate) const {
  const pb::RunSummary& summary = state_.get_summary();
  return count_holders(summary, includes_self, predicate) >= get_quorum_size(context_, summary);
}

}  // namespace parareal
