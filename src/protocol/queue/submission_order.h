// Gives a new run its position among the queued ones. The position is stored with the run, so all
// nodes agree on it.
#pragma once

#include <array>
#include <cstdint>
#include <map>
#include <string>
#include <utility>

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
  // Ignores a run that does not await its start.
  void add_run(const pb::RunSummary& summary);
  // Sets queue_offset_ms, so that the run follows all queued ones whatever the wall clocks show.
  // Sets queue_round to the one after the owner's last, or else to that of the latest starts.
  void assign_position(pb::RunDefinition& definition);

 private:
  int64_t latest_time_ms_ = 0;
  // By priority rank, which is also the first part of the key.
  std::array<int64_t, kFailingRunRank> current_rounds_{};
  std::map<std::pair<int, std::string>, int64_t> next_rounds_by_owner_;
};

}  // namespace parareal
