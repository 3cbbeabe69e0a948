#include "simulator/night.h"

#include <algorithm>
#include <cmath>
#include <numbers>
#include <numeric>
#include <utility>

#include "forecast/forecast.h"
#include "simulator/client_requests.h"
#include "simulator/lasting_faults.h"
#include "simulator/night_fleet.h"
#include "simulator/night_jobs.h"
#include "simulator/run_recorder.h"
#include "simulator/simulated_cluster.h"

namespace parareal::simulator {
namespace {

constexpr int kTimelineLength = 20;
// Runs are polled and the busy share is sampled this often per fine solve of one slice.
constexpr double kSamplesPerSolve = 2;
constexpr double kMaxSampleIntervalS = 120;
// The night fails if no run accepts a slice for this many fine solves plus heartbeat intervals.
constexpr double kStallTimeout = 100;
// In heartbeat intervals. The roster must have forgotten the compute nodes after it.
constexpr int kShrinkTimeout = 120;

ModelCosts make_model_costs(const NightOptions& options) {
  constexpr double kCyclesPerRun = 4;
  const auto compute_wave = [](double cycle_count) {
    return (1 - std::cos(2 * std::numbers::pi * cycle_count)) / 2;
  };
  return {[ratio = options.space_cost_ratio](double y, double x) {
            return std::lerp(1.0, ratio, 4 * y * (1 - y) * x * x);
          },
          [=, ratio = options.time_cost_ratio, slice_count = options.slice_count](int slice_index) {
            return std::lerp(1.0, ratio, compute_wave(kCyclesPerRun * slice_index / slice_count)) /
                   std::midpoint(1.0, ratio);
          },
          from_seconds(options.create_s)};
}

class Night {
 public:
  Night(const NightOptions& options, const std::vector<pb::Job>& jobs,
        const ReferenceSet& references)
      : options_(options),
        jobs_(jobs),
        size_scale_(options.state_size_mb * 1e6 / jobs[0].problem().state_size_bytes()),
        solve_s_(options.step_cost_us * 1e-6 * options.step_count / options.slice_count),
        cluster_(references, make_cluster_options()),
        loop_(cluster_.get_loop()),
        fleet_(cluster_, options, make_machine_properties()) {}

  Result<NightResult> run() {
    fleet_.form_cluster();
    inject_lasting_faults();
    start_time_ = loop_.get_time();
    if (options_.should_measure_traffic) {
      cluster_.get_network().set_observer([this](const NetworkMessage& message) {
        traffic_meter_.record_message(message, loop_.get_time());
      });
    }
    cluster_.set_task_observer([this](const TaskStart& start) { record_task_start(start); });
    result_.planned_s = get_makespan_s(plan_jobs(jobs_));
    if (options_.deadline_slack > 0) assign_deadlines();
    for (size_t index = 0; index < jobs_.size(); ++index) schedule_submission(index);
    fleet_.start_night(get_serial_work_s());
    wait_for_runs();
    if (!loop_.get_violation()) {
      summarize_runs();
      summarize_nodes();
      if (options_.should_shrink) check_shrink();
    }
    if (loop_.get_violation()) {
      return make_error(ErrorCode::kModelFailure, "at {:.0f} s: {}", get_elapsed_s(),
                        *loop_.get_violation());
    }
    return result_;
  }

 private:
  double get_elapsed_s() const { return to_seconds(loop_.get_time() - start_time_); }
  int64_t get_wall_time_ms() { return cluster_.get_nodes().front().get_wall_time_ms(); }

  double get_serial_work_s() const {
    double work_s = 0;
    for (const pb::Job& job : jobs_) {
      work_s += 1e-6 * job.step_cost_us() * options_.step_count *
                std::max(job.problem().slots_per_solve(), 1);
    }
    return work_s;
  }

  std::vector<RunForecast> plan_jobs(std::span<const pb::Job> jobs) {
    std::vector<ForecastInput> inputs;
    for (const pb::Job& job : jobs) {
      const double step_s = 1e-6 * job.step_cost_us();
      inputs.push_back({.job = job,
                        .sample = SolverSample{step_s, step_s},
                        .queue_position = kLastQueuePosition});
    }
    const int slot_count = std::max(fleet_.count_live_slots(), 1);
    return compute_forecast(inputs, slot_count, measure_costs(cluster_.get_nodes().front()));
  }

  // The daemon measures the round trip. Here it is the one that explains the simulated exchange.
  CostSnapshot measure_costs(const SimulatedNode& node) const {
    constexpr double kLocalExchangeMs = 0.5;
    constexpr double kRoundTripCountPerStep = 1.3;
    const double exchange_ms = options_.exchange_ms + 1.5 * options_.latency_ms;  // With jitter.
    CostSnapshot costs = node.get_cost_snapshot();
    costs.round_trip_s =
        1e-3 * std::max(exchange_ms - kLocalExchangeMs, 0.0) / kRoundTripCountPerStep;
    return costs;
  }

  // The runs of each quarter but the last are due when they and the earlier ones are planned to
  // end.
  void assign_deadlines() {
    constexpr size_t kGroupCount = 4;
    const size_t group_size = (jobs_.size() + kGroupCount - 1) / kGroupCount;
    for (size_t group_index = 0; group_index + 1 < kGroupCount; ++group_index) {
      const std::span jobs =
          std::span(jobs_).first(std::min((group_index + 1) * group_size, jobs_.size()));
      const double time_s = (1 + options_.deadline_slack) * get_makespan_s(plan_jobs(jobs));
      for (pb::Job& job : jobs) {
        if (job.deadline_at_ms() > 0) continue;
        job.set_deadline_at_ms(get_wall_time_ms() + std::llround(1e3 * time_s));
        job.set_sampled_step_s(1e-6 * job.step_cost_us());
      }
    }
  }

  void record_task_start(const TaskStart& start) {
    if (start.task.kind() != pb::TASK_KIND_FINE) return;
    int& node_index = node_indexes_.try_emplace(start.run_id, start.node_index).first->second;
    move_count_ += std::exchange(node_index, start.node_index) != start.node_index;
    result_.move_share = static_cast<double>(move_count_) / ++solve_count_;
  }

  ClusterOptions make_cluster_options() const {
    ClusterOptions options{.seed = options_.seed, .log_file = options_.log_file};
    options.heartbeat_interval = from_seconds(options_.heartbeat_interval_s);
    options.network.latency = from_seconds(options_.latency_ms * 1e-3);
    options.network.max_link_setup_delay = from_seconds(options_.link_setup_s);
    options.network.jitter = options.network.latency / 2;
    options.network.blob_byte_duration_s = size_scale_ * 8 / (options_.link_mbit_s * 1e6);
    return options;
  }

  MachineProperties make_machine_properties() const {
    return {.sync_duration = from_seconds(options_.sync_duration_ms * 1e-3),
            .blob_byte_cost_s =
                options_.state_cpu_cost_ms * 1e-3 / jobs_[0].problem().state_size_bytes(),
            .gang_costs = {from_seconds(options_.exchange_ms * 1e-3), options_.wait_share,
                           from_seconds(options_.link_ms * 1e-3), options_.coarse_factor}};
  }

  void schedule_submission(size_t index) {
    const pb::Job& job = jobs_[index];
    const double delay_s = std::cmp_equal(index, options_.run_count) ? options_.event_time_s : 0;
    cluster_.set_model_costs(job.name(), make_model_costs(options_));
    result_.runs.push_back({.name = job.name(), .submission_time_s = delay_s});
    if (job.deadline_at_ms() > 0)
      result_.runs.back().deadline_s = 1e-3 * (job.deadline_at_ms() - get_wall_time_ms());
    loop_.schedule(from_seconds(delay_s), [this, index, &job] {
      cluster_.retry_request(
          make_submit_request(job.name(), job),
          [this, index](const auto& response) { handle_status(index, response); });
    });
  }

  void handle_status(size_t index, const pb::ClientResponse& response) {
    const pb::RunStatus& status = response.run();
    NightRun& run = result_.runs[index];
    statuses_[index] = status;
    loop_.require(response.error_code() == 0 && status.state() != pb::RUN_STATE_FAILED,
                  "run {} failed: {}{}", run.name, response.error_message(),
                  status.failure().message());
    if (status.state() == pb::RUN_STATE_COMPLETE) {
      // No simulated clock is skewed, so wall times are comparable.
      run.duration_s = 1e-3 * (status.finished_at_ms() - status.submitted_at_ms());
      run.work_ratio = status.work_ratio();
      ++complete_count_;
      return;
    }
    loop_.schedule(from_seconds(sample_interval_s_), [this, index] {
      const pb::RunStatus& known = statuses_[index];
      cluster_.retry_request(make_get_request(known.run_id(), known.accepted_count()),
                             [this, index](const pb::ClientResponse& next) {
                               if (next.run().slices_size() > 0) progress_time_s_ = get_elapsed_s();
                               handle_status(index, next);
                             });
    });
  }

  void inject_lasting_faults() {
    break_random_links(cluster_, options_.broken_link_share);
    std::set<int> faulty_indexes;
    while (std::ssize(faulty_indexes) <
           std::lround(options_.faulty_node_share * options_.node_count)) {
      SimulatedNode& node = loop_.get_random().draw_element(cluster_.get_nodes());
      if (!faulty_indexes.insert(node.get_index()).second) continue;
      node.set_worker_defect(
          kWorkerDefects[(options_.seed + faulty_indexes.size()) % kWorkerDefects.size()]);
    }
  }

  void check_shrink() {
    fleet_.destroy_compute_nodes();
    loop_.run_for(kShrinkTimeout * cluster_.get_options().heartbeat_interval);
    const int64_t member_count = cluster_.get_nodes().front().get_statistics().member_count;
    loop_.require(member_count == options_.storage_node_count,
                  "member_count={} after the shrink; expected {}", member_count,
                  options_.storage_node_count);
    for (const pb::RunStatus& status : statuses_) {
      const pb::RunStatus run =
          cluster_.execute_request(cluster_.get_nodes().front(), make_get_request(status.run_id()))
              .run();
      loop_.require(run.state() == pb::RUN_STATE_COMPLETE && run.degraded_slice_count() == 0,
                    "run {} has state={} and degraded_slice_count={} after the shrink",
                    status.run_id(), static_cast<int>(run.state()), run.degraded_slice_count());
    }
  }

  void wait_for_runs() {
    const double timeout_s = kStallTimeout * (solve_s_ + options_.heartbeat_interval_s) +
                             options_.return_delay_s.value_or(0) + options_.join_period_s;
    while (complete_count_ < jobs_.size() && !loop_.get_violation()) {
      double work_s = 0;
      for (const SimulatedNode& node : cluster_.get_nodes()) {
        work_s += node.get_processor().get_completed_work_s();
      }
      work_samples_s_.push_back(work_s);
      record_disk_usage();
      if (options_.progress_file) print_progress();
      forecast_samples_s_.push_back(predict_makespan_s());
      loop_.run_for(from_seconds(sample_interval_s_));
      loop_.require(get_elapsed_s() - progress_time_s_ < timeout_s,
                    "liveness: no slice was accepted since {:.0f} s", progress_time_s_);
    }
  }

  void print_progress() const {
    int saved_count = 0;
    for (const pb::RunStatus& status : statuses_) saved_count += status.accepted_count();
    fmt::print(
        options_.progress_file,
        "at {:.0f} s: {} slices saved, {} live slots, {:.0f} s of work in {:.0f} s of capacity\n",
        get_elapsed_s(), saved_count, fleet_.count_live_slots(), work_samples_s_.back(),
        fleet_.integrate_capacity_s(get_elapsed_s()));
  }

  void record_disk_usage() {
    double total_bytes = 0;
    for (SimulatedNode& node : cluster_.get_nodes()) {
      double size_bytes = 0;
      for (const auto& [digest, blob] : node.get_disk().get_image().blobs)
        size_bytes += blob.size_bytes;
      total_bytes += size_bytes;
      if (node.get_config().role != pb::NODE_ROLE_COMPUTE) continue;
      result_.peak_compute_disk_mb =
          std::max(result_.peak_compute_disk_mb, 1e-6 * size_scale_ * size_bytes);
    }
    result_.peak_stored_state_count = std::max(
        result_.peak_stored_state_count,
        total_bytes / jobs_[0].problem().state_size_bytes() / jobs_.size() / options_.slice_count);
  }

  // NaN until every active run has timed a solve.
  double predict_makespan_s() {
    std::vector<ForecastInput> inputs;
    for (size_t index = 0; index < jobs_.size(); ++index) {
      const pb::RunStatus& status = statuses_[index];
      if (status.run_id().empty() || status.state() != pb::RUN_STATE_RUNNING) continue;
      inputs.push_back(
          {jobs_[index], status.run_id(), status.accepted_count(), status.work_ratio()});
    }
    const auto node = std::ranges::find_if(cluster_.get_nodes(), &SimulatedNode::is_running);
    if (inputs.empty() || node == cluster_.get_nodes().end()) return std::nan("");
    const std::vector<RunForecast> runs =
        compute_forecast(inputs, fleet_.count_live_slots(), measure_costs(*node));
    if (!std::ranges::all_of(runs, &RunForecast::is_measured)) return std::nan("");
    return get_elapsed_s() + get_makespan_s(runs);
  }

  void summarize_runs() {
    for (size_t index = 0; index < jobs_.size(); ++index) {
      const NightRun& run = result_.runs[index];
      result_.makespan_s = std::max(result_.makespan_s, run.submission_time_s + run.duration_s);
      result_.work_ratio += run.work_ratio / jobs_.size();
    }
    const double capacity_s = fleet_.integrate_capacity_s(result_.makespan_s);
    result_.live_floor_s = fleet_.compute_live_floor_s(get_serial_work_s());
    result_.replacement_count = fleet_.get_replacement_count();
    result_.utilization = result_.work_ratio * get_serial_work_s() / capacity_s;
    result_.busy_share = work_samples_s_.back() / capacity_s;
    const size_t stride = (work_samples_s_.size() + kTimelineLength - 1) / kTimelineLength;
    for (size_t index = stride; index < work_samples_s_.size(); index += stride) {
      result_.forecast_timeline_s.push_back(forecast_samples_s_[index - stride]);
      result_.busy_share_timeline.push_back(
          (work_samples_s_[index] - work_samples_s_[index - stride]) /
          (fleet_.integrate_capacity_s(index * sample_interval_s_) -
           fleet_.integrate_capacity_s((index - stride) * sample_interval_s_)));
    }
  }

  void summarize_nodes() {
    for (const SimulatedNode& node : cluster_.get_nodes()) {
      if (!node.is_running()) continue;
      const NodeStatistics statistics = node.get_statistics();
      for (const auto counter :
           {&NodeStatistics::stolen_task_total, &NodeStatistics::hedged_task_total,
            &NodeStatistics::preemption_total, &NodeStatistics::takeover_total,
            &NodeStatistics::repaired_copy_total, &NodeStatistics::gang_attempt_total,
            &NodeStatistics::gang_failure_total}) {
        result_.statistics.*counter += statistics.*counter;
      }
    }
    result_.network = cluster_.get_network().get_statistics();
    result_.traffic = traffic_meter_.summarize_traffic(get_elapsed_s());
    result_.warnings = loop_.get_warnings();
    result_.event_count = loop_.get_event_count();
  }

  const NightOptions& options_;
  std::vector<pb::Job> jobs_;
  double size_scale_;
  double solve_s_;
  double sample_interval_s_ = std::min(solve_s_ / kSamplesPerSolve, kMaxSampleIntervalS);
  SimulatedCluster cluster_;
  EventLoop& loop_;
  NightFleet fleet_;
  Instant start_time_{0};
  size_t complete_count_ = 0;
  std::map<std::string, int> node_indexes_;  // Of the latest fine solve, by run ID.
  int solve_count_ = 0;
  int move_count_ = 0;
  double progress_time_s_ = 0;
  std::vector<pb::RunStatus> statuses_{jobs_.size()};
  std::vector<double> work_samples_s_;
  std::vector<double> forecast_samples_s_;
  TrafficMeter traffic_meter_{options_.node_count};
  NightResult result_;
};

}  // namespace

Result<NightResult> run_night(const NightOptions& options) {
  const Result<std::vector<pb::Job>> jobs = make_night_jobs(options);
  RETURN_IF_ERROR(jobs);
  std::vector<pb::Problem> problems;
  for (const pb::Job& job : *jobs) problems.push_back(job.problem());
  ReferenceSet references;
  RETURN_IF_ERROR(
      add_recorded_runs(references, problems, options.cache_directory, options.thread_count));
  return Night(options, *jobs, references).run();
}

}  // namespace parareal::simulator
