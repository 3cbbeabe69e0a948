#include "protocol/recovery/predecessor_links.h"

#include <algorithm>

#include "common/run_id.h"
#include "protocol/record/job_identity.h"

namespace parareal {
namespace {

// The other fields of a job, such as its deadline, do not affect its states.
pb::RunDefinition extract_computation(pb::RunDefinition definition) {
  if (is_provisional(definition)) return definition;
  pb::Job job;
  job.mutable_problem()->Swap(definition.mutable_job()->mutable_problem());
  *definition.mutable_job() = std::move(job);
  return definition;
}

// Whether `predecessor` has the states of the run that had its ID in the cluster of `run`.
bool is_link_intact(const RecoveredRun& run, const RecoveredRun& predecessor) {
  if (run.source_rank == predecessor.source_rank) return true;
  const auto version =
      std::ranges::find(predecessor.other_versions, run.source_rank, &OtherVersion::source_rank);
  if (version != predecessor.other_versions.end() &&
      (version->value.has_definition()
           ? is_same_record(extract_computation(version->value.definition()),
                            extract_computation(predecessor.value.definition()))
           : get_submission_time_ms(version->value) == get_submission_time_ms(predecessor.value))) {
    return true;
  }
  const pb::Job& job = run.value.definition().job();
  const std::string digest = get_initial_state_digest(job.problem());
  return !job.awaits_predecessor() &&
         std::ranges::any_of(predecessor.slices, [&](const pb::SavedSlice& slice) {
           return slice.certificate().output().digest() == digest;
         });
}

}  // namespace

void check_predecessor_links(RecoveredRuns& runs) {
  for (auto& [run_id, run] : runs) {
    const auto predecessor = runs.find(run.value.definition().job().predecessor_run_id());
    if (predecessor == runs.end() || !predecessor->second.value.has_definition() ||
        is_link_intact(run, predecessor->second)) {
      continue;
    }
    run.has_lost_predecessor = true;
    // The prefix is invalid UTF-8, so no client's request ID has it.
    run.value.mutable_definition()->mutable_job()->set_predecessor_run_id(
        compute_run_id("\xff/replaced/" + predecessor->first));
  }
}

}  // namespace parareal
