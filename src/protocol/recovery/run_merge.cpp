#include "protocol/recovery/run_merge.h"

#include <algorithm>
#include <climits>
#include <deque>
#include <map>
#include <tuple>

#include "protocol/placement/cpu_classes.h"
#include "protocol/record/record_election.h"
#include "protocol/record/record_state.h"
#include "protocol/record/register_changes.h"
#include "protocol/record/thinning_decision.h"
#include "protocol/runs/run_directory.h"
#include "protocol/slices/thinning.h"

namespace parareal {
namespace {

struct Candidate {
  int generation;
  const pb::Register* value;
  const pb::Ballot* ballot;  // Null if the value is known to be decided.
};

// `record_lost` only says that the outcome is unknown.
bool has_outcome(const pb::Register& value) {
  return value.summary().state() != pb::RUN_STATE_RUNNING &&
         value.failure().code() != "record_lost";
}

// The generation comes first, so that an ancestor's later deletions do not undo a restore.
bool is_superseded(const Candidate& first, const Candidate& second) {
  const auto get_order = [](const Candidate& candidate) {
    const pb::Register& value = *candidate.value;
    return std::tuple(candidate.generation, value.summary().is_deleted(), has_outcome(value),
                      !value.definition().job().awaits_predecessor(),
                      !needs_cpu_class(value.definition().job().problem()),
                      value.summary().version(), candidate.ballot == nullptr);
  };
  if (get_order(first) != get_order(second)) return get_order(first) < get_order(second);
  return first.ballot && second.ballot && is_lower_ballot(*first.ballot, *second.ballot);
}

// Returns generation -1 and an empty summary if no catalog has the run.
std::pair<int, pb::RunSummary> find_latest_summary(const RunEvidence& evidence) {
  std::pair<int, pb::RunSummary> latest{-1, {}};
  for (const auto& [generation, summary] : evidence.generations_and_summaries) {
    if (generation > latest.first ||
        (generation == latest.first && is_newer_summary(*summary, latest.second))) {
      latest = {generation, *summary};
    }
  }
  return latest;
}

// An accepted value may have been decided by absent disks and acknowledged, so it counts unless a
// disk proves that its version has another value.
std::vector<Candidate> list_candidates(const RunEvidence& evidence, int published_generation,
                                       const pb::RunSummary& published) {
  std::vector<Candidate> candidates;
  std::map<int, uint64_t> decided_versions;
  for (const auto& [generation, record] : evidence.generations_and_records) {
    const pb::Register& decided = record->stored().decided();
    if (!is_created(decided.summary())) continue;
    candidates.push_back({generation, &decided, nullptr});
    decided_versions[generation] =
        std::max(decided_versions[generation], decided.summary().version());
  }
  for (const auto& [generation, record] : evidence.generations_and_records) {
    const pb::AcceptorState& acceptor = record->stored().acceptor();
    const pb::RunSummary& accepted = acceptor.accepted_value().summary();
    const bool is_refuted =
        generation == published_generation && published.version() >= accepted.version() &&
        accepted.state() != pb::RUN_STATE_RUNNING &&
        (accepted.state() != published.state() || accepted.is_deleted() != published.is_deleted());
    if (accepted.version() > decided_versions[generation] && !is_refuted) {
      candidates.push_back({generation, &acceptor.accepted_value(), &acceptor.accepted()});
    }
  }
  return candidates;
}

void merge_slices(const RunEvidence& evidence, RecoveredRun& run) {
  const uint64_t definition_hash = compute_definition_hash(run.value.definition());
  std::map<int, const pb::SavedSlice*> slices_by_index;
  for (const auto& [generation, record] : evidence.generations_and_records) {
    const pb::Register& decided = record->stored().decided();
    if (!is_created(decided.summary())) continue;
    const uint64_t hash = compute_definition_hash(decided.definition());
    run.has_other_job |= are_different_definitions(hash, definition_hash);
    if (hash != definition_hash) continue;
    // The certificates are a function of the job, so any disk's will do.
    for (const pb::SavedSlice& slice : record->slices()) {
      slices_by_index.emplace(slice.certificate().slice_index(), &slice);
    }
  }
  for (const auto& [index, slice] : slices_by_index) run.slices.push_back(*slice);
}

RecordContent get_content(const pb::DirectoryInventory::Record& record) {
  RecordContent content{record.stored().decided(), {}, !record.stored().is_unverified()};
  for (const pb::SavedSlice& slice : record.slices())
    content.slices[slice.certificate().slice_index()] = slice;
  return content;
}

// Replaces each unverified record by the result of its election, which `elected_records` owns.
RunEvidence elect_records(const RunEvidence& evidence,
                          std::deque<pb::DirectoryInventory::Record>& elected_records) {
  RunEvidence result = evidence;
  for (auto& [generation, record] : result.generations_and_records) {
    if (!record->stored().is_unverified()) continue;
    std::vector<RecordContent> others;
    for (const auto& [other_generation, other] : evidence.generations_and_records) {
      if (other != record) others.push_back(get_content(*other));
    }
    RecordContent content = get_content(*record);
    elect_record(content, others);
    pb::DirectoryInventory::Record& elected = elected_records.emplace_back(*record);
    *elected.mutable_stored()->mutable_decided() = content.value;
    for (pb::SavedSlice& slice : *elected.mutable_slices())
      slice = content.slices.at(slice.certificate().slice_index());
    record = &elected;
  }
  return result;
}

RecoveredRun merge_replicas(const RunEvidence& evidence, int64_t wall_time_ms) {
  const auto [published_generation, published] = find_latest_summary(evidence);
  const std::vector<Candidate> candidates =
      list_candidates(evidence, published_generation, published);
  const auto latest = std::ranges::max_element(candidates, is_superseded);
  RecoveredRun run;
  if (latest == candidates.end() ||
      (published.is_deleted() && published_generation >= latest->generation)) {
    *run.value.mutable_summary() = published;
    run.value.mutable_summary()->set_version(published.version() + 1);
    return run;
  }

  run.value = *latest->value;
  pb::RunSummary& summary = *run.value.mutable_summary();
  summary.set_version(std::max(summary.version(), published.version()) + 1);
  if (published_generation > latest->generation) summary.set_is_deleted(false);
  if (summary.is_deleted()) {
    run.value.clear_definition();
    return run;
  }
  // Nodes release states once the catalog shows the thinning.
  if (published_generation >= latest->generation) {
    summary.set_thinned_slice_count(
        std::max(summary.thinned_slice_count(), published.thinned_slice_count()));
  }
  merge_slices(evidence, run);
  const bool has_all_slices =
      std::ssize(run.slices) == run.value.definition().job().problem().slice_count();
  if (has_outcome(run.value) && (summary.state() != pb::RUN_STATE_COMPLETE || has_all_slices)) {
    return run;
  }

  const pb::RunState published_state =
      published_generation >= latest->generation ? published.state() : pb::RUN_STATE_RUNNING;
  const bool had_ended =
      summary.state() != pb::RUN_STATE_RUNNING || published_state != pb::RUN_STATE_RUNNING;
  summary.set_state(pb::RUN_STATE_RUNNING);
  if (!is_delivery_satisfied(run.value)) {
    run.value.clear_delivery();
    summary.set_awaits_delivery(true);
  }
  run.value.clear_failure();
  run.value.clear_finished_at_ms();
  if (published_state == pb::RUN_STATE_CANCELLED ||
      (published_state == pb::RUN_STATE_COMPLETE && has_all_slices)) {
    set_outcome(run.value, published_state, wall_time_ms);
  } else {
    run.is_reopened = had_ended;
  }
  return run;
}

}  // namespace

RecoveredRun merge_run(const RunEvidence& given_evidence, int64_t wall_time_ms) {
  std::deque<pb::DirectoryInventory::Record> elected_records;
  const RunEvidence evidence = elect_records(given_evidence, elected_records);
  RecoveredRun run = merge_replicas(evidence, wall_time_ms);
  pb::RunSummary& summary = *run.value.mutable_summary();
  // A reopened run, or a repeated delivery, needs states again, which the repair then recomputes.
  int saved_count = 0;
  for (const pb::SavedSlice& slice : run.slices)
    saved_count += slice.certificate().slice_index() == saved_count;
  summary.set_thinned_slice_count(std::min(
      summary.thinned_slice_count(), get_max_thinned_slice_count(run.value, saved_count, INT_MAX)));
  for (pb::SavedSlice& slice : run.slices) mark_released_states(run.value, slice);
  return run;
}

}  // namespace parareal
