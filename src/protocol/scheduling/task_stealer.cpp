#include "protocol/scheduling/task_stealer.h"

#include <algorithm>
#include <array>

#include "protocol/placement/placement.h"
#include "protocol/scheduling/task_delegator.h"

namespace parareal {
namespace {

constexpr int kFirstSolveClass = static_cast<int>(TaskClass::kSolve);
constexpr int kSpareClass = static_cast<int>(TaskClass::kSpare);
// A silent lender idles this node, so the wait is short. A late grant expires at the lender.
constexpr Intervals kStealTimeout{1};

bool is_pushed_hedge(const pb::SolveGrant& grant) {
  return grant.is_hedge() && grant.task_class() != kSpareClass;
}

}  // namespace

TaskStealer::TaskStealer(NodeContext& context, BlobExchange& exchange, RunDirectory& runs,
                         Scheduler& scheduler)
    : context_(context),
      exchange_(exchange),
      runs_(runs),
      scheduler_(scheduler),
      update_call_(context.runtime, [this] { update(); }) {
  context.messenger.set_handler(pb::Envelope::kOffer, [this](const pb::Envelope& message) {
    record_offer(message.sender().name(), message.offer());
  });
  context.messenger.set_run_handler(pb::Envelope::kSolveGrant,
                                    std::bind_front(&TaskStealer::handle_pushed_grant, this));
  context.messenger.set_handler(pb::Envelope::kSolveOvertaken, [this](const pb::Envelope& message) {
    if (const auto solve = solves_.extract(message.solve_overtaken().grant_id())) {
      scheduler_.handle_overtaken(solve.mapped().task_id,
                                  limit_estimate(message.solve_overtaken().active_time_us()));
    }
  });
}

void TaskStealer::record_offer(const std::string& name, const pb::Offer& offer) {
  if (offer.task_class() < kFirstSolveClass || offer.task_class() > kSpareClass) {
    offers_.erase(name);
    return;
  }
  offers_[name] = {offer, context_.runtime.get_time()};
  scheduler_.get_shares().record_demand(offer.owner());
  request_update();
}

void TaskStealer::update() {
  for (auto solve = solves_.begin(); solve != solves_.end();) {
    if (advance_solve(solve->second)) {
      ++solve;
    } else {
      scheduler_.cancel(solve->second.task_id);
      solve = solves_.erase(solve);
    }
  }
  std::erase_if(offers_, [&](const auto& entry) {
    return context_.runtime.has_elapsed(entry.second.received_at, kCallTimeout);
  });
  if (!offers_.empty()) steal_best_offer(std::nullopt);
}

bool TaskStealer::has_better_solve(const ScheduledTask& task) {
  const bool is_fetching =
      std::ranges::any_of(solves_, [](const auto& entry) { return entry.second.is_fetching(); });
  // No other node can take a stolen solve, so they must not pile up here.
  const bool has_queued_solve = std::ranges::any_of(solves_, [&](const auto& entry) {
    const ScheduledTask* stolen = scheduler_.find_task(entry.second.task_id);
    return stolen && !stolen->has_started() && stolen->get_class() <= task.get_class();
  });
  if (!is_fetching && !has_queued_solve && (task.is_stealable || task.is_unclaimed())) {
    PriorityKey key = scheduler_.get_key(task);
    key.deadline_us *= kStealMargin;
    if (key.latest_start_ms > 0) key.latest_start_ms -= 1e-3 * task.estimate_time().count();
    steal_best_offer(key);
  }
  return (is_stealing_ || is_fetching) && !context_.runtime.has_elapsed(stole_at_, kStealTimeout);
}

bool TaskStealer::advance_solve(StolenSolve& solve) {
  if (context_.runtime.has_elapsed(solve.confirmed_at, kQuorumTimeout)) return false;
  if (solve.is_fetching()) submit_when_fetched(solve);
  if (is_behind_solve(solve.task_id)) end_solve(solve);
  if (context_.runtime.restart_if_elapsed(solve.reported_at, kRetryPeriod)) send_report(solve);
  return true;
}

bool TaskStealer::is_behind_solve(TaskId task_id) const {
  const ScheduledTask* task = scheduler_.find_task(task_id);
  if (!task || !task->is_hedge || task->state == ScheduledTask::State::kRunning) return false;
  const auto solve_count = std::ranges::count_if(scheduler_.get_tasks(), [](const auto& entry) {
    const ScheduledTask& other = entry.second;
    return !other.is_chain() && !other.is_hedge && other.has_started();
  });
  return solve_count >= context_.runtime.get_config().solve_slot_count;
}

void TaskStealer::submit_when_fetched(StolenSolve& solve) {
  bool has_inputs = solve.run->fetch_job(solve.lender_name, update_call_);
  for (const pb::Blob& input : solve.grant.task().inputs()) {
    const FetchState state = exchange_.fetch_and_time(input, solve.lender_name, update_call_);
    if (state == FetchState::kExhausted) {
      solve.report.set_has_failed(true);
      end_solve(solve);
      return;
    }
    has_inputs &= state == FetchState::kPresent;
  }
  if (!has_inputs || solve.needs_confirmation) return;
  // The lender may know only the roster entry from before this node restarted.
  if (!has_resources(context_.membership.get_self(), solve.run->get_problem()))
    return end_solve(solve);

  ScheduledTask task;
  task.run = solve.run;
  task.task = solve.grant.task();
  task.is_stealable = false;
  task.goes_first = is_pushed_hedge(solve.grant);
  task.is_hedge = solve.grant.is_hedge() && !task.goes_first;
  task.earlier_queued_time = std::chrono::milliseconds(solve.grant.queued_time_ms());
  task.sequential_work = solve.grant.sequential_work();
  // The solve cancels its task before it is erased.
  task.handler = [this, &solve](const TaskOutcome& outcome) {
    if (outcome.result) *solve.report.mutable_result() = *outcome.result;
    solve.report.set_has_failed(!outcome.result && !context_.work_deadline);
    solve.report.set_active_time_us(
        scheduler_.find_task(solve.task_id)->earlier_active_time.count());
    end_solve(solve);
  };
  solve.task_id = scheduler_.submit(std::move(task));
}

void TaskStealer::end_solve(StolenSolve& solve) {
  solve.report.set_is_abandoned(!solve.report.has_result());
  scheduler_.cancel(solve.task_id);
  solve.reported_at = context_.runtime.get_time();
  send_report(solve);
}

void TaskStealer::send_report(StolenSolve& solve) {
  const ScheduledTask* task = scheduler_.find_task(solve.task_id);
  solve.report.set_is_waiting_for_slot(task && task->is_waiting_for_slot());
  pb::Envelope message = solve.run->make_envelope(solve.grant.task().slice_index());
  *message.mutable_solve_report() = solve.report;
  const auto handle_reply = [this, grant_id = solve.grant.grant_id()](const pb::Envelope* reply) {
    const auto entry = solves_.find(grant_id);
    if (!reply || entry == solves_.end()) return;
    const bool is_needed = reply->solve_report_result().is_needed();
    entry->second.confirmed_at = is_needed ? context_.runtime.get_time() : kDistantPast;
    if (!is_needed || std::exchange(entry->second.needs_confirmation, false)) request_update();
  };
  context_.messenger.call(solve.lender_name, std::move(message), handle_reply);
}

int TaskStealer::find_worst_acceptable_class(int slot_count) const {
  std::array<int, kSpareClass + 1> counts{};
  for (const auto& [task_id, task] : scheduler_.get_tasks()) {
    if (task.state != ScheduledTask::State::kDelegated) {
      counts[static_cast<int>(task.get_class())] += task.get_slot_count();
    }
  }
  for (const auto& [grant_id, solve] : solves_) {
    if (!solve.is_fetching() || solve.grant.is_claim()) continue;
    counts[std::clamp(solve.grant.task_class(), 0, kSpareClass)] +=
        std::max(solve.grant.slot_count(), 1);
  }
  int free_slot_count = context_.runtime.get_config().solve_slot_count;
  for (int task_class = 0; task_class <= kSpareClass; ++task_class) {
    free_slot_count -= counts[task_class];
    if (free_slot_count < slot_count) return task_class - 1;
  }
  return kSpareClass;
}

void TaskStealer::steal_best_offer(const std::optional<PriorityKey>& key_limit) {
  if (is_stealing_ || !context_.is_ready || scheduler_.is_testing_node()) return;
  const auto get_key = [&](const pb::Offer& offer) {
    return PriorityKey{.task_class = TaskClass(offer.task_class()),
                       .latest_start_ms = offer.latest_start_ms(),
                       .is_owner_over_share = scheduler_.get_shares().is_over_share(offer.owner()),
                       .deadline_us = -offer.remaining_critical_path_us()};
  };
  const auto find_worst_class = [&](const pb::Offer& offer) {
    return key_limit ? static_cast<int>(key_limit->task_class)
                     : find_worst_acceptable_class(std::max(offer.slot_count(), 1));
  };
  auto best = offers_.end();
  for (auto entry = offers_.begin(); entry != offers_.end(); ++entry) {
    const pb::Offer& offer = entry->second.offer;
    if (offer.task_class() > find_worst_class(offer) ||
        offer.slot_count() > scheduler_.get_unreserved_slot_count() ||
        (offer.remaining_ratio() > 0 &&
         kHedgeMargin * scheduler_.get_solve_time_ratio() >= offer.remaining_ratio()) ||
        !context_.membership.can_compute(context_.runtime.get_name(), offer.model_id())) {
      continue;
    }
    if (best == offers_.end() || get_key(offer) < get_key(best->second.offer)) best = entry;
  }
  if (best == offers_.end() || (key_limit && get_key(best->second.offer) >= *key_limit)) return;

  // The lender announces its next offer by itself.
  const auto chosen = offers_.extract(best);
  pb::Envelope message;
  message.mutable_steal_request()->set_worst_task_class(find_worst_class(chosen.mapped().offer));
  message.mutable_steal_request()->set_solve_time_ratio(scheduler_.get_solve_time_ratio());
  const auto handle_reply = [this](const pb::Envelope* reply) {
    is_stealing_ = false;
    if (reply) accept_grant(*reply);
    scheduler_.request_schedule();
  };
  is_stealing_ = true;
  stole_at_ = context_.runtime.get_time();
  context_.messenger.call(chosen.key(), std::move(message), handle_reply, kStealTimeout);
}

bool TaskStealer::can_take_pushed_grant(const pb::SolveGrant& grant) const {
  if (!is_pushed_hedge(grant))
    return !scheduler_.is_testing_node() &&
           grant.task_class() <= find_worst_acceptable_class(std::max(grant.slot_count(), 1));
  return std::ranges::none_of(solves_, [&](const auto& entry) {
    const pb::SolveGrant& other = entry.second.grant;
    const ScheduledTask* task = scheduler_.find_task(entry.second.task_id);
    return is_pushed_hedge(other) && other.task_class() <= grant.task_class() &&
           is_arithmetic(other.task()) == is_arithmetic(grant.task()) &&
           !(task && task->has_yielded);
  });
}

bool TaskStealer::resolve_claim(const pb::Envelope& message) {
  const TaskId task_id =
      scheduler_.find_unclaimed_solve(message.run_id(), message.solve_grant().task());
  const ScheduledTask* task = scheduler_.find_task(task_id);
  if (task && task->state != ScheduledTask::State::kQueued && message.solve_grant().grant_id() != 0)
    return true;
  scheduler_.cancel(task_id);
  return false;
}

void TaskStealer::handle_pushed_grant(const pb::Envelope& message) {
  const pb::SolveGrant& grant = message.solve_grant();
  if (context_.is_ready &&
      (grant.is_claim() ? resolve_claim(message) : can_take_pushed_grant(grant))) {
    accept_grant(message);
    request_update();
  }
  pb::Envelope reply;
  reply.mutable_solve_report()->set_is_abandoned(!solves_.contains(grant.grant_id()));
  context_.messenger.reply(Caller(message), std::move(reply));
}

void TaskStealer::accept_grant(const pb::Envelope& message) {
  const std::string& lender_name = message.sender().name();
  const pb::SolveGrant& grant = message.solve_grant();
  if (grant.grant_id() == 0 || solves_.contains(grant.grant_id()) ||
      !is_valid_run_id(message.run_id())) {
    return;
  }
  StolenSolve& solve = solves_[grant.grant_id()];
  solve.lender_name = lender_name;
  solve.run = runs_.get_run(message.run_id());
  solve.run->merge_progress(message.progress());
  solve.grant = grant;
  solve.report.set_grant_id(grant.grant_id());
  solve.reported_at = solve.confirmed_at = context_.runtime.get_time();
  if (grant.is_claim()) return;
  solve.needs_confirmation = context_.catalog.has_ended(message.run_id()) ||
                             solve.run->is_slice_saved(grant.task().slice_index());
  if (solve.needs_confirmation) send_report(solve);
  ++(grant.is_hedge() ? context_.statistics.hedged_task_total
                      : context_.statistics.stolen_task_total);
  // The model is set up while the input is in transit.
  if (solve.run->fetch_job(lender_name, update_call_) && !grant.task().needs_new_process()) {
    context_.runtime.get_environment().prepare_model(solve.run->get_job());
  }
}

}  // namespace parareal
