#include "protocol/slices/slice_host.h"

#include <algorithm>

namespace parareal {

SliceHost::SliceHost(const SliceServices& services, RunDirectory& runs,
                     const StoredState& stored_state)
    : services_(services), context_(services.context), runs_(runs) {
  for (auto& stored : load_messages<pb::StoredSlice>(stored_state, kSliceKeyPrefix)) {
    const SliceKey key(stored.run_id(), stored.slice_index());
    slices_[key] = std::make_unique<Slice>(services_, runs.get_run(key.first), std::move(stored));
  }
  const auto handler = std::bind_front(&SliceHost::handle_slice_message, this);
  for (const auto body_case :
       {pb::Envelope::kSlicePush, pb::Envelope::kSlicePull, pb::Envelope::kSliceBackup,
        pb::Envelope::kResumeSliceRequest, pb::Envelope::kReplayDemand}) {
    context_.messenger.set_run_handler(body_case, handler);
  }
  services_.exchange.set_regeneration_handler(handler);
  context_.messenger.set_run_handler(pb::Envelope::kActivityQuery,
                                     std::bind_front(&SliceHost::handle_activity_query, this));
}

bool SliceHost::has_handed_over() const {
  return std::ranges::all_of(slices_,
                             [](const auto& entry) { return entry.second->has_handed_over(); });
}

void SliceHost::handle_tick() {
  std::erase_if(slices_, [&](const auto& entry) {
    if (!entry.second->has_expired()) return false;
    context_.metadata.erase(get_slice_log_key(entry.first.first, entry.first.second));
    const std::shared_ptr<Run> run = runs_.get_run(entry.first.first);
    if (run->has_definition() &&
        (context_.catalog.has_ended(run->get_id()) || context_.catalog.is_held(run->get_id())))
      context_.runtime.get_environment().cancel_model_preparation(run->get_problem());
    return true;
  });
  const uint64_t version = context_.get_routing_version();
  const bool has_routing_changed = std::exchange(routing_version_, version) != version;
  if (!context_.runtime.restart_if_elapsed(last_retry_time_, kRetryPeriod) &&
      !has_routing_changed) {
    return;
  }
  update_space_backoffs();
  for (const auto& [key, slice] : slices_) slice->handle_tick();
}

// A slice whose backoff ends counts for the later ones at once, so they resume one at a time.
void SliceHost::update_space_backoffs() {
  const auto has_exhausted_disk = [](const auto& entry) {
    return entry.second->has_exhausted_disk();
  };
  if (std::ranges::none_of(slices_, has_exhausted_disk)) return;
  std::map<std::string_view, int64_t> bytes_by_run_id;
  int64_t total_bytes = 0;
  for (const auto& [key, slice] : slices_) {
    const int64_t size_bytes = slice->estimate_used_bytes();
    bytes_by_run_id[key.first] += size_bytes;
    total_bytes += size_bytes;
  }
  for (const auto& [key, slice] : slices_) {
    if (!slice->has_exhausted_disk()) continue;
    const int64_t former_bytes = slice->estimate_used_bytes();
    slice->record_other_runs_bytes(total_bytes - bytes_by_run_id[key.first]);
    total_bytes += slice->estimate_used_bytes() - former_bytes;
  }
}

void SliceHost::handle_slice_message(const pb::Envelope& message) {
  if (context_.catalog.is_deleted(message.run_id())) return;
  const std::shared_ptr<Run> run = runs_.get_run(message.run_id());
  run->merge_progress(message.progress());
  const SliceKey key(message.run_id(), message.slice_index());
  if (!slices_.contains(key)) {
    // An acknowledgement for a dropped slice needs nothing, and neither does an obsolete one. The
    // sender learns that from the run's holders.
    const bool is_needed = !message.has_slice_pull() && !run->is_slice_obsolete(key.second) &&
                           !context_.catalog.is_held(key.first);
    if (!is_needed && !is_demand(message)) return;
    pb::StoredSlice stored;
    stored.set_run_id(key.first);
    stored.set_slice_index(key.second);
    slices_[key] = std::make_unique<Slice>(services_, run, std::move(stored));
  }
  slices_[key]->handle_message(message);
}

void SliceHost::handle_activity_query(const pb::Envelope& message) {
  const std::shared_ptr<Run> run = runs_.get_run(message.run_id());
  const int slice_index = message.slice_index();
  pb::Envelope next = make_envelope(message.run_id(), slice_index + 1);
  pb::ActivityQuery& query = *next.mutable_activity_query();
  query = message.activity_query();

  const auto slice = slices_.find({message.run_id(), slice_index});
  if (slice != slices_.end()) *query.add_slices() = slice->second->get_activity();
  // The query's first slice may have been saved and dropped since.
  const bool is_started = slice == slices_.end() ? slice_index < run->get_progress().saved_count()
                                                 : slice->second->has_sent_message();
  if (is_started && run->has_definition() && slice_index + 1 < run->get_problem().slice_count()) {
    context_.messenger.send(run->get_owner_name(slice_index + 1), std::move(next));
  } else {
    const Caller origin(query.origin_address(), query.origin_call_id());
    context_.messenger.reply(origin, std::move(next));
  }
}

}  // namespace parareal
