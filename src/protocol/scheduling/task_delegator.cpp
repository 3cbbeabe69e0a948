#include "protocol/scheduling/task_delegator.h"

#include <algorithm>

#include "protocol/placement/placement.h"

namespace parareal {
namespace {

using State = ScheduledTask::State;

// A delegated solve transfers two states, and takes at least the start of a worker. The margin
// keeps a marginal solve where it is.
constexpr double kTransferTimeMargin = 3;
constexpr Duration kMinDelegationCost = std::chrono::milliseconds(30);
// A solve's transfers compete with the chain's, so it leaves a node only to avoid a chain solve of
// this many times the delegation cost.
constexpr double kLongChainSolveFactor = 10;
constexpr size_t kMinPeerCount = 8;
// A resident run moves to a node that is this many times faster, and asks so many for each slice.
constexpr double kMoveMargin = 1.15;
constexpr size_t kMaxMoveAttemptCount = 4;

// Whether the task occupies a slot for so long that the solves behind it should run elsewhere.
bool delays_solves(const NodeContext& context, const ScheduledTask& task) {
  return !task.is_chain() ||
         (task.is_chain_solve() &&
          std::max(task.estimate_time(), task.get_active_time(context.runtime.get_time())) >
              kLongChainSolveFactor * estimate_delegation_cost(context, task.job->problem()));
}

// A slice that has left a node, because its task hung or failed there, must not send it back.
bool can_delegate(const Membership& membership, const std::string& name,
                  const ScheduledTask& task) {
  return membership.can_compute(name, get_model_id(task.job->problem())) &&
         has_resources(*membership.find(name), task.job->problem()) &&
         !find_declined_slice(*membership.find(name), task.run->get_id(), task.task.slice_index());
}

}  // namespace

Duration estimate_delegation_cost(const NodeContext& context, const pb::Problem& problem) {
  const std::chrono::duration<double> transfer_time(estimate_transfer_time_s(
      problem.state_size_bytes(), context.transfer_rate.get_bytes_per_s()));
  return std::max(kMinDelegationCost,
                  std::chrono::duration_cast<Duration>(2 * kTransferTimeMargin * transfer_time));
}

TaskDelegator::TaskDelegator(NodeContext& context, Neighbours& neighbours, const LoadTable& loads,
                             const SlotLedger& ledger, Scheduler& scheduler)
    : context_(context),
      neighbours_(neighbours),
      loads_(loads),
      ledger_(ledger),
      scheduler_(scheduler) {
  context.messenger.set_handler(pb::Envelope::kStealRequest,
                                std::bind_front(&TaskDelegator::handle_steal_request, this));
  context.messenger.set_handler(pb::Envelope::kSolveReport,
                                std::bind_front(&TaskDelegator::handle_solve_report, this));
}

void TaskDelegator::update_offer() {
  Candidate candidate = find_candidate();
  const bool has_changed = candidate.task_id != announced_task_id_ ||
                           candidate.offer.task_class() != announced_offer_.task_class();
  announced_task_id_ = candidate.task_id;
  announced_offer_ = std::move(candidate.offer);
  const bool must_repeat =
      announced_task_id_ && context_.runtime.restart_if_elapsed(announced_at_, kRetryPeriod);
  if (!has_changed && !must_repeat) return;
  pb::Envelope message;
  *message.mutable_offer() = announced_offer_;
  for (const std::string& name : choose_peers()) {
    // Heartbeats repeat the offer to the neighbours.
    if (has_changed || !neighbours_.contains(name)) context_.messenger.send(name, message);
  }
}

std::vector<std::string> TaskDelegator::choose_peers() const {
  const Membership& membership = context_.membership;
  std::vector<std::string> names = neighbours_.get_live_names();
  const size_t held_count = std::erase_if(names, [&](const std::string& name) {
    return ledger_.count_free_slots(*membership.find(name)) <= 0;
  });
  if (held_count == 0 || names.size() >= kMinPeerCount) return names;
  const std::string& own_name = context_.runtime.get_name();
  for (const std::string& name : rank_eligible_nodes(membership, own_name, {})) {
    if (name == own_name || neighbours_.contains(name) ||
        ledger_.count_free_slots(*membership.find(name)) <= 0)
      continue;
    names.push_back(name);
    if (names.size() == kMinPeerCount) break;
  }
  return names;
}

pb::Offer TaskDelegator::make_offer(const ScheduledTask& task) const {
  const PriorityKey key = scheduler_.get_key(task);
  // A solve that cannot run here must be transferred anyway, so a thief needs no margin.
  const bool must_leave = scheduler_.get_unreserved_slot_count() < task.get_slot_count();
  pb::Offer offer;
  offer.set_model_id(get_model_id(task.job->problem()));
  offer.set_task_class(static_cast<int>(key.task_class));
  offer.set_owner(task.job->owner());
  offer.set_remaining_critical_path_us(-key.deadline_us * (must_leave ? kStealMargin : 1));
  offer.set_latest_start_ms(key.latest_start_ms);
  offer.set_slot_count(task.get_slot_count());
  return offer;
}

void TaskDelegator::push_chain_solves() {
  for (const auto& [task_id, task] : scheduler_.get_tasks()) {
    if (task.state != State::kQueued || !task.can_move()) continue;
    if (task.is_chain_solve()) push_chain_solve(task_id, task);
    if (task.push_count == 0) place_resident_solve(task_id, task);
    if (task.task.needs_new_process() && task.push_count == 0) push_repetition(task_id, task);
  }
}

void TaskDelegator::place_resident_solve(TaskId task_id, const ScheduledTask& task) {
  const pb::RunProgress& progress = task.run->get_progress();
  if (task.task.kind() != pb::TASK_KIND_FINE || task.task.slice_index() == 0 ||
      task.task.slice_index() != progress.resident_slice_index()) {
    return;
  }
  std::vector<std::string> names = list_faster_nodes(task);
  names.push_back(progress.resident_node_name());
  scheduler_.count_push(task_id);
  push_resident_solve(task_id, std::move(names));
}

std::vector<std::string> TaskDelegator::list_faster_nodes(const ScheduledTask& task) const {
  const double ratio =
      find_solve_time_ratio(task.run->get_progress().resident_node_name()).value_or(1);
  const pb::Problem& problem = task.job->problem();
  const double remaining_us = static_cast<double>(task.estimate_time().count()) *
                              (problem.slice_count() - task.task.slice_index());
  const Duration move_cost = estimate_delegation_cost(context_, problem);
  std::vector<std::string> names;
  for (const pb::Member* member : context_.membership.get_nodes()) {
    const double other_ratio = find_solve_time_ratio(member->name()).value_or(1);
    if (kMoveMargin * other_ratio < ratio &&
        (ratio - other_ratio) * remaining_us > move_cost.count() &&
        can_delegate(context_.membership, member->name(), task) &&
        !context_.late_nodes.contains(member->name())) {
      names.push_back(member->name());
    }
  }
  // The fastest node would be the choice of many runs at once.
  for (size_t index = 0; index < names.size(); ++index)
    std::swap(names[index], names[context_.runtime.pick_index(index + 1)]);
  names.resize(std::min(names.size(), kMaxMoveAttemptCount));
  return names;
}

void TaskDelegator::push_resident_solve(TaskId task_id, std::vector<std::string> names) {
  const ScheduledTask& task = *scheduler_.find_task(task_id);
  const std::string resident_name = names.back();
  const auto cancel_resident_solve = [this, resident_name, run = task.run, solve = task.task] {
    pb::Envelope message = run->make_envelope(solve.slice_index());
    *message.mutable_solve_grant()->mutable_task() = solve;
    message.mutable_solve_grant()->set_is_claim(true);
    context_.messenger.send(resident_name, std::move(message));
  };
  const std::string name = std::move(names.front());
  names.erase(names.begin());
  if (name == context_.runtime.get_name()) {
    if (names.empty()) return;
    if (scheduler_.estimate_queue_delay(task) == Duration(0)) return cancel_resident_solve();
    return push_resident_solve(task_id, std::move(names));
  }
  if (!context_.membership.is_alive(name) || !can_delegate(context_.membership, name, task)) return;
  pb::Envelope message =
      grant_solve(task_id, make_offer(task), name, find_solve_time_ratio(name).value_or(1));
  message.mutable_solve_grant()->set_is_claim(names.empty());
  const auto handle_reply =
      [=, this, grant_id = message.solve_grant().grant_id()](const pb::Envelope* reply) {
        if (!grants_.contains(grant_id)) return;
        if (reply && !reply->solve_report().is_abandoned()) {
          if (!names.empty()) cancel_resident_solve();
          return;
        }
        revoke_grant(grant_id);
        const ScheduledTask* refused = scheduler_.find_task(task_id);
        if (refused && refused->state == State::kQueued && !names.empty())
          push_resident_solve(task_id, names);
      };
  context_.messenger.call(name, std::move(message), handle_reply, kRetryPeriod);
}

void TaskDelegator::push_repetition(TaskId task_id, const ScheduledTask& task) {
  // The neighbours lag behind the membership by a tick, and may all be of another CPU class.
  std::vector<std::string> names;
  for (const pb::Member* member : context_.membership.get_nodes()) {
    const std::string& name = member->name();
    if (name != context_.runtime.get_name() && can_delegate(context_.membership, name, task) &&
        !context_.late_nodes.contains(name)) {
      names.push_back(name);
    }
  }
  push_task(task_id, names, /*default_solve_time_ratio=*/1);
}

void TaskDelegator::push_chain_solve(TaskId task_id, const ScheduledTask& task) {
  const pb::Offer offer = make_offer(task);
  const Duration solve_time = task.estimate_time();
  std::vector<std::string> names = choose_peers();
  const double own_ratio = estimate_own_solve_time_ratio(names);
  const auto local_time = scheduler_.estimate_queue_delay(task) + own_ratio * solve_time;
  std::erase_if(names, [&](const std::string& name) {
    const auto remote_time = find_solve_time_ratio(name).value_or(own_ratio) * solve_time;
    return local_time <=
               std::max(kHedgeMargin * remote_time,
                        remote_time + estimate_delegation_cost(context_, task.job->problem())) ||
           !can_delegate(context_.membership, name, task) ||
           ledger_.count_free_slots(*context_.membership.find(name)) < offer.slot_count() ||
           context_.late_nodes.contains(name);
  });
  push_task(task_id, names, own_ratio);
}

void TaskDelegator::push_task(TaskId task_id, const std::vector<std::string>& candidate_names,
                              double default_solve_time_ratio) {
  if (candidate_names.empty()) return;
  // The fastest neighbour would be the choice of many nodes at once.
  const std::string& name = candidate_names[context_.runtime.pick_index(candidate_names.size())];
  pb::Envelope message =
      grant_solve(task_id, make_offer(*scheduler_.find_task(task_id)), name,
                  find_solve_time_ratio(name).value_or(default_solve_time_ratio));
  const auto handler = std::bind_front(&TaskDelegator::handle_push_reply, this,
                                       message.solve_grant().grant_id(), /*is_hedge=*/false);
  context_.messenger.call(name, std::move(message), handler, kTickPeriod);
  scheduler_.count_push(task_id);
}

void TaskDelegator::handle_tick() {
  for (auto grant = grants_.begin(); grant != grants_.end();) {
    const auto [grant_id, value] = *grant++;
    const ScheduledTask* task = scheduler_.find_task(value.task_id);
    // A thief with bad links keeps renewing a grant whose states it cannot transfer.
    if (!task || task->run->should_bypass(value.thief_name) ||
        context_.membership.has_bad_links(value.thief_name) ||
        context_.runtime.has_elapsed(value.renewed_at, kSuspicionTimeout)) {
      revoke_grant(grant_id);
    }
  }
  if (context_.runtime.restart_if_elapsed(hedges_pushed_at_, kRetryPeriod)) push_hedges();
}

void TaskDelegator::push_hedges() {
  const Runtime& runtime = context_.runtime;
  for (const auto& [task_id, task] : scheduler_.get_tasks()) {
    const TaskCopies copies = list_copies(task_id, task);
    // Idle nodes get one interval to take the offer.
    if (!needs_hedge(runtime, task, copies,
                     copies.active_time - runtime.get_duration(kRetryPeriod)))
      continue;
    // A late repetition starts here too, since there may be no third node.
    if (task.task.needs_new_process()) scheduler_.set_delegated(task_id, false);
    const std::vector<std::string> names =
        list_hedge_nodes(context_.membership, ledger_, task, copies);
    if (names.empty()) continue;
    const std::string& name = names[context_.runtime.pick_index(names.size())];
    pb::Offer offer;
    offer.set_task_class(
        static_cast<int>(apply_rank(TaskClass::kSolve, task.run->get_precedence().get_rank())));
    offer.set_remaining_ratio(1);
    pb::Envelope message = grant_solve(task_id, offer, name, /*thief_solve_time_ratio=*/1);
    const auto handler = std::bind_front(&TaskDelegator::handle_push_reply, this,
                                         message.solve_grant().grant_id(), /*is_hedge=*/true);
    context_.messenger.call(name, std::move(message), handler);
  }
}

TaskDelegator::Candidate TaskDelegator::find_surplus_solve() const {
  std::vector<std::pair<PriorityKey, TaskId>> solves;
  for (const auto& [task_id, task] : scheduler_.get_tasks()) {
    if (delays_solves(context_, task) && task.state != State::kDelegated)
      solves.emplace_back(scheduler_.get_key(task), task_id);
  }
  std::ranges::sort(solves);
  std::optional<std::pair<PriorityKey, TaskId>> best;
  int free_slot_count = context_.runtime.get_config().solve_slot_count;
  for (auto& solve : solves) {
    const ScheduledTask& task = *scheduler_.find_task(solve.second);
    free_slot_count -= task.get_slot_count();
    if (free_slot_count >= 0 || task.is_chain() || task.has_started() || !task.is_stealable)
      continue;
    // Thieves apply their own fair shares. This node's would hide a solve for which a chain waits
    // from all of them (journal/scheduling.md).
    solve.first.is_owner_over_share = false;
    if (!best || solve < *best) best = solve;
  }
  if (!best) return {};
  return {best->second, make_offer(*scheduler_.find_task(best->second))};
}

TaskDelegator::Candidate TaskDelegator::find_late_solve() const {
  Candidate latest;
  for (const auto& [task_id, task] : scheduler_.get_tasks()) {
    if (!task.can_be_hedged || is_arithmetic(task.task)) continue;
    const double ratio =
        estimate_remaining_ratio(context_.runtime, task, list_copies(task_id, task));
    if (ratio <= std::max(kHedgeMargin, latest.offer.remaining_ratio())) continue;
    latest = {task_id, make_offer(task)};
    latest.offer.set_task_class(static_cast<int>(TaskClass::kSpare));
    latest.offer.set_remaining_ratio(ratio);
  }
  return latest;
}

TaskDelegator::Candidate TaskDelegator::find_candidate() const {
  Candidate candidate = find_surplus_solve();
  return candidate.task_id ? std::move(candidate) : find_late_solve();
}

TaskCopies TaskDelegator::list_copies(TaskId task_id, const ScheduledTask& task) const {
  const Instant now = context_.runtime.get_time();
  TaskCopies copies;
  const auto add_copy = [&](const std::string& name, Duration age, Duration active_time,
                            double solve_time_ratio) {
    copies.node_names.push_back(name);
    if (age < copies.age) return;
    copies = {std::move(copies.node_names), age, active_time, solve_time_ratio};
  };
  const Duration task_age = now - task.submitted_at;
  const std::string& own_name = context_.runtime.get_name();
  // A hung gang may have taken its hedge's slot, which only a push to this node reclaims. The same
  // push would make a gang that advances restart its task.
  const bool may_gang_be_hung = task.is_hedge && !task.has_gang_progress;
  const bool has_own_copy = may_gang_be_hung ? task.state == State::kRunning : task.has_started();
  // Queued arithmetic waits only for other arithmetic, which may be hung.
  if (is_arithmetic(task.task)) {
    add_copy(own_name, task_age, task_age, 1);
  } else if (has_own_copy) {
    add_copy(own_name, now - task.started_at, task.get_active_time(now),
             scheduler_.get_solve_time_ratio());
  }
  for (const auto& [grant_id, grant] : grants_) {
    if (grant.task_id != task_id) continue;
    const Duration age = now - grant.granted_at;
    add_copy(grant.thief_name, age, age - grant.waiting_time, grant.solve_time_ratio);
  }
  if (task.is_hedge) copies.age = copies.active_time = task_age;
  return copies;
}

std::optional<double> TaskDelegator::find_solve_time_ratio(const std::string& name) const {
  const pb::Member* member = context_.membership.find(name);
  const double ratio = member ? loads_.get_sample(*member).solve_time_ratio() : 0;
  return ratio >= 1 ? std::optional(ratio) : std::nullopt;
}

// Until it has timed a solve, this node is assumed to be as slow as the mean of its timed peers.
double TaskDelegator::estimate_own_solve_time_ratio(
    const std::vector<std::string>& peer_names) const {
  if (scheduler_.get_measured_solve_time_ratio() > 0) return scheduler_.get_solve_time_ratio();
  double ratio_sum = 0;
  int timed_count = 0;
  for (const std::string& name : peer_names) {
    if (const std::optional<double> ratio = find_solve_time_ratio(name)) {
      ratio_sum += *ratio;
      ++timed_count;
    }
  }
  return timed_count > 0 ? ratio_sum / timed_count : 1;
}

pb::Envelope TaskDelegator::grant_solve(TaskId task_id, const pb::Offer& offer,
                                        const std::string& thief_name,
                                        double thief_solve_time_ratio) {
  const ScheduledTask& task = *scheduler_.find_task(task_id);
  pb::Envelope message = task.run->make_envelope(task.task.slice_index());
  pb::SolveGrant& grant = *message.mutable_solve_grant();
  grant.set_grant_id(context_.runtime.generate_id());
  *grant.mutable_task() = task.task;
  grant.set_is_hedge(offer.remaining_ratio() > 0);
  grant.set_task_class(offer.task_class());
  if (task.get_slot_count() > 1) grant.set_slot_count(task.get_slot_count());
  if (task.is_chain()) grant.set_sequential_work(task.sequential_work);
  const Instant now = context_.runtime.get_time();
  grant.set_queued_time_ms((now - task.submitted_at) / std::chrono::milliseconds(1));
  grants_[grant.grant_id()] = {task_id, thief_name, thief_solve_time_ratio, now, now};
  if (!is_arithmetic(task.task) || !grant.is_hedge()) scheduler_.set_delegated(task_id, true);
  return message;
}

void TaskDelegator::handle_push_reply(uint64_t grant_id, bool is_hedge, const pb::Envelope* reply) {
  const auto grant = grants_.find(grant_id);
  if (grant == grants_.end()) return;
  const TaskId task_id = grant->second.task_id;
  const bool is_accepted = reply && !reply->solve_report().is_abandoned();
  if (!is_accepted) revoke_grant(grant_id);
  if (!scheduler_.find_task(task_id)) return;
  if (is_hedge && is_accepted) scheduler_.count_hedge(task_id);
  // After a timeout the chain has waited long enough.
  if (!is_hedge && !reply) scheduler_.forbid_stealing(task_id);
}

void TaskDelegator::revoke_grant(uint64_t grant_id) {
  const TaskId task_id = grants_.extract(grant_id).mapped().task_id;
  const bool has_other_grant = std::ranges::any_of(
      grants_, [&](const auto& entry) { return entry.second.task_id == task_id; });
  if (scheduler_.find_task(task_id) && !has_other_grant) scheduler_.set_delegated(task_id, false);
}

void TaskDelegator::handle_steal_request(const pb::Envelope& message) {
  const pb::StealRequest& request = message.steal_request();
  const Candidate candidate = find_candidate();
  const bool is_hedge = candidate.offer.remaining_ratio() > 0;
  pb::Envelope reply;
  if (candidate.task_id && candidate.offer.task_class() <= request.worst_task_class() &&
      can_delegate(context_.membership, message.sender().name(),
                   *scheduler_.find_task(candidate.task_id)) &&
      std::ranges::count(
          list_copies(candidate.task_id, *scheduler_.find_task(candidate.task_id)).node_names,
          message.sender().name()) == 0 &&
      (!is_hedge ||
       kHedgeMargin * request.solve_time_ratio() < candidate.offer.remaining_ratio())) {
    reply = grant_solve(candidate.task_id, candidate.offer, message.sender().name(),
                        request.solve_time_ratio());
    if (is_hedge) scheduler_.count_hedge(candidate.task_id);
  }
  context_.messenger.reply(Caller(message), std::move(reply));
}

void TaskDelegator::finish_task(const Grant& winner, const pb::SolveReport& report) {
  const TaskId task_id = winner.task_id;
  // The handler goes first, so that the tasks that it causes compete for the slot.
  scheduler_.find_task(task_id)->handler(
      {.result = report.result(), .thief_name = winner.thief_name, .message = {}});
  scheduler_.handle_overtaken(task_id, limit_estimate(report.active_time_us()));
  std::erase_if(grants_, [&](const auto& entry) {
    if (entry.second.task_id != task_id) return false;
    pb::Envelope message;
    message.mutable_solve_overtaken()->set_grant_id(entry.first);
    message.mutable_solve_overtaken()->set_active_time_us(report.active_time_us());
    if (entry.first != report.grant_id())
      context_.messenger.send(entry.second.thief_name, std::move(message));
    return true;
  });
}

void TaskDelegator::handle_solve_report(const pb::Envelope& message) {
  const pb::SolveReport& report = message.solve_report();
  const auto grant = grants_.find(report.grant_id());
  const ScheduledTask* task =
      grant == grants_.end() ? nullptr : scheduler_.find_task(grant->second.task_id);
  pb::Envelope reply;
  if (task) {
    const TaskId task_id = grant->second.task_id;
    task->run->merge_progress(message.progress());
    if (report.has_result()) {
      finish_task(grant->second, report);
    } else if (report.is_abandoned()) {
      // Worker failures are counted where the slice is.
      if (report.has_failed()) scheduler_.forbid_stealing(task_id);
      revoke_grant(report.grant_id());
    } else {
      const Instant now = context_.runtime.get_time();
      const Duration interval = now - std::exchange(grant->second.renewed_at, now);
      if (report.is_waiting_for_slot()) grant->second.waiting_time += interval;
      scheduler_.set_waiting_on_thief(task_id, report.is_waiting_for_slot());
      reply.mutable_solve_report_result()->set_is_needed(true);
    }
  }
  context_.messenger.reply(Caller(message), std::move(reply));
}

}  // namespace parareal
