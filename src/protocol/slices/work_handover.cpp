#include "protocol/slices/work_handover.h"

#include <algorithm>

namespace parareal {
namespace {

// Longer than the period in which a node repeats its request for a blob that is in transit.
constexpr Intervals kQuietPeriod{3.5};

}  // namespace

void WorkHandover::begin() {
  if (context_.work_deadline) return;
  busy_at_ = context_.runtime.get_time();
  context_.work_deadline = busy_at_ + kHandoverWorkTime;
  context_.membership.update_own_process(
      [](pb::Member::Process& process) { process.set_is_leaving(true); });
}

void WorkHandover::handle_tick() {
  if (!context_.work_deadline) return;
  scheduler_.abandon_tasks(*context_.work_deadline);
  if (!scheduler_.get_tasks().empty() || leaders_.has_acting_leader() || !slices_.has_handed_over())
    busy_at_ = context_.runtime.get_time();
}

bool WorkHandover::is_complete() const {
  return context_.work_deadline &&
         context_.runtime.has_elapsed(std::max(busy_at_, exchange_.get_last_send_time()),
                                      kQuietPeriod);
}

}  // namespace parareal
