#include "protocol/gangs/run_leader.h"

#include <algorithm>
#include <cmath>

#include "protocol/core/failure.h"
#include "scheme/selection/model_id.h"

namespace parareal {
namespace {

// Longer than the takeover of a slice whose owner has died.
constexpr Intervals kSweepLifetime{2.5 * kFailureTimeout.count};
// A gang without a task keeps its slots for this long, plus half of a task's time.
constexpr Intervals kIdleTimeout{1};
constexpr int kMaxFailureCount = 3;
constexpr int kMaxFallbackCount = 6;
// The gang works ahead of the slices' owners by this time, within the limits that follow.
constexpr Intervals kLookaheadTime{2};
constexpr int64_t kMaxLookaheadCount = 64;
constexpr int64_t kMaxLookaheadBytes = int64_t{512} << 20;
// Fine solves stay within this many lookaheads of the saved slices.
constexpr int kSaveLagFactor = 4;

}  // namespace

RunLeader::RunLeader(LeaderServices& services, std::shared_ptr<Run> run, int slice_index)
    : services_(services),
      context_(services.context),
      run_(std::move(run)),
      advance_call_(context_.runtime, [this] { advance(); }),
      recruiter_(context_, services.demands, services.loads, *run_, advance_call_),
      gang_(context_, *run_, queue_, recruiter_, services.last_attempt_id) {
  const pb::RunDemand* known = services.demands.find(run_->get_id());
  if (known) {
    meter_ = UsageMeter(*known, context_.runtime.get_time());
    if (known->has_failure()) *demand_.mutable_failure() = known->failure();
    demand_.set_fallback_count(known->fallback_count());
    demand_.set_unsplit_end_index(known->unsplit_end_index());
  }
  demand_.set_run_id(run_->get_id());
  demand_.set_leader_name(context_.runtime.get_name());
  demand_.set_epoch(known ? known->epoch() + 1 : 0);
  demand_.set_claim_slice_index(slice_index);
  demand_.set_priority(run_->get_job()->priority());
  demand_.set_owner_hash(compute_short_hash(run_->get_job()->owner()));
  progress_.head_index = slice_index;
  publish_demand();
}

bool RunLeader::is_current() const {
  const pb::RunDemand* known = services_.demands.find(run_->get_id());
  return known && known->leader_name() == demand_.leader_name() &&
         known->epoch() == demand_.epoch() &&
         known->claim_slice_index() == demand_.claim_slice_index() &&
         known->sequence() == demand_.sequence() && !context_.catalog.has_ended(run_->get_id());
}

void RunLeader::dissolve_gang() {
  gang_.end_attempt();
  gang_.end_gang();
  recruiter_.resize(0, {});
}

void RunLeader::handle_request(const pb::Envelope& message) {
  run_->merge_progress(message.progress());
  const pb::SweepRequest& request = message.sweep_request();
  const pb::Task& task = request.task();
  const int slice_index = task.slice_index();
  const int slice_count = run_->get_problem().slice_count();
  if (run_->is_duplicate() || slice_index < 0 || slice_index >= slice_count ||
      task.inputs_size() != 1 ||
      (task.kind() != pb::TASK_KIND_FINE && task.kind() != pb::TASK_KIND_COARSE)) {
    return;
  }
  const Instant now = context_.runtime.get_time();
  const std::string& name = message.sender().name();
  requests_[{task.SerializeAsString(), name}] = {request, name, now, std::nullopt};
  advance_call_.request();

  const int end_index = std::clamp(request.sweep_end_index(), slice_index + 1, slice_count);
  progress_.head_index = std::max(progress_.head_index, slice_index);
  if (task.kind() == pb::TASK_KIND_FINE) {
    progress_.fine_end_index = end_index;
    // A sequence of fine solves discards whatever a coarse sweep had started beyond it.
    if (end_index > progress_.head_index) progress_.head_index = slice_index;
  }
  if (slice_index < demand_.unsplit_end_index() ||
      unsplit_tasks_.contains({task.kind(), slice_index}))
    return;
  latest_task_ = task;
  if (queue_.add_request(task, end_index, now)) gang_.end_attempt();
}

bool RunLeader::handle_member_report(const pb::Envelope& message) {
  run_->merge_progress(message.progress());
  return recruiter_.handle_report(message.member_report());
}

void RunLeader::handle_result(const pb::TaskResult& result, const GangTiming& timing) {
  gang_.record_task(result, timing);
  meter_.record_gang_task(result.work() / run_->get_steps_per_slice(), timing,
                          context_.runtime.get_time());
  const pb::Task& task = queue_.add_result(result, context_.runtime.get_time()).task();
  failure_count_ = 0;
  demand_.clear_fallback_count();
  advance_call_.request();
  if (task.kind() == pb::TASK_KIND_COARSE) {
    double& ratio = progress_.coarse_solve_ratio;
    ratio = std::lerp(ratio, result.work() / run_->get_steps_per_slice(), ratio > 0 ? 0.25 : 1);
  }
  // In a new cluster, short slices can outrun the gossip, and the next owner would take over.
  if (!context_.runtime.has_elapsed(claimed_at_, kCallTimeout)) {
    services_.demands.send_demand(run_->get_id(), run_->get_owner_name(task.slice_index() + 1));
  }
  // The owner will ask for the output, but possibly only after its predecessor's transfer.
  if (const pb::Member* owner =
          context_.membership.find(run_->get_owner_name(task.slice_index()))) {
    for (const pb::Blob& output : result.outputs()) {
      services_.exchange.send_blob(owner->process().address(), output.digest());
    }
  }
}

void RunLeader::handle_failure(const GangFailure& failure) {
  context_.runtime.write_log(LogLevel::kWarning, "gang failed: run_id={}: {}", run_->get_id(),
                             failure.message);
  ++context_.statistics.gang_failure_total;
  if (failure.cause == GangFailure::Cause::kLeader) {
    context_.health.record_worker_death(run_->get_id(), get_model_id(run_->get_problem()),
                                        run_->get_progress().saved_count() > 0, failure.message);
  }
  advance_call_.request();
  const pb::Task* current_task = queue_.get_current_task();
  const std::optional<pb::Task> task = current_task ? std::optional(*current_task) : std::nullopt;
  if (failure.cause == GangFailure::Cause::kSlowMember) gang_.reject_member(failure.member_index);
  gang_.end_attempt(failure.cause == GangFailure::Cause::kMember ? failure.member_index : -1);
  if (!task) return;
  if (failure.cause == GangFailure::Cause::kSplitMismatch) {
    *demand_.mutable_failure() =
        make_failure("split_changes_result",
                     fmt::format("slice_index={} gave different results on two layouts of tiles; "
                                 "fix the model's advance_tile, or set max_gang_size = 1",
                                 task->slice_index()));
    published_at_ = kDistantPast;
  } else if (failure.cause == GangFailure::Cause::kSolve || ++failure_count_ >= kMaxFailureCount) {
    unsplit_tasks_.emplace(task->kind(), task->slice_index());
    queue_.remove_sweeps([&](const auto& sweep) { return is_same_task(sweep.task, *task); });
    if (failure.cause != GangFailure::Cause::kSolve) record_fallback(task->slice_index());
  }
}

// If the job itself kills collectors or members, each attempt gives more nodes a model fault and
// cancels the owner's solve. The attempts therefore back off exponentially, across leaders.
void RunLeader::record_fallback(int slice_index) {
  const int count = std::clamp(demand_.fallback_count(), 0, kMaxFallbackCount);
  if (count > 0) demand_.set_unsplit_end_index(slice_index + (1 << count) - 1);
  demand_.set_fallback_count(count + 1);
  published_at_ = kDistantPast;
}

void RunLeader::advance() {
  if (!is_current()) return;
  if (demand_.has_failure() || run_->is_duplicate()) {
    dissolve_gang();
    if (demand_.has_failure()) publish_demand();
    if (!context_.runtime.restart_if_elapsed(failure_reported_at_, kRetryPeriod)) return;
    pb::RecordReport report;
    *report.mutable_failure() =
        demand_.has_failure() ? demand_.failure() : make_duplicate_run_failure();
    return run_->report(report, [](bool) {});
  }
  run_->poll_progress(kRetryPeriod);
  if (gang_.is_task_hung()) {
    gang_.reject_members();
    handle_failure({.message = "a task took far longer than the others"});
  }
  maintain_sweeps();
  const SweepQueue::Limits limits = get_limits();
  if (queue_.get_current_task() || queue_.has_unfinished_request() ||
      queue_.has_next_task(limits)) {
    busy_at_ = context_.runtime.get_time();
  }
  publish_demand();
  const double share = services_.demands.get_share(run_->get_id()).gang_slot_count;
  const bool has_job = run_->fetch_job({}, advance_call_);
  gang_.advance(has_job ? std::min<double>(share, demand_.max_gang_size()) : 0, limits);
  meter_.set_slot_counts(gang_.get_attempt_id() ? gang_.get_size() : 0,
                         services_.demands.get_share(run_->get_id()).task_slot_count,
                         context_.runtime.get_time());
  answer_requests();
}

void RunLeader::maintain_sweeps() {
  const Runtime& runtime = context_.runtime;
  BlobTable& blobs = services_.blobs;
  std::erase_if(requests_, [&](const auto& entry) {
    return runtime.has_elapsed(entry.second.received_at, kCallTimeout);
  });
  const auto is_stored = [&](const pb::Blob& blob) { return blobs.contains(blob.digest()); };
  const auto is_obsolete = [&](const SweepQueue::Sweep& sweep) {
    return runtime.has_elapsed(sweep.used_at, kSweepLifetime) ||
           !std::ranges::all_of(sweep.results, [&](const pb::TaskRecord& record) {
             return std::ranges::all_of(record.result().outputs(), is_stored);
           });
  };
  if (queue_.remove_sweeps(is_obsolete)) gang_.end_attempt();
  for (const SweepQueue::Sweep& sweep : queue_.get_sweeps()) {
    blobs.touch(sweep.task.inputs(0).digest());
    for (const pb::TaskRecord& record : sweep.results) {
      for (const pb::Blob& output : record.result().outputs()) blobs.touch(output.digest());
    }
  }
  for (const auto& [key, entry] : requests_) {
    const pb::Task& task = entry.request.task();
    if (entry.request.has_input() && queue_.contains(task) && !queue_.find_result(task)) {
      services_.exchange.fetch_and_time(task.inputs(0), entry.requester_name, advance_call_);
    }
  }
}

void RunLeader::answer_requests() {
  for (auto entry = requests_.begin(); entry != requests_.end();) {
    Request& request = entry->second;
    const pb::Task& task = request.request.task();
    const pb::TaskResult* result = queue_.find_result(task);
    const int gang_size = queue_.contains(task) ? gang_.get_size() : 0;
    if (std::exchange(request.answered_gang_size, gang_size) != gang_size || result) {
      pb::Envelope message = run_->make_envelope(task.slice_index());
      pb::SweepReply& reply = *message.mutable_sweep_reply();
      *reply.mutable_task() = task;
      reply.set_gang_size(gang_size);
      if (result) *reply.mutable_result() = *result;
      context_.messenger.send(request.requester_name, std::move(message));
    }
    entry = result ? requests_.erase(entry) : std::next(entry);
  }
}

SweepQueue::Limits RunLeader::get_limits() const {
  const Duration task_time = gang_.get_task_time();
  const int64_t timed_count =
      task_time > Duration(0) ? context_.runtime.get_duration(kLookaheadTime) / task_time : 0;
  const int64_t stored_count =
      kMaxLookaheadBytes / std::max<int64_t>(run_->get_problem().state_size_bytes(), 1);
  const int lookahead_count =
      2 + static_cast<int>(std::min({timed_count, stored_count, kMaxLookaheadCount}));
  return {lookahead_count, run_->get_progress().saved_count() + kSaveLagFactor * lookahead_count,
          [this](const Digest& digest) { return services_.blobs.contains(digest); }};
}

void RunLeader::publish_demand() {
  const Runtime& runtime = context_.runtime;
  const bool is_busy = !runtime.has_elapsed(busy_at_ + gang_.get_task_time() / 2, kIdleTimeout);
  progress_.saved_count = run_->get_progress().saved_count();
  pb::RunDemand demand = demand_;
  estimate_remaining_work(run_->get_problem(), progress_, demand);
  if (is_busy && demand.gang_work() == 0) demand.set_gang_work(1);
  demand.set_fine_solve_us(run_->estimate_fine_solve_us());
  if (queue_.get_current_task()) latest_task_ = *queue_.get_current_task();
  demand.set_max_gang_size(is_busy ? gang_.get_max_size(latest_task_) : 0);
  const std::vector<uint32_t> hashes = recruiter_.get_node_hashes();
  const bool has_changed = demand.max_gang_size() != demand_.max_gang_size() ||
                           (demand.fine_solve_us() > 0) != (demand_.fine_solve_us() > 0) ||
                           !std::ranges::equal(hashes, demand_.member_node_hashes());
  if (!has_changed &&
      !runtime.has_elapsed(published_at_, services_.demands.get_publication_period()))
    return;

  // Other gangs should make room at once for a gang that starts, and for an urgent one that grows.
  const bool is_urgent =
      published_at_ == kDistantPast ||
      (demand.max_gang_size() > demand_.max_gang_size() &&
       (demand.priority() == pb::PRIORITY_URGENT || gang_.get_task_time() == Duration(0)));
  demand.mutable_member_node_hashes()->Assign(hashes.begin(), hashes.end());
  meter_.write_demand(demand);
  demand.set_sequence(demand_.sequence() + 1);
  demand_ = std::move(demand);
  published_at_ = runtime.get_time();
  services_.demands.merge(demand_, is_urgent);
}

}  // namespace parareal
