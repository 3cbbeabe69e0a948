// Merges what any disks know of one run, without a quorum.
#pragma once

#include <vector>

#include "protocol/recovery.pb.h"

namespace parareal {

// A generation orders clusters: it is larger than those of all the cluster's ancestors.
struct RunEvidence {
  std::vector<std::pair<int, const pb::RunSummary*>> generations_and_summaries;
  std::vector<std::pair<int, const pb::DirectoryInventory::Record*>> generations_and_records;
};

struct RecoveredRun {
  pb::Register value;  // Without a definition if the run is deleted, or its record is lost.
  std::vector<pb::SavedSlice> slices = {};  // In ascending order, possibly with gaps.
  // It had ended, but its failure or some certificates are lost, so it runs again.
  bool is_reopened = false;
  bool has_other_job = false;    // A disk has another job under the run's ID.
  int missing_output_count = 0;  // Saved slices whose output or diagnostics have no intact copy.
  int missing_input_count = 0;
};

// The result has a higher version than any on the disks, and still has the former holders and
// copies. `wall_time_ms` becomes the end time of a run that has lost its own.
RecoveredRun merge_run(const RunEvidence& evidence, int64_t wall_time_ms);

}  // namespace parareal
