#include "api/workload.h"

#include <algorithm>
#include <cmath>
#include <memory>
#include <set>
#include <utility>

#include "api/status_json.h"
#include "forecast/run_model.h"
#include "protocol/queue/index_entry.h"

namespace parareal::api {
namespace {

// A listing that starts this much later has a pending run, unless its submission has failed.
constexpr std::chrono::seconds kSubmissionTime{1};
constexpr std::chrono::seconds kNewRunSampleTimeout{10};
constexpr std::chrono::seconds kRefreshTimeout{1};
constexpr std::chrono::seconds kClaimTimeout{3};
// The claims cover the deadlines that were accepted since a listing of at most this age.
constexpr std::chrono::seconds kMaxClaimedAge{8};
// A listing awaits a node that has just stopped until that is late.
constexpr std::chrono::seconds kOutdatedCacheTimeout{4};
// A listing of many runs is slow, so it starts in the background before a request has to await it.
constexpr std::chrono::seconds kEarlyRefreshAge{6};
constexpr std::chrono::seconds kSampleTimeout{3};
// The cache has the started runs, and this many from the head of the queue.
constexpr int kCachedQueuedCount = 64;
constexpr size_t kMaxQueueGroupCount = 64;
constexpr size_t kMaxRefreshedPendingCount = 32;
// A forecast of more runs is reused for this many times as long as it took.
constexpr size_t kMaxFreshForecastRunCount = 64;
constexpr int kForecastReuseFactor = 20;

// Returns a function whose call number `call_count` calls `callback`.
std::function<void()> make_barrier(size_t call_count, std::function<void()> callback) {
  return [pending_count = std::make_shared<size_t>(call_count), callback = std::move(callback)] {
    if (--*pending_count == 0) callback();
  };
}

pb::ClientRequest::ListRuns make_active_run_options() {
  pb::ClientRequest::ListRuns options;
  options.set_omit_ended_runs(true);
  options.set_max_queued_count(kCachedQueuedCount);
  options.set_is_approximate(true);
  return options;
}

bool lists_all_active_runs(const pb::ClientRequest::ListRuns& options) {
  return !options.has_filter() && options.max_count() == 0 && options.cursor().empty() &&
         !options.is_brief();
}

bool is_cacheable(const pb::RunStatus& run) {
  return is_active(run) && !run.control().is_held() &&
         (!run.awaits_start() ||
          (run.queue_position() > 0 && run.queue_position() <= kCachedQueuedCount));
}

// An undecided change may still be refused, so the more urgent of the two precedences counts.
void apply_pending_change(const ForecastInput& pending, ForecastInput& cached) {
  const auto get_order = [](const pb::Job& job) {
    return std::pair(get_rank(job), job.deadline_at_ms());
  };
  if (pending.control_version > cached.control_version &&
      get_order(pending.job) < get_order(cached.job)) {
    set_precedence(get_precedence(pending.job), cached.job);
  }
}

// Bounds the forecast's time. Each merged group has the earliest deadline of its parts.
std::vector<pb::QueueStatus::OmittedGroup> merge_queue_groups(const pb::QueueStatus& queue) {
  std::vector groups(queue.omitted_groups().begin(), queue.omitted_groups().end());
  std::ranges::sort(groups, {}, [](const auto& group) {
    return std::pair(get_rank(group), group.deadline_at_ms());
  });
  const size_t stride = groups.size() / kMaxQueueGroupCount + 1;
  std::vector<pb::QueueStatus::OmittedGroup> merged;
  for (size_t index = 0; const pb::QueueStatus::OmittedGroup& group : groups) {
    if (index++ % stride == 0 || get_rank(group) != get_rank(merged.back())) {
      merged.push_back(group);
      continue;
    }
    merged.back().set_run_count(merged.back().run_count() + group.run_count());
    merged.back().set_blocked_count(merged.back().blocked_count() + group.blocked_count());
    merged.back().set_nominal_work(merged.back().nominal_work() + group.nominal_work());
  }
  return merged;
}

}  // namespace

Workload::Workload(Backend& backend, Scheduler schedule)
    : backend_(backend), schedule_(std::move(schedule)) {}

void Workload::list_runs(const pb::ClientRequest::ListRuns& options,
                         Callback<pb::ClientResponse> callback) {
  if (!lists_all_active_runs(options)) {
    pb::ClientRequest request;
    *request.mutable_list_runs() = options;
    const auto send_request = [this, request, callback] {
      send_node_request(backend_, request, callback);
    };
    return options.is_brief() ? send_request() : refresh_cache(send_request);
  }
  load_run_list(options, [this, callback = std::move(callback)](Result<pb::ClientResponse> list) {
    if (!list) return callback(std::move(list));
    sample_untimed_runs([callback, list = std::move(list)] { callback(list); });
  });
}

void Workload::load_run_list(const pb::ClientRequest::ListRuns& options,
                             Callback<pb::ClientResponse> callback) {
  last_listing_time_ = std::chrono::steady_clock::now();
  pb::ClientRequest request;
  *request.mutable_list_runs() = options;
  send_node_request(
      backend_, request,
      [this, start_time = *last_listing_time_, has_groups = options.has_max_queued_count(),
       callback = std::move(callback)](Result<pb::ClientResponse> answer) {
        if (!answer) return callback(std::move(answer));
        std::erase_if(pending_runs_,
                      [&](const auto& entry) { return entry.second.listable_at < start_time; });
        const auto list = std::make_shared<pb::ClientResponse>(*std::move(answer));
        const bool is_latest = start_time >= recorded_listing_time_;
        if (is_latest) recorded_listing_time_ = start_time;
        if (is_latest && (has_groups || list->queue().queued_count() <= kCachedQueuedCount))
          queue_ = list->queue();
        record_run_list(*list, is_latest,
                        add_timeout(kRefreshTimeout, [callback, list] { callback(*list); }));
      });
}

void Workload::list_active_runs(Callback<pb::ClientResponse> callback) {
  list_runs(make_active_run_options(), std::move(callback));
}

void Workload::refresh_cache(const std::function<void()>& callback, std::chrono::seconds max_age) {
  if (last_listing_time_ && std::chrono::steady_clock::now() - *last_listing_time_ < max_age) {
    const bool is_due = active_runs_.size() > kMaxFreshForecastRunCount &&
                        std::chrono::steady_clock::now() - *last_listing_time_ >= kEarlyRefreshAge;
    callback();
    if (is_due) load_run_list(make_active_run_options(), [](const auto&) {});
    return;
  }
  load_run_list(make_active_run_options(), [finish = add_timeout(kRefreshTimeout, callback)](
                                               const Result<pb::ClientResponse>&) { finish(); });
}

void Workload::refresh_cache_for_claim(const std::function<void()>& callback,
                                       std::chrono::seconds max_age) {
  if (std::chrono::steady_clock::now() - recorded_listing_time_ <= kMaxClaimedAge)
    return refresh_cache(callback, max_age);
  load_run_list(make_active_run_options(), [finish = add_timeout(kOutdatedCacheTimeout, callback)](
                                               const Result<pb::ClientResponse>&) { finish(); });
}

void Workload::add_pending_run(ForecastInput input) {
  const std::string run_id = input.run_id;
  pending_runs_[run_id] = {std::move(input), std::chrono::steady_clock::now() + kSubmissionTime};
}

void Workload::claim_deadline(const ForecastInput& input,
                              const std::function<void(bool)>& callback) {
  pb::ClientRequest request;
  pb::ClientRequest::ClaimDeadline& claim = *request.mutable_claim_deadline();
  pb::RunStatus& run = *claim.mutable_run();
  run.set_run_id(input.run_id);
  run.set_accepted_count(input.accepted_count);
  run.set_work_ratio(input.work_ratio);
  run.mutable_control()->set_version(input.control_version);
  pb::Job& job = *run.mutable_job() = input.job;
  // These can be large, and no forecast reads them.
  job.clear_input_parts();
  job.clear_input_report();
  job.clear_state_description();
  job.clear_model_description();
  if (input.sample) job.set_sampled_step_s(input.sample->fine_step_s);
  const auto listing_age = std::chrono::steady_clock::now() - recorded_listing_time_;
  claim.set_max_age_ms(
      std::chrono::ceil<std::chrono::milliseconds>(listing_age + kSubmissionTime).count());
  for (const auto& [run_id, pending_run] : pending_runs_) claim.add_known_run_ids(run_id);
  const auto has_other_runs = std::make_shared<bool>(false);
  const auto finish = add_timeout(kClaimTimeout, [=] { callback(*has_other_runs); });
  backend_.send_request(request, [this, has_other_runs, finish](const pb::ClientResponse& answer) {
    for (const pb::RunStatus& other : answer.runs()) {
      add_pending_run({.job = other.job(),
                       .run_id = other.run_id(),
                       .accepted_count = other.accepted_count(),
                       .work_ratio = other.work_ratio(),
                       .queue_position = kLastQueuePosition,
                       .control_version = other.control().version()});
    }
    *has_other_runs = !answer.runs().empty();
    finish();
  });
}

void Workload::refresh_pending_runs(const std::function<void()>& callback) {
  if (pending_runs_.empty() || pending_runs_.size() > kMaxRefreshedPendingCount) return callback();
  std::vector<std::string> run_ids;
  run_ids.reserve(pending_runs_.size());
  for (const auto& [run_id, pending_run] : pending_runs_) run_ids.push_back(run_id);
  const auto count_answer = make_barrier(run_ids.size(), add_timeout(kRefreshTimeout, callback));
  for (const std::string& run_id : run_ids) {
    pb::ClientRequest request;
    request.mutable_get_run()->set_run_id(run_id);
    backend_.send_request(request, [this, run_id, count_answer](const pb::ClientResponse& answer) {
      const pb::RunStatus& run = answer.run();
      if (answer.is_run_deleted() ||
          (answer.has_run() && (!is_active(run) || run.control().is_held()))) {
        pending_runs_.erase(run_id);
        active_runs_.erase(run_id);
      } else if (const auto entry = pending_runs_.find(run_id);
                 answer.has_run() && entry != pending_runs_.end() &&
                 run.control().version() >= entry->second.input.control_version) {
        set_precedence(get_precedence(run), entry->second.input.job);
        record_run(run);
      }
      count_answer();
    });
  }
}

void Workload::sample_new_run(const ForecastInput& input, const std::function<void()>& callback) {
  if (estimate_fine_solve_s(input, backend_.get_cost_snapshot()) > 0) return callback();
  sampler_.share_sample(input.job, add_timeout(kNewRunSampleTimeout, callback));
}

void Workload::record_run(const pb::RunStatus& run) {
  if (run.is_unavailable()) return;
  if (run.has_job() || !is_cacheable(run)) unread_run_ids_.erase(run.run_id());
  if (!is_active(run) || run.control().is_held()) pending_runs_.erase(run.run_id());
  if (const auto entry = pending_runs_.find(run.run_id()); entry != pending_runs_.end()) {
    entry->second.listable_at =
        std::min(entry->second.listable_at, std::chrono::steady_clock::now());
  }
  if (!is_cacheable(run)) {
    active_runs_.erase(run.run_id());
    return;
  }
  if (!active_runs_.contains(run.run_id())) {
    if (!run.has_job()) return;
    // The predecessor may have been submitted to another node since the last listing.
    if (run.is_queued() && !active_runs_.contains(run.predecessor_run_id()))
      last_listing_time_.reset();
  }
  ActiveRun& active_run = active_runs_[run.run_id()];
  if (run.has_job()) active_run.input.job = run.job();
  set_precedence(get_precedence(run), active_run.input.job);
  if (run.control().sampled_step_s() > 0)
    active_run.input.job.set_sampled_step_s(run.control().sampled_step_s());
  if (run.has_job() && !active_run.input.sample)
    active_run.input.sample = sampler_.find_shared_sample(run.job());
  active_run.is_stalled = !run.stall_cause().empty();
  active_run.input.run_id = run.run_id();
  active_run.input.control_version = run.control().version();
  active_run.input.blocked_share = run.is_blocked() ? 1 : 0;
  active_run.input.queue_position = run.awaits_start() ? run.queue_position() : 0;
  active_run.input.accepted_count = run.accepted_count();
  active_run.input.work_ratio = run.work_ratio();
  active_run.input.recomputing_slice_count = run.recomputing_slice_count();
}

Result<void> Workload::check_cached_jobs(const pb::ClientResponse& list) const {
  for (const pb::RunStatus& run : list.runs()) {
    if (run.is_blocked() || !unread_run_ids_.contains(run.run_id())) continue;
    return make_error(
        ErrorCode::kUnavailable,
        "the record holders of run_id={} have not supplied its job within {} s; retry",
        run.run_id(), kRefreshTimeout.count());
  }
  return {};
}

std::string Workload::get_run_name(const std::string& run_id) const {
  const auto entry = active_runs_.find(run_id);
  return entry == active_runs_.end() ? "" : entry->second.input.job.name();
}

void Workload::sample_untimed_runs(const std::function<void()>& callback) {
  const CostSnapshot costs = backend_.get_cost_snapshot();
  std::vector<ForecastInput> inputs;
  for (auto& [run_id, run] : active_runs_) {
    if (estimate_fine_solve_s(run.input, costs) == 0 &&
        !std::exchange(run.has_requested_sample, true))
      inputs.push_back(run.input);
  }
  if (inputs.empty()) return callback();
  const auto count_sample = make_barrier(inputs.size(), add_timeout(kSampleTimeout, callback));
  for (const ForecastInput& input : inputs) sample_run(input, count_sample);
}

void Workload::sample_run(const ForecastInput& input, const std::function<void()>& callback) {
  const auto record_sample = [this, run_id = input.run_id, callback] {
    if (const auto entry = active_runs_.find(run_id); entry != active_runs_.end())
      entry->second.input.sample = sampler_.find_shared_sample(entry->second.input.job);
    callback();
  };
  // Only a low-priority run stays untimed for long enough to justify a transfer of its inputs.
  std::vector<pb::Blob> blobs;
  if (input.job.priority() == pb::PRIORITY_LOW && !input.job.awaits_predecessor()) {
    for (const pb::ModelInput& model_input : input.job.problem().model().inputs())
      blobs.push_back(model_input.blob());
  }
  const auto count_blob = make_barrier(blobs.size() + 1, [this, job = input.job, record_sample] {
    sampler_.share_sample(job, record_sample);
  });
  for (const pb::Blob& blob : blobs) {
    pb::ClientRequest request;
    request.mutable_fetch_blob()->set_run_id(input.run_id);
    request.mutable_fetch_blob()->set_digest(blob.digest());
    send_node_request(backend_, request,
                      [count_blob](const Result<pb::ClientResponse>&) { count_blob(); });
  }
  count_blob();
}

std::vector<ForecastInput> Workload::list_queue_inputs() const {
  if (queue_.omitted_groups().empty() || active_runs_.empty()) return {};
  const CostSnapshot costs = backend_.get_cost_snapshot();
  std::vector<ForecastInput> inputs;
  for (const pb::QueueStatus::OmittedGroup& group : merge_queue_groups(queue_)) {
    const double work = std::max(group.nominal_work(), 1e-9);
    const auto get_distance = [&](const auto& entry) {
      const ForecastInput& run = entry.second.input;
      // The nominal work of a run with a deadline is sampled, and that of others is a guess.
      return std::tuple(
          estimate_fine_solve_s(run, costs) == 0,
          (run.job.deadline_at_ms() > 0) != (group.deadline_at_ms() > 0),
          std::abs(std::log(compute_nominal_work(run.job) * group.run_count() / work)));
    };
    const ForecastInput& similar =
        std::ranges::min_element(active_runs_, {}, get_distance)->second.input;
    ForecastInput& input = inputs.emplace_back(ForecastInput{similar.job});
    set_precedence(get_precedence(group), input.job);
    input.job.clear_awaits_predecessor();
    input.queue_position = kLastQueuePosition;
    input.blocked_share = static_cast<double>(group.blocked_count()) / group.run_count();
    input.copy_count = work / std::max(compute_nominal_work(similar.job), 1e-9);
    const pb::Problem& problem = similar.job.problem();
    const double step_s =
        estimate_fine_solve_s(similar, costs) * problem.slice_count() / problem.step_count();
    if (step_s > 0) input.sample = {step_s, step_s};
  }
  return inputs;
}

std::optional<int64_t> WorkloadForecast::find_finish_time_ms(const pb::RunStatus& run) const {
  if (const auto entry = finish_times_ms.find(run.run_id()); entry != finish_times_ms.end())
    return entry->second;
  // The group that covers a deadline has the latest one that is not after it.
  const Precedence precedence = get_precedence(run);
  if (!run.awaits_start() || run.is_queued() || run.control().is_held()) return std::nullopt;
  std::optional<int64_t> time_ms;
  for (const auto& [group, group_time_ms] : queue_finish_times_ms) {
    if (group.get_rank() == precedence.get_rank() &&
        group.deadline_at_ms <= precedence.deadline_at_ms)
      time_ms = group_time_ms;
  }
  return time_ms;
}

std::vector<ForecastInput> Workload::list_inputs(
    std::span<const ForecastInput> additional_jobs) const {
  std::vector<ForecastInput> inputs;
  inputs.reserve(active_runs_.size() + additional_jobs.size());
  for (const auto& [run_id, run] : active_runs_) {
    inputs.push_back(run.input);
    if (const auto entry = pending_runs_.find(run_id); entry != pending_runs_.end())
      apply_pending_change(entry->second.input, inputs.back());
  }
  std::ranges::move(list_queue_inputs(), std::back_inserter(inputs));
  for (const auto& [run_id, run] : pending_runs_) {
    if (!active_runs_.contains(run_id)) inputs.push_back(run.input);
  }
  inputs.insert(inputs.end(), additional_jobs.begin(), additional_jobs.end());
  return inputs;
}

std::vector<RunForecast> Workload::predict_runs(std::span<const ForecastInput> inputs) const {
  return compute_forecast(inputs, capacity_.solve_slot_count, backend_.get_cost_snapshot(),
                          capacity_.storage_node_count);
}

Demand Workload::estimate_demand(std::span<const ForecastInput> additional_jobs,
                                 std::optional<int64_t> deadline_ms) const {
  std::optional<double> timeout_s;
  if (deadline_ms) timeout_s = 1e-3 * static_cast<double>(*deadline_ms - get_unix_time_ms());
  return parareal::estimate_demand(list_inputs(additional_jobs), backend_.get_cost_snapshot(),
                                   capacity_.storage_node_count, timeout_s);
}

WorkloadForecast Workload::predict_finish_times(std::span<const ForecastInput> additional_jobs,
                                                std::optional<int> solve_slot_count) const {
  const int64_t now_ms = get_unix_time_ms();
  WorkloadForecast result{{}, backend_.get_cost_snapshot(), active_runs_.size(), {}, capacity_};
  const int slot_count = solve_slot_count.value_or(capacity_.solve_slot_count);
  result.capacity.solve_slot_count = slot_count;
  const std::vector<ForecastInput> inputs = list_inputs(additional_jobs);
  const std::vector<RunForecast> forecasts =
      compute_forecast(inputs, slot_count, result.costs, capacity_.storage_node_count);

  auto forecast = forecasts.begin();
  for (const auto& [run_id, run] : active_runs_) {
    // Without a known capacity and solve time, a prediction would be arbitrary.
    if (slot_count > 0 && forecast->is_measured) {
      result.finish_times_ms[run_id] = add_seconds(now_ms, forecast->remaining_s);
    }
    ++forecast;
  }
  for (size_t index = active_runs_.size(); index + additional_jobs.size() < inputs.size();
       ++index) {
    if (slot_count == 0 || !forecasts[index].is_measured) continue;
    const int64_t time_ms = add_seconds(now_ms, forecasts[index].remaining_s);
    if (inputs[index].run_id.empty()) {
      result.queue_finish_times_ms[get_precedence(inputs[index].job)] = time_ms;
    } else {
      result.finish_times_ms[inputs[index].run_id] = time_ms;
    }
  }
  erase_unknown_finish_times(result.finish_times_ms);
  result.additional_runs.assign(forecasts.end() - std::ssize(additional_jobs), forecasts.end());
  return result;
}

const WorkloadForecast& Workload::get_recent_forecast() {
  const auto start_time = std::chrono::steady_clock::now();
  if (active_runs_.size() <= kMaxFreshForecastRunCount || start_time >= forecast_expiry_time_) {
    recent_forecast_ = predict_finish_times();
    forecast_expiry_time_ =
        start_time + kForecastReuseFactor * (std::chrono::steady_clock::now() - start_time);
  }
  return recent_forecast_;
}

void Workload::erase_unknown_finish_times(std::map<std::string, int64_t>& finish_times_ms) const {
  const auto has_unknown_start = [&](const auto& entry) {
    const auto run = active_runs_.find(entry.first);
    const pb::Job& job =
        run != active_runs_.end() ? run->second.input.job : pending_runs_.at(entry.first).input.job;
    const auto predecessor = active_runs_.find(job.predecessor_run_id());
    return job.awaits_predecessor() &&
           (predecessor == active_runs_.end() || predecessor->second.is_stalled ||
            !finish_times_ms.contains(predecessor->first));
  };
  while (std::erase_if(finish_times_ms, has_unknown_start) > 0) {
  }
}

void Workload::record_run_list(const pb::ClientResponse& list, bool is_latest,
                               const std::function<void()>& callback) {
  std::set<std::string_view> listed_ids;
  std::vector<std::string> ids_without_job;
  for (const pb::RunStatus& run : list.runs()) {
    listed_ids.insert(run.run_id());
    record_run(run);
    const auto entry = active_runs_.find(run.run_id());
    // The job of a queued run is replaced when it starts.
    if (is_cacheable(run) && (entry == active_runs_.end() ||
                              entry->second.input.job.awaits_predecessor() != run.is_queued())) {
      ids_without_job.push_back(run.run_id());
      if (entry == active_runs_.end()) unread_run_ids_.insert(run.run_id());
    }
  }
  if (is_latest) {
    std::erase_if(active_runs_,
                  [&](const auto& entry) { return !listed_ids.contains(entry.first); });
    std::erase_if(unread_run_ids_, [&](const auto& id) { return !listed_ids.contains(id); });
  }

  const auto count_answer = make_barrier(ids_without_job.size() + 1, callback);
  for (const std::string& run_id : ids_without_job) {
    pb::ClientRequest request;
    request.mutable_get_run()->set_run_id(run_id);
    request.mutable_get_run()->set_include_job(true);
    const auto record_answer = [this, run_id, count_answer](Result<pb::ClientResponse> answer) {
      if (answer) {
        record_run(answer->run());
      } else if (answer.error().code == ErrorCode::kNotFound) {
        unread_run_ids_.erase(run_id);
      }
      count_answer();
    };
    send_node_request(backend_, request, record_answer);
  }
  get_cluster_status(backend_, [this, count_answer](Result<pb::ClusterStatus> cluster) {
    if (cluster) record_capacity(*cluster);
    count_answer();
  });
}

void Workload::record_capacity(const pb::ClusterStatus& cluster) {
  cluster_ = cluster;
  capacity_ = {};
  for (const pb::MemberStatus& member : cluster.members()) {
    if (!member.is_alive() || member.mode() != pb::NODE_MODE_ACTIVE) continue;
    capacity_.solve_slot_count += member.solve_slot_count();
    if (member.role() == pb::NODE_ROLE_COMPUTE) {
      ++capacity_.compute_node_count;
      continue;
    }
    ++capacity_.storage_node_count;
    capacity_.free_disk_bytes += member.free_disk_bytes();
  }
}

std::function<void()> Workload::add_timeout(std::chrono::seconds timeout,
                                            std::function<void()> callback) const {
  auto call_once = [pending = std::make_shared<std::function<void()>>(std::move(callback))] {
    if (*pending) std::exchange(*pending, nullptr)();
  };
  schedule_(timeout, call_once);
  return call_once;
}

}  // namespace parareal::api
