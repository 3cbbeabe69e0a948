#include "protocol/recovery/predecessor_links.h"

#include <algorithm>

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
    }
  }
}

}  // namespace parareal
