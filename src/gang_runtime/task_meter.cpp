#include "gang_runtime/task_meter.h"

#include <algorithm>

#include "common/artificial_cost.h"
#include "common/cpu_time.h"
#include "common/host_cpu_time.h"

namespace parareal {
namespace {

double get_solver_cpu_time_s() { return get_thread_cpu_time_s() + host_cpu_time_s; }

}  // namespace

void TaskMeter::start_task() {
  measurement_.Clear();
  start_time_s_ = get_steady_time_s();
  start_phase(start_time_s_);
  paid_cost_s_ = 0;
  last_cpu_time_s_ = get_solver_cpu_time_s();
  if (settings_.solve_timeout_s() > 0)
    deadline_s_ = get_steady_time_s() + settings_.solve_timeout_s();
}

pb::TileMeasurement TaskMeter::finish_task() {
  deadline_s_ = kNoDeadline;
  finish_phase(get_steady_time_s());
  count_exchange();
  return get_measurement();
}

pb::TileMeasurement TaskMeter::get_measurement() const {
  pb::TileMeasurement measurement = measurement_;
  measurement.set_busy_time_s(get_busy_time_s());
  return measurement;
}

double TaskMeter::get_busy_time_s() const {
  return get_steady_time_s() - start_time_s_ - measurement_.communication_time_s();
}

void TaskMeter::start_phase(double time_s) {
  const std::lock_guard lock(mutex_);
  phase_start_time_s_ = time_s;
}

void TaskMeter::finish_phase(double time_s) {
  const std::lock_guard lock(mutex_);
  const double duration_s = time_s - *std::exchange(phase_start_time_s_, std::nullopt);
  activity_.set_busy_time_s(activity_.busy_time_s() + duration_s);
}

void TaskMeter::count_exchange() {
  const std::lock_guard lock(mutex_);
  activity_.set_exchange_count(activity_.exchange_count() + 1);
}

pb::GangControl::Activity TaskMeter::get_activity() const {
  const std::lock_guard lock(mutex_);
  pb::GangControl::Activity activity = activity_;
  if (phase_start_time_s_) {
    activity.set_busy_time_s(activity.busy_time_s() + get_steady_time_s() - *phase_start_time_s_);
  }
  return activity;
}

void TaskMeter::start_communication() {
  paid_cost_s_ += take_cpu_time_s();
  communication_start_time_s_ = get_steady_time_s();
  finish_phase(communication_start_time_s_);
}

void TaskMeter::finish_communication() {
  take_cpu_time_s();
  const double duration_s = get_steady_time_s() - communication_start_time_s_;
  measurement_.set_communication_time_s(measurement_.communication_time_s() + duration_s);
  deadline_s_ += duration_s;
  start_phase(communication_start_time_s_ + duration_s);
}

void TaskMeter::wait_for_input(const std::function<void()>& wait_for_part) {
  if (!phase_start_time_s_) return wait_for_part();
  const double remaining_timeout_s = deadline_s_.exchange(kNoDeadline) - get_steady_time_s();
  start_communication();
  wait_for_part();
  finish_communication();
  deadline_s_ = get_steady_time_s() + remaining_timeout_s;
}

void TaskMeter::exclude_duration(const std::function<void()>& hash_files) {
  const double communication_time_s = measurement_.communication_time_s();
  wait_for_input(hash_files);
  start_time_s_ += measurement_.communication_time_s() - communication_time_s;
  measurement_.set_communication_time_s(communication_time_s);
}

void TaskMeter::finish_send(size_t size_bytes) {
  finish_communication();
  measurement_.set_sent_size_bytes(measurement_.sent_size_bytes() + size_bytes);
  was_sending_ = true;
}

void TaskMeter::finish_receive() {
  finish_communication();
  if (std::exchange(was_sending_, false)) {
    measurement_.set_exchange_count(measurement_.exchange_count() + 1);
    count_exchange();
  }
}

double TaskMeter::take_cpu_time_s() {
  if (settings_.step_cost_s() == 0) return 0;
  const double cpu_time_s = get_solver_cpu_time_s();
  return cpu_time_s - std::exchange(last_cpu_time_s_, cpu_time_s);
}

Result<void> TaskMeter::charge_work(double work, const SleepFunction& sleep_for) {
  measurement_.set_charged_work(measurement_.charged_work() + work);
  const double cost_s = measurement_.charged_work() * settings_.step_cost_s();
  paid_cost_s_ += take_cpu_time_s();
  if (cost_s <= paid_cost_s_) return sleep_for(0);
  const double remaining_timeout_s = deadline_s_.exchange(kNoDeadline) - get_steady_time_s();
  const Result<double> paid_s =
      pay_artificial_cost(cost_s - paid_cost_s_, settings_.cost_mode() == pb::COST_MODE_SPIN,
                          {get_steady_time_s, sleep_for});
  RETURN_IF_ERROR(paid_s);
  // A spin appears in both values.
  paid_cost_s_ += std::max(*paid_s, take_cpu_time_s());
  deadline_s_ = get_steady_time_s() + remaining_timeout_s;
  return {};
}

}  // namespace parareal
