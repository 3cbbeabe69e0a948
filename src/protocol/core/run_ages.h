// How long ago the runs ended whose records this node holds, by steady clocks alone.
//
// Invariant: an age is at most the real time since the run's end. The disk stores its uptime, the
// sum of the steady time of its processes, and that sum at each run's end. Downtime, a pause of the
// process, a crash and a rollback of the disk only lower an age.
#pragma once

#include <map>
#include <string>

#include "protocol/core/metadata_writer.h"
#include "protocol/state.pb.h"

namespace parareal {

inline constexpr const char* kRunEndKeyPrefix = "end/";
// Exceeds every retention period, and leaves sums of ages far from overflow.
inline constexpr int64_t kMaxRunAgeMs = int64_t{1} << 50;

class RunAges {
 public:
  // Discards the stored values of any other disk than `disk_id`.
  RunAges(Runtime& runtime, MetadataWriter& metadata, const StoredState& stored_state,
          uint64_t disk_id);

  // 0 unless the run has ended.
  int64_t get_age_ms(const std::string& run_id) const;
  // Starts the age at 0 if `value` has an outcome that is new to this disk.
  void record_end(const pb::Register& value);
  // Takes over another holder's age of the same outcome if it is greater, since this node may have
  // missed some of that time. The wall clock limits it, so one faulty steady clock spreads no age.
  void raise_age(const std::string& run_id, int64_t holder_age_ms);
  void erase_run(const std::string& run_id);
  void handle_tick();

 private:
  int64_t get_uptime_ms() const;
  void store_end(const pb::StoredRunEnd& end);
  void store_uptime();

  Runtime& runtime_;
  MetadataWriter& metadata_;
  uint64_t disk_id_;
  // At the latest tick.
  int64_t tick_time_ms_ = runtime_.get_steady_time_ms();
  int64_t tick_uptime_ms_ = 0;
  int64_t stored_uptime_ms_ = 0;
  std::map<std::string, pb::StoredRunEnd> ends_by_run_id_;
};

}  // namespace parareal
