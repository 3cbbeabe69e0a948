// Gives a new run its position among the queued ones. The position is stored with the run, so all
// nodes agree on it.
#pragma once

#include <array>
#include <cstdint>
#include <map>
#include <string>
#include <utility>
#include <vector>

#include "protocol/membership/catalog.h"
#include "protocol/queue/start_order.h"

namespace parareal {

// The time that orders the runs of one owner.
inline int64_t get_queue_time_ms(const pb::RunIndexEntry& entry) {
  return entry.submitted_at_ms() + entry.queue_offset_ms();
}

class SubmissionOrder {
 public:
  // Replaces all that `add_run` and `assign_position` have recorded by the catalog's queued runs.
  void reload_runs(const Catalog& catalog);
  // Call it for each change of a summary.
  void add_run(const pb::RunSummary& summary);
  // Sets queue_offset_ms, so that the run follows all queued ones whatever the wall clocks show.
  // Sets queue_round to the one after the owner's last, or else to that of the latest starts.
  void assign_position(pb::RunDefinition& definition);
  // Its queue_round, less the owner's earlier rounds whose runs are held, await a predecessor, or
  // were cancelled in the queue. As of the latest `reload_runs`.
  int64_t get_effective_round(const pb::RunIndexEntry& entry) const;

 private:
  // With the priority rank.
  using Owner = std::pair<int, std::string>;
  static Owner get_owner(const pb::RunIndexEntry& entry);

  int64_t latest_time_ms_ = 0;
  // By priority rank.
  std::array<int64_t, kFailingRunRank> current_rounds_{};
  std::map<Owner, int64_t> next_rounds_by_owner_;
  std::map<std::string, std::pair<Owner, int64_t>> queued_rounds_;  // By run ID.
  // The catalog does not keep these, so a restart loses them.
  std::map<Owner, std::vector<int64_t>> cancelled_rounds_;
  std::map<Owner, std::vector<int64_t>> unused_rounds_;  // Sorted.
};

}  // namespace parareal
