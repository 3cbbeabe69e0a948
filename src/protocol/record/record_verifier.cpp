#include "protocol/record/record_verifier.h"

#include "protocol/record/record_state.h"

namespace parareal {
namespace {

constexpr size_t kMaxConcurrentRoundCount = 32;
constexpr size_t kMaxDeferredCallCount = 16;

}  // namespace

void RecordVerifier::add_record(const pb::StoredRecord& stored, const StoredState& stored_state) {
  const std::string& run_id = stored.decided().summary().run_id();
  Record& record = records_[run_id];
  record.content.value = stored.decided();
  record.acceptor = stored.acceptor();
  for (const auto& slice :
       load_messages<pb::SavedSlice>(stored_state, get_saved_slice_key_prefix(run_id))) {
    record.content.slices[slice.certificate().slice_index()] = slice;
  }
}

std::vector<pb::RunSummary> RecordVerifier::list_summaries() const {
  std::vector<pb::RunSummary> summaries;
  summaries.reserve(records_.size());
  for (const auto& [run_id, record] : records_) summaries.push_back(record.content.value.summary());
  return summaries;
}

void RecordVerifier::answer_query(const pb::Envelope& query,
                                  pb::RunInformation& information) const {
  const RecordContent& content = records_.at(query.run_id()).content;
  *information.mutable_holders() = content.value.summary().holders();
  if (!query.run_query().is_record_comparison()) return;
  *information.mutable_decided() = content.value;
  for (const auto& [index, slice] : content.slices) *information.add_saved_slices() = slice;
}

void RecordVerifier::defer_call(const std::string& run_id, Callback callback) {
  std::vector<Callback>& calls = records_.at(run_id).deferred_calls;
  if (calls.size() == kMaxDeferredCallCount) calls.erase(calls.begin());
  calls.push_back(std::move(callback));
  if (context_.is_ready && !rounds_.contains(run_id)) start_round(run_id);
}

void RecordVerifier::start_rounds() {
  while (context_.is_ready && !records_.empty() && rounds_.size() < kMaxConcurrentRoundCount) {
    auto entry = records_.upper_bound(last_run_id_);
    if (entry == records_.end()) entry = records_.begin();
    if (rounds_.contains(entry->first) ||
        !context_.runtime.restart_if_elapsed(entry->second.started_at, kRetryPeriod)) {
      return;
    }
    last_run_id_ = entry->first;
    start_round(last_run_id_);
  }
}

void RecordVerifier::start_round(const std::string& run_id) {
  Round& round = rounds_[run_id];
  pb::Envelope message = make_envelope(run_id);
  message.mutable_run_query()->set_is_record_comparison(true);
  const auto handler =
      round.guard.wrap(std::bind_front(&RecordVerifier::handle_reply, this, run_id));
  for (const pb::NodeReference& holder : records_.at(run_id).content.value.summary().holders()) {
    if (holder.name() == context_.runtime.get_name() || !context_.membership.is_alive(holder))
      continue;
    ++round.pending_count;
    context_.messenger.call(holder.name(), message, handler);
  }
  context_.runtime.defer(round.guard.wrap([this, run_id] { evaluate_round(run_id); }));
}

void RecordVerifier::handle_reply(const std::string& run_id, const pb::Envelope* reply) {
  Round& round = rounds_.at(run_id);
  --round.pending_count;
  round.answer_count += reply && reply->has_run_information();
  if (reply && is_valid_register(reply->run_information().decided(), run_id)) {
    const pb::RunInformation& information = reply->run_information();
    RecordContent& replica = round.replicas.emplace_back();
    replica.value = information.decided();
    replica.is_verified = information.is_record_caught_up();
    for (const pb::SavedSlice& slice : information.saved_slices())
      replica.slices[slice.certificate().slice_index()] = slice;
  }
  evaluate_round(run_id);
}

void RecordVerifier::evaluate_round(const std::string& run_id) {
  const Round& round = rounds_.at(run_id);
  RecordContent content = records_.at(run_id).content;
  const ElectionOutcome outcome = elect_record(content, round.replicas);
  const pb::RunSummary& summary = records_.at(run_id).content.value.summary();
  const pb::RunSummary* published = context_.catalog.find(run_id);
  // Such a replica is erased unused.
  const bool has_expired =
      published && is_newer_summary(*published, summary) &&
      (published->is_deleted() || !is_holder(*published, context_.membership.get_self_reference()));
  const int required_count = outcome == ElectionOutcome::kTied
                                 ? count_surviving_holders(context_.membership, summary)
                                 : get_quorum_size(context_, summary);
  if (has_expired || outcome == ElectionOutcome::kConfirmed ||
      (round.pending_count == 0 && round.answer_count >= required_count)) {
    release_record(run_id, content);
  } else if (round.pending_count > 0) {
    return;
  }
  rounds_.erase(run_id);
  start_rounds();
}

void RecordVerifier::release_record(const std::string& run_id, const RecordContent& content) {
  const Record record = std::move(records_.extract(run_id).mapped());
  pb::StoredRecord stored;
  *stored.mutable_decided() = content.value;
  if (content.value.summary().version() == record.content.value.summary().version())
    *stored.mutable_acceptor() = record.acceptor;
  context_.metadata.put(kRecordKeyPrefix + run_id, stored);
  int row_count = content.value.SerializeAsString() != record.content.value.SerializeAsString();
  StoredState rows;
  for (const auto& [index, slice] : content.slices) {
    const std::string key = get_saved_slice_key_prefix(run_id) + std::to_string(index);
    rows.metadata[key] = slice.SerializeAsString();
    if (rows.metadata[key] == record.content.slices.at(index).SerializeAsString()) continue;
    context_.metadata.put(key, slice);
    ++row_count;
  }
  if (row_count > 0) {
    context_.runtime.write_log(LogLevel::kWarning,
                               "run_id={}: the other holders outvoted row_count={} of its record",
                               run_id, row_count);
  }
  handler_(std::move(stored), rows);
  for (const Callback& callback : record.deferred_calls) callback();
}

}  // namespace parareal
