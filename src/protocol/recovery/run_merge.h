// Merges what the disks of all source clusters know of one run, data set or token.
//
// The result keeps what any of them would keep, unless a deletion of that very record overrides it.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "protocol/recovery/record_identity.h"

namespace parareal {

// A source cluster's register of an ID that was not chosen.
struct OtherVersion {
  int source_rank = 0;
  pb::Register value;  // Without a definition if no disk of that cluster has the record.
  bool is_deleted = false;
};

struct RecoveredRun {
  pb::Register value;   // Without a definition if the run is deleted, or its record is lost.
  int source_rank = 0;  // Of the cluster that the definition comes from.
  std::vector<pb::SavedSlice> slices = {};  // In ascending order, possibly with gaps.
  std::vector<OtherVersion> other_versions = {};
  // It had ended, but its failure or some certificates are lost, so it runs again.
  bool is_reopened = false;
  bool has_other_job = false;       // A disk has another job, content or secret under the ID.
  bool has_merged_control = false;  // It has another cluster's hold or longer retention.
  // The failure that another directory shows, or that its other states of the same job prove.
  std::string merged_failure_code = {};
  bool has_dropped_record = false;     // It is deleted, although a source cluster still had it.
  bool has_lost_predecessor = false;   // Another job has the ID of the run that it continued.
  bool has_lost_retry_source = false;  // Another job has the ID of the run that it retried.
  bool has_other_ensemble =
      false;  // Its ensemble's ID means another ensemble now, so it has a new one.
  std::string former_name = {};  // Of a data set whose name or ID means something else now.
  int missing_output_count = 0;  // Saved slices whose output or diagnostics have no intact copy.
  int missing_input_count = 0;
  std::vector<std::string> damaged_data_set_ids = {};  // Those that lack inputs of the run.
};

using RecoveredRuns = std::map<std::string, RecoveredRun>;  // By ID.

// Null unless the run has a record.
const RecoveredRun* find_run(const RecoveredRuns& runs, const std::string& run_id);

// Of the first slices, up to any gap.
int count_saved_slices(const RecoveredRun& run);

// Replaces the record by its tombstone, with a finding.
void delete_record(RecoveredRun& record);

// The result has a higher version than any on the disks, and still has the former holders and
// copies. `wall_time_ms` becomes the end time of a run that has lost its own.
RecoveredRun merge_run(const RunEvidence& evidence, int64_t wall_time_ms,
                       const EvidenceById& all_evidence = {});

}  // namespace parareal
