// Measures a member's task, and charges its artificial cost.
#pragma once

#include <atomic>
#include <functional>
#include <limits>
#include <mutex>
#include <optional>

#include "common/result.h"
#include "common/steady_time.h"
#include "gang_runtime/gang.pb.h"

namespace parareal {

// Only is_overdue and get_activity may be called from another thread than the solver's.
class TaskMeter {
 public:
  // Sleeps for at most `duration_s`, which may be 0. Fails once the attempt has ended.
  using SleepFunction = std::function<Result<void>(double duration_s)>;

  explicit TaskMeter(pb::GangMemberSettings settings) : settings_(std::move(settings)) {}

  bool has_artificial_cost() const { return settings_.step_cost_s() > 0; }
  void start_task();
  pb::TileMeasurement get_measurement() const;
  pb::TileMeasurement finish_task();

  // The time between `start_communication` and one of the next three is not busy time.
  void start_communication();
  void finish_communication();
  void finish_send(size_t size_bytes);
  void finish_receive();
  // Calls `wait_for_part`, whose duration is no busy time and does not count toward the timeout.
  void wait_for_input(const std::function<void()>& wait_for_part);
  // Likewise, but the duration is no part of the task either. The leader would otherwise take this
  // fixed cost for that of the steps, and keep the parts of a solve short.
  void exclude_duration(const std::function<void()>& hash_files);
  // Shows progress in the activity.
  void count_exchange();

  // Returns once the cost of all the task's work so far is paid. The CPU time of computation and a
  // timer's overshoot count toward the cost; communication and stalls do not.
  Result<void> charge_work(double work, const SleepFunction& sleep_for);

  // Whether the computation and the current wait, if any, have exceeded solve_timeout_s. The wait
  // counts so that members which wait for each other time out too.
  bool is_overdue() const { return get_steady_time_s() > deadline_s_; }
  pb::GangControl::Activity get_activity() const;

 private:
  static constexpr double kNoDeadline = std::numeric_limits<double>::infinity();

  double get_busy_time_s() const;
  void start_phase(double time_s);
  void finish_phase(double time_s);
  // Returns the CPU time since the last call, or 0 for a job without artificial cost.
  double take_cpu_time_s();

  const pb::GangMemberSettings settings_;
  std::atomic<double> deadline_s_ = kNoDeadline;
  pb::TileMeasurement measurement_;
  double start_time_s_ = 0;
  double communication_start_time_s_ = 0;
  bool was_sending_ = false;
  double paid_cost_s_ = 0;
  double last_cpu_time_s_ = 0;

  mutable std::mutex mutex_;            // Guards the members below.
  pb::GangControl::Activity activity_;  // Without the current phase.
  std::optional<double> phase_start_time_s_;
};

}  // namespace parareal
