#include "protocol/recovery/run_merge.h"

#include <algorithm>
#include <array>
#include <climits>
#include <deque>
#include <limits>
#include <map>
#include <optional>
#include <set>
#include <tuple>

#include "protocol/core/failure.h"
#include "protocol/membership/run_control.h"
#include "protocol/queue/index_entry.h"
#include "protocol/record/data_set_record.h"
#include "protocol/record/record_election.h"
#include "protocol/record/record_state.h"
#include "protocol/record/register_changes.h"
#include "protocol/record/thinning_decision.h"
#include "protocol/runs/run_directory.h"
#include "protocol/slices/thinning.h"
#include "scheme/certificate/disproof.h"

namespace parareal {
namespace {

using Views = std::vector<const ClusterView*>;  // In order of rank.

SourceDefinition get_definition(const ClusterView& view) {
  return {view.cluster->rank, &view.value.definition()};
}

// Infinite for a run that never expires.
double get_retention_limit_days(const pb::RunSummary& summary, const pb::Job& job) {
  const double retention_days = get_retention_days(summary, job);
  return retention_days > 0 ? retention_days : std::numeric_limits<double>::infinity();
}

bool may_be_same_submission(const pb::Register& first, const pb::Register& second) {
  const int64_t first_time_ms = get_submission_time_ms(first);
  const int64_t second_time_ms = get_submission_time_ms(second);
  return first_time_ms == 0 || second_time_ms == 0 || first_time_ms == second_time_ms;
}

bool is_token(const ClusterView& view) {
  return view.value.definition().data_set().has_access_token();
}

uint64_t compute_token_import_id(const pb::Register& value) {
  return compute_import_id(value.definition().data_set().access_token());
}

// The secrets that any cluster has revoked under the ID, or that an earlier merge has left out.
std::set<uint64_t> list_revoked_import_ids(const std::vector<ClusterView>& views) {
  std::set<uint64_t> import_ids;
  for (const ClusterView& view : views) {
    for (const pb::RunSummary* summary : {&view.value.summary(), &view.published})
      import_ids.insert(summary->revoked_import_ids().begin(), summary->revoked_import_ids().end());
    if (view.tombstone && view.tombstone->is_data_set())
      import_ids.insert(view.tombstone->deleted_import_id());
  }
  return import_ids;
}

// An ID has one register, which must remember the end of every secret but its own.
void record_revocations(const std::vector<ClusterView>& views, pb::Register& value) {
  if (value.has_definition() && !value.definition().data_set().has_access_token()) return;
  std::set<uint64_t> import_ids = list_revoked_import_ids(views);
  for (const ClusterView& view : views) {
    if (is_token(view)) import_ids.insert(compute_token_import_id(view.value));
  }
  pb::RunSummary& summary = *value.mutable_summary();
  if (value.has_definition()) import_ids.erase(compute_token_import_id(value));
  if (summary.is_deleted()) import_ids.erase(summary.deleted_import_id());
  summary.mutable_revoked_import_ids()->Assign(import_ids.begin(), import_ids.end());
}

// The views with a deletion, except those that a restore has undone. A revocation is never undone,
// and without its record, a data set may be a token.
Views list_deletions(const std::vector<ClusterView>& views) {
  const auto is_data_set = [](const ClusterView& view) {
    return view.value.definition().has_data_set() && !is_token(view);
  };
  const bool is_final =
      views.front().value.summary().is_data_set() &&
      (std::ranges::any_of(views, is_token) || std::ranges::none_of(views, is_data_set));
  Views deletions;
  for (const ClusterView& view : views) {
    const auto undoes_deletion = [&](const ClusterView& other) {
      return !other.tombstone && other.cluster->overrides(*view.cluster);
    };
    if (view.tombstone && (is_final || std::ranges::none_of(views, undoes_deletion)))
      deletions.push_back(&view);
  }
  return deletions;
}

bool is_deleted_by(const ClusterView& view, const ClusterView& deletion) {
  if (&view == &deletion) return true;
  if (is_token(view)) {
    // Only the revocation of another secret by a later cluster leaves the token valid.
    return deletion.cluster->rank < view.cluster->rank;
  }
  // The deletion may be an expiry that the other cluster's `update` has postponed.
  const pb::Job& job = view.value.definition().job();
  const pb::RunSummary& summary = view.value.summary();
  const bool has_longer_retention =
      summary.control().has_retention_days() &&
      get_retention_limit_days(summary, job) > get_retention_limit_days(*deletion.tombstone, job);
  return deletion.cluster->overrides(*view.cluster) &&
         may_be_same_submission(view.value, deletion.value) && !has_longer_retention;
}

// The first cluster decides which job the ID means. Another may have started or completed that job.
const ClusterView& choose_view(const Views& kept_views, const EvidenceById& all_evidence) {
  const ClusterView& first = *kept_views.front();
  const auto get_progress = [&](const ClusterView* view) {
    const pb::Register& value = view->value;
    return std::tuple(
        is_same_record(get_definition(first), get_definition(*view), all_evidence),
        !is_provisional(value.definition()),
        !has_outcome(first.value) && value.summary().state() == pb::RUN_STATE_COMPLETE);
  };
  return **std::ranges::max_element(kept_views, {}, get_progress);
}

// A minority may have saved slices beyond this count, which no client has seen.
std::optional<int> find_final_saved_count(const ClusterView& view) {
  for (const pb::RunSummary* summary : {&view.value.summary(), &view.published}) {
    if (summary->has_final_saved_count() && summary->state() != pb::RUN_STATE_RUNNING)
      return summary->final_saved_count();
  }
  return std::nullopt;
}

using SlicesByIndex = std::map<int, const pb::SavedSlice*>;

// Whether `certificate` belongs to another trajectory than `slices`.
bool contradicts_slices(const pb::Certificate& certificate, const SlicesByIndex& slices) {
  const auto find_certificate = [&](int offset) {
    const auto entry = slices.find(certificate.slice_index() + offset);
    return entry == slices.end() ? nullptr : &entry->second->certificate();
  };
  if (const pb::Certificate* same = find_certificate(0)) {
    return std::ranges::any_of(list_blob_roles(certificate), [&](BlobRole role) {
      return get_blob(*same, role).digest() != get_blob(certificate, role).digest();
    });
  }
  const pb::Certificate* previous = find_certificate(-1);
  const pb::Certificate* next = find_certificate(1);
  return (previous && previous->output().digest() != certificate.predecessor_output_digest()) ||
         (next && next->predecessor_output_digest() != certificate.output().digest());
}

struct SliceMerge {
  int reported_count = 0;  // Of the slices that any cluster may have reported to its clients.
  std::optional<int> conflict_index;
};

// The slices of a complete run come first, and then those of `chosen`. Each further cluster adds
// its own up to the first contradiction.
SliceMerge merge_slices(const RunEvidence& evidence, const std::vector<ClusterView>& views,
                        const Views& kept_views, const ClusterView& chosen,
                        const EvidenceById& all_evidence, RecoveredRun& run) {
  const pb::RunDefinition& definition = run.value.definition();
  Views ordered_views = {&chosen};
  for (const ClusterView& view : views) {
    if (&view != &chosen) ordered_views.push_back(&view);
  }
  std::ranges::stable_partition(ordered_views, [&](const ClusterView* view) {
    return view->value.summary().state() == pb::RUN_STATE_COMPLETE &&
           std::ranges::count(kept_views, view) > 0;
  });
  SlicesByIndex slices_by_index;
  SliceMerge merge;
  for (const ClusterView* view : ordered_views) {
    const int rank = view->cluster->rank;
    const bool is_kept = std::ranges::count(kept_views, view) > 0;
    SlicesByIndex own_slices;
    for (const auto* record : evidence.at(rank).records) {
      const pb::Register& decided = record->stored().decided();
      if (!is_created(decided.summary())) continue;
      const bool is_same = is_same_record({rank, &decided.definition()},
                                          {run.source_rank, &definition}, all_evidence);
      run.has_other_job |= is_kept && !is_same;
      if (!is_same || is_provisional(definition)) continue;
      for (const pb::SavedSlice& slice : record->slices())
        own_slices.emplace(slice.certificate().slice_index(), &slice);
    }
    const auto conflict = std::ranges::find_if(own_slices, [&](const auto& entry) {
      return contradicts_slices(entry.second->certificate(), slices_by_index);
    });
    if (conflict != own_slices.end()) merge.conflict_index = conflict->first;
    own_slices.erase(conflict, own_slices.end());
    if (own_slices.empty()) continue;
    const int max_count = find_final_saved_count(*view).value_or(INT_MAX);
    merge.reported_count =
        std::max(merge.reported_count, std::min(own_slices.rbegin()->first + 1, max_count));
    slices_by_index.merge(own_slices);
  }
  for (const auto& [index, slice] : slices_by_index) run.slices.push_back(*slice);
  merge.reported_count = std::min(merge.reported_count, count_saved_slices(run));
  return merge;
}

// Without a code unless the cluster has failed the run, and thereby disproved bounds.
pb::Failure find_disproof(const ClusterView& view) {
  if (disproves_bound(view.value.failure().code(), /*error_bound=*/1)) return view.value.failure();
  const pb::RunSummary& summary = view.tombstone ? *view.tombstone : view.published;
  // A merge may have given the code to the tombstone of a cancelled run.
  if (!view.tombstone && summary.state() != pb::RUN_STATE_FAILED) return {};
  return make_failure(view.tombstone ? summary.disproving_failure_code()
                                     : summary.index_entry().disproving_failure_code(),
                      "a recovered directory shows this failure, but lacks its message");
}

// Whether the failure `code` disproves a bound that `known_code` does not.
bool extends_disproof(const std::string& code, const std::string& known_code) {
  return std::ranges::any_of(std::array{0.0, 1.0}, [&](double error_bound) {
    return disproves_bound(code, error_bound) && !disproves_bound(known_code, error_bound);
  });
}

// As for a retry, only the run's completion clears the doubt.
void merge_disproof(const pb::Failure& failure, int64_t wall_time_ms, RecoveredRun& run) {
  if (!extends_disproof(failure.code(), get_disproving_failure_code(run.value))) return;
  run.merged_failure_code = failure.code();
  if (run.value.summary().state() == pb::RUN_STATE_COMPLETE) return;
  set_outcome(run.value, pb::RUN_STATE_FAILED, wall_time_ms);
  run.value.mutable_summary()->set_state(pb::RUN_STATE_FAILED);
  *run.value.mutable_failure() = failure;
  run.is_reopened = false;
}

// A predecessor may have been complete at only one of the job's submissions.
void merge_ancestors(const pb::Job& other, RecoveredRun& run) {
  for (const pb::UnfinishedAncestor& ancestor : other.unfinished_ancestors()) {
    pb::Job& job = *run.value.mutable_definition()->mutable_job();
    if (std::ranges::count(job.unfinished_ancestors(), ancestor.run_id(),
                           &pb::UnfinishedAncestor::run_id) == 0) {
      *job.add_unfinished_ancestors() = ancestor;
    }
  }
}

void merge_outcome(pb::RunState published_state, int64_t wall_time_ms, RecoveredRun& run) {
  pb::RunSummary& summary = *run.value.mutable_summary();
  const bool has_all_slices =
      std::ssize(run.slices) == run.value.definition().job().problem().slice_count();
  if (has_outcome(run.value) && (summary.state() != pb::RUN_STATE_COMPLETE || has_all_slices))
    return;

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
    // The queue has given its slots to other runs.
    if (had_ended) {
      summary.set_awaits_start(run.slices.empty());
      summary.set_awaits_resume(!run.slices.empty());
    }
  }
}

// Takes the longer retention, and a hold.
void merge_control(const pb::RunSummary& other, RecoveredRun& run) {
  const pb::RunSummary& summary = run.value.summary();
  const pb::Job& job = run.value.definition().job();
  pb::RunControl control;
  if (get_retention_limit_days(other, job) > get_retention_limit_days(summary, job))
    control.set_retention_days(get_retention_days(other, job));
  if (is_held(other) && is_active(summary) && !is_held(summary)) control.set_is_held(true);
  if (control.ByteSizeLong() == 0) return;
  control.set_version(std::max(summary.control().version(), other.control().version()) + 1);
  adopt_control(control, run.value);
  run.has_merged_control = true;
}

// The record of a referencing run may be on none of the given disks.
void merge_data_set(const pb::DataSet& other, pb::DataSet& data_set) {
  data_set.set_copy_count(merge_copy_counts(data_set.copy_count(), other.copy_count()));
  if (other.has_unreferenced_runs()) data_set.set_has_unreferenced_runs(true);
  std::set<std::string> run_ids;
  for (const pb::DataSetReference& reference : data_set.references())
    run_ids.insert(reference.run_id());
  for (const pb::DataSetReference& reference : other.references()) {
    if (run_ids.insert(reference.run_id()).second) *data_set.add_references() = reference;
  }
}

void merge_kept_views(const RunEvidence& evidence, const std::vector<ClusterView>& views,
                      const Views& kept_views, const EvidenceById& all_evidence,
                      int64_t wall_time_ms, RecoveredRun& run) {
  const ClusterView& definition_view = choose_view(kept_views, all_evidence);
  // Another cluster's start of a run changes only its definition, not the first cluster's outcome.
  const ClusterView& first = *kept_views.front();
  const bool has_completed = !has_outcome(first.value) &&
                             definition_view.value.summary().state() == pb::RUN_STATE_COMPLETE;
  const ClusterView& chosen =
      has_completed || first.value.summary().is_data_set() ? definition_view : first;
  run.value = chosen.value;
  *run.value.mutable_definition() = definition_view.value.definition();
  run.source_rank = definition_view.cluster->rank;
  pb::RunSummary& summary = *run.value.mutable_summary();
  summary.clear_is_deleted();
  summary.clear_deleted_submitted_at_ms();
  summary.clear_deleted_import_id();
  summary.clear_disproving_failure_code();
  summary.clear_deleted_retry_source_id();
  const SliceMerge slices = merge_slices(evidence, views, kept_views, chosen, all_evidence, run);

  Views same_views;
  pb::RunState published_state =
      chosen.tombstone ? pb::RUN_STATE_RUNNING : chosen.published.state();
  for (const ClusterView& view : views) {
    if (&view == &chosen || view.tombstone) continue;
    if (view.value.has_definition()) {
      if (is_same_record(get_definition(view), get_definition(definition_view), all_evidence))
        same_views.push_back(&view);
    } else if (may_be_same_submission(view.value, chosen.value)) {
      same_views.push_back(&view);
      if (view.cluster->overrides(*chosen.cluster)) published_state = view.published.state();
    }
  }
  merge_outcome(published_state, wall_time_ms, run);
  for (const ClusterView& view : views) {
    if (view.value.has_definition()
            ? is_same_record(get_definition(view), get_definition(definition_view), all_evidence)
            : may_be_same_submission(view.value, chosen.value)) {
      merge_disproof(find_disproof(view), wall_time_ms, run);
      merge_ancestors(view.value.definition().job(), run);
    }
  }
  if (slices.conflict_index)
    merge_disproof(make_nondeterminism_failure(*slices.conflict_index), wall_time_ms, run);
  if (summary.state() == pb::RUN_STATE_RUNNING || summary.state() == pb::RUN_STATE_COMPLETE) {
    summary.clear_final_saved_count();
  } else if (const std::optional<int> final_count = find_final_saved_count(chosen)) {
    summary.set_final_saved_count(std::max(*final_count, slices.reported_count));
    run.value.clear_awaits_final_saved_count();
  }
  for (const ClusterView* view : same_views) {
    if (summary.is_data_set()) {
      merge_data_set(view->value.definition().data_set(),
                     *run.value.mutable_definition()->mutable_data_set());
    } else {
      merge_control(view->value.summary(), run);
    }
  }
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
  std::vector<const pb::DirectoryInventory::Record*> records;
  for (const auto& [rank, cluster_evidence] : evidence)
    records.insert(records.end(), cluster_evidence.records.begin(), cluster_evidence.records.end());
  RunEvidence result = evidence;
  for (auto& [rank, cluster_evidence] : result) {
    for (const auto*& record : cluster_evidence.records) {
      if (!record->stored().is_unverified()) continue;
      std::vector<RecordContent> others;
      for (const auto* other : records) {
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
  }
  return result;
}

RecoveredRun merge_clusters(const RunEvidence& evidence, const EvidenceById& all_evidence,
                            int64_t wall_time_ms) {
  std::vector<ClusterView> views;
  uint64_t version = 0;
  for (const auto& [rank, cluster_evidence] : evidence) {
    const ClusterView& view = views.emplace_back(merge_cluster_view(cluster_evidence));
    version = std::max({version, view.value.summary().version(), view.published.version()});
  }
  const Views deletions = list_deletions(views);
  const std::set<uint64_t> revoked_ids = list_revoked_import_ids(views);
  const auto is_deleted = [&](const ClusterView& view) {
    // A revocation by release 0.5.0 or earlier names no secret.
    if (is_token(view) &&
        (revoked_ids.contains(0) || revoked_ids.contains(compute_token_import_id(view.value)))) {
      return true;
    }
    return std::ranges::any_of(
        deletions, [&](const ClusterView* deletion) { return is_deleted_by(view, *deletion); });
  };
  Views kept_views;
  for (const ClusterView& view : views) {
    if (view.value.has_definition() && !is_deleted(view)) kept_views.push_back(&view);
  }

  RecoveredRun run;
  if (!kept_views.empty()) {
    merge_kept_views(evidence, views, kept_views, all_evidence, wall_time_ms, run);
    run.has_other_job |= std::ranges::any_of(views, [&](const ClusterView& view) {
      return is_token(view) && !view.tombstone && is_deleted(view);
    });
  } else if (!deletions.empty()) {
    *run.value.mutable_summary() = *deletions.front()->tombstone;
    run.source_rank = deletions.front()->cluster->rank;
    // The continuations of the deleted run still rest on its bounds.
    pb::RunSummary& tombstone = *run.value.mutable_summary();
    for (const ClusterView& view : views) {
      const std::string code = find_disproof(view).code();
      if (tombstone.state() != pb::RUN_STATE_COMPLETE &&
          may_be_same_submission(view.value, deletions.front()->value) &&
          extends_disproof(code, tombstone.disproving_failure_code())) {
        tombstone.set_disproving_failure_code(code);
      }
    }
    run.has_dropped_record = std::ranges::any_of(views, [](const ClusterView& view) {
      return view.value.has_definition() && !view.tombstone;
    });
  } else {
    run.value = views.front().value;
    run.source_rank = views.front().cluster->rank;
    // Every secret that has a record is among the revoked ones.
    if (run.value.has_definition()) delete_record(run);
  }
  record_revocations(views, run.value);
  run.value.mutable_summary()->set_version(version + 1);
  for (const ClusterView& view : views) {
    if (kept_views.empty() ? view.value.has_definition() : view.cluster->rank != run.source_rank)
      run.other_versions.push_back(
          {view.cluster->rank, view.value, view.tombstone || is_deleted(view)});
  }
  return run;
}

}  // namespace

const RecoveredRun* find_run(const RecoveredRuns& runs, const std::string& run_id) {
  const auto run = runs.find(run_id);
  return run != runs.end() && run->second.value.has_definition() ? &run->second : nullptr;
}

int count_saved_slices(const RecoveredRun& run) {
  int saved_count = 0;
  for (const pb::SavedSlice& slice : run.slices)
    saved_count += slice.certificate().slice_index() == saved_count;
  return saved_count;
}

void delete_record(RecoveredRun& record) {
  record.other_versions.push_back({record.source_rank, record.value});
  record.has_dropped_record = true;
  set_deleted(record.value, record.value.finished_at_ms());
  record.value.mutable_summary()->set_deleted_submitted_at_ms(
      record.value.definition().submitted_at_ms());
  record.value.clear_definition();
}

RecoveredRun merge_run(const RunEvidence& given_evidence, int64_t wall_time_ms,
                       const EvidenceById& all_evidence) {
  std::deque<pb::DirectoryInventory::Record> elected_records;
  const RunEvidence evidence = elect_records(given_evidence, elected_records);
  RecoveredRun run = merge_clusters(evidence, all_evidence, wall_time_ms);
  pb::RunSummary& summary = *run.value.mutable_summary();
  // A reopened run, or a repeated delivery, needs states again, which the repair then recomputes.
  int saved_count = count_saved_slices(run);
  if (summary.has_final_saved_count())
    saved_count = std::min(saved_count, summary.final_saved_count());
  summary.set_thinned_slice_count(std::min(
      summary.thinned_slice_count(), get_max_thinned_slice_count(run.value, saved_count, INT_MAX)));
  for (pb::SavedSlice& slice : run.slices) mark_released_states(run.value, slice);
  return run;
}

}  // namespace parareal
