#include "protocol/scheduling/task_delegator.h"

#include <algorithm>

#include "protocol/placement/placement.h"

namespace parareal {
namespace {

using State = ScheduledTask::State;

// A solve that has taken this many times its expected duration is expected to take as long again.
constexpr double kOverdueFactor = 2;
// A delegated solve transfers two states, and takes at least the start of a worker. The margin
// keeps a marginal solve where it is.
constexpr double kTransferTimeMargin = 3;
constexpr Duration kMinDelegationCost = std::chrono::milliseconds(30);
// A solve's transfers compete with the chain's, so it leaves a node only to avoid a chain solve of
// this many times the delegation cost.
constexpr double kLongChainSolveFactor = 10;
// A thief that is alive but takes this many fine solves, plus the grace period, loses the solve.
constexpr int kMaxGrantSolveCount = 16;
constexpr Intervals kGrantGracePeriod{60};
constexpr size_t kMinPeerCount = 8;
// A chain solve is pushed to at most this many peers, one after another.
constexpr int kMaxPushCount = 3;

// Whether the task occupies a slot for so long that the solves behind it should run elsewhere.
bool delays_solves(const NodeContext& context, const ScheduledTask& task) {
  return !task.is_chain() ||
         (task.is_chain_solve() &&
          std::max(task.estimate_time(), task.get_active_time(context.runtime.get_time())) >
              kLongChainSolveFactor * estimate_delegation_cost(context, task.job->problem()));
}

// A slice that has left a node, because its task hung or failed there, must not send it back.
bool has_declined_slice(const Membership& membership, const std::string& name,
                        const ScheduledTask& task) {
  return find_declined_slice(*membership.find(name), task.run->get_id(), task.task.slice_index()) !=
         nullptr;
}

}  // namespace

Duration estimate_delegation_cost(const NodeContext& context, const pb::Problem& problem) {
  const std::chrono::duration<double> transfer_time(estimate_transfer_time_s(
      problem.state_size_bytes(), context.transfer_rate.get_bytes_per_s()));
  return std::max(kMinDelegationCost,
                  std::chrono::duration_cast<Duration>(2 * kTransferTimeMargin * transfer_time));
}

TaskDelegator::TaskDelegator(NodeContext& context, Neighbours& neighbours, const LoadTable& loads,
                             const DemandTable& demands, Scheduler& scheduler)
    : context_(context),
      neighbours_(neighbours),
      loads_(loads),
      demands_(demands),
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
    return demands_.count_free_slots(*membership.find(name)) <= 0;
  });
  if (held_count == 0 || names.size() >= kMinPeerCount) return names;
  const std::string& own_name = context_.runtime.get_name();
  for (const std::string& name : rank_eligible_nodes(membership, own_name, {})) {
    if (name == own_name || neighbours_.contains(name) ||
        demands_.count_free_slots(*membership.find(name)) <= 0)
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
  offer.set_slot_count(task.get_slot_count());
  return offer;
}

void TaskDelegator::push_chain_solves() {
  for (const auto& [task_id, task] : scheduler_.get_tasks()) {
    if (task.is_chain_solve() && task.state == State::kQueued && task.is_stealable &&
        task.push_count < kMaxPushCount) {
      push_chain_solve(task_id, task);
    }
  }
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
           !context_.membership.can_compute(name, offer.model_id()) ||
           has_declined_slice(context_.membership, name, task) ||
           demands_.count_free_slots(*context_.membership.find(name)) < offer.slot_count() ||
           context_.late_nodes.contains(name);
  });
  if (names.empty()) return;
  // The fastest neighbour would be the choice of many nodes at once.
  const std::string& name = names[context_.runtime.pick_index(names.size())];
  pb::Envelope message =
      grant_solve(task_id, offer, name, find_solve_time_ratio(name).value_or(own_ratio));
  const auto handler =
      std::bind_front(&TaskDelegator::handle_push_reply, this, message.solve_grant().grant_id());
  context_.messenger.call(name, std::move(message), handler, kTickPeriod);
  scheduler_.count_push(task_id);
}

void TaskDelegator::handle_tick() {
  for (auto grant = grants_.begin(); grant != grants_.end();) {
    const auto [grant_id, value] = *grant++;
    const ScheduledTask* task = scheduler_.find_task(value.task_id);
    if (!task || task->run->should_bypass(value.thief_name) ||
        context_.runtime.has_elapsed(value.renewed_at, kSuspicionTimeout)) {
      revoke_grant(grant_id);
    } else if (const Duration solve_time = task->estimate_fine_solve_time();
               solve_time > Duration(0) &&
               context_.runtime.has_elapsed(value.granted_at + kMaxGrantSolveCount * solve_time,
                                            kGrantGracePeriod)) {
      scheduler_.forbid_stealing(value.task_id);
      revoke_grant(grant_id);
    }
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
    if (task.is_chain() || !task.is_stealable || task.state == State::kQueued) continue;
    const double ratio = estimate_remaining_ratio(task_id, task);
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

// Returns 0 for a solve that must not be hedged.
double TaskDelegator::estimate_remaining_ratio(TaskId task_id, const ScheduledTask& task) const {
  const Instant now = context_.runtime.get_time();
  int copy_count = task.has_started();
  double solve_time_ratio = scheduler_.get_solve_time_ratio();
  Duration age = now - task.started_at;
  Duration active_time = task.get_active_time(now);
  for (const auto& [grant_id, grant] : grants_) {
    if (grant.task_id != task_id) continue;
    ++copy_count;
    solve_time_ratio = grant.solve_time_ratio;
    age = active_time = now - grant.granted_at;
  }
  const double fastest_us = task.run->get_progress().fastest_solve_us();
  if (copy_count != 1 || fastest_us == 0) return 0;

  const double retry_period_us = context_.runtime.get_duration(kRetryPeriod).count();
  if (age.count() > kOverdueFactor * solve_time_ratio * fastest_us + retry_period_us) {
    return age.count() / fastest_us;
  }
  // Only fine solves are timed, and timings much shorter than a heartbeat are noise.
  if (task.task.kind() != pb::TASK_KIND_FINE || fastest_us < retry_period_us / 4) return 0;
  return solve_time_ratio - active_time.count() / fastest_us;
}

std::optional<double> TaskDelegator::find_solve_time_ratio(const std::string& name) const {
  const double ratio = loads_.get_sample(*context_.membership.find(name)).solve_time_ratio();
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
  if (task.is_chain()) grant.set_sequential_work(task.sequential_work);
  const Instant now = context_.runtime.get_time();
  grant.set_queued_time_ms((now - task.submitted_at) / std::chrono::milliseconds(1));
  grants_[grant.grant_id()] = {task_id, thief_name, thief_solve_time_ratio, now, now};
  scheduler_.set_delegated(task_id, true);
  return message;
}

void TaskDelegator::handle_push_reply(uint64_t grant_id, const pb::Envelope* reply) {
  const auto grant = grants_.find(grant_id);
  if (grant == grants_.end() || (reply && !reply->solve_report().is_abandoned())) return;
  // After a timeout the chain has waited long enough.
  if (!reply && scheduler_.find_task(grant->second.task_id)) {
    scheduler_.forbid_stealing(grant->second.task_id);
  }
  revoke_grant(grant_id);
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
      context_.membership.can_compute(message.sender().name(), candidate.offer.model_id()) &&
      !has_declined_slice(context_.membership, message.sender().name(),
                          *scheduler_.find_task(candidate.task_id)) &&
      (!is_hedge ||
       kHedgeMargin * request.solve_time_ratio() < candidate.offer.remaining_ratio())) {
    reply = grant_solve(candidate.task_id, candidate.offer, message.sender().name(),
                        request.solve_time_ratio());
  }
  context_.messenger.reply(Caller(message), std::move(reply));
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
      scheduler_.finish(
          task_id,
          {.result = report.result(), .thief_name = message.sender().name(), .message = {}});
    } else if (report.is_abandoned()) {
      // Worker failures are counted where the slice is.
      if (report.has_failed()) scheduler_.forbid_stealing(task_id);
      revoke_grant(report.grant_id());
    } else {
      grant->second.renewed_at = context_.runtime.get_time();
      reply.mutable_solve_report_result()->set_is_needed(true);
    }
  }
  context_.messenger.reply(Caller(message), std::move(reply));
}

}  // namespace parareal
