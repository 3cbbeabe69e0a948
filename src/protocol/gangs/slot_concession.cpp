#include "protocol/gangs/slot_concession.h"

#include <algorithm>

namespace parareal {
namespace {

// Among many gangs, one ends a task within this time.
constexpr Intervals kConcessionDelay{1};
// A gang abandons one part several times only if that loses at most this much time in total.
constexpr Intervals kMaxLostTime{30};

}  // namespace

void SlotConcession::update(int needed_count, int size, Duration task_time) {
  const Instant now = runtime_.get_time();
  const bool has_result = lost_time_ == Duration(0);
  if (has_result && now >= end_time_) conceded_count_ = 0;
  is_shrinking_ &= needed_count > 0 && size == former_size_;
  const bool is_affordable =
      has_result || lost_time_ + task_time <= runtime_.get_duration(kMaxLostTime);
  if (needed_count == 0 || size == 0 || is_shrinking_ || !is_affordable)
    return needed_since_.reset();
  if (!needed_since_) needed_since_ = now;
  if (!runtime_.has_elapsed(*needed_since_, kConcessionDelay)) return;
  conceded_count_ = std::min(needed_count, size - 1);
  former_size_ = size;
  // By then the free slots have cost as much slot time as the abandoned task.
  end_time_ = now + task_time * size / needed_count;
  is_shrinking_ = true;
  lost_time_ += std::max(task_time, runtime_.get_duration(kConcessionDelay));
  needed_since_.reset();
}

int SlotConcession::limit_grant(int grant) const {
  return std::max(std::min(grant, former_size_ - conceded_count_), grant - conceded_count_);
}

}  // namespace parareal
