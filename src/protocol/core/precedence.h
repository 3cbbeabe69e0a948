// The order in which runs get solve slots.
#pragma once

#include <compare>
#include <cstdint>

#include "protocol/job.pb.h"

namespace parareal {

// Within a priority: feasible deadlines, infeasible ones, and then the runs without any.
inline constexpr int kRankCountPerPriority = 3;
inline constexpr int kRankCount = 3 * kRankCountPerPriority;

// 0 for the most urgent priority.
constexpr int get_priority_rank(pb::Priority priority) {
  return 1 - (priority == pb::PRIORITY_URGENT) + (priority == pb::PRIORITY_LOW);
}

struct Precedence {
  pb::Priority priority = pb::PRIORITY_NORMAL;
  int64_t deadline_at_ms = 0;  // 0 for none.
  bool is_deadline_infeasible = false;

  // A run gets the slots that the runs of lower ranks cannot use, and preempts those of higher
  // ones.
  constexpr int get_rank() const {
    return kRankCountPerPriority * get_priority_rank(priority) +
           (deadline_at_ms > 0 ? is_deadline_infeasible : kRankCountPerPriority - 1);
  }
  // For containers. This is not the order of service.
  auto operator<=>(const Precedence&) const = default;
};

// `message` is a Job, RunStatus or SlotDemand, or has the same three fields.
template <typename Message>
Precedence get_precedence(const Message& message) {
  return {message.priority(), message.deadline_at_ms(), message.is_deadline_infeasible()};
}

template <typename Message>
void set_precedence(const Precedence& precedence, Message& message) {
  message.set_priority(precedence.priority);
  message.set_deadline_at_ms(precedence.deadline_at_ms);
  message.set_is_deadline_infeasible(precedence.is_deadline_infeasible);
}

template <typename Message>
int get_rank(const Message& message) {
  return get_precedence(message).get_rank();
}

}  // namespace parareal
