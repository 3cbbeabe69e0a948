#include "protocol/record/maintenance_queue.h"

namespace parareal {
namespace {

// Each calls up to 15 other holders.
constexpr size_t kMaxAdmittedCount = 8;
// Bounds the duration of one event, since a record without work is released at once.
constexpr int kMaxAdmissionCountPerTick = 1024;
constexpr int kMaxRetryCountPerTick = 4;
// About this many records stay in memory after their use.
constexpr size_t kMaxLoadedIdCount = 512;
constexpr int kMaxOvertakingCount = 64;
// Longer than kCallTimeout, so that the calls of a released record have ended.
constexpr Intervals kProgressTimeout = kQuorumTimeout;

}  // namespace

MaintenanceQueue::MaintenanceQueue(NodeContext& context, Handler handler)
    : context_(context),
      handler_(std::move(handler)),
      admission_call_(context.runtime, [this] { admit_records(); }) {}

void MaintenanceQueue::enqueue(const std::string& run_id) {
  retrying_.ids.erase(run_id);
  add_waiting_record(run_id);
}

void MaintenanceQueue::request_admission(const std::string& run_id) {
  add_waiting_record(run_id);
  if (waiting_.ids.size() <= kMaxLoadedIdCount) return;
  if (!loaded_ids_.empty() && loaded_ids_.back() == run_id) return;
  loaded_ids_.push_back(run_id);
  if (loaded_ids_.size() > kMaxLoadedIdCount) loaded_ids_.pop_front();
}

void MaintenanceQueue::add_waiting_record(const std::string& run_id) {
  if (is_admitted(run_id) || retrying_.ids.contains(run_id)) return;
  waiting_.ids.insert(run_id);
  admission_call_.request();
}

void MaintenanceQueue::release(const std::string& run_id, bool should_retry) {
  if (!should_retry) record_progress(run_id);
  if (admitted_ids_.erase(run_id) == 0) return;
  if (should_retry) retrying_.ids.insert(run_id);
  admission_call_.request();
}

void MaintenanceQueue::set_calling(const std::string& run_id, bool is_calling) {
  if (is_calling && !is_admitted(run_id)) {
    calling_ids_.insert(run_id);
  } else if (calling_ids_.erase(run_id) > 0) {
    admission_call_.request();
  }
}

void MaintenanceQueue::record_progress(const std::string& run_id) {
  if (is_admitted(run_id)) progress_time_ = context_.runtime.get_time();
}

bool MaintenanceQueue::reserve_recomputation() {
  if (context_.runtime.restart_if_elapsed(recomputation_period_start_, kProgressTimeout)) {
    remaining_recomputation_count_ = kMaxAdmittedCount;
  }
  return remaining_recomputation_count_-- > 0;
}

void MaintenanceQueue::handle_tick() {
  if (context_.runtime.has_elapsed(progress_time_, kProgressTimeout)) {
    retrying_.ids.merge(admitted_ids_);
  }
  context_.has_record_backlog = waiting_.ids.size() > kMaxAdmittedCount;
  for (int count = 0; count < kMaxRetryCountPerTick && !retrying_.ids.empty() &&
                      waiting_.ids.size() < kMaxAdmittedCount;
       ++count) {
    waiting_.ids.insert(retrying_.take_next());
  }
  remaining_admission_count_ = kMaxAdmissionCountPerTick;
  admission_call_.request();
}

std::string MaintenanceQueue::RoundRobinSet::take_next() {
  const auto next = ids.upper_bound(last_id);
  last_id = std::move(ids.extract(next == ids.end() ? ids.begin() : next).value());
  return last_id;
}

std::string MaintenanceQueue::take_waiting_record() {
  while (!loaded_ids_.empty() && overtaking_count_ < kMaxOvertakingCount) {
    const auto entry = waiting_.ids.extract(loaded_ids_.front());
    loaded_ids_.pop_front();
    if (!entry) continue;
    ++overtaking_count_;
    return entry.value();
  }
  overtaking_count_ = 0;
  return waiting_.take_next();
}

void MaintenanceQueue::admit_records() {
  // One record is admitted under any load of requests.
  while (
      context_.is_ready && !waiting_.ids.empty() && remaining_admission_count_ > 0 &&
      (admitted_ids_.empty() || admitted_ids_.size() + calling_ids_.size() < kMaxAdmittedCount)) {
    --remaining_admission_count_;
    if (admitted_ids_.empty()) progress_time_ = context_.runtime.get_time();
    const std::string run_id = take_waiting_record();
    admitted_ids_.insert(run_id);
    handler_(run_id);
  }
}

}  // namespace parareal
