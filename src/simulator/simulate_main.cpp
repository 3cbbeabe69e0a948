// parareal-simulate: fault seeds and the standard night on simulated machines.
#include <fmt/ranges.h>

#include <CLI/CLI.hpp>
#include <chrono>
#include <map>
#include <thread>

#include "simulator/loss_night.h"
#include "simulator/night.h"
#include "simulator/seed_pool.h"
#include "simulator/seed_run.h"

namespace parareal::simulator {
namespace {

constexpr double kHourS = 3600;

int run_seeds_command(const SeedRange& range, const SeedRunner& runner) {
  const auto start_time = std::chrono::steady_clock::now();
  const SeedTotals totals = run_seed_range(range, runner);
  const std::chrono::duration<double> elapsed = std::chrono::steady_clock::now() - start_time;
  fmt::print("{} seeds from {}: {} failed; {} events and {:.1f} simulated hours in {:.1f} s\n",
             totals.seed_count, range.first_seed, totals.failure_count, totals.event_count,
             totals.simulated_s / kHourS, elapsed.count());
  return totals.failure_count == 0 ? 0 : 1;
}

int run_replay_command(uint64_t seed) {
  const SeedResult result = run_seed(seed, stdout);
  fmt::print("seed {}: {}; fingerprint {:016x}\n", seed, result.violation.value_or("no violation"),
             result.fingerprint);
  return result.violation ? 1 : 0;
}

void print_traffic(const TrafficSummary& traffic) {
  fmt::print("{:<24}{:>10}{:>10}{:>16}\n", "per node and second", "messages", "bytes",
             "to idle peers");
  for (const auto& [name, rate] : traffic.rates_by_body_name) {
    fmt::print("{:<24}{:>10.3f}{:>10.0f}{:>16.3f}\n", name, rate.message_count, rate.size_bytes,
               rate.idle_link_message_count);
  }
  fmt::print("busiest sender: {:.1f} messages per second\n", traffic.max_message_rate);
  fmt::print("peers per node in {:.0f} s: mean {:.1f}, largest {}\n", to_seconds(kLinkIdleTimeout),
             traffic.mean_peer_count, traffic.max_peer_count);
}

int run_night_command(const NightOptions& options) {
  const Result<NightResult> night = run_night(options);
  if (!night) {
    fmt::print(stderr, "{}\n", night.error().message);
    return 1;
  }
  for (const std::string& warning : night->warnings) fmt::print(stderr, "{}\n", warning);
  fmt::print("{:<10}{:>12}{:>12}{:>7}\n", "run", "submitted_h", "duration_h", "W");
  for (const NightRun& run : night->runs) {
    fmt::print("{:<10}{:>12.3f}{:>12.3f}{:>7.3f}\n", run.name, run.submission_time_s / kHourS,
               run.duration_s / kHourS, run.work_ratio);
  }
  const NodeStatistics& statistics = night->statistics;
  fmt::print("busy share over time: {:.2f}\n", fmt::join(night->busy_share_timeline, " "));
  fmt::print("forecast makespan over time, h:");
  for (const double makespan_s : night->forecast_timeline_s)
    fmt::print(" {:.2f}", makespan_s / kHourS);
  fmt::print("\nstolen {}, hedged {}, preempted {}, takeovers {}, repaired copies {}\n",
             statistics.stolen_task_total, statistics.hedged_task_total,
             statistics.preemption_total, statistics.takeover_total,
             statistics.repaired_copy_total);
  fmt::print("gang attempts {}, gang failures {}\n", statistics.gang_attempt_total,
             statistics.gang_failure_total);
  fmt::print("{} messages of {} MB, {} blob transfers, {} events\n", night->network.message_count,
             night->network.message_bytes / 1'000'000, night->network.blob_count,
             night->event_count);
  if (options.should_measure_traffic) print_traffic(night->traffic);
  fmt::print("peak storage {:.1f} states per slice\n", night->peak_stored_state_count);
  if (options.storage_node_count > 0) {
    fmt::print("{} nodes replaced, peak disk of a compute node {:.0f} MB\n",
               night->replacement_count, night->peak_compute_disk_mb);
  }
  fmt::print("planned {:.3f} h, plan / makespan {:.3f}, moved solves {:.3f}\n",
             night->planned_s / kHourS, night->planned_s / night->makespan_s, night->move_share);
  if (options.deadline_slack > 0) {
    std::vector<double> ratios;
    for (const NightRun& run : night->runs) {
      if (run.deadline_s > 0) ratios.push_back(run.duration_s / run.deadline_s);
    }
    fmt::print("{} of {} deadlines missed, largest duration / deadline {:.3f}\n",
               std::ranges::count_if(ratios, [](double ratio) { return ratio > 1; }), ratios.size(),
               std::ranges::max(ratios));
  }
  fmt::print("live floor {:.3f} h, makespan / live floor {:.3f}\n", night->live_floor_s / kHourS,
             night->makespan_s / night->live_floor_s);
  fmt::print("makespan {:.3f} h, W {:.3f}, utilization {:.3f}, busy {:.3f}\n",
             night->makespan_s / kHourS, night->work_ratio, night->utilization, night->busy_share);
  return 0;
}

void add_seed_options(CLI::App& command, SeedRange& range) {
  command.add_option("--first", range.first_seed, "The first seed");
  command.add_option("--count", range.seed_count, "The number of seeds");
  command.add_option("--jobs", range.process_count, "Processes")->check(CLI::PositiveNumber);
  command.add_option("--max-failures", range.max_failure_count,
                     "Stop after this many failed seeds");
}

void add_loss_options(CLI::App& command, LossNightOptions& options) {
  command.add_option("--nodes", options.node_count)->check(CLI::Range(3, 2048));
  command.add_option("--domains", options.domain_count)->check(CLI::Range(2, 2048));
  command.add_option("--runs", options.run_count)->check(CLI::PositiveNumber);
  command.add_option("--lost-share", options.lost_share, "Of the machines, drawn at random")
      ->check(CLI::Range(0.0, 0.5));
  command.add_option("--lost-domains", options.lost_domain_count)->check(CLI::NonNegativeNumber);
}

void add_night_job_options(CLI::App& command, NightOptions& options) {
  const CLI::IsMember is_schedule({"throughput", "latency"});
  command.add_option("--runs", options.run_count)->check(CLI::PositiveNumber);
  command.add_option("--owners", options.owner_count)->check(CLI::PositiveNumber);
  command.add_option("--case", options.case_name, "One case instead of the standard mix")
      ->check(CLI::IsMember({"DN", "AN", "DNW", "ANW"}));
  command.add_flag("--mixed", options.is_mixed, "Random physics and tolerances, and some inputs")
      ->excludes("--case");
  command.add_option("--schedule", options.schedule)->check(is_schedule);
  command.add_option("--scheme", options.scheme_options, "KEY=VALUE of the [scheme] table");
  command.add_option("--model", options.model_options, "KEY=VALUE of the [model] table");
  command.add_option("--grid", options.grid, "NX NY NZ of the recorded runs");
  command.add_option("--steps", options.step_count);
  command.add_option("--slices", options.slice_count);
  command.add_option("--tolerance", options.tolerance);
  command.add_flag("--no-splitting", options.is_splitting_disabled, "Time parallelism alone");
  command.add_option("--slots-per-solve", options.slots_per_solve, "The runs take these in turn")
      ->delimiter(',')
      ->check(CLI::Range(1, 1024))
      ->needs("--no-splitting");
  command.add_option("--cost-spread", options.cost_spread, "Costliest / cheapest run")
      ->check(CLI::Range(1.0, 1000.0));
  command.add_option("--deadline-slack", options.deadline_slack, "Gives 3 of 4 runs deadlines")
      ->check(CLI::NonNegativeNumber);
  command.add_option("--first-model-seed", options.first_model_seed);
  command.add_option("--step-cost-us", options.step_cost_us)->check(CLI::PositiveNumber);
  command.add_option("--urgent", options.added_schedule, "Add an urgent run with this schedule")
      ->check(is_schedule);
  const std::map<std::string, pb::Priority> priorities{
      {"urgent", pb::PRIORITY_URGENT}, {"normal", pb::PRIORITY_NORMAL}, {"low", pb::PRIORITY_LOW}};
  command.add_option("--added-priority", options.added_priority, "Of the run that --urgent adds")
      ->transform(CLI::CheckedTransformer(priorities));
  command.add_option("--cache", options.cache_directory, "The directory of the recordings");
  command.add_option("--jobs", options.thread_count, "Threads that record")
      ->check(CLI::PositiveNumber);
}

void add_night_fleet_options(CLI::App& command, NightOptions& options) {
  const CLI::Range is_share(0.0, 1.0);
  command.add_option("--nodes", options.node_count, "Of both roles")->check(CLI::Range(2, 2048));
  command.add_option("--slots", options.slot_counts, "The nodes take these counts in turn")
      ->delimiter(',')
      ->check(CLI::Range(1, 1024));
  command.add_option("--speed-spread", options.speed_spread, "Fastest / slowest; the mean is 1")
      ->check(CLI::Range(1.0, 100.0));
  CLI::Option* roles = command
                           .add_option("--storage-nodes", options.storage_node_count,
                                       "The others are compute nodes, and only they leave")
                           ->check(CLI::Range(2, 2048));
  const auto add_quantity = [&](const char* name, auto& value, const char* description) {
    return command.add_option(name, value, description)
        ->check(CLI::NonNegativeNumber)
        ->needs(roles);
  };
  add_quantity("--storage-slots", options.storage_slot_count, "Of each storage node");
  add_quantity("--join-period-s", options.join_period_s,
               "Compute nodes join after the submissions");
  add_quantity("--replaced-share", options.replaced_share, "Of the compute nodes, in the night");
  add_quantity("--notice-share", options.notice_share, "Of those: SIGTERM first")->check(is_share);
  add_quantity("--notice-s", options.notice_s, "From SIGTERM until the machine vanishes");
  add_quantity("--replacement-delay-s", options.replacement_delay_s, "Until the next one starts");
  command.add_option("--killed-share", options.killed_share)->check(is_share);
  add_quantity("--return-delay-s", options.return_delay_s, "Until the killed nodes are replaced");
  command
      .add_flag("--shrink", options.should_shrink, "Finally destroy all compute nodes, and check")
      ->needs(roles);
}

void add_night_cluster_options(CLI::App& command, NightOptions& options) {
  const CLI::Range is_minority(0.0, 0.4);
  command.add_option("--paused-share", options.paused_share)->check(is_minority);
  command.add_option("--broken-link-share", options.broken_link_share)->check(is_minority);
  command.add_option("--faulty-node-share", options.faulty_node_share)->check(is_minority);
  command.add_option("--seed", options.seed, "Of the simulated cluster");
  const auto add_quantity = [&](const char* name, double& value, const char* description) {
    return command.add_option(name, value, description)->check(CLI::NonNegativeNumber);
  };
  add_quantity("--event-time-s", options.event_time_s, "Of the faults and the urgent run");
  add_quantity("--heartbeat-s", options.heartbeat_interval_s, "")->check(CLI::PositiveNumber);
  add_quantity("--state-mb", options.state_size_mb, "The size that transfers assume");
  add_quantity("--link-mbit-s", options.link_mbit_s, "")->check(CLI::PositiveNumber);
  add_quantity("--latency-ms", options.latency_ms, "One way");
  add_quantity("--link-setup-s", options.link_setup_s, "The longest delay after 30 s of silence");
  add_quantity("--sync-ms", options.sync_duration_ms, "The longest fsync");
  add_quantity("--state-cpu-ms", options.state_cpu_cost_ms, "Per state sent, received or written");
  add_quantity("--exchange-ms", options.exchange_ms, "Per step of a gang, beyond the latency");
  add_quantity("--wait-share", options.wait_share, "A gang's further waits over its computation");
  add_quantity("--coarse-factor", options.coarse_factor, "Multiplies those two in a coarse solve");
  add_quantity("--link-ms", options.link_ms, "Per member that joins a gang from another node");
  add_quantity("--space-cost-ratio", options.space_cost_ratio, "Costliest / cheapest column");
  add_quantity("--time-cost-ratio", options.time_cost_ratio, "Costliest / cheapest slice");
  add_quantity("--create-s", options.create_s, "Time to create a model");
  command.add_flag("--traffic", options.should_measure_traffic, "Count the messages by kind");
  command.add_flag_callback(
      "--log", [&options] { options.log_file = stdout; }, "Print every event");
  command.add_flag_callback(
      "--progress", [&options] { options.progress_file = stderr; },
      "Print the saved slices over time");
}

int run_command(int argument_count, char** arguments) {
  CLI::App app("Runs the production protocol on simulated machines.");
  app.require_subcommand(1);
  app.option_defaults()->always_capture_default();
  const int core_count = static_cast<int>(std::max(1U, std::thread::hardware_concurrency()));

  SeedRange range{.process_count = core_count};
  CLI::App& seeds = *app.add_subcommand("seeds", "Check the guarantees under random faults");
  add_seed_options(seeds, range);
  LossNightOptions loss_options;
  SeedRange nights{.seed_count = 100,
                   .process_count = core_count,
                   .seed_timeout_s = 1800,
                   .forks_per_seed = true};
  CLI::App& losses =
      *app.add_subcommand("losses", "Run short nights that lose many machines at once");
  add_seed_options(losses, nights);
  add_loss_options(losses, loss_options);
  uint64_t seed = 0;
  CLI::App& replay = *app.add_subcommand("replay", "Print the event log of one seed");
  replay.add_option("seed", seed)->required();
  NightOptions night_options;
  night_options.thread_count = core_count;
  CLI::App& night = *app.add_subcommand("night", "Predict the standard night");
  add_night_job_options(night, night_options);
  add_night_fleet_options(night, night_options);
  add_night_cluster_options(night, night_options);

  CLI11_PARSE(app, argument_count, arguments);
  if (seeds.parsed()) {
    return run_seeds_command(range, [](uint64_t value) { return run_seed(value); });
  }
  if (losses.parsed()) {
    LossNight loss_night(loss_options);
    return run_seeds_command(nights, std::bind_front(&LossNight::finish, &loss_night));
  }
  return replay.parsed() ? run_replay_command(seed) : run_night_command(night_options);
}

}  // namespace
}  // namespace parareal::simulator

int main(int argc, char** argv) { return parareal::simulator::run_command(argc, argv); }
