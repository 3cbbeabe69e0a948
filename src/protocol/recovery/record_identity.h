// Decides whether two source clusters mean the same run, data set or token by one ID.
#pragma once

#include <map>
#include <optional>
#include <string>

#include "protocol/recovery/cluster_view.h"

namespace parareal {

using RunEvidence = std::map<int, ClusterEvidence>;  // By the rank of the cluster.
using EvidenceById = std::map<std::string, RunEvidence>;

struct SourceDefinition {
  int source_rank;
  const pb::RunDefinition* definition;
};

// What a merge writes instead of a run's or an ensemble's ID that means something else now.
std::string compute_replacement_id(const std::string& id);

// Empty if no disk of that cluster knows the ID.
std::optional<pb::Register> find_register(const std::string& run_id, int source_rank,
                                          const EvidenceById& all_evidence);

// Whether both are versions of one run, data set or token, or have equal jobs or contents. A queued
// continuation names its initial state only by its predecessor's ID, which `all_evidence` resolves.
bool is_same_record(const SourceDefinition& first, const SourceDefinition& second,
                    const EvidenceById& all_evidence);

// The part of is_same_record for data sets and tokens.
bool is_same_data_set(const pb::DataSet& first, const pb::DataSet& second);

// Whether `run_id` has the same states in both clusters. False if that is unknown.
bool has_same_states(std::string run_id, int first_rank, int second_rank,
                     const EvidenceById& all_evidence);

}  // namespace parareal
