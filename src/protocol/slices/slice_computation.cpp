#include "protocol/slices/slice_computation.h"

#include <algorithm>
#include <ranges>

namespace parareal {
namespace {

// Of one task on one node.
constexpr int kMaxWorkerDeathCount = 2;
constexpr int kMaxLocalFailureCount = 6;

}  // namespace

SliceComputation::SliceComputation(const SliceServices& services, std::shared_ptr<Run> run,
                                   SliceLog& log, PredecessorLink& predecessor_link,
                                   DeferredCall& advance_call)
    : services_(services),
      run_(std::move(run)),
      log_(log),
      predecessor_link_(predecessor_link),
      advance_call_(advance_call),
      slice_index_(log.get_stored().slice_index()),
      machine_(create_slice_machine(run_->get_problem(), slice_index_)) {}

void SliceComputation::begin_pass(bool may_start, bool is_repair) {
  may_start_ = may_start;
  is_repair_ = is_repair;
  is_fetching_ = false;
  required_task_keys_.clear();
  const auto& inputs = log_.get_stored().inputs();
  for (; added_input_count_ < inputs.size(); ++added_input_count_) {
    for (const pb::Blob& blob : inputs[added_input_count_].blobs()) {
      producers_.try_emplace(blob.digest());
    }
    machine_->add_input(inputs[added_input_count_]);
  }
  const auto& states = log_.get_stored().segment_states();
  for (; added_segment_state_count_ < states.size(); ++added_segment_state_count_) {
    const pb::SliceMessage& state = states[added_segment_state_count_];
    for (const pb::Blob& blob : state.blobs()) producers_.try_emplace(blob.digest());
    machine_->add_segment_state(state);
  }
  requested_tasks_.clear();
  machine_->advance(*this);
}

void SliceComputation::require_pending_tasks() {
  for (const pb::Task& task : requested_tasks_) require_task(task);
}

bool SliceComputation::require_blob(const Digest& digest) {
  if (services_.blobs.contains(digest)) {
    services_.blobs.touch(digest);
    regenerated_digests_.erase(digest);
    return true;
  }
  const auto producer = producers_.find(digest);
  if (producer == producers_.end()) return false;
  const std::optional<pb::Task>& task = producer->second;
  const auto execution = task ? executions_.find(get_task_key(*task)) : executions_.end();
  if (execution != executions_.end() && execution->second.has_plain_task()) {
    require_task(*task);
    return false;
  }
  if (!may_start_) return false;
  is_fetching_ = true;
  if (!task) {
    predecessor_link_.fetch_blob(digest, is_repair_);
    return false;
  }
  if (services_.exchange.fetch(digest, source_names_, advance_call_) == FetchState::kExhausted) {
    regenerated_digests_.insert(digest);
  }
  if (regenerated_digests_.contains(digest)) require_task(*task);
  return false;
}

void SliceComputation::prefetch_blobs() {
  const auto& inputs = log_.get_stored().inputs();
  for (int index = get_output().consumed_input_count; index < inputs.size(); ++index) {
    for (const pb::Blob& blob : inputs[index].blobs()) require_blob(blob.digest());
  }
  for (const pb::Blob& blob : get_live_blobs()) require_blob(blob.digest());
}

void SliceComputation::end_pass() {
  std::erase_if(executions_,
                [&](const auto& entry) { return !required_task_keys_.contains(entry.first); });
}

void SliceComputation::add_source(const std::string& name) {
  std::erase(source_names_, name);
  source_names_.insert(source_names_.begin(), name);
}

bool SliceComputation::has_tasks() const {
  return std::ranges::any_of(std::views::values(executions_), &TaskExecution::has_plain_task);
}

bool SliceComputation::has_advancing_gang() const {
  return std::ranges::any_of(executions_, [&](const auto& entry) {
    return entry.second.is_advancing() && !log_.find_result(entry.first);
  });
}

bool SliceComputation::lacks_space_for_output() const {
  return std::ranges::any_of(std::views::values(executions_),
                             &TaskExecution::lacks_space_for_output);
}

// A chain task is shown before a solve, and either before a task that is queued.
void SliceComputation::describe_phase(pb::SliceActivity& activity) const {
  using Activity = pb::SliceActivity;
  Activity shown;
  if (is_fetching_) shown.set_phase(Activity::PHASE_FETCHING);
  for (const auto& [key, execution] : executions_) {
    Activity other;
    execution.describe_phase(other);
    if (other.phase() == Activity::PHASE_CORRECTING ||
        (other.phase() > shown.phase() && shown.phase() != Activity::PHASE_CORRECTING)) {
      shown = std::move(other);
    }
  }
  if (get_output().certificate && shown.phase() == Activity::PHASE_WAITING_FOR_PREDECESSOR)
    shown.set_phase(Activity::PHASE_SAVING);
  activity.clear_phase();
  activity.MergeFrom(shown);
}

pb::SliceActivity::Phase SliceComputation::get_phase() const {
  pb::SliceActivity activity;
  describe_phase(activity);
  return activity.phase();
}

const pb::TaskResult* SliceComputation::request_task(const pb::Task& task) {
  const pb::TaskResult* result = log_.find_result(get_task_key(task));
  if (!result) {
    requested_tasks_.push_back(task);
    return nullptr;
  }
  for (const pb::Blob& output : result->outputs()) producers_.try_emplace(output.digest(), task);
  return result;
}

const pb::TaskResult* SliceComputation::request_sweep_task(const pb::Task& task,
                                                           int sweep_end_index) {
  sequences_[get_task_key(task)] = {std::nullopt, sweep_end_index};
  return request_task(task);
}

const pb::TaskResult* SliceComputation::request_segment_task(const pb::Task& task, int begin_index,
                                                             int end_index) {
  sequences_[get_task_key(task)] = {begin_index, end_index};
  return request_task(task);
}

void SliceComputation::require_task(const pb::Task& task) {
  const std::string key = get_task_key(task);
  if (!required_task_keys_.insert(key).second) return;
  auto entry = executions_.find(key);
  if (entry == executions_.end()) {
    TaskRequest request{run_, task, std::bind_front(&SliceComputation::handle_outcome, this, task)};
    entry =
        executions_.try_emplace(key, services_.executor, std::move(request), advance_call_).first;
  }
  TaskConditions conditions{
      .may_start = may_start_,
      .may_run_here = services_.context.runtime.has_elapsed(task_failed_at_, kTickPeriod),
      .is_repair = is_repair_ && !has_hedge_won_repair_,
      .sequential_work = log_.find_chain_work(),
      .earlier_solve_count = log_.count_fine_solves()};
  if (const auto sequence = sequences_.find(key); sequence != sequences_.end())
    conditions.sequence = sequence->second;
  if (!entry->second.has_plain_task()) {
    for (const pb::Blob& input : task.inputs())
      conditions.may_run_here &= require_blob(input.digest());
  }
  entry->second.advance(conditions);
}

void SliceComputation::handle_outcome(const pb::Task& task, const TaskOutcome& outcome) {
  const std::string key = get_task_key(task);
  advance_call_.request();
  if (outcome.result) {
    pb::TaskRecord record;
    *record.mutable_task() = task;
    *record.mutable_result() = *outcome.result;
    log_.add_result(record);
    if (!outcome.thief_name.empty()) add_source(outcome.thief_name);
    // The thief may have refused an output just before it computed that.
    for (const pb::Blob& output : outcome.result->outputs())
      services_.exchange.forget_refusals(output.digest());
    // In an active run, a hung task causes a model fault instead, which moves the slice.
    has_hedge_won_repair_ = is_repair_ && !outcome.thief_name.empty() &&
                            services_.context.catalog.has_ended(run_->get_id());
    return;
  }
  // An input that was found corrupt explains the failure, and is regenerated without delay.
  const auto is_present = [&](const pb::Blob& input) {
    return services_.blobs.contains(input.digest());
  };
  if (!std::ranges::all_of(task.inputs(), is_present)) return;
  task_failed_at_ = services_.context.runtime.get_time();
  services_.context.messenger.start_timer(kTickPeriod, advance_call_.make_requester());
  const int max_count =
      outcome.failure == TaskFailure::kWorkerDied ? kMaxWorkerDeathCount : kMaxLocalFailureCount;
  if (++failure_counts_[{key, outcome.failure}] % max_count == 0) repeated_failure_ = outcome;
}

}  // namespace parareal
