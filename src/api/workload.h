// The cluster's active runs and capacity, from which finish times are predicted.
#pragma once

#include <chrono>
#include <functional>
#include <map>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "api/node_client.h"
#include "api/solver_sampler.h"
#include "forecast/demand.h"
#include "protocol/core/precedence.h"

namespace parareal::api {

// Of the live, active nodes.
struct Capacity {
  int solve_slot_count = 0;
  int storage_node_count = 0;
  int compute_node_count = 0;
  int64_t free_disk_bytes = 0;  // Of the storage nodes.
};

struct WorkloadForecast {
  std::map<std::string, int64_t> finish_times_ms;  // Unix time, by the ID of a timed run.
  CostSnapshot costs;
  size_t active_run_count = 0;
  std::vector<RunForecast> additional_runs;
  Capacity capacity;
  // Of all runs that are too far back in the queue for the cache, by their precedence.
  std::map<Precedence, int64_t> queue_finish_times_ms{};

  std::optional<int64_t> find_finish_time_ms(const pb::RunStatus& run) const;
};

// A run's finish time depends on all other runs, and listing those costs one quorum read each.
// This cache lets many status requests share one listing.
class Workload {
 public:
  Workload(Backend& backend, Scheduler schedule);

  // Lists runs. Updates the cache and samples the untimed runs before `callback` gets the answer.
  void list_runs(const pb::ClientRequest::ListRuns& options, Callback<pb::ClientResponse> callback);
  void list_active_runs(Callback<pb::ClientResponse> callback);
  // Lists the active runs unless the cache is recent. Calls `callback` within a second in any case.
  void refresh_cache(const std::function<void()>& callback,
                     std::chrono::seconds max_age = std::chrono::seconds(10));
  // The same, but waits longer if claim_deadline could not make up for the previous listing's age.
  void refresh_cache_for_claim(const std::function<void()>& callback, std::chrono::seconds max_age);
  // Counts a run that is about to be submitted or changed, until a later listing has it.
  void add_pending_run(ForecastInput input);
  // Announces to the other nodes that the deadline of `input` is about to be accepted, and adds the
  // runs that they have announced as pending ones. Within 2 s, `callback` gets whether there
  // were any.
  void claim_deadline(const ForecastInput& input, const std::function<void(bool)>& callback);
  // Reads the pending runs, unless they are many. Drops those that have ended or are held, and
  // adopts the precedence of those whose change is decided. Calls `callback` within a second.
  void refresh_pending_runs(const std::function<void()>& callback);
  // `run` has its job, or is in the cache already.
  void record_run(const pb::RunStatus& run);

  // Empty unless the run is in the cache.
  std::string get_run_name(const std::string& run_id) const;

  // Samples the solvers of each cached run that has not timed a solve, once. Calls `callback`
  // within a few seconds in any case.
  void sample_untimed_runs(const std::function<void()>& callback);
  // Requests the shared sample of a run without a timing. Calls `callback` within a few seconds.
  void sample_new_run(const ForecastInput& input, const std::function<void()>& callback);
  SolverSampler& get_sampler() { return sampler_; }

  const Capacity& get_capacity() const { return capacity_; }
  // As of the latest listing.
  const pb::ClusterStatus& get_cluster() const { return cluster_; }
  // Fails with kUnavailable if the cache lacks a run of `list` because its job could not be read.
  Result<void> check_cached_jobs(const pb::ClientResponse& list) const;
  size_t get_active_run_count() const { return active_runs_.size(); }
  // The cached runs in the order of their IDs, then the rest of the queue and the pending runs, and
  // last `additional_jobs`.
  std::vector<ForecastInput> list_inputs(std::span<const ForecastInput> additional_jobs) const;
  std::vector<RunForecast> predict_runs(std::span<const ForecastInput> inputs) const;
  // `solve_slot_count` replaces that of the live nodes.
  WorkloadForecast predict_finish_times(std::span<const ForecastInput> additional_jobs = {},
                                        std::optional<int> solve_slot_count = {}) const;
  // As predict_finish_times, but reuses a recent forecast that was slow to compute.
  const WorkloadForecast& get_recent_forecast();
  Demand estimate_demand(std::span<const ForecastInput> additional_jobs = {},
                         std::optional<int64_t> deadline_ms = {}) const;

 private:
  struct ActiveRun {
    ForecastInput input;
    bool has_requested_sample = false;
    bool is_stalled = false;
  };
  struct PendingRun {
    ForecastInput input;
    std::chrono::steady_clock::time_point listable_at;  // A later listing has the run.
  };

  // Stands for each omitted group of the queue by copies of a cached run of a similar size.
  std::vector<ForecastInput> list_queue_inputs() const;
  void load_run_list(const pb::ClientRequest::ListRuns& options,
                     Callback<pb::ClientResponse> callback);
  void sample_run(const ForecastInput& input, const std::function<void()>& callback);
  // Removes the finish time of each queued run that follows a stalled, untimed or uncached one.
  void erase_unknown_finish_times(std::map<std::string, int64_t>& finish_times_ms) const;
  // `is_latest` is false if the answer to a later listing has arrived first.
  void record_run_list(const pb::ClientResponse& list, bool is_latest,
                       const std::function<void()>& callback);
  void record_capacity(const pb::ClusterStatus& cluster);
  // Returns a function that calls `callback`, once; it is also called after `timeout`.
  std::function<void()> add_timeout(std::chrono::seconds timeout,
                                    std::function<void()> callback) const;

  Backend& backend_;
  Scheduler schedule_;
  SolverSampler sampler_{backend_};
  std::map<std::string, ActiveRun> active_runs_;
  std::map<std::string, PendingRun> pending_runs_;
  std::set<std::string> unread_run_ids_;  // Listed runs that belong in `active_runs_`.
  pb::QueueStatus queue_;
  pb::ClusterStatus cluster_;
  WorkloadForecast recent_forecast_;
  std::chrono::steady_clock::time_point forecast_expiry_time_;
  Capacity capacity_;
  std::optional<std::chrono::steady_clock::time_point> last_listing_time_;
  std::chrono::steady_clock::time_point recorded_listing_time_;  // The latest start among answers.
};

}  // namespace parareal::api
