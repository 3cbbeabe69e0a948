#include "api/workload.h"

#include <algorithm>
#include <memory>
#include <set>
#include <utility>

#include "api/status_json.h"
#include "forecast/run_model.h"

namespace parareal::api {
namespace {

constexpr std::chrono::seconds kMaxCacheAge{10};
constexpr std::chrono::seconds kRefreshTimeout{1};
constexpr std::chrono::seconds kSampleTimeout{3};
// The cache has the started runs, and this many from the head of the queue.
constexpr int kCachedQueuedCount = 64;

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
      backend_, request, [this, callback = std::move(callback)](Result<pb::ClientResponse> answer) {
        if (!answer) return callback(std::move(answer));
        const auto list = std::make_shared<pb::ClientResponse>(*std::move(answer));
        record_run_list(*list, add_timeout(kRefreshTimeout, [callback, list] { callback(*list); }));
      });
}

void Workload::list_active_runs(Callback<pb::ClientResponse> callback) {
  list_runs(make_active_run_options(), std::move(callback));
}

void Workload::refresh_cache(const std::function<void()>& callback) {
  if (last_listing_time_ && std::chrono::steady_clock::now() - *last_listing_time_ < kMaxCacheAge) {
    return callback();
  }
  load_run_list(make_active_run_options(), [finish = add_timeout(kRefreshTimeout, callback)](
                                               const Result<pb::ClientResponse>&) { finish(); });
}

void Workload::record_run(const pb::RunStatus& run) {
  if (run.is_unavailable()) return;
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
  active_run.input.job.set_priority(run.priority());
  active_run.input.job.set_deadline_at_ms(run.deadline_at_ms());
  active_run.input.job.set_is_deadline_infeasible(run.is_deadline_infeasible());
  active_run.is_stalled = !run.stall_cause().empty();
  active_run.input.run_id = run.run_id();
  active_run.input.accepted_count = run.accepted_count();
  active_run.input.work_ratio = run.work_ratio();
  active_run.input.recomputing_slice_count = run.recomputing_slice_count();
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
  const auto record_sample = [this, run_id = input.run_id,
                              callback](const SolverSampler::Samples& samples) {
    const auto entry = active_runs_.find(run_id);
    if (samples[0] && entry != active_runs_.end()) entry->second.input.sample = *samples[0];
    callback();
  };
  // Only a low-priority run stays untimed for long enough to justify a transfer of its inputs.
  std::vector<pb::Blob> blobs;
  if (input.job.priority() == pb::PRIORITY_LOW && !input.job.awaits_predecessor()) {
    for (const pb::ModelInput& model_input : input.job.problem().model().inputs())
      blobs.push_back(model_input.blob());
  }
  const auto count_blob = make_barrier(blobs.size() + 1, [this, job = input.job, record_sample] {
    sampler_.sample_jobs({job}, record_sample);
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

std::vector<ForecastInput> Workload::list_inputs(
    std::span<const ForecastInput> additional_jobs) const {
  std::vector<ForecastInput> inputs;
  inputs.reserve(active_runs_.size() + additional_jobs.size());
  for (const auto& [run_id, run] : active_runs_) inputs.push_back(run.input);
  inputs.insert(inputs.end(), additional_jobs.begin(), additional_jobs.end());
  return inputs;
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
  const std::vector<RunForecast> forecasts = compute_forecast(
      list_inputs(additional_jobs), slot_count, result.costs, capacity_.storage_node_count);

  auto forecast = forecasts.begin();
  for (const auto& [run_id, run] : active_runs_) {
    // Without a known capacity and solve time, a prediction would be arbitrary.
    if (slot_count > 0 && forecast->is_measured) {
      result.finish_times_ms[run_id] = add_seconds(now_ms, forecast->remaining_s);
    }
    ++forecast;
  }
  erase_unknown_finish_times(result.finish_times_ms);
  result.additional_runs.assign(forecast, forecasts.end());
  return result;
}

void Workload::erase_unknown_finish_times(std::map<std::string, int64_t>& finish_times_ms) const {
  const auto has_unknown_start = [&](const auto& entry) {
    const pb::Job& job = active_runs_.at(entry.first).input.job;
    const auto predecessor = active_runs_.find(job.predecessor_run_id());
    return job.awaits_predecessor() && predecessor != active_runs_.end() &&
           (predecessor->second.is_stalled || !finish_times_ms.contains(predecessor->first));
  };
  while (std::erase_if(finish_times_ms, has_unknown_start) > 0) {
  }
}

void Workload::record_run_list(const pb::ClientResponse& list,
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
    }
  }
  std::erase_if(active_runs_, [&](const auto& entry) { return !listed_ids.contains(entry.first); });

  const auto count_answer = make_barrier(ids_without_job.size() + 1, callback);
  for (const std::string& run_id : ids_without_job) {
    pb::ClientRequest request;
    request.mutable_get_run()->set_run_id(run_id);
    request.mutable_get_run()->set_include_job(true);
    send_node_request(backend_, request, [this, count_answer](Result<pb::ClientResponse> answer) {
      if (answer) record_run(answer->run());
      count_answer();
    });
  }
  get_cluster_status(backend_, [this, count_answer](Result<pb::ClusterStatus> cluster) {
    if (cluster) record_capacity(*cluster);
    count_answer();
  });
}

void Workload::record_capacity(const pb::ClusterStatus& cluster) {
  capacity_ = {};
  for (const pb::MemberStatus& member : cluster.members()) {
    if (!member.is_alive() || member.mode() != pb::NODE_MODE_ACTIVE) continue;
    capacity_.solve_slot_count += member.solve_slot_count();
    if (member.role() == pb::NODE_ROLE_COMPUTE) {
      ++capacity_.compute_node_count;
      continue;
    }
    ++capacity_.storage_node_count;
    capacity_.storage_slot_count += member.solve_slot_count();
    capacity_.max_storage_node_slot_count =
        std::max(capacity_.max_storage_node_slot_count, member.solve_slot_count());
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
