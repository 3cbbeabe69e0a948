#include "protocol/recovery/predecessor_links.h"

#include <algorithm>

#include "protocol/queue/index_entry.h"
#include "protocol/record/job_identity.h"
#include "scheme/problem/problem.h"

namespace parareal {
namespace {

// Whether `predecessor` has the states of the run that had its ID in the cluster of `source_rank`.
bool is_link_intact(const pb::RunDefinition& definition, int source_rank,
                    const RecoveredRun& predecessor, const EvidenceById& all_evidence) {
  if (has_same_states(predecessor.value.summary().run_id(), source_rank, predecessor.source_rank,
                      all_evidence)) {
    return true;
  }
  if (definition.job().awaits_predecessor()) return false;
  const pb::Problem& problem = definition.job().problem();
  const std::string digest = get_initial_state_digest(problem);
  const pb::Problem& earlier_problem = predecessor.value.definition().job().problem();
  bool has_continued_slice = false;
  for (const pb::SavedSlice& slice : predecessor.slices) {
    if (slice.certificate().output().digest() == digest) return true;
    has_continued_slice |= get_end_step_index(earlier_problem, slice.certificate().slice_index()) ==
                           problem.first_step_index();
  }
  // A tombstone of release 0.5.0 names no submission. A job that a restored cluster has given the
  // ID is newer than the continuation, and `fetch --chain` compares the states once both exist.
  const auto version =
      std::ranges::find(predecessor.other_versions, source_rank, &OtherVersion::source_rank);
  return version != predecessor.other_versions.end() &&
         get_submission_time_ms(version->value) == 0 &&
         (!has_continued_slice || definition.job().has_other_initial_state()) &&
         get_submission_time_ms(predecessor.value) <= definition.submitted_at_ms();
}

// Another cluster's version of the run still has the ID that an earlier merge has replaced.
void restore_link(const EvidenceById& all_evidence, const RecoveredRuns& runs, RecoveredRun& run) {
  const pb::RunDefinition& definition = run.value.definition();
  for (const OtherVersion& version : run.other_versions) {
    const pb::RunDefinition& other = version.value.definition();
    const std::string& predecessor_id = other.job().predecessor_run_id();
    const RecoveredRun* predecessor = find_run(runs, predecessor_id);
    if (predecessor &&
        definition.job().predecessor_run_id() == compute_replacement_id(predecessor_id) &&
        is_same_record({run.source_rank, &definition}, {version.source_rank, &other},
                       all_evidence) &&
        is_link_intact(definition, version.source_rank, *predecessor, all_evidence)) {
      run.value.mutable_definition()->mutable_job()->set_predecessor_run_id(predecessor_id);
    }
  }
}

// Whether the ID now means another submission or job than in the cluster of `rank`.
bool is_left_out(const ClusterView& view, int rank, const RecoveredRun& kept,
                 const EvidenceById& all_evidence) {
  const int64_t time_ms = get_submission_time_ms(view.value);
  if (time_ms == 0 || time_ms == get_submission_time_ms(kept.value)) return false;
  return !view.value.has_definition() || !kept.value.has_definition() ||
         !is_same_record({rank, &view.value.definition()},
                         {kept.source_rank, &kept.value.definition()}, all_evidence);
}

// Unlike the plain replacement ID, it differs between the jobs that have had `run_id`.
std::string compute_submission_id(const std::string& run_id, const pb::Register& value) {
  return compute_replacement_id(run_id + "/" + std::to_string(get_submission_time_ms(value)));
}

// Adds or updates the tombstone of an incomplete run that is left out.
pb::RunSummary& add_tombstone(const std::string& id, const ClusterView& view, RecoveredRuns& runs) {
  pb::RunSummary& tombstone = *runs[id].value.mutable_summary();
  if (!tombstone.is_deleted()) {
    runs[id].source_rank = view.cluster->rank;
    tombstone.set_run_id(id);
    tombstone.set_version(view.value.summary().version() + 1);
    tombstone.set_state(pb::RUN_STATE_CANCELLED);
    tombstone.set_is_deleted(true);
    tombstone.set_deleted_submitted_at_ms(get_submission_time_ms(view.value));
    *tombstone.mutable_holders() = view.value.summary().holders();
  }
  for (const std::string& code :
       {find_disproof(view).code(), get_disproving_failure_code(view.value)}) {
    if (extends_disproof(code, tombstone.disproving_failure_code()))
      tombstone.set_disproving_failure_code(code);
  }
  return tombstone;
}

// Returns the ID of the ancestor that had `run_id` in the cluster of `rank`. An incomplete one that
// is left out gets a tombstone, through which its failure and those of its retries still apply.
std::string relink_ancestor(const std::string& run_id, int rank, const EvidenceById& all_evidence,
                            RecoveredRuns& runs) {
  const auto evidence = all_evidence.find(run_id);
  if (evidence == all_evidence.end() || !evidence->second.contains(rank)) return run_id;
  const ClusterView view = merge_cluster_view(evidence->second.at(rank));
  if (!is_left_out(view, rank, runs.at(run_id), all_evidence)) return run_id;
  std::string own_id = compute_submission_id(run_id, view.value);
  if (view.value.summary().state() == pb::RUN_STATE_COMPLETE) return own_id;
  // Its retries and the continuations of release 0.5.0 name the plain replacement ID.
  const std::string plain_id = compute_replacement_id(run_id);
  const bool is_taken =
      runs.contains(plain_id) &&
      get_submission_time_ms(runs.at(plain_id).value) != get_submission_time_ms(view.value);
  return add_tombstone(is_taken ? own_id : plain_id, view, runs).run_id();
}

// The failure of a retry that is deleted or left out still disproves the slices of its own source.
void relink_disproving_retries(const EvidenceById& all_evidence, RecoveredRuns& runs) {
  for (const auto& [run_id, evidence] : all_evidence) {
    RecoveredRun& kept = runs.at(run_id);
    if (pb::RunSummary& summary = *kept.value.mutable_summary();
        !summary.deleted_retry_source_id().empty()) {
      summary.set_deleted_retry_source_id(
          relink_ancestor(summary.deleted_retry_source_id(), kept.source_rank, all_evidence, runs));
    }
    for (const auto& [rank, cluster_evidence] : evidence) {
      if (rank == kept.source_rank) continue;
      const ClusterView view = merge_cluster_view(cluster_evidence);
      const pb::RetrySource& source = view.value.definition().job().retry_source();
      std::string source_id = source.reused_slice_count() > 0 ? source.run_id() : "";
      if (view.tombstone) source_id = view.tombstone->deleted_retry_source_id();
      if (source_id.empty() || find_disproof(view).code().empty() ||
          !is_left_out(view, rank, kept, all_evidence)) {
        continue;
      }
      source_id = relink_ancestor(source_id, rank, all_evidence, runs);
      add_tombstone(compute_submission_id(run_id, view.value), view, runs)
          .set_deleted_retry_source_id(source_id);
    }
  }
}

void relink_ancestors(const EvidenceById& all_evidence, RecoveredRuns& runs, RecoveredRun& run) {
  if (run.value.definition().job().unfinished_ancestors().empty()) return;
  pb::RunDefinition& definition = *run.value.mutable_definition();
  for (pb::UnfinishedAncestor& ancestor : *definition.mutable_job()->mutable_unfinished_ancestors())
    ancestor.set_run_id(relink_ancestor(ancestor.run_id(), run.source_rank, all_evidence, runs));
  // Another cluster's version of the run still has the IDs that an earlier merge has replaced.
  for (const OtherVersion& version : run.other_versions) {
    const pb::RunDefinition& other = version.value.definition();
    if (other.submitted_at_ms() != definition.submitted_at_ms()) continue;
    for (auto& ancestor : *definition.mutable_job()->mutable_unfinished_ancestors()) {
      for (const pb::UnfinishedAncestor& named : other.job().unfinished_ancestors()) {
        const auto value = find_register(named.run_id(), version.source_rank, all_evidence);
        if (!value || (ancestor.run_id() != compute_replacement_id(named.run_id()) &&
                       ancestor.run_id() != compute_submission_id(named.run_id(), *value))) {
          continue;
        }
        ancestor.set_run_id(
            relink_ancestor(named.run_id(), version.source_rank, all_evidence, runs));
      }
    }
  }
}

}  // namespace

void check_predecessor_links(const EvidenceById& all_evidence, RecoveredRuns& runs) {
  for (auto& [run_id, run] : runs) {
    const std::string predecessor_id = run.value.definition().job().predecessor_run_id();
    const RecoveredRun* predecessor = find_run(runs, predecessor_id);
    if (!predecessor) {
      restore_link(all_evidence, runs, run);
    } else if (!is_link_intact(run.value.definition(), run.source_rank, *predecessor,
                               all_evidence)) {
      run.has_lost_predecessor = true;
      run.value.mutable_definition()->mutable_job()->set_predecessor_run_id(
          compute_replacement_id(predecessor_id));
      // A job of release 0.5.0 names its ancestor only as its predecessor.
      if (const pb::Job& job = run.value.definition().job();
          !job.lists_ancestors() && !job.awaits_predecessor()) {
        relink_ancestor(predecessor_id, run.source_rank, all_evidence, runs);
      }
    }
    relink_ancestors(all_evidence, runs, run);
  }
  relink_disproving_retries(all_evidence, runs);
}

}  // namespace parareal
