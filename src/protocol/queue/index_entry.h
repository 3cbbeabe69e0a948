// What every storage node knows of a run's job, without its record.
#pragma once

#include <array>
#include <string_view>

#include "protocol/state.pb.h"

namespace parareal {

// The first four are indexed by pb::RunState.
inline constexpr std::array<std::string_view, 6> kRunStateNames{"running",   "complete", "failed",
                                                                "cancelled", "queued",   "held"};

// Proportional to the serial time among jobs of one model, and available before any timing.
double compute_nominal_work(const pb::Job& job);

// Without the fields that only the queue reads.
pb::RunIndexEntry make_index_entry(const pb::RunDefinition& definition);

// Call it after each change of the register.
void update_index_entry(pb::Register& value);

// See RunStatus.disproving_failure_code. A deletion keeps it in the tombstone.
std::string get_disproving_failure_code(const pb::Register& value);

// Whether the requirements lack the job's memory_gib, as in an entry that format 5 stored.
bool has_incomplete_index_entry(const pb::Register& value);

// Whether the run has failed, and its entry has no disproving_failure_code, as in format 5.
bool lacks_failure_code(const pb::RunSummary& summary);

std::string_view get_state_name(const pb::RunSummary& summary, const pb::RunIndexEntry& entry);

// Does not check RunFilter.states.
bool matches_filter(const pb::RunFilter& filter, const std::string& run_id,
                    const pb::RunIndexEntry& entry);
// A held run also counts as queued.
bool matches_state(const pb::RunFilter& filter, std::string_view state_name);

// Null if the run belongs to no ensemble.
const pb::EnsembleMember* find_ensemble_member(const pb::RunDefinition& definition);

}  // namespace parareal
