#include "protocol/recovery/retry_links.h"

#include <algorithm>
#include <optional>
#include <string>
#include <vector>

#include "protocol/runs/run_directory.h"

namespace parareal {
namespace {

const pb::RetrySource& get_retry_source(const pb::Register& value) {
  return value.definition().job().retry_source();
}

// Whether `source` has the job that `retry` named in the cluster of `retry_rank`.
bool is_link_intact(const pb::RetrySource& retry, int retry_rank, const RecoveredRun& source,
                    const EvidenceById& all_evidence) {
  const std::optional<pb::Register> kept =
      find_register(retry.run_id(), source.source_rank, all_evidence);
  const std::optional<pb::Register> named = find_register(retry.run_id(), retry_rank, all_evidence);
  if (!kept || !named || !named->has_definition()) {
    const int64_t time_ms = named ? get_submission_time_ms(*named) : 0;
    return (time_ms != 0 && time_ms == get_submission_time_ms(source.value)) ||
           (kept && retry.definition_hash() != 0 &&
            retry.definition_hash() == compute_definition_hash(kept->definition()));
  }
  // The hashes differ within one cluster if release 0.5.0 has merged it.
  return !are_different_definitions(retry.definition_hash(),
                                    compute_definition_hash(named->definition())) &&
         (retry_rank == source.source_rank ||
          is_same_record({retry_rank, &named->definition()},
                         {source.source_rank, &source.value.definition()}, all_evidence));
}

// The source that the run's own version names or, if an earlier merge has replaced that ID, the one
// that another cluster's version still names. Null if no run has the source's job.
const RecoveredRun* find_source(const RecoveredRun& run, const RecoveredRuns& runs,
                                const EvidenceById& all_evidence) {
  const pb::RetrySource& retry = get_retry_source(run.value);
  if (const RecoveredRun* source = find_run(runs, retry.run_id()))
    return is_link_intact(retry, run.source_rank, *source, all_evidence) ? source : nullptr;
  for (const OtherVersion& version : run.other_versions) {
    const pb::RetrySource& other = get_retry_source(version.value);
    const RecoveredRun* source = find_run(runs, other.run_id());
    if (source && retry.run_id() == compute_replacement_id(other.run_id()) &&
        is_same_record({run.source_rank, &run.value.definition()},
                       {version.source_rank, &version.value.definition()}, all_evidence) &&
        is_link_intact(other, version.source_rank, *source, all_evidence)) {
      return source;
    }
  }
  return nullptr;
}

}  // namespace

void check_retry_links(const EvidenceById& all_evidence, RecoveredRuns& runs) {
  std::vector<RecoveredRun*> retries;
  for (auto& [run_id, run] : runs) {
    if (run.value.definition().job().has_retry_source()) retries.push_back(&run);
  }
  // A retry's hash covers that of its source.
  std::ranges::stable_sort(retries, {}, [](const RecoveredRun* run) {
    return get_retry_source(run->value).retry_count();
  });
  for (RecoveredRun* run : retries) {
    const RecoveredRun* source = find_source(*run, runs, all_evidence);
    pb::RetrySource& retry =
        *run->value.mutable_definition()->mutable_job()->mutable_retry_source();
    if (source) {
      retry.set_run_id(source->value.summary().run_id());
      if (retry.definition_hash() != 0)
        retry.set_definition_hash(compute_definition_hash(source->value.definition()));
    } else if (find_run(runs, retry.run_id())) {
      run->has_lost_retry_source = true;
      retry.set_run_id(compute_replacement_id(retry.run_id()));
      retry.set_reused_slice_count(std::min(retry.reused_slice_count(), count_saved_slices(*run)));
    }
  }
}

}  // namespace parareal
