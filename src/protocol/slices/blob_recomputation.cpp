#include "protocol/slices/blob_recomputation.h"

#include <algorithm>
#include <ranges>

#include "protocol/placement/model_versions.h"
#include "protocol/placement/placement.h"
#include "protocol/runs/task_deadline.h"
#include "protocol/slices/slice_replicator.h"

namespace parareal {
namespace {

constexpr size_t kMaxRefusalCount = 3;
constexpr Intervals kFullNodeRetryPeriod{30};

}  // namespace

bool BlobRecomputation::advance(const pb::CopyRequest& request, bool is_repair) {
  exchange_.search_all_nodes(request.digest(), advance_call_);
  const bool is_searching = !context_.runtime.has_elapsed(started_at_, kCallTimeout);
  const bool has_job = run_->fetch_job({}, advance_call_);
  if (!run_->has_definition()) return true;
  const int slice_index = request.slice_index();
  if (slice_index < 0 || slice_index >= run_->get_problem().slice_count()) return false;
  if (!has_job && is_input_unavailable()) return is_searching;

  if (request.has_start_state()) choose_solvers(slice_index);
  for (const auto& [name, state] : solvers_by_name_) {
    if (state == SolverState::kIdle ||
        (state == SolverState::kHasBlob &&
         exchange_.fetch(request.digest(), {name}, advance_call_, /*can_recompute=*/false) ==
             FetchState::kExhausted &&
         context_.runtime.restart_if_elapsed(rechecked_at_, kCallTimeout))) {
      call_solver(name, request, is_repair);
    }
  }
  // If a solve fails or gives other bytes, the replay finds the cause and reports it.
  is_replaying_ |= (solvers_by_name_.empty() && full_names_.empty()) || count_refusals() > 0;
  // Without a solver, every candidate lacks the space for a solve, and a replay needs more.
  if (!is_replaying_) return is_searching || !solvers_by_name_.empty();
  const std::string owner_name = run_->get_owner_name(slice_index);
  if (owner_name.empty()) return is_searching || count_refusals() < solvers_by_name_.size();
  exchange_.fetch_from_slice(request.digest(), run_->get_id(), slice_index, owner_name,
                             /*is_replay=*/true, is_repair, advance_call_);
  return true;
}

bool BlobRecomputation::is_input_unavailable() {
  const pb::RunSummary* summary = context_.catalog.find(run_->get_id());
  if (!summary) return false;
  if (std::ranges::any_of(run_->list_awaited_parts(), &PartFetcher::AwaitedPart::is_unavailable))
    return true;
  const auto names = get_live_holder_names(context_.membership, summary->holders());
  return std::ranges::any_of(run_->list_needed_blobs(), [&](const JobBlob& entry) {
    return exchange_.fetch(entry.blob.digest(), names, advance_call_, /*can_recompute=*/false) ==
           FetchState::kExhausted;
  });
}

void BlobRecomputation::choose_solvers(int slice_index) {
  const Membership& membership = context_.membership;
  std::erase_if(solvers_by_name_,
                [&](const auto& entry) { return !membership.is_eligible(entry.first); });
  if (context_.runtime.restart_if_elapsed(full_nodes_reset_at_, kFullNodeRetryPeriod)) {
    full_names_.clear();
  }
  // A long solve may be hung, so it continues beside one more on another node.
  const Duration first_hedge_time = get_stall_timeout(context_.runtime, *run_) / 2;
  if ((context_.runtime.get_time() - started_at_) / first_hedge_time >= int64_t{1}
                                                                            << hedge_count_) {
    ++hedge_count_;
  }
  const size_t refusal_count = count_refusals();
  const size_t solver_count = 1 + hedge_count_ + refusal_count;
  if (refusal_count >= kMaxRefusalCount || solvers_by_name_.size() >= solver_count) return;
  // A node with another version of the scheme may still have the run's fine solver.
  std::vector<std::string> names = rank_eligible_nodes(
      membership, get_copy_key(run_->get_id(), slice_index, BlobRole::kOutput), {});
  const pb::Problem& problem = run_->get_problem();
  const bool needs_runtime = problem.model().has_bundle() || awaits_model(membership, problem);
  std::erase_if(names, [&](const std::string& name) {
    const pb::Member& member = *membership.find(name);
    return full_names_.contains(name) || !has_cpu_class(member, problem) ||
           !has_slots_and_memory(member, problem) ||
           (needs_runtime && !runs_fine_solver(member, problem));
  });
  std::ranges::stable_partition(names, [&](const std::string& name) {
    return can_solve(membership, name, run_->get_problem());
  });
  for (const std::string& name : names) {
    if (solvers_by_name_.size() < solver_count) solvers_by_name_.emplace(name, SolverState::kIdle);
  }
}

void BlobRecomputation::call_solver(const std::string& name, const pb::CopyRequest& request,
                                    bool is_repair) {
  pb::Envelope message = make_envelope(run_->get_id());
  pb::CopyRequest& solve_request = *message.mutable_copy_request() = request;
  solve_request.set_may_replay(false);
  solve_request.set_accepts_progress(false);
  solve_request.set_must_solve(true);
  solve_request.set_is_awaited(!is_repair);
  solvers_by_name_.at(name) = SolverState::kCalled;
  const auto handle_reply = [this, name](const pb::Envelope* reply) {
    SolverState& state = solvers_by_name_[name] = SolverState::kIdle;
    if (reply)
      state = reply->copy_result().is_stored() ? SolverState::kHasBlob : SolverState::kRefused;
    if (reply && reply->copy_result().lacks_space()) {
      solvers_by_name_.erase(name);
      full_names_.insert(name);
    }
    advance_call_.request();
  };
  context_.messenger.call(name, std::move(message), guard_.wrap(handle_reply));
}

size_t BlobRecomputation::count_refusals() const {
  return std::ranges::count(std::views::values(solvers_by_name_), SolverState::kRefused);
}

}  // namespace parareal
