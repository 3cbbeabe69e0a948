// Orders the owners that have equally many started runs: the one whose latest turn is the oldest
// goes first. Only a start is a turn. All state is derived from the catalog, so the nodes agree.
#pragma once

#include <cstdint>
#include <unordered_map>

#include "protocol/state.pb.h"

namespace parareal {

class OwnerTurns {
 public:
  // Call it for each stored summary, and for each change of one.
  void add_run(const pb::RunSummary& summary);

  // Sets turn_number, so that a new run follows the owners that are waiting already.
  void assign_submission_turn(pb::RunSummary& summary) const;
  // Sets turn_number and turn_owner_hash of a run that starts. `summary` has its index entry.
  void assign_start_turn(pb::RunSummary& summary) const;
  // The later of a queued run's submission and its owner's latest start of a run that has ended or
  // been held. Started runs do not count, or one start would reorder the other runs that are due.
  int64_t get_latest_turn(const pb::RunSummary& summary) const;

 private:
  int64_t highest_turn_ = 0;
  std::unordered_map<uint64_t, int64_t> latest_turns_;  // By turn_owner_hash.
};

}  // namespace parareal
