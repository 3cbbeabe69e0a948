#include "protocol/record/tick_schedule.h"

#include "protocol/membership/storage_view.h"

namespace parareal {

void TickSchedule::suspend(const std::string& run_id, std::optional<int64_t> delay_ms) {
  run_ids_.erase(run_id);
  if (!delay_ms) return;
  int64_t& deadline_ms = deadlines_ms_[run_id];
  deadline_queue_.erase({deadline_ms, run_id});
  deadline_ms = context_.runtime.get_steady_time_ms() + *delay_ms;
  deadline_queue_.emplace(deadline_ms, run_id);
}

std::vector<std::string> TickSchedule::take_due_run_ids() {
  std::vector<std::string> run_ids;
  while (!deadline_queue_.empty() &&
         deadline_queue_.begin()->first <= context_.runtime.get_steady_time_ms()) {
    run_ids.push_back(deadline_queue_.extract(deadline_queue_.begin()).value().second);
    deadlines_ms_.erase(run_ids.back());
  }
  return run_ids;
}

bool TickSchedule::take_view_change() {
  const uint64_t view_version = context_.membership.get_view_version();
  return std::exchange(view_version_, view_version) != view_version;
}

bool TickSchedule::take_storage_change() {
  const uint64_t hash = hash_storage_view(context_.membership);
  return std::exchange(storage_hash_, hash) != hash;
}

}  // namespace parareal
