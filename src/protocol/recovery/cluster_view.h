// What the disks of one cluster know of one ID, merged without a quorum.
#pragma once

#include <optional>
#include <vector>

#include "protocol/recovery/source_clusters.h"

namespace parareal {

struct ClusterEvidence {
  const SourceCluster* cluster = nullptr;
  std::vector<const pb::RunSummary*> summaries = {};
  std::vector<const pb::DirectoryInventory::Record*> records = {};
};

struct ClusterView {
  const SourceCluster* cluster = nullptr;
  // The latest register, with any later control and thinning of the catalogs. Without a record, it
  // has only `published`.
  pb::Register value = {};
  pb::RunSummary published = {};  // The latest of the catalogs; empty if none has the ID.
  std::optional<pb::RunSummary> tombstone = {};
};

ClusterView merge_cluster_view(const ClusterEvidence& evidence);

// `record_lost` only says that the outcome is unknown.
bool has_outcome(const pb::Register& value);
// Whether the run awaits its predecessor or its CPU class, or the data set its content.
bool is_provisional(const pb::RunDefinition& definition);
// Tells apart the records that clusters have created under one ID. 0 if it is unknown.
int64_t get_submission_time_ms(const pb::Register& value);
// Sets the run's control to `control`, which must be a later one.
void adopt_control(const pb::RunControl& control, pb::Register& value);

}  // namespace parareal
