#include "protocol/core/run_ages.h"

#include <algorithm>

namespace parareal {
namespace {

constexpr const char* kUptimeKey = "uptime";
// The most uptime that a crash loses.
constexpr int64_t kUptimeWritePeriodMs = 10'000;
// A smaller difference between two holders is not worth a write.
constexpr int64_t kMinAgeIncreaseMs = 1'000;

}  // namespace

RunAges::RunAges(Runtime& runtime, MetadataWriter& metadata, const StoredState& stored_state,
                 uint64_t disk_id)
    : runtime_(runtime), metadata_(metadata), disk_id_(disk_id) {
  const auto uptimes = load_messages<pb::StoredUptime>(stored_state, kUptimeKey);
  const bool has_uptime = !uptimes.empty() && uptimes.front().disk_id() == disk_id;
  if (has_uptime) stored_uptime_ms_ = uptimes.front().uptime_ms();
  tick_uptime_ms_ = stored_uptime_ms_;
  for (const auto& end : load_messages<pb::StoredRunEnd>(stored_state, kRunEndKeyPrefix)) {
    if (has_uptime && end.disk_id() == disk_id && end.uptime_ms() <= stored_uptime_ms_) {
      ends_by_run_id_[end.run_id()] = end;
    } else {
      metadata_.erase(kRunEndKeyPrefix + end.run_id());
    }
  }
}

int64_t RunAges::get_age_ms(const std::string& run_id) const {
  const auto entry = ends_by_run_id_.find(run_id);
  return entry == ends_by_run_id_.end() ? 0 : get_uptime_ms() - entry->second.uptime_ms();
}

void RunAges::record_end(const pb::Register& value) {
  const std::string& run_id = value.summary().run_id();
  if (value.finished_at_ms() == 0) return erase_run(run_id);
  pb::StoredRunEnd& end = ends_by_run_id_[run_id];
  if (end.finished_at_ms() == value.finished_at_ms()) return;
  end.set_run_id(run_id);
  end.set_disk_id(disk_id_);
  end.set_finished_at_ms(value.finished_at_ms());
  end.set_uptime_ms(get_uptime_ms());
  store_end(end);
}

void RunAges::raise_age(const std::string& run_id, int64_t holder_age_ms) {
  const auto entry = ends_by_run_id_.find(run_id);
  if (entry == ends_by_run_id_.end()) return;
  pb::StoredRunEnd& end = entry->second;
  const int64_t age_ms =
      std::min(holder_age_ms, runtime_.get_environment().get_wall_time_ms() - end.finished_at_ms());
  if (age_ms < get_age_ms(run_id) + kMinAgeIncreaseMs) return;
  end.set_uptime_ms(get_uptime_ms() - age_ms);
  store_end(end);
}

void RunAges::erase_run(const std::string& run_id) {
  if (ends_by_run_id_.erase(run_id) > 0) metadata_.erase(kRunEndKeyPrefix + run_id);
}

// A longer gap between two ticks is a pause, in which no client could fetch a run.
int64_t RunAges::get_uptime_ms() const {
  const int64_t max_gap_ms = runtime_.get_duration(kCallTimeout) / std::chrono::milliseconds(1);
  return tick_uptime_ms_ + std::min(runtime_.get_steady_time_ms() - tick_time_ms_, max_gap_ms);
}

void RunAges::handle_tick() {
  tick_uptime_ms_ = get_uptime_ms();
  tick_time_ms_ = runtime_.get_steady_time_ms();
  if (!ends_by_run_id_.empty() && get_uptime_ms() >= stored_uptime_ms_ + kUptimeWritePeriodMs) {
    store_uptime();
  }
}

void RunAges::store_end(const pb::StoredRunEnd& end) {
  metadata_.put(kRunEndKeyPrefix + end.run_id(), end);
  store_uptime();
}

void RunAges::store_uptime() {
  stored_uptime_ms_ = get_uptime_ms();
  pb::StoredUptime uptime;
  uptime.set_disk_id(disk_id_);
  uptime.set_uptime_ms(stored_uptime_ms_);
  metadata_.put(kUptimeKey, uptime);
}

}  // namespace parareal
