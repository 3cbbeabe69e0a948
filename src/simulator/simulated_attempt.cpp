#include "simulator/simulated_attempt.h"

#include <algorithm>

#include "gang_runtime/core/test_costs.h"
#include "protocol/core/timing.h"
#include "scheme/problem/task.h"

namespace parareal::simulator {
namespace {

// The result of a task that a gang solves ahead and no slice requests. Its output is no state of
// the reference run, so any use of it is a violation.
pb::TaskResult make_unused_result(const pb::Task& task, double work) {
  pb::TaskResult result;
  pb::Blob& output = *result.add_outputs() = task.inputs(0);
  output.set_digest(compute_digest(std::string_view(task.SerializeAsString())));
  result.set_work(work);
  return result;
}

// Maps a task's input to its state after `step_count` steps, and that state back to the input.
pb::Blob toggle_partial_state(pb::Blob state, int64_t step_count) {
  if (step_count == 0) return state;
  const Digest mask = compute_digest(std::string_view(std::to_string(step_count)));
  std::string& digest = *state.mutable_digest();
  std::ranges::transform(digest, mask, digest.begin(), std::bit_xor<char>());
  return state;
}

}  // namespace

SimulatedDriver::SimulatedDriver(std::string run_id, std::shared_ptr<const pb::Job> job,
                                 const ModelCosts& costs)
    : run_id(std::move(run_id)),
      job(std::move(job)),
      true_costs(make_cost_table(kSimulatedGridSize, costs.get_column_cost)),
      machine(this->job->problem()) {}

void SimulatedAttempt::post(Duration delay, Action action) {
  leader_.post(delay, [weak_self = weak_from_this(), action = std::move(action)] {
    if (const auto self = weak_self.lock()) action();
  });
}

void SimulatedAttempt::connect_members(const std::vector<GangMemberAddress>& members) {
  const auto linked_member_ids = std::exchange(driver_->linked_member_ids, {});
  int new_link_count = 0;
  for (const auto& [node_address, member_id, speed] : members) {
    SimulatedGangs& host = *leader_.context_.gang_hosts.at(node_address);
    members_.push_back({&host.node_, member_id});
    driver_->linked_member_ids.insert(member_id);
    new_link_count += &host.node_ != &leader_ && !linked_member_ids.contains(member_id);
    if (!host.members_.contains(member_id)) continue;
    host.members_.at(member_id).attempt = weak_from_this();
    host.node_.processor_.cancel_task(member_id);
  }
  activity_.busy_times.resize(members.size());
  driver_->machine.start_attempt(members);
  post(new_link_count * leader_.properties_.gang_costs.link_duration, [this] {
    Driver& machine = driver_->machine;
    if (machine.needs_tiling()) machine.set_tiling(make_square_tiling(kSimulatedGridSize));
    for (size_t count = 0; count < members_.size(); ++count) machine.handle_member_ready();
    send_commands();
  });
  watch_members(0);
}

pb::TaskResult SimulatedAttempt::make_result(const pb::Task& part) const {
  const pb::Problem& problem = driver_->job->problem();
  pb::Task task = part;
  task.clear_skipped_step_count();
  task.clear_omitted_step_count();
  *task.mutable_inputs(0) = toggle_partial_state(part.inputs(0), part.skipped_step_count());
  const pb::TaskResult* reference =
      leader_.context_.references.get_reference(problem).find_task_result(task);
  pb::TaskResult result = reference ? *reference : make_unused_result(task, last_result_.work());
  if (task.kind() != pb::TASK_KIND_FINE || result.outputs().empty()) return result;
  const int64_t step_count = get_task_steps(problem, part).step_count;
  result.set_work(step_count);
  if (part.omitted_step_count() > 0) {
    *result.mutable_outputs(0) =
        toggle_partial_state(task.inputs(0), part.skipped_step_count() + step_count);
  }
  return result;
}

void SimulatedAttempt::submit_task(const pb::Task& task, bool must_check_split) {
  if (is_stopped_) return;
  if (!leader_.read_task_inputs(*driver_->job, task))
    return fail_attempt({GangFailure::Cause::kLeader, -1, "an input is missing or corrupt"});
  pb::Task complete_task = task;
  if (task.inputs().empty()) *complete_task.add_inputs() = last_result_.outputs().at(0);
  last_result_ = make_result(complete_task);
  submissions_.push_back({complete_task, last_result_, must_check_split});
  // The tasks after a failed one never start, but they need an input.
  if (last_result_.outputs().empty()) last_result_ = make_unused_result(complete_task, 0);
  driver_->machine.submit_task(task, must_check_split);
  send_commands();
}

void SimulatedAttempt::stop_members() {
  is_stopped_ = true;
  for (const Member& member : members_) {
    if (is_serving(member)) member.node->processor_.cancel_task(member.member_id);
  }
}

bool SimulatedAttempt::is_serving(const Member& member) const {
  const auto& members = member.node->gangs_.members_;
  const auto entry = members.find(member.member_id);
  return entry != members.end() && entry->second.attempt.lock().get() == this;
}

int SimulatedAttempt::find_silent_member() const {
  const SimulatedNetwork& network = leader_.context_.network;
  int previous_index = leader_.index_;
  for (int index = 0; index < std::ssize(members_); ++index) {
    const SimulatedNode& node = *members_[index].node;
    if (!is_serving(members_[index]) || node.is_paused_ ||
        !network.are_linked(leader_.index_, node.index_) ||
        !network.are_linked(std::exchange(previous_index, node.index_), node.index_)) {
      return index;
    }
  }
  return -1;
}

void SimulatedAttempt::watch_members(int silent_count) {
  post(leader_.config_.heartbeat_interval, [=, this] {
    if (is_stopped_) return;
    const int member_index = find_silent_member();
    if (member_index < 0 && is_solving_) advance_activity(leader_.config_.heartbeat_interval);
    if (member_index >= 0 && silent_count + 1 >= kFailureTimeout.count)
      return fail_attempt({GangFailure::Cause::kMember, member_index, "a member is silent"});
    watch_members(member_index < 0 ? 0 : silent_count + 1);
    activity_.exchange_count = static_cast<int64_t>(exchange_count_);
    activity_.is_solving_unsplit = driver_->machine.is_solving_unsplit();
    leader_.node_->handle_gang_activity(attempt_id_, activity_);
  });
}

void SimulatedAttempt::advance_activity(Duration interval) {
  const double solve_fraction = to_seconds(interval) / std::max(solve_duration_s_, 1e-3);
  for (size_t index = 0; index < members_.size(); ++index) {
    activity_.busy_times[index] += from_seconds(solve_fraction * members_[index].busy_time_s);
  }
  exchange_count_ += solve_fraction * solve_exchange_count_;
}

void SimulatedAttempt::send_commands() {
  while (!is_stopped_) {
    const std::optional<GangSolve> solve = *driver_->machine.start_next_solve(get_time_s());
    if (!solve) return;
    commands_.push_back({*solve, submissions_.front()});
    submissions_.front().has_started = true;
    if (solve->purpose == SolvePurpose::kOutput) submissions_.pop_front();
    start_next_command();
  }
}

std::optional<GangFailure> SimulatedAttempt::find_failure(const Command& command) const {
  const Submission& submission = command.submission;
  if (!submission.result.failure().empty())
    return GangFailure{GangFailure::Cause::kSolve, -1, submission.result.failure()};
  SimulationContext& context = leader_.context_;
  if (submission.has_started || !context.split_fault_injector || members_.size() == 1)
    return std::nullopt;
  auto failure =
      context.split_fault_injector(leader_.index_, submission.task, submission.must_check_split);
  if (failure && failure->cause == GangFailure::Cause::kSplitMismatch)
    context.checker.record_split_mismatch(driver_->run_id);
  return failure;
}

void SimulatedAttempt::plan_solve(const Command& command) {
  const auto& [solve, submission] = command;
  const pb::Job& job = *driver_->job;
  double work = submission.result.work();
  if (is_probe(solve.purpose)) {
    const int64_t step_count = get_task_steps(job.problem(), submission.task).step_count;
    work *= std::min(1.0, 1.0 * kProbeStepCount / step_count);
  }
  const double cost_s = work * job.step_cost_us() * 1e-6 *
                        leader_.get_model_costs(job).get_slice_factor(solve.task.slice_index());
  for (Member& member : members_) member.busy_time_s = 0;
  for (size_t index = 0; index < solve.get_member_count(); ++index) {
    auto& [node, member_id, busy_time_s] = members_[index];
    const double work_s =
        solve.layout ? cost_s * driver_->true_costs.get_share(solve.layout->tiles[index]) : cost_s;
    if (solve.purpose == SolvePurpose::kOutput) {
      if (node->draw_worker_death(submission.task)) node->gangs_.kill_member(member_id);
      if (is_serving(members_[index])) {
        leader_.context_.report_task_start(
            {node->index_, driver_->run_id, submission.task, work_s});
      }
    }
    busy_time_s = work_s * node->get_worker_slowdown() / node->properties_.speed;
  }

  const NetworkConditions& network = leader_.context_.network.get_conditions();
  const GangCosts& costs = leader_.properties_.gang_costs;
  // About one exchange for each fine step of work, in every solver.
  solve_exchange_count_ = work;
  solve_duration_s_ = std::ranges::max(members_, {}, &Member::busy_time_s).busy_time_s;
  if (solve.layout) {
    solve_duration_s_ +=
        (solve.task.kind() == pb::TASK_KIND_COARSE ? costs.coarse_factor : 1) *
        (costs.wait_share * solve_duration_s_ +
         work * to_seconds(costs.exchange_duration + network.latency + network.jitter));
  }
  const int64_t scattered_size_bytes =
      solve.input == GangSolve::Input::kResident ? 0 : job.problem().state_size_bytes();
  const double scatter_time_s =
      scattered_size_bytes * (network.blob_byte_duration_s + leader_.properties_.blob_byte_cost_s);
  solve_start_time_s_ = get_time_s() + scatter_time_s;
  solve_duration_s_ += scatter_time_s;
}

void SimulatedAttempt::start_next_command() {
  if (is_stopped_ || is_solving_ || commands_.empty()) return;
  if (const auto failure = find_failure(commands_.front())) return fail_attempt(*failure);
  plan_solve(commands_.front());
  is_solving_ = true;
  computing_count_ = commands_.front().solve.get_member_count();
  const auto finish_tile = [weak_self = weak_from_this()] {
    const auto self = weak_self.lock();
    if (self && --self->computing_count_ == 0) self->gather_output();
  };
  // All members wait for the slowest one at each exchange.
  for (const Member& member : std::span(members_).first(computing_count_)) {
    if (!is_serving(member)) continue;
    member.node->processor_.start_task(
        member.member_id, solve_duration_s_ * member.node->properties_.speed, finish_tile);
  }
}

void SimulatedAttempt::gather_output() {
  if (is_stopped_) return;
  if (find_silent_member() >= 0)
    return post(leader_.config_.heartbeat_interval, [this] { gather_output(); });
  const Command command = std::move(commands_.front());
  commands_.pop_front();
  std::vector<TileTimes> tile_times;
  for (const Member& member : std::span(members_).first(command.solve.get_member_count())) {
    tile_times.push_back(
        {member.busy_time_s, get_time_s() - solve_start_time_s_ - member.busy_time_s});
  }
  int64_t size_bytes = 0;
  for (const pb::Blob& output : command.submission.result.outputs())
    size_bytes += output.size_bytes();
  leader_.processor_.add_overhead(size_bytes * leader_.properties_.blob_byte_cost_s);
  // Results arrive in order, also if the network's conditions change.
  const Instant now = leader_.loop_.get_time();
  gathered_at_ =
      std::max(gathered_at_, now) +
      from_seconds(size_bytes * leader_.context_.network.get_conditions().blob_byte_duration_s);
  post(gathered_at_ - now, [=, this] { deliver_output(command, tile_times); });
  ++exchange_count_;
  is_solving_ = false;
  start_next_command();
}

void SimulatedAttempt::deliver_output(const Command& command,
                                      const std::vector<TileTimes>& tile_times) {
  if (has_lost_result_) return;
  const pb::TaskResult& result = command.submission.result;
  const GangTiming timing = driver_->machine.finish_solve(tile_times, get_time_s());
  // Probes agree if and only if they solve the same task.
  pb::TaskResult probe_result;
  probe_result.add_outputs()->set_digest(command.solve.task.SerializeAsString());
  leader_.loop_.require(
      driver_->machine.accept_result(is_probe(command.solve.purpose) ? probe_result : result),
      "{} compares the results of different tasks of run {}", leader_.get_name(), driver_->run_id);
  send_commands();
  if (command.solve.purpose != SolvePurpose::kOutput) return;
  has_lost_result_ = !std::ranges::all_of(result.outputs(), [this](const pb::Blob& output) {
    return leader_.disk_.write_blob(output);
  });
  if (has_lost_result_) return fail_attempt({GangFailure::Cause::kLeader, -1, "the disk is full"});
  leader_.node_->handle_gang_task_finished(attempt_id_, result, timing);
}

void SimulatedAttempt::fail_attempt(const GangFailure& failure) {
  stop_members();
  const Duration delay = std::max(gathered_at_ - leader_.loop_.get_time(), Duration(0));
  post(delay + leader_.draw_notification_delay(), [=, this] {
    leader_.gangs_.end_attempt(attempt_id_);
    leader_.node_->handle_gang_failed(attempt_id_, failure);
  });
}

}  // namespace parareal::simulator
