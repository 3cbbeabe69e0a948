#include "simulator/simulated_gangs.h"

#include <algorithm>
#include <cmath>

#include "protocol/core/timing.h"
#include "simulator/simulated_node.h"

namespace parareal::simulator {
namespace {

constexpr int kMaxSilentHeartbeatCount = 5;

// The result of a task that a gang solves ahead and no slice requests. Its output is no state of
// the reference run, so any use of it is a violation.
pb::TaskResult make_unused_result(const pb::Task& task, double work) {
  pb::TaskResult result;
  pb::Blob& output = *result.add_outputs() = task.inputs(0);
  output.set_digest(compute_digest(std::string_view(task.SerializeAsString())));
  result.set_work(work);
  return result;
}

}  // namespace

struct SimulatedGangs::Attempt {
  struct Participant {
    SimulatedGangs* host;
    GangMemberId member_id;

    SimulatedProcessor& get_processor() const { return host->node_.processor_; }
  };

  // Null if the member has died or serves a later attempt.
  const Member* find_member(const Participant& participant) const {
    const auto member = participant.host->members_.find(participant.member_id);
    const bool is_serving =
        member != participant.host->members_.end() && member->second.attempt.lock().get() == this;
    return is_serving ? &member->second : nullptr;
  }

  // All members wait for a suspended one at their next exchange.
  void apply_suspensions() const {
    const bool is_suspended =
        std::ranges::any_of(participants, [&](const Participant& participant) {
          const Member* member = find_member(participant);
          return member && member->is_suspended;
        });
    for (const Participant& participant : participants) {
      if (find_member(participant))
        participant.get_processor().set_task_suspended(participant.member_id, is_suspended);
    }
  }

  void stop_members() {
    is_stopped = true;
    for (const Participant& participant : participants) {
      if (find_member(participant)) participant.get_processor().cancel_task(participant.member_id);
    }
  }

  // Call it once per `interval`. The members wait for the slowest one at each exchange.
  void advance_activity(Duration interval) {
    activity.busy_times.resize(participants.size());
    double max_slowdown = 0;
    for (const Participant& participant : participants) {
      const Member* member = find_member(participant);
      if (!is_solving || !member || member->is_suspended) return;
      max_slowdown = std::max(max_slowdown, participant.host->node_.get_worker_slowdown());
    }
    for (size_t index = 0; index < participants.size(); ++index) {
      const double slowdown = participants[index].host->node_.get_worker_slowdown();
      activity.busy_times[index] += from_seconds(to_seconds(interval) * slowdown / max_slowdown);
    }
    exchange_progress += to_seconds(interval) / (max_slowdown * std::max(phase_time_s, 1e-3));
    activity.exchange_count += static_cast<int64_t>(exchange_progress);
    exchange_progress -= std::floor(exchange_progress);
  }

  GangId gang_id;
  GangAttemptId attempt_id;
  std::string run_id;
  std::shared_ptr<const pb::Job> job;
  std::vector<Participant> participants{};
  std::deque<std::pair<pb::Task, bool>> tasks{};  // Each with must_check_split.
  pb::TaskResult last_result{};
  GangActivity activity{};
  double phase_time_s = 0;
  double exchange_progress = 0;
  size_t computing_count = 0;
  int slow_heartbeat_count = 0;
  Instant gathered_at{};
  bool has_lost_result = false;
  bool is_solving = false;
  bool is_stopped = false;
};

void SimulatedGangs::handle_crash() {
  while (!attempts_.empty()) end_attempt(attempts_.begin()->first);
  members_.clear();
}

void SimulatedGangs::start_member(GangMemberId member_id, const std::string& run_id,
                                  const std::shared_ptr<const pb::Job>& /*job*/) {
  node_.loop_.log("{} starts member {:x} of run {}", node_.get_name(), member_id, run_id);
  node_.loop_.require(members_.try_emplace(member_id).second, "environment: {} reuses member_id={}",
                      node_.get_name(), member_id);
  node_.context_.gang_hosts[node_.config_.address] = this;
  if (node_.worker_defect_ == WorkerDefect::kCannotStart) return kill_member(member_id);
  node_.post(Duration(0), [=, this] {
    if (members_.contains(member_id)) node_.node_->handle_gang_member_ready(member_id);
  });
}

void SimulatedGangs::kill_member(GangMemberId member_id) {
  if (members_.erase(member_id) == 0) return;
  node_.post(node_.draw_notification_delay(), [=, this] {
    node_.node_->handle_gang_member_failed(member_id, "the worker was killed");
  });
}

void SimulatedGangs::set_suspended(GangMemberId member_id, bool is_suspended) {
  const auto member = members_.find(member_id);
  if (member == members_.end()) return;
  member->second.is_suspended = is_suspended;
  if (const AttemptPointer attempt = member->second.attempt.lock()) attempt->apply_suspensions();
}

void SimulatedGangs::stop_member(GangMemberId member_id) {
  node_.loop_.log("{} stops member {:x}", node_.get_name(), member_id);
  members_.erase(member_id);
  node_.processor_.cancel_task(member_id);
}

void SimulatedGangs::start_attempt(GangId gang_id, GangAttemptId attempt_id,
                                   const std::string& run_id,
                                   const std::shared_ptr<const pb::Job>& job,
                                   const std::vector<GangMemberAddress>& members) {
  const auto attempt = std::make_shared<Attempt>(gang_id, attempt_id, run_id, job);
  attempts_[attempt_id] = attempt;
  for (const GangMemberAddress& address : members) {
    SimulatedGangs* host = node_.context_.gang_hosts.at(address.node_address);
    attempt->participants.push_back({host, address.member_id});
    const auto member = host->members_.find(address.member_id);
    if (member == host->members_.end()) continue;
    member->second.attempt = attempt;
    host->node_.processor_.cancel_task(address.member_id);
  }
  watch_attempt(attempt, 0);
}

void SimulatedGangs::submit_task(GangAttemptId attempt_id, const pb::Task& task,
                                 bool must_check_split) {
  const AttemptPointer attempt = attempts_.at(attempt_id);
  attempt->tasks.emplace_back(task, must_check_split);
  start_next_task(attempt);
}

void SimulatedGangs::end_attempt(GangAttemptId attempt_id) {
  if (const auto entry = attempts_.extract(attempt_id)) entry.mapped()->stop_members();
}

void SimulatedGangs::end_gang(GangId gang_id) {
  for (const auto& [attempt_id, attempt] : attempts_) {
    if (attempt->gang_id == gang_id) return end_attempt(attempt_id);
  }
}

int SimulatedGangs::find_silent_member(const Attempt& attempt) const {
  const SimulatedNetwork& network = node_.context_.network;
  int previous_index = node_.index_;
  for (int index = 0; index < std::ssize(attempt.participants); ++index) {
    const Attempt::Participant& participant = attempt.participants[index];
    const SimulatedNode& node = participant.host->node_;
    if (!attempt.find_member(participant) || node.is_paused_ ||
        !network.are_linked(node_.index_, node.index_) ||
        !network.are_linked(std::exchange(previous_index, node.index_), node.index_)) {
      return index;
    }
  }
  return -1;
}

void SimulatedGangs::watch_attempt(const AttemptPointer& attempt, int silent_count) {
  node_.post(node_.config_.heartbeat_interval, [=, this] {
    if (attempt->is_stopped) return;
    const int member_index = find_silent_member(*attempt);
    attempt->advance_activity(member_index < 0 ? node_.config_.heartbeat_interval : Duration(0));
    node_.node_->handle_gang_activity(attempt->attempt_id, attempt->activity);
    if (attempt->is_stopped) return;
    if (member_index < 0 || silent_count < kMaxSilentHeartbeatCount) {
      return watch_attempt(attempt, member_index < 0 ? 0 : silent_count + 1);
    }
    fail_attempt(attempt, {GangFailure::Cause::kMember, member_index, "a member is silent"});
  });
}

void SimulatedGangs::start_next_task(const AttemptPointer& attempt) {
  if (attempt->is_stopped || attempt->is_solving || attempt->tasks.empty()) return;
  auto [task, must_check_split] = attempt->tasks.front();
  attempt->tasks.pop_front();
  const pb::Job& job = *attempt->job;
  NodeContext& context = node_.context_;
  const NetworkConditions& conditions = context.network.get_conditions();
  if (!node_.read_task_inputs(job, task)) {
    return fail_attempt(attempt,
                        {GangFailure::Cause::kLeader, -1, "an input is missing or corrupt"});
  }
  double wait_s =
      task.inputs_size() * job.problem().state_size_bytes() * conditions.blob_byte_duration_s;
  if (task.inputs().empty()) *task.add_inputs() = attempt->last_result.outputs().at(0);
  const pb::TaskResult* reference =
      context.references.get_reference(job.problem()).find_task_result(task);
  attempt->last_result =
      reference ? *reference : make_unused_result(task, attempt->last_result.work());
  if (!attempt->last_result.failure().empty()) {
    return fail_attempt(attempt, {GangFailure::Cause::kSolve, -1, attempt->last_result.failure()});
  }
  if (context.split_fault_injector && attempt->participants.size() > 1) {
    if (const auto failure = context.split_fault_injector(node_.index_, task, must_check_split)) {
      if (failure->cause == GangFailure::Cause::kSplitMismatch)
        context.checker.record_split_mismatch(attempt->run_id);
      return fail_attempt(attempt, *failure);
    }
  }

  const double work = attempt->last_result.work() * (must_check_split ? 2 : 1);
  // About one exchange for each fine step of work, in every solver.
  if (attempt->participants.size() > 1)
    wait_s += work * to_seconds(conditions.latency + conditions.jitter);
  double total_speed = 0;
  for (const auto& participant : attempt->participants)
    total_speed += participant.host->node_.properties_.speed;
  const double busy_s = work * job.step_cost_us() * 1e-6 / total_speed;
  attempt->is_solving = true;
  attempt->phase_time_s = busy_s / std::max(work, 1.0);
  attempt->computing_count = attempt->participants.size();
  const auto finish_tile = [=, this, start_time = node_.loop_.get_time()] {
    ++attempt->activity.exchange_count;
    if (--attempt->computing_count > 0) return;
    const size_t size = attempt->participants.size();
    gather_output(attempt, attempt->last_result,
                  {node_.loop_.get_time() - start_time,
                   std::vector<GangTiming::Member>(size, {1.0 / size, from_seconds(busy_s)})});
  };
  for (const auto& participant : attempt->participants) {
    SimulatedNode& node = participant.host->node_;
    if (node.draw_worker_death(task)) participant.host->kill_member(participant.member_id);
    if (!attempt->find_member(participant)) continue;
    if (context.task_observer)
      context.task_observer({node.index_, attempt->run_id, task, busy_s * node.properties_.speed});
    participant.get_processor().start_task(
        participant.member_id,
        (busy_s * node.get_worker_slowdown() + wait_s) * node.properties_.speed, finish_tile);
  }
  attempt->apply_suspensions();
}

void SimulatedGangs::gather_output(const AttemptPointer& attempt, const pb::TaskResult& result,
                                   const GangTiming& timing) {
  if (attempt->is_stopped) return;
  if (find_silent_member(*attempt) >= 0) {
    return node_.post(node_.config_.heartbeat_interval,
                      [=, this] { gather_output(attempt, result, timing); });
  }
  int64_t size_bytes = 0;
  for (const pb::Blob& output : result.outputs()) size_bytes += output.size_bytes();
  node_.processor_.add_overhead(size_bytes * node_.properties_.blob_byte_cost_s);
  // Results arrive in order, also if the network's conditions change.
  const Instant now = node_.loop_.get_time();
  attempt->gathered_at =
      std::max(attempt->gathered_at, now) +
      from_seconds(size_bytes * node_.context_.network.get_conditions().blob_byte_duration_s);
  node_.post(attempt->gathered_at - now, [=, this] {
    if (!attempts_.contains(attempt->attempt_id) || attempt->has_lost_result) return;
    attempt->has_lost_result = !std::ranges::all_of(
        result.outputs(),
        [this](const pb::Blob& output) { return node_.disk_.write_blob(output); });
    if (attempt->has_lost_result)
      return fail_attempt(attempt, {GangFailure::Cause::kLeader, -1, "the disk is full"});
    node_.node_->handle_gang_task_finished(attempt->attempt_id, result, timing);
  });
  attempt->is_solving = false;
  start_next_task(attempt);
}

// The failure follows the results of the earlier tasks.
void SimulatedGangs::fail_attempt(const AttemptPointer& attempt, const GangFailure& failure) {
  attempt->stop_members();
  const Duration delay = std::max(attempt->gathered_at - node_.loop_.get_time(), Duration(0));
  node_.post(delay + node_.draw_notification_delay(), [=, this] {
    if (attempts_.erase(attempt->attempt_id) > 0)
      node_.node_->handle_gang_failed(attempt->attempt_id, failure);
  });
}

}  // namespace parareal::simulator
