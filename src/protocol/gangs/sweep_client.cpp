#include "protocol/gangs/sweep_client.h"

#include "protocol/scheduling/task_delegator.h"

namespace parareal {
namespace {

// A gang of one slot gains only by working ahead, so the last tasks of a sweep do without it.
constexpr int kUnsplitTailCount = 3;
// A leader that has ignored this many requests has restarted, is paused or is unreachable.
constexpr int kMaxUnansweredCount = 4;

// A longer solve gains more by moving to fast and idle nodes than by staying with its input.
bool gains_from_residence(const NodeContext& context, const Run& run, const pb::Task& task) {
  constexpr double kMaxSolveTimePerHop = 5;
  const double ratio =
      task.kind() == pb::TASK_KIND_FINE ? 1 : run.get_problem().scheme().predicted_chain_ratio();
  const double solve_us = ratio * run.estimate_fine_solve_us();
  return solve_us > 0 &&
         solve_us <
             kMaxSolveTimePerHop * estimate_delegation_cost(context, run.get_problem()).count();
}

}  // namespace

SweepClient::SweepClient(NodeContext& context, BlobExchange& exchange, LeaderHost& leaders)
    : context_(context), exchange_(exchange), leaders_(leaders) {
  context.messenger.set_run_handler(pb::Envelope::kSweepReply,
                                    std::bind_front(&SweepClient::handle_reply, this));
}

bool SweepClient::can_use_gangs(const Run& run) const {
  return context_.runtime.get_environment().get_gang_environment() &&
         !context_.catalog.has_ended(run.get_id());
}

SweepAnswer SweepClient::request_task(const std::shared_ptr<Run>& run, pb::SweepRequest request,
                                      DeferredCall& call) {
  const pb::Task& task = request.task();
  const int slice_index = task.slice_index();
  const pb::Job& job = *run->get_job();
  if (get_max_split_count(job, task.kind(), task.solver_index()) == 1) {
    // The run's one gang is kept for the tasks that can use all its slots.
    if (get_max_split_count(job, pb::TASK_KIND_FINE, 0) > 1 ||
        job.problem().slots_per_solve() > 1 || !gains_from_residence(context_, *run, task)) {
      return {};
    }
    request.set_sweep_end_index(request.sweep_end_index() - kUnsplitTailCount);
  }
  if (request.sweep_end_index() <= slice_index || !can_use_gangs(*run) ||
      run->is_slice_retired(slice_index))
    return {};

  const std::pair key(run->get_id(), task.SerializeAsString());
  Request& entry = requests_[key];
  entry.notify = call.make_requester();
  entry.needed_at = context_.runtime.get_time();
  if (entry.answer.result) {
    FetchState state = FetchState::kPresent;
    for (const pb::Blob& output : entry.answer.result->outputs()) {
      const FetchState output_state = exchange_.fetch(output.digest(), {entry.leader_name}, call);
      if (state == FetchState::kPresent) state = output_state;
    }
    if (state == FetchState::kPresent) return requests_.extract(key).mapped().answer;
    if (state == FetchState::kExhausted) entry.answer = {};
  }

  const bool is_silent = entry.unanswered_count > kMaxUnansweredCount;
  const std::string leader_name =
      leaders_.find_leader(run, slice_index, is_silent ? entry.leader_name : "");
  if (std::exchange(entry.leader_name, leader_name) != leader_name) {
    entry.answer = {std::nullopt, 1};
    entry.unanswered_count = 0;
    entry.sent_at = kDistantPast;
  }
  if (std::exchange(entry.has_input, request.has_input()) != request.has_input())
    entry.sent_at = kDistantPast;
  if (context_.runtime.restart_if_elapsed(entry.sent_at, kRetryPeriod)) {
    ++entry.unanswered_count;
    pb::Envelope message = run->make_envelope(slice_index);
    *message.mutable_sweep_request() = std::move(request);
    context_.messenger.send(leader_name, std::move(message));
  }
  return {std::nullopt, entry.answer.gang_size};
}

void SweepClient::announce_run(const std::shared_ptr<Run>& run, int slice_index) {
  if (can_use_gangs(*run)) leaders_.find_leader(run, slice_index);
}

void SweepClient::remove_abandoned_requests() {
  std::erase_if(requests_, [&](const auto& entry) {
    return context_.runtime.has_elapsed(entry.second.needed_at, kCallTimeout);
  });
}

void SweepClient::handle_reply(const pb::Envelope& message) {
  const pb::SweepReply& reply = message.sweep_reply();
  const auto entry = requests_.find({message.run_id(), reply.task().SerializeAsString()});
  if (entry == requests_.end() || entry->second.leader_name != message.sender().name()) return;
  Request& request = entry->second;
  request.unanswered_count = 0;
  if (!reply.result().outputs().empty()) {
    request.answer = {reply.result(), std::max(reply.gang_size(), 1)};
  } else if (!request.answer.result) {
    request.answer.gang_size = reply.gang_size();
  }
  request.notify();
}

}  // namespace parareal
