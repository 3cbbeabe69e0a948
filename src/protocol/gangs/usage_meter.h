// Measures what a run makes of its slots, for its status and its forecast.
#pragma once

#include "protocol/core/gang_environment.h"
#include "protocol/core/runtime.h"
#include "protocol/gang.pb.h"

namespace parareal {

class UsageMeter {
 public:
  // `previous` is the last demand of the run's former leader, or empty.
  UsageMeter(const pb::SlotDemand& previous, Instant now)
      : usage_(previous.gang_usage()),
        unsaved_task_work_(previous.unsaved_task_work()),
        task_work_(previous.task_work()),
        updated_at_(now) {}

  // From `now` on, the gang holds `gang_size` slots and the ordinary tasks have `task_slot_count`.
  void set_slot_counts(int gang_size, double task_slot_count, Instant now);
  // The gang has finished `work` fine solves' worth.
  void record_gang_task(double work, const GangTiming& timing, Instant now);
  // Sets `gang_usage` and `unsaved_task_work`. The other fields of `demand` are current.
  void write_demand(pb::SlotDemand& demand);

 private:
  void accumulate_slot_time(Instant now);

  pb::GangUsage usage_;
  double unsaved_task_work_;
  double task_work_;  // In the last demand.
  Instant updated_at_;
  int gang_size_ = 0;
  double task_slot_count_ = 0;
  double gang_slot_us_ = 0;  // Since the last task.
  double task_slot_us_ = 0;  // Since the last demand with a solve time.
  double recent_work_ = 0;
};

}  // namespace parareal
