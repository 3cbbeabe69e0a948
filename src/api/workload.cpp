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

}  // namespace

Workload::Workload(Backend& backend, Scheduler schedule)
    : backend_(backend), schedule_(std::move(schedule)) {}

void Workload::list_runs(const pb::ClientRequest::ListRuns& options,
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
  pb::ClientRequest::ListRuns options;
  options.set_omit_ended_runs(true);
  list_runs(options, std::move(callback));
}

void Workload::refresh_cache(const std::function<void()>& callback) {
  if (last_listing_time_ && std::chrono::steady_clock::now() - *last_listing_time_ < kMaxCacheAge) {
    return callback();
  }
  list_active_runs([finish = add_timeout(kRefreshTimeout, callback)](
                       const Result<pb::ClientResponse>&) { finish(); });
}

void Workload::record_run(const pb::RunStatus& run) {
  if (run.is_unavailable()) return;
  if (!is_active(run) || run.is_queued()) {
    active_runs_.erase(run.run_id());
    return;
  }
  if (!run.has_job() && !active_runs_.contains(run.run_id())) return;
  ActiveRun& active_run = active_runs_[run.run_id()];
  if (run.has_job()) active_run.input.job = run.job();
  active_run.input.run_id = run.run_id();
  active_run.input.accepted_count = run.accepted_count();
  active_run.input.work_ratio = run.work_ratio();
}

void Workload::sample_untimed_run(const pb::RunStatus& run, const std::function<void()>& callback) {
  record_run(run);
  const auto entry = active_runs_.find(run.run_id());
  if (entry == active_runs_.end() || entry->second.has_requested_sample ||
      estimate_fine_solve_s(entry->second.input, backend_.get_cost_snapshot()) > 0) {
    return callback();
  }
  entry->second.has_requested_sample = true;
  sampler_.sample_jobs(
      {run.job()}, [this, run_id = run.run_id(), finish = add_timeout(kSampleTimeout, callback)](
                       const SolverSampler::Samples& samples) {
        const auto sampled_run = active_runs_.find(run_id);
        if (samples[0] && sampled_run != active_runs_.end())
          sampled_run->second.input.sample = *samples[0];
        finish();
      });
}

WorkloadForecast Workload::predict_finish_times(
    std::span<const ForecastInput> additional_jobs) const {
  const int64_t now_ms = get_unix_time_ms();
  WorkloadForecast result{{},
                          backend_.get_cost_snapshot(),
                          active_runs_.size(),
                          {},
                          solve_slot_count_,
                          free_disk_bytes_};
  std::vector<ForecastInput> inputs;
  inputs.reserve(active_runs_.size() + additional_jobs.size());
  for (const auto& [run_id, run] : active_runs_) inputs.push_back(run.input);
  inputs.insert(inputs.end(), additional_jobs.begin(), additional_jobs.end());
  const std::vector<RunForecast> forecasts =
      compute_forecast(inputs, solve_slot_count_, result.costs);

  auto forecast = forecasts.begin();
  for (const auto& [run_id, run] : active_runs_) {
    // Without a known capacity and solve time, a prediction would be arbitrary.
    if (solve_slot_count_ > 0 && forecast->is_measured) {
      result.finish_times_ms[run_id] = add_seconds(now_ms, forecast->remaining_s);
    }
    ++forecast;
  }
  result.additional_runs.assign(forecast, forecasts.end());
  return result;
}

void Workload::record_run_list(const pb::ClientResponse& list,
                               const std::function<void()>& callback) {
  std::set<std::string_view> listed_ids;
  std::vector<std::string> ids_without_job;
  for (const pb::RunStatus& run : list.runs()) {
    listed_ids.insert(run.run_id());
    record_run(run);
    if (is_active(run) && !run.is_queued() && !active_runs_.contains(run.run_id())) {
      ids_without_job.push_back(run.run_id());
    }
  }
  std::erase_if(active_runs_, [&](const auto& entry) { return !listed_ids.contains(entry.first); });

  const auto pending_count = std::make_shared<size_t>(ids_without_job.size() + 1);
  const auto count_answer = [pending_count, callback] {
    if (--*pending_count == 0) callback();
  };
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
  solve_slot_count_ = 0;
  free_disk_bytes_ = 0;
  for (const pb::MemberStatus& member : cluster.members()) {
    if (!member.is_alive() || member.mode() != pb::NODE_MODE_ACTIVE) continue;
    solve_slot_count_ += member.solve_slot_count();
    free_disk_bytes_ += member.free_disk_bytes();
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
