#include "protocol/record/slice_importer.h"

#include <algorithm>

#include "protocol/slices/save_limits.h"

namespace parareal {
namespace {

// Longer than the replacement of a dead node's copies and holders in the retried run.
constexpr Intervals kStallTimeout{60};
// Repairs move the retried run's copies.
constexpr Intervals kRefreshPeriod{5};

std::vector<std::string> list_copy_names(const Copies& copies) {
  std::vector<std::string> names;
  for (const pb::NodeReference& copy : copies) names.push_back(copy.name());
  return names;
}

}  // namespace

bool SliceImporter::has_remaining_slices() const {
  const pb::RetrySource& source = state_.get_job().retry_source();
  return state_.get_summary().state() == pb::RUN_STATE_RUNNING &&
         state_.get_saved_count() < source.reused_slice_count() &&
         !context_.catalog.is_deleted(source.run_id());
}

bool SliceImporter::is_advancing() const {
  return has_remaining_slices() && !context_.runtime.has_elapsed(progressed_at_, kStallTimeout);
}

void SliceImporter::advance(bool is_acting) {
  if (!is_acting || !has_remaining_slices()) {
    imports_.clear();
    progressed_at_ = kDistantPast;
    return;
  }
  if (progressed_at_ == kDistantPast) progressed_at_ = context_.runtime.get_time();
  const int begin_index = state_.get_saved_count();
  const int end_index = std::min(
      {begin_index + get_save_window_slice_count(state_.get_job().problem().state_size_bytes()),
       state_.get_job().retry_source().reused_slice_count(),
       static_cast<int>(state_.get_slices().size())});
  for (int index = begin_index; index < end_index; ++index) {
    if (state_.get_slices()[index].revision() == 0) advance_import(index);
  }
  std::erase_if(imports_, [&](const auto& entry) {
    return entry.first >= end_index || state_.get_slices()[entry.first].revision() > 0;
  });
}

void SliceImporter::advance_import(int slice_index) {
  Import& entry = imports_[slice_index];
  if (context_.runtime.restart_if_elapsed(entry.queried_at,
                                          entry.replicator ? kRefreshPeriod : kRetryPeriod)) {
    query_source(slice_index);
  }
  if (!entry.replicator || !entry.replicator->advance(entry.preferences)) return;
  pb::SavedSlice slice = entry.replicator->get_slice();
  slice.set_revision(1);
  slice.set_saved_at_ms(context_.runtime.get_environment().get_wall_time_ms());
  state_.merge_slice(slice);
  progressed_at_ = context_.runtime.get_time();
  change_call_.request();
}

void SliceImporter::query_source(int slice_index) {
  const pb::RetrySource& source = state_.get_job().retry_source();
  const pb::RunSummary* summary = context_.catalog.find(source.run_id());
  if (!summary) return;
  const std::vector<std::string> names =
      get_live_holder_names(context_.membership, summary->holders());
  if (names.empty()) return;
  pb::Envelope message = make_envelope(source.run_id(), slice_index);
  message.mutable_progress()->set_definition_hash(source.definition_hash());
  message.mutable_run_query()->set_include_saved_slices(true);
  const auto handle_reply = [this](const pb::Envelope* reply) {
    if (!reply) return;
    for (const pb::SavedSlice& slice : reply->run_information().saved_slices())
      handle_source_slice(slice);
    change_call_.request();
  };
  context_.messenger.call(names[context_.runtime.pick_index(names.size())], std::move(message),
                          guard_.wrap(handle_reply));
}

void SliceImporter::handle_source_slice(pb::SavedSlice slice) {
  const auto position = imports_.find(slice.certificate().slice_index());
  if (position == imports_.end()) return;
  Import& entry = position->second;
  // The nodes that have the blobs need no transfer.
  entry.preferences = {.output_names = list_copy_names(slice.output_copies()),
                       .start_state_names = list_copy_names(slice.start_state_copies())};
  std::set<std::string> source_names;
  for (const BlobRole role : list_blob_roles(slice)) {
    Copies& copies = get_mutable_copies(slice, role);
    for (const pb::NodeReference& copy : copies) source_names.insert(copy.name());
    copies.Clear();
  }
  if (!entry.replicator)
    entry.replicator.emplace(context_, state_.get_run_id(), std::move(slice), change_call_);
  entry.replicator->set_source_names(std::move(source_names));
}

}  // namespace parareal
