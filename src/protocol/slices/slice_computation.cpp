#include "protocol/slices/slice_computation.h"

#include <algorithm>

namespace parareal {
namespace {

// Of one task on one node.
constexpr int kMaxWorkerDeathCount = 2;
constexpr int kMaxLocalFailureCount = 6;

}  // namespace

SliceComputation::SliceComputation(const SliceServices& services, std::shared_ptr<Run> run,
                                   SliceLog& log, DeferredCall& advance_call)
    : services_(services),
      run_(std::move(run)),
      log_(log),
      advance_call_(advance_call),
      slice_index_(log.get_stored().slice_index()),
      machine_(create_slice_machine(run_->get_problem(), slice_index_)) {}

SliceComputation::~SliceComputation() {
  for (const auto& [key, task_id] : task_ids_) services_.scheduler.cancel(task_id);
}

void SliceComputation::begin_pass(bool may_start, bool is_repair) {
  may_start_ = may_start;
  if (std::exchange(is_repair_, is_repair) != is_repair) {
    for (const auto& [key, task_id] : task_ids_) services_.scheduler.set_repair(task_id, is_repair);
  }
  is_fetching_ = false;
  gang_size_ = 0;
  required_task_keys_.clear();
  const auto& inputs = log_.get_stored().inputs();
  for (; added_input_count_ < inputs.size(); ++added_input_count_) {
    for (const pb::Blob& blob : inputs[added_input_count_].blobs()) {
      producers_.try_emplace(blob.digest());
    }
    machine_->add_input(inputs[added_input_count_]);
  }
  machine_->advance(*this);
  for (const pb::Task& task : std::exchange(requested_tasks_, {})) require_task(task);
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
  if (task && task_ids_.contains(get_task_key(*task))) {
    require_task(*task);
    return false;
  }
  if (!may_start_) return false;
  is_fetching_ = true;
  if (!task) {
    return services_.exchange.fetch_from_slice(digest, run_->get_id(), slice_index_ - 1,
                                               run_->get_owner_name(slice_index_ - 1), is_repair_,
                                               advance_call_);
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
  std::erase_if(task_ids_, [&](const auto& entry) {
    if (required_task_keys_.contains(entry.first)) return false;
    services_.scheduler.cancel(entry.second);
    return true;
  });
}

void SliceComputation::add_source(const std::string& name) {
  std::erase(source_names_, name);
  source_names_.insert(source_names_.begin(), name);
}

void SliceComputation::describe_phase(pb::SliceActivity& activity) const {
  activity.set_phase(get_phase());
  activity.set_gang_size(gang_size_);
  if (activity.phase() != pb::SliceActivity::PHASE_QUEUED) return;
  for (const auto& [task_id, task] : services_.scheduler.get_tasks()) {
    if (task.state == ScheduledTask::State::kRunning) {
      activity.set_blocking_run_id(task.run->get_id());
    }
  }
}

pb::SliceActivity::Phase SliceComputation::get_phase() const {
  if (get_output().certificate && !has_tasks() && !is_fetching_)
    return pb::SliceActivity::PHASE_SAVING;
  if (gang_size_ > 0) return pb::SliceActivity::PHASE_SOLVING;
  pb::SliceActivity::Phase phase = is_fetching_ ? pb::SliceActivity::PHASE_FETCHING
                                                : pb::SliceActivity::PHASE_WAITING_FOR_PREDECESSOR;
  for (const auto& [key, task_id] : task_ids_) {
    const ScheduledTask& task = *services_.scheduler.find_task(task_id);
    if (task.is_waiting_for_slot()) {
      phase = std::max(phase, pb::SliceActivity::PHASE_QUEUED);
    } else if (task.is_chain()) {
      return pb::SliceActivity::PHASE_CORRECTING;
    } else {
      phase = pb::SliceActivity::PHASE_SOLVING;
    }
  }
  return phase;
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
  sweep_end_indexes_[get_task_key(task)] = sweep_end_index;
  return request_task(task);
}

void SliceComputation::require_task(const pb::Task& task) {
  std::string key = get_task_key(task);
  if (!required_task_keys_.insert(key).second) return;
  const bool is_in_gang = may_start_ && may_use_gang() && delegate_to_gang(task, key);
  if (task_ids_.contains(key)) return;
  bool is_runnable =
      may_start_ && services_.context.runtime.has_elapsed(task_failed_at_, kTickPeriod);
  for (const pb::Blob& input : task.inputs()) is_runnable &= require_blob(input.digest());
  if (!is_runnable || is_in_gang) return;

  services_.sweeps.announce_run(run_, slice_index_);
  ScheduledTask scheduled;
  scheduled.run = run_;
  scheduled.task = task;
  scheduled.is_repair = is_repair_;
  scheduled.is_stealable = !is_repair_;
  scheduled.sequential_work = log_.find_chain_work();
  // The destructor cancels the task.
  scheduled.handler = std::bind_front(&SliceComputation::handle_outcome, this, task);
  task_ids_[std::move(key)] = services_.scheduler.submit(std::move(scheduled));
}

// If the slice has stalled, its gang may be the cause.
bool SliceComputation::may_use_gang() const {
  const Membership& membership = services_.context.membership;
  const auto has_stalled = [&](const pb::Member* member) {
    const pb::DeclinedSlice* decline = find_declined_slice(*member, run_->get_id(), slice_index_);
    return decline && !decline->stall_cause().empty();
  };
  return !is_repair_ && !(run_->is_substitute(slice_index_) &&
                          std::ranges::any_of(membership.get_roster(), has_stalled));
}

bool SliceComputation::delegate_to_gang(const pb::Task& task, const std::string& key) {
  const auto sweep_end_index = sweep_end_indexes_.find(key);
  if (sweep_end_index == sweep_end_indexes_.end()) return false;
  pb::SweepRequest request;
  *request.mutable_task() = task;
  request.set_sweep_end_index(sweep_end_index->second);
  request.set_has_input(services_.blobs.contains(task.inputs(0).digest()));
  const SweepAnswer answer = services_.sweeps.request_task(run_, std::move(request), advance_call_);
  if (answer.gang_size == 0) return false;
  if (const auto task_id = task_ids_.find(key); task_id != task_ids_.end()) {
    const bool is_ahead =
        services_.scheduler.find_task(task_id->second)->state == ScheduledTask::State::kRunning;
    if (is_ahead && answer.gang_size == 1 && !answer.result) return false;
    services_.scheduler.cancel(task_ids_.extract(task_id).mapped());
  }
  gang_size_ = answer.gang_size;
  if (answer.result)
    handle_outcome(task, {.result = answer.result, .thief_name = {}, .message = {}});
  return true;
}

void SliceComputation::handle_outcome(const pb::Task& task, const TaskOutcome& outcome) {
  const std::string key = get_task_key(task);
  task_ids_.erase(key);
  advance_call_.request();
  if (outcome.result) {
    pb::TaskRecord record;
    *record.mutable_task() = task;
    *record.mutable_result() = *outcome.result;
    log_.add_result(record);
    if (!outcome.thief_name.empty()) add_source(outcome.thief_name);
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
