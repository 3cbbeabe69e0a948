#include "protocol/record/record_service.h"

#include <algorithm>

#include "common/check.h"
#include "protocol/core/failure.h"
#include "protocol/membership/storage_view.h"
#include "protocol/placement/placement.h"
#include "protocol/record/awaiting_runs.h"
#include "protocol/record/data_set_record.h"
#include "protocol/record/ensemble_membership.h"
#include "protocol/record/job_identity.h"
#include "protocol/record/register_changes.h"
#include "protocol/record/run_status.h"

namespace parareal {
namespace {

constexpr Intervals kActivityTimeout{1};
// The memory of a replica without slices.
constexpr int kRecordSizeInSlices = 8;
// A check of all records loads thousands per second, so each of its ticks unloads some.
constexpr int kMaxRecentLoadCount = 128;
// Each live holder leaves a start to those before it for this long.
constexpr Intervals kStartHedgeDelay{1.5};
// The shortest time between two reductions of a run's reservation. Each is a register version.
// Longer than the age of the samples of the nodes' free space.
constexpr Intervals kMinReservationPeriod{3};
// All nodes learn of a lowered reservation, so this limits their rate in the cluster.
constexpr Intervals kReservationPeriodPerRun{0.01};

// The versions that decide the outcome and the final saved count keep the holders.
bool has_first_holders(const pb::RunSummary& summary) {
  const uint64_t ended_version = summary.has_final_saved_count() ? 3 : 2;
  return summary.version() <=
         (summary.state() == pb::RUN_STATE_RUNNING || summary.is_data_set() ? 1 : ended_version);
}

void add_saved_slices(const RecordState& state, const pb::Envelope& query,
                      pb::RunInformation& information) {
  if (are_different_definitions(query.progress().definition_hash(), state.get_definition_hash()))
    return;
  const std::vector<pb::SavedSlice>& slices = state.get_slices();
  const int64_t slice_index = query.slice_index();
  for (const int64_t index : {slice_index - 1, slice_index}) {
    if (index >= 0 && index < std::ssize(slices) && slices[index].revision() > 0)
      *information.add_saved_slices() = slices[index];
  }
}

}  // namespace

RecordService::RecordService(NodeContext& context, BlobTable& blobs, RunDirectory& runs,
                             BlobRestorer& copies, RunQueue& queue, const StoredState& stored_state)
    : context_(context), blobs_(blobs), copies_(copies), queue_(queue) {
  erase_orphaned_slices(context.metadata, stored_state);
  visit_messages<pb::StoredRecord>(stored_state, kRecordKeyPrefix, [&](pb::StoredRecord stored) {
    if (!is_valid_register(stored.decided(), stored.decided().summary().run_id())) return;
    if (stored.is_unverified()) {
      verifier_.add_record(stored, stored_state);
    } else if (const std::string& run_id = stored.decided().summary().run_id();
               can_unload_record(stored, context.catalog.find(run_id))) {
      unloaded_.add_stored_record(run_id);
    } else {
      load_replica(std::move(stored), stored_state);
    }
  });
  const auto set_handler = [&](pb::Envelope::BodyCase body_case, auto method) {
    const auto handle_message = [this, method](const pb::Envelope& message) {
      // Until the catalog is merged, a run may exist or be deleted without this node knowing.
      if (context_.is_ready && !is_fenced_for(message.run_id())) {
        (this->*method)(message);
      } else {
        context_.messenger.reply(Caller(message), {});
      }
    };
    context.messenger.set_run_handler(body_case, [=, this](const pb::Envelope& message) {
      if (unloaded_.find(message.run_id()))
        return unloaded_.run_when_loaded(message.run_id(),
                                         std::bind_front(handle_message, message));
      if (!verifier_.contains(message.run_id())) return handle_message(message);
      verifier_.defer_call(message.run_id(), std::bind_front(handle_message, message));
    });
  };
  set_handler(pb::Envelope::kRecordSync, &RecordService::handle_sync);
  set_handler(pb::Envelope::kVoteRequest, &RecordService::handle_vote_request);
  set_handler(pb::Envelope::kRecordReport, &RecordService::handle_report);
  set_handler(pb::Envelope::kForwardedRequest, &RecordService::handle_forwarded_request);
  context.catalog.add_summary_listener([this](const pb::RunSummary& summary) {
    const std::string& run_id = summary.run_id();
    if (unpublished_run_ids_.erase(run_id) > 0) ticks_.resume(run_id);
    if (unloaded_.mark_outdated(run_id)) return maintenance_.enqueue(run_id);
    if (lacks_register(run_id)) return request_register(run_id);
    if (!replicas_.contains(run_id)) return;
    maintenance_.enqueue(run_id);
    maintenance_.request_admission(run_id);
    if (!context_.catalog.is_dormant(run_id)) ticks_.resume(run_id);
  });
  for (const auto& [run_id, summary] : context.catalog.get_table().get_entries()) {
    if (lacks_register(run_id)) request_register(run_id);
  }
  queue.set_start_handler(std::bind_front(&RecordService::start_due_run, this));
  runs.set_record_reader(std::bind_front(&RecordService::read_record, this),
                         std::bind_front(&UnloadedRecords::run_when_loaded, &unloaded_));
}

void RecordService::handle_loaded_record(const std::string& run_id,
                                         const UnloadedRecords::Entry& entry,
                                         std::optional<RecordState> state, bool is_intact) {
  if (!is_intact) {
    context_.runtime.write_log(LogLevel::kWarning, "the stored record of run_id={} is damaged",
                               run_id);
    // As after an old disk, the replica counts in no quorum until it has caught up.
    recovered_run_ids_.insert(run_id);
    checked_boot_id_ = 0;
    maintenance_.enqueue(run_id);
  }
  if (!state) return;
  ++recent_load_count_;
  auto replica =
      std::make_unique<RecordReplica>(context_, blobs_, copies_, ticks_, maintenance_,
                                      *std::move(state), entry.is_caught_up && is_intact);
  if (is_intact) replica->restore_confirmed_count(entry.confirmed_count);
  replicas_[run_id] = std::move(replica);
  use_times_[run_id] = context_.runtime.get_time();
}

void RecordService::unload_replicas() {
  const auto get_size = [](const RecordReplica& replica) {
    return kRecordSizeInSlices + std::ssize(replica.get_state().get_slices());
  };
  int64_t excess_size = -context_.runtime.get_config().record_cache_slice_count;
  std::vector<std::pair<Instant, const RecordReplica*>> idle_replicas;
  for (const auto& [run_id, replica] : replicas_) {
    if (ticks_.contains(run_id) || maintenance_.is_admitted(run_id) || !replica->is_idle() ||
        fetching_run_ids_.contains(run_id) ||
        !context_.metadata.is_durable(replica->get_state().get_write_position()) ||
        !can_unload_record(replica->get_state().get_stored_record(),
                           context_.catalog.find(run_id))) {
      continue;
    }
    excess_size += get_size(*replica);
    const auto use_time = use_times_.find(run_id);
    idle_replicas.emplace_back(use_time == use_times_.end() ? kDistantPast : use_time->second,
                               replica.get());
  }
  std::ranges::stable_sort(idle_replicas, {}, [](const auto& entry) { return entry.first; });
  const bool needs_recheck = excess_size > 0 && has_pending_suspicion(context_.membership);
  for (const auto& [use_time, replica] : idle_replicas) {
    if (excess_size <= 0) return;
    excess_size -= get_size(*replica);
    const std::string run_id = replica->get_state().get_run_id();
    unloaded_.add_replica(*replica);
    if (needs_recheck) recheck_run_ids_.insert(run_id);
    use_times_.erase(run_id);
    replicas_.erase(run_id);
  }
}

// Unless its own copies are in doubt, a holder has work only for the records in which it acts.
void RecordService::enqueue_unloaded_records() {
  const uint64_t boot_id = context_.membership.get_self().process().boot_id();
  const bool needs_all = std::exchange(checked_boot_id_, boot_id) != boot_id;
  for (const auto& [run_id, entry] : unloaded_.get_entries()) {
    const std::vector<std::string> names = get_live_holder_names(
        context_.membership, context_.catalog.find(run_id)->holders(), /*max_count=*/1);
    if (needs_all || !entry.is_caught_up || names.empty() ||
        names.front() == context_.runtime.get_name()) {
      maintenance_.enqueue(run_id);
    }
  }
}

void RecordService::load_replica(pb::StoredRecord stored, const StoredState& stored_state) {
  const std::string run_id = stored.decided().summary().run_id();
  if (!context_.catalog.find(run_id)) unpublished_run_ids_.insert(run_id);
  replicas_[run_id] = std::make_unique<RecordReplica>(
      context_, blobs_, copies_, ticks_, maintenance_,
      RecordState(context_.metadata, std::move(stored), stored_state),
      /*is_caught_up=*/false);
  if (context_.is_ready && lacks_register(run_id)) request_register(run_id);
}

size_t RecordService::get_active_record_count() const {
  return maintenance_.count_queued_records() +
         std::ranges::count_if(ticks_.get_run_ids(), [&](const std::string& run_id) {
           return !maintenance_.is_queued(run_id);
         });
}

std::vector<pb::RunSummary> RecordService::get_unpublished_runs() const {
  std::vector<pb::RunSummary> runs = verifier_.list_summaries();
  std::erase_if(runs, [&](const auto& summary) { return context_.catalog.find(summary.run_id()); });
  for (const std::string& run_id : unpublished_run_ids_) {
    const RecordState& state = replicas_.at(run_id)->get_state();
    if (is_created(state.get_summary())) {
      runs.push_back(state.get_summary());
    } else if (state.get_acceptor().has_accepted_value()) {
      runs.emplace_back(state.get_acceptor().accepted_value().summary()).set_version(0);
      runs.back().clear_state();  // A data set has an outcome only from version 1 on.
    }
  }
  return runs;
}

const pb::Register* RecordService::find_register(const std::string& run_id) const {
  const auto replica = replicas_.find(run_id);
  return replica == replicas_.end() ? nullptr : &replica->second->get_state().get_register();
}

std::string RecordService::find_held_run_id() const {
  for (const auto& [run_id, replica] : replicas_) {
    if (is_created(replica->get_state().get_summary()) && !replica->has_expired()) return run_id;
  }
  for (const auto& [run_id, entry] : unloaded_.get_entries()) {
    const pb::RunSummary& summary = *context_.catalog.find(run_id);
    if (!summary.is_deleted() && is_holder(summary, context_.membership.get_self_reference()))
      return run_id;
  }
  const std::vector<pb::RunSummary> unverified_runs = verifier_.list_summaries();
  return unverified_runs.empty() ? "" : unverified_runs.front().run_id();
}

void RecordService::recover_votes(const pb::RunSummary& summary) {
  pb::Register base;
  *base.mutable_summary() = summary;
  unloaded_.run_when_loaded(summary.run_id(), [this, base] {
    if (RecordReplica* replica = open_replica(base.summary().run_id(), base))
      replica->restart_catch_up();
  });
}

void RecordService::handle_tick() {
  context_.run_ages.handle_tick();
  verifier_.handle_tick();
  maintenance_.handle_tick();
  for (const std::string& run_id : ticks_.take_due_run_ids()) maintenance_.enqueue(run_id);
  const bool has_view_changed = ticks_.take_view_change();
  if ((has_view_changed && ticks_.take_storage_change()) ||
      checked_boot_id_ != context_.membership.get_self().process().boot_id()) {
    enqueue_unloaded_records();
  }
  if (has_view_changed) {
    for (const std::string& run_id : std::exchange(recheck_run_ids_, {}))
      maintenance_.enqueue(run_id);
    for (const std::string& run_id : unpublished_run_ids_) ticks_.resume(run_id);
    for (const auto& [run_id, replica] : replicas_) {
      if (context_.catalog.is_dormant(run_id)) maintenance_.enqueue(run_id);
    }
  }
  for (const std::string& run_id : ticks_.get_run_ids()) {
    if (!erase_if_expired(run_id)) replicas_.at(run_id)->handle_tick();
  }
  // The number of started runs is limited, so they need not wait in the queue.
  if (context_.is_ready &&
      context_.runtime.restart_if_elapsed(active_runs_checked_at_, kRetryPeriod)) {
    for (const auto& [run_id, summary] : context_.catalog.get_active_table().get_entries()) {
      if (lacks_register(run_id)) fetch_register(run_id);
    }
    check_old_disk_recovery();
    publish_recomputation_slots();
  }
  const auto started_count =
      static_cast<double>(context_.catalog.get_active_table().get_entries().size());
  const Intervals reservation_period{
      std::max(kMinReservationPeriod.count, kReservationPeriodPerRun.count * started_count)};
  if (context_.is_ready &&
      context_.runtime.restart_if_elapsed(reservations_checked_at_, reservation_period)) {
    const int64_t tolerated_bytes = queue_.compute_tolerated_excess_bytes();
    for (const std::string& run_id : ticks_.get_run_ids())
      replicas_.at(run_id)->release_used_reservation(tolerated_bytes);
  }
  if (context_.runtime.restart_if_elapsed(unloaded_at_, kRetryPeriod) ||
      recent_load_count_ >= kMaxRecentLoadCount) {
    recent_load_count_ = 0;
    unload_replicas();
  }
}

void RecordService::publish_recomputation_slots() {
  int slot_count = 0;
  for (const std::string& run_id : ticks_.get_run_ids())
    slot_count = std::max(slot_count, replicas_.at(run_id)->count_recomputation_slots());
  if (slot_count == context_.membership.get_self().process().recomputation_slot_count()) return;
  context_.membership.update_own_process(
      [&](pb::Member::Process& process) { process.set_recomputation_slot_count(slot_count); });
}

void RecordService::check_old_disk_recovery() {
  if (context_.membership.has_old_disk(context_.runtime.get_name()) && context_.is_caught_up &&
      std::ranges::all_of(unloaded_.get_entries(),
                          [](const auto& entry) { return entry.second.is_caught_up; }) &&
      std::ranges::all_of(replicas_,
                          [](const auto& entry) { return entry.second->is_caught_up(); }) &&
      std::ranges::none_of(context_.catalog.get_table().get_entries(),
                           [&](const auto& entry) { return lacks_register(entry.first); })) {
    context_.membership.clear_old_disk_mark();
  }
}

bool RecordService::erase_if_expired(const std::string& run_id) {
  RecordReplica& replica = *replicas_.at(run_id);
  if (!replica.has_expired()) return false;
  replica.erase();
  context_.run_ages.erase_run(run_id);
  replicas_.erase(run_id);
  use_times_.erase(run_id);
  ticks_.suspend(run_id);
  maintenance_.set_calling(run_id, /*is_calling=*/false);
  maintenance_.release(run_id, /*should_retry=*/false);
  return true;
}

void RecordService::start_due_run(const std::string& run_id, Instant due_at) {
  const std::vector<std::string> names =
      get_live_holder_names(context_.membership, context_.catalog.find(run_id)->holders());
  const auto own_name = std::ranges::find(names, context_.runtime.get_name());
  const auto holder_index = static_cast<double>(own_name - names.begin());
  if (own_name == names.end() ||
      !context_.runtime.has_elapsed(due_at, {holder_index * kStartHedgeDelay.count})) {
    return;
  }
  if (unloaded_.find(run_id)) {
    return unloaded_.run_when_loaded(run_id, [=, this] { start_due_run(run_id, due_at); });
  }
  if (lacks_register(run_id)) return fetch_register(run_id);
  RecordReplica* replica = find_replica(run_id);
  if (!replica || !starting_run_ids_.insert(run_id).second) return;
  const auto apply_change = [this, disk_ids = queue_.get_due_failed_disks(run_id)](
                                pb::Register& value, int64_t) {
    if (!disk_ids.empty()) return requeue_failing_run(value, disk_ids);
    if (!start_run(value)) return false;
    queue_.assign_start_turn(*value.mutable_summary());
    return true;
  };
  replica->decide(apply_change,
                  [this, run_id](std::optional<int>) { starting_run_ids_.erase(run_id); });
}

void RecordService::maintain_record(const std::string& run_id) {
  if (unloaded_.find(run_id)) {
    unloaded_.run_when_loaded(run_id, [this, run_id] { maintain_record(run_id); });
  } else if (lacks_register(run_id)) {
    fetch_register(run_id);
  } else if (!replicas_.contains(run_id)) {
    maintenance_.release(run_id, /*should_retry=*/false);
  } else if (!erase_if_expired(run_id)) {
    replicas_.at(run_id)->start_maintenance();
  }
}

bool RecordService::lacks_register(const std::string& run_id) {
  const pb::RunSummary* published = context_.catalog.find(run_id);
  if (!published || published->is_deleted() || verifier_.contains(run_id) ||
      !is_holder(*published, context_.membership.get_self_reference())) {
    return false;
  }
  if (const UnloadedRecords::Entry* entry = unloaded_.find(run_id)) return entry->is_outdated;
  const RecordReplica* replica = find_replica(run_id);
  return !replica || is_newer_summary(*published, replica->get_state().get_summary());
}

void RecordService::request_register(const std::string& run_id) {
  if (!context_.is_caught_up) recovered_run_ids_.insert(run_id);
  maintenance_.enqueue(run_id);
}

void RecordService::fetch_register(const std::string& run_id) {
  if (unloaded_.find(run_id)) return unloaded_.run_when_loaded(run_id, [] {});
  std::vector<std::string> names =
      get_live_holder_names(context_.membership, context_.catalog.find(run_id)->holders());
  std::erase(names, context_.runtime.get_name());
  if (names.empty()) return maintenance_.release(run_id, /*should_retry=*/true);
  if (!fetching_run_ids_.insert(run_id).second) return;
  pb::Envelope message = make_envelope(run_id);
  message.mutable_run_query()->set_include_register(true);
  const auto handle_reply = [this, run_id](const pb::Envelope* reply) {
    fetching_run_ids_.erase(run_id);
    if (reply) {
      const pb::Register& decided = reply->run_information().decided();
      if (RecordReplica* replica = open_replica(run_id, decided)) replica->adopt_register(decided);
    }
    // The replica's next `advance` requests the admission for its catch-up.
    maintenance_.release(run_id, /*should_retry=*/!reply || lacks_register(run_id));
  };
  context_.messenger.call(names[context_.runtime.pick_index(names.size())], std::move(message),
                          handle_reply);
}

RecordReplica* RecordService::find_replica(const std::string& run_id) {
  const auto replica = replicas_.find(run_id);
  if (replica == replicas_.end()) return nullptr;
  use_times_[run_id] = context_.runtime.get_time();
  return replica->second.get();
}

bool RecordService::is_fenced_for(const std::string& run_id) {
  const RecordReplica* replica = find_replica(run_id);
  return context_.membership.get_self().is_fenced() && !context_.catalog.find(run_id) &&
         !(replica && is_created(replica->get_state().get_summary()));
}

RecordReplica* RecordService::open_replica(const std::string& run_id, const pb::Register& decided) {
  CHECK(!unloaded_.find(run_id), "run_id={} would replace its unloaded record", run_id);
  if (RecordReplica* replica = find_replica(run_id)) return replica;
  const pb::RunSummary* published = context_.catalog.find(run_id);
  if (!is_valid_register(decided, run_id) || verifier_.contains(run_id) ||
      context_.catalog.is_deleted(run_id) ||
      !is_holder(decided.summary(), context_.membership.get_self_reference()) ||
      (published && is_newer_summary(*published, decided.summary()) &&
       (!is_created(decided.summary()) ||
        !is_holder(*published, context_.membership.get_self_reference())))) {
    return nullptr;
  }
  // Before version 1 there is nothing to catch up with. Nor is there for one of the first holders
  // of a run that is newer than the node's catch-up: it has been in no majority, and replaces
  // nobody.
  const bool is_caught_up =
      !is_created(decided.summary()) ||
      (context_.is_caught_up && !recovered_run_ids_.contains(run_id) &&
       has_first_holders(decided.summary()) && (!published || has_first_holders(*published)));
  auto replica =
      std::make_unique<RecordReplica>(context_, blobs_, copies_, ticks_, maintenance_,
                                      RecordState(context_.metadata, decided), is_caught_up);
  if (!published) unpublished_run_ids_.insert(run_id);
  return (replicas_[run_id] = std::move(replica)).get();
}

bool RecordService::read_record(const pb::Envelope& query, pb::Envelope& reply) {
  pb::RunInformation& information = *reply.mutable_run_information();
  if (query.run_query().has_roster_hash()) {
    information.set_is_sender_caught_up(context_.is_caught_up);
    information.set_starts_hash(context_.membership.hash_starts());
  }
  if (verifier_.contains(query.run_id())) {
    verifier_.answer_query(query, information);
    return true;
  }
  RecordReplica* replica = find_replica(query.run_id());
  if (!replica) return unloaded_.find(query.run_id()) != nullptr;
  const RecordState& state = replica->get_state();
  if (!is_created(state.get_summary())) {
    if (state.get_acceptor().has_accepted_value()) {
      *information.mutable_accepted_creation() = state.get_acceptor().accepted_value().summary();
    }
    return false;
  }
  // A slice that is told that it is saved never reports again, so a majority must have it.
  reply.mutable_progress()->set_saved_count(replica->get_confirmed_count());
  *information.mutable_holders() = state.get_summary().holders();
  const pb::RunQuery& run_query = query.run_query();
  // A holder that receives no reports would answer every poll with an outdated count.
  if (run_query.has_submitted_at_ms() && state.get_summary().state() == pb::RUN_STATE_RUNNING &&
      replica->get_confirmed_count() < state.get_saved_count()) {
    replica->confirm_in_batch([](std::optional<int>) {});
  }
  if (run_query.include_register()) *information.mutable_decided() = state.get_register();
  if (run_query.is_record_comparison()) {
    *information.mutable_decided() = state.get_register();
    for (const pb::SavedSlice& slice : state.get_slices()) {
      if (slice.revision() > 0) *information.add_saved_slices() = slice;
    }
    information.set_is_record_caught_up(replica->is_caught_up());
  }
  if (run_query.include_saved_slices()) {
    add_saved_slices(state, query, information);
    information.set_is_record_caught_up(replica->is_caught_up());
  }
  if (run_query.include_definition() ||
      (run_query.has_submitted_at_ms() &&
       run_query.submitted_at_ms() != state.get_register().definition().submitted_at_ms())) {
    *information.mutable_definition() = state.get_register().definition();
  }
  return true;
}

void RecordService::handle_sync(const pb::Envelope& message) {
  if (RecordReplica* replica = open_replica(message.run_id(), message.record_sync().decided())) {
    replica->handle_sync(message);
    return;
  }
  // Version 0 makes the caller send its register. A caller that has sent one is out of date, and
  // this node may have dropped what it once had, so that caller gets no answer to count.
  pb::Envelope reply;
  const pb::RunSummary* published = context_.catalog.find(message.run_id());
  if (!message.record_sync().has_decided() && !context_.catalog.is_deleted(message.run_id()) &&
      (message.record_sync().version() > 0 || !published)) {
    reply.mutable_record_sync();
  } else if (published) {
    *reply.mutable_rumors()->add_runs() = *published;
  }
  context_.messenger.reply(Caller(message), std::move(reply));
}

void RecordService::handle_vote_request(const pb::Envelope& message) {
  const pb::Register& base = message.vote_request().base();
  if (is_created(base.summary()) && !base.has_definition()) {
    const RecordReplica* holder = find_replica(message.run_id());
    if (!holder ||
        holder->get_state().get_summary().SerializeAsString() != base.summary().SerializeAsString())
      return context_.messenger.reply(Caller(message), {});
    pb::Envelope whole_message = message;
    *whole_message.mutable_vote_request()->mutable_base() = holder->get_state().get_register();
    return handle_vote_request(whole_message);
  }
  RecordReplica* replica = open_replica(message.run_id(), base);
  const pb::RunSummary* published = context_.catalog.find(message.run_id());
  const bool is_current = !published || !is_newer_summary(*published, base.summary());
  if (replica && is_valid_register(base, message.run_id()) &&
      (is_current || is_newer_summary(replica->get_state().get_summary(), base.summary()))) {
    replica->handle_vote_request(message);
    return;
  }
  pb::Envelope reply;
  if (published) *reply.mutable_rumors()->add_runs() = *published;
  context_.messenger.reply(Caller(message), std::move(reply));
}

void RecordService::handle_report(const pb::Envelope& message) {
  if (RecordReplica* replica = find_replica(message.run_id())) {
    replica->handle_report(message);
  } else {
    context_.messenger.reply(Caller(message), {});
  }
}

void RecordService::handle_forwarded_request(const pb::Envelope& message) {
  const Caller caller(message);
  const pb::ClientRequest& request = message.forwarded_request().request();
  if (context_.catalog.is_deleted(message.run_id())) {
    send_response(caller, make_deleted_run_response(*context_.catalog.find(message.run_id())));
    return;
  }
  RecordReplica* replica = open_replica(message.run_id(), message.forwarded_request().decided());
  if (replica) replica->adopt_register(message.forwarded_request().decided());
  if (!replica || !is_created(replica->get_state().get_summary())) {
    send_missing_record(caller, message.run_id());
    return;
  }

  if (request.has_data_set() != replica->get_state().get_summary().is_data_set())
    return send_response(caller, make_unknown_run_response(message.run_id()));

  // A replica outlives its confirmations and decisions.
  const auto answer = [this, replica, caller, request](std::optional<int> saved_count) {
    const pb::RunSummary* published = context_.catalog.find(replica->get_state().get_run_id());
    if (published && published->is_deleted()) {
      return send_response(caller, make_deleted_run_response(*published));
    }
    if (published && is_newer_summary(*published, replica->get_state().get_summary())) {
      send_missing_record(caller, published->run_id());
      return;
    }
    pb::ClientResponse response = answer_request(replica->get_state(), saved_count, request);
    if (request.has_data_set()) return send_response(caller, std::move(response));
    if (response.has_run()) {
      queue_.describe_position(*response.mutable_run());
      describe_delivery(context_.membership, replica->get_state().get_register(),
                        replica->get_delivery_report(), *response.mutable_run());
      response.mutable_run()->set_degraded_input_count(replica->count_degraded_inputs());
      response.mutable_run()->set_awaited_input_name(replica->get_awaited_input_name());
      response.mutable_run()->set_has_advancing_copy(replica->has_advancing_copy());
      if (const std::optional<pb::Failure> failure = replica->get_recomputations().find_failure())
        *response.mutable_run()->mutable_recomputation_failure() = *failure;
      if (response.run().state() == pb::RUN_STATE_RUNNING) {
        if (std::string cause = replica->get_part_losses().describe_wait(); !cause.empty())
          response.mutable_run()->set_stall_cause(std::move(cause));
        response.mutable_run()->set_recomputing_slice_count(
            replica->get_recomputations().count_awaited_slices(*saved_count));
      }
    }
    if (request.get_run().include_activity() && response.has_run() &&
        response.run().state() == pb::RUN_STATE_RUNNING && !response.run().is_queued() &&
        !response.run().awaits_start() && !response.run().control().is_held() &&
        *saved_count < response.run().slice_count()) {
      add_activity(replica->get_state(), caller, std::move(response));
    } else {
      send_response(caller, std::move(response));
    }
  };
  if (request.has_report_delivery())
    replica->set_delivery_report(request.report_delivery().progress());
  if (request.has_cancel_run() || request.has_delete_run() || request.has_update_run()) {
    replica->decide([request](pb::Register& value,
                              int64_t now_ms) { return apply_run_request(value, request, now_ms); },
                    answer);
  } else if (request.has_data_set() && !request.data_set().has_get()) {
    replica->decide(
        [this, request](pb::Register& value, int64_t now_ms) {
          return apply_data_set_request(value, request.data_set(), context_.catalog, now_ms);
        },
        answer);
  } else if (request.has_add_continuation()) {
    replica->decide(
        [this, request](pb::Register& value, int64_t) {
          return add_awaiting_run(value, request.add_continuation().run_id(), context_.catalog);
        },
        answer);
  } else if (request.has_submit() &&
             find_new_membership(replica->get_state().get_register(), request.submit())) {
    replica->decide([request](pb::Register& value,
                              int64_t) { return update_membership(value, request.submit()); },
                    answer);
  } else if (request.has_attach_model()) {
    replica->decide(
        [request](pb::Register& value, int64_t) {
          return attach_bundle(value, request.attach_model().bundle());
        },
        answer);
  } else if (request.has_report_delivery()) {
    replica->decide(
        [request](pb::Register& value, int64_t now_ms) {
          return apply_delivery_report(value, request.report_delivery(), now_ms);
        },
        answer);
  } else if (request.has_dequeue_run()) {
    replica->decide(
        [request](pb::Register& value, int64_t now_ms) {
          return dequeue_run(value, request.dequeue_run(), now_ms);
        },
        answer);
  } else if (may_have_lost_outcome(context_.membership, replica->get_state().get_summary()) &&
             !lacks_register(message.run_id())) {
    // Every decision first fails such a run.
    replica->decide([](pb::Register&, int64_t) { return false; }, answer);
  } else if (request.get_run().is_long_poll()) {
    replica->confirm_in_batch(answer);
  } else {
    replica->confirm(answer);
  }
}

pb::ClientResponse RecordService::answer_request(const RecordState& state,
                                                 std::optional<int> saved_count,
                                                 const pb::ClientRequest& request) const {
  if (!saved_count || may_have_lost_outcome(context_.membership, state.get_summary())) {
    return make_error_response(make_error(ErrorCode::kUnavailable, "no majority answered"));
  }
  if (state.get_summary().is_deleted()) {
    return make_deleted_run_response(state.get_summary());
  }
  if (request.has_data_set()) {
    pb::ClientResponse response =
        answer_data_set_request(state.get_register(), request.data_set(), context_.catalog);
    if (!response.has_run()) return response;
    describe_holders(context_.membership, state.get_summary(), *response.mutable_run());
    pb::DataSet& data_set = *response.mutable_run()->mutable_data_set()->mutable_data_set();
    data_set.set_copy_count(get_copy_count(context_.membership, data_set));
    return response;
  }
  if (request.has_submit() && !is_same_job(request.submit(), state.get_job())) {
    return make_error_response(make_error(
        ErrorCode::kConflict, "request_id={:?} belongs to run_id={}, which is another job{}",
        request.submit().request_id(), state.get_run_id(),
        has_same_bundle(request.submit(), state.get_job())
            ? ""
            : ": its model has other files or libraries"));
  }
  if (const Result<void> checked = check_run_request(state.get_register(), request); !checked)
    return make_error_response(checked.error());
  pb::ClientResponse response;
  *response.mutable_run() =
      make_run_status(context_.membership, state, *saved_count, request.get_run());
  retries_.add_ended_retries(*response.mutable_run());
  return response;
}

void RecordService::add_activity(const RecordState& state, const Caller& caller,
                                 pb::ClientResponse response) {
  pb::SliceActivity frontier;
  frontier.set_slice_index(response.run().accepted_count());
  frontier.set_node_name(find_slice_owner(context_.membership, state.get_run_id(),
                                          state.get_register().definition(),
                                          frontier.slice_index()));
  frontier.set_phase(pb::SliceActivity::PHASE_UNREACHABLE);
  auto handle_reply = [this, caller, frontier,
                       response = std::move(response)](const pb::Envelope* reply) mutable {
    if (reply) {
      *response.mutable_run()->mutable_activity() = reply->activity_query().slices();
    } else {
      *response.mutable_run()->add_activity() = frontier;
    }
    send_response(caller, std::move(response));
  };
  pb::Envelope message = make_envelope(state.get_run_id(), frontier.slice_index());
  message.mutable_activity_query()->set_origin_address(context_.runtime.get_config().address);
  message.mutable_activity_query()->set_origin_call_id(
      context_.messenger.register_call(std::move(handle_reply), kActivityTimeout));
  context_.messenger.send(frontier.node_name(), std::move(message));
}

void RecordService::send_missing_record(const Caller& caller, const std::string& run_id) {
  pb::Envelope reply;
  const pb::RunSummary* published = context_.catalog.find(run_id);
  if (published && is_holder(*published, context_.membership.get_self_reference())) {
    reply.mutable_record_missing()->set_version(published->version());
  }
  context_.messenger.reply(caller, std::move(reply));
}

void RecordService::send_response(const Caller& caller, pb::ClientResponse response) {
  pb::Envelope reply;
  *reply.mutable_client_response() = std::move(response);
  context_.messenger.reply(caller, std::move(reply));
}

}  // namespace parareal
