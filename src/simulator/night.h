// The standard night on the production Node, in simulated time.
#pragma once

#include <array>
#include <cstdio>
#include <optional>
#include <string>
#include <vector>

#include "common/result.h"
#include "protocol/node.h"
#include "simulator/simulated_network.h"
#include "simulator/traffic_meter.h"

namespace parareal::simulator {

struct NightOptions {
  int node_count = 512;
  int run_count = 40;
  int owner_count = 4;  // The runs take them in turn.
  // DN, AN, DNW or ANW for every run; empty for the standard mix of 12, 14, 6 and 8 in 40.
  std::string case_name;
  // Draws each run's physics, time step and tolerance as the mixed night of benchmarks/night does.
  bool is_mixed = false;
  std::string schedule = "throughput";
  std::vector<std::string> scheme_options;  // Each is KEY=VALUE of a job's [scheme] table.
  std::vector<std::string> model_options;   // Likewise of its [model] table.
  std::array<int64_t, 3> grid{32, 32, 8};
  int64_t step_count = 200000;
  int slice_count = 512;
  double tolerance = 1e-3;
  bool is_splitting_disabled = false;
  std::vector<int> slots_per_solve{1};  // The runs take them in turn.
  double cost_spread = 1;               // The runs' step costs are log-uniform over this ratio.
  // If positive, each run has a deadline that leaves this share of slack, see assign_deadlines.
  double deadline_slack = 0;
  int first_model_seed = 1;
  double step_cost_us = 540000;

  // The ratio of the fastest node's speed to the slowest's. The mean is 1.
  double speed_spread = 1;
  std::vector<int> slot_counts{1};  // The nodes take them in turn.
  // If positive, only so many of the nodes are storage nodes, and only the others leave.
  int storage_node_count = 0;
  std::optional<int> storage_slot_count;
  // If positive, the compute nodes join at random times up to this long after the submissions.
  double join_period_s = 0;
  // The share of the nodes that are replaced, at random times before the floor of the whole fleet.
  double replaced_share = 0;
  double notice_share = 0.5;  // Of those. They get SIGTERM `notice_s` before they vanish.
  double notice_s = 30;
  double replacement_delay_s = 0;
  // The shares of the nodes that die or freeze for good at `event_time_s`.
  double killed_share = 0;
  double paused_share = 0;
  std::optional<double> return_delay_s;  // Until new nodes replace the killed ones.
  // Destroys all compute nodes after the last run, and checks that nothing is lost.
  bool should_shrink = false;
  // The shares of the links, and of the nodes' workers, that have a defect all night.
  double broken_link_share = 0;
  double faulty_node_share = 0;
  // If not empty, one more AN run with this schedule is submitted at `event_time_s`.
  std::string added_schedule;
  pb::Priority added_priority = pb::PRIORITY_URGENT;
  double event_time_s = 7200;

  double heartbeat_interval_s = 60;
  // Transfers and their processor time are those of a state of this size.
  double state_size_mb = 16;
  double link_mbit_s = 1000;
  double latency_ms = 0.2;
  double link_setup_s = 0;  // As NetworkConditions::max_link_setup_delay.
  double sync_duration_ms = 40;
  // For each state that is sent, received or written by a task.
  double state_cpu_cost_ms = 15;
  // See GangCosts. The defaults fit gangs of one-core machines (journal/gang-driver.md).
  double exchange_ms = 3;
  double wait_share = 0.06;
  double link_ms = 23;
  double coarse_factor = 3;
  // Of every model: its costliest column and slice over the cheapest, at equal total work.
  double space_cost_ratio = 1;
  double time_cost_ratio = 1;
  double create_s = 0;

  uint64_t seed = 0;
  std::string cache_directory = "build/night-recordings";
  int thread_count = 1;
  std::FILE* log_file = nullptr;
  std::FILE* progress_file = nullptr;
  bool should_measure_traffic = false;
};

struct NightRun {
  std::string name;
  double submission_time_s = 0;
  double duration_s = 0;
  double work_ratio = 0;
  double deadline_s = 0;  // 0 for none.
};

struct NightResult {
  std::vector<NightRun> runs;
  double makespan_s = 0;
  double live_floor_s = 0;  // The time in which the live slots could do the runs' serial work.
  int replacement_count = 0;
  double move_share = 0;  // Of the fine solves, those on another node than the run's previous one.
  double planned_s = 0;   // The makespan that `plan` predicts, from exact samples.
  double work_ratio = 0;  // The mean over the runs.
  // The certified work, and all work that was done, as shares of the live capacity.
  double utilization = 0;
  double busy_share = 0;
  // For each of about 20 equal intervals: its busy share, and the makespan that src/forecast
  // predicts at its start.
  std::vector<double> busy_share_timeline;
  std::vector<double> forecast_timeline_s;
  // The largest total of all disks, in states per slice.
  double peak_stored_state_count = 0;
  double peak_compute_disk_mb = 0;  // Of any one compute node.
  NodeStatistics statistics;        // The totals of the surviving nodes.
  NetworkStatistics network;
  TrafficSummary traffic;  // Empty without should_measure_traffic.
  std::vector<std::string> warnings;
  int64_t event_count = 0;
};

// Fails if an option is invalid, a guarantee is violated or a run does not complete.
Result<NightResult> run_night(const NightOptions& options);

}  // namespace parareal::simulator
