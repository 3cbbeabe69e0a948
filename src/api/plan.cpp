#include "api/plan.h"

#include <algorithm>

#include "api/deadline_admission.h"
#include "api/status_json.h"
#include "common/data_set_limits.h"
#include "common/limits.h"
#include "job/job_warnings.h"
#include "job/own_parts.h"
#include "job/scheme_json.h"
#include "protocol/blobs/job_blobs.h"
#include "protocol/runs/storage_estimate.h"
#include "result/delivered_size.h"
#include "scheme/problem/problem.h"
#include "scheme/selection/scheme_description.h"

namespace parareal::api {
namespace {

using nlohmann::json;
using Samples = SolverSampler::Samples;

// The time of a solve at the peers' mean speed, relative to this node's.
double compute_peer_time_ratio(const pb::Job& job, const Result<SolverSample>& sample,
                               std::span<const double> peer_durations_s) {
  if (!sample || peer_durations_s.empty()) return 1;
  const double own_duration_s = sample->fine_step_s * job.problem().step_count();
  double total_speed = 0;
  for (const double duration_s : peer_durations_s) total_speed += own_duration_s / duration_s;
  return peer_durations_s.size() / total_speed;
}

std::vector<ForecastInput> make_inputs(std::span<const pb::Job> jobs, const Samples& samples,
                                       const PlanOptions& options) {
  std::vector<ForecastInput> inputs;
  for (const pb::Job& job : jobs)
    inputs.push_back({.job = job, .queue_position = kLastQueuePosition});
  if (samples.empty()) return inputs;
  const double ratio =
      compute_peer_time_ratio(jobs[0], samples[0], options.peer_serial_durations_s);
  for (size_t index = 0; index < jobs.size(); ++index) {
    if (const Result<SolverSample>& sample = samples[index])
      inputs[index].sample = {ratio * sample->fine_step_s, ratio * sample->coarse_work_s};
  }
  return inputs;
}

json format_duration(double duration_s) {
  return {{"duration_s", duration_s},
          {"expected_finish_at_ms", add_seconds(get_unix_time_ms(), duration_s)}};
}

json format_planned_job(const pb::Job& job, const RunForecast& run) {
  return {{"name", job.name()},
          {"problem_sha256", format_hex(compute_problem_digest(job.problem()))},
          {"scheme", format_scheme(job.problem())},
          {"work_ratio", run.work_ratio},
          {"result_bytes", run.result_size_bytes},
          {"storage_bytes", run.storage_size_bytes},
          {"delivered_bytes", estimate_delivered_bytes(job)},
          {"kept_bytes", estimate_kept_bytes(job.problem(), job.keep_every_slices())},
          {"bundle_bytes", count_bundle_bytes(job.problem())},
          {"warnings", get_job_warnings(job)}};
}

// Each holder of a run's record stores its inputs and its bundle, but a node stores a blob once.
// The parts of existing data sets need no further space.
int64_t estimate_job_blob_bytes(std::span<const ForecastInput> inputs, int node_count) {
  std::map<std::pair<Digest, int64_t>, int> copy_counts;
  for (const ForecastInput& input : inputs) {
    pb::Job job = input.job;
    if (!check_own_parts(job, job.input_parts_size())) {  // They need a new data set.
      for (const pb::ModelInput& part : std::exchange(*job.mutable_input_parts(), {}))
        copy_counts.try_emplace({part.blob().digest(), part.blob().size_bytes()},
                                kDefaultPartCopyCount);
    }
    for (const JobBlob& entry : list_job_blobs(job))
      copy_counts[{entry.blob.digest(), entry.blob.size_bytes()}] += kMaxRecordHolderCount;
  }
  int64_t size_bytes = 0;
  for (const auto& [blob, copy_count] : copy_counts)
    size_bytes += blob.second * std::min(node_count, copy_count);
  return size_bytes;
}

void warn_of_short_slices(const pb::Problem& problem, const SolverSample& sample, json& warnings) {
  constexpr double kMaxLaunchShare = 0.05;
  const double serial_s = sample.fine_step_s * static_cast<double>(problem.step_count());
  const double launches_s = sample.launch_s * problem.slice_count();
  if (problem.slice_count() == 1 || launches_s <= kMaxLaunchShare * serial_s) return;
  warnings.push_back(fmt::format(
      "a launch takes {:.2g} s besides its steps, which is {:.0f}% of a slice; use fewer slices",
      sample.launch_s, 100 * launches_s / serial_s));
}

// `samples` is empty if none was requested.
json format_plan(std::span<const ForecastInput> inputs, const Samples& samples,
                 const WorkloadForecast& forecast, bool includes_jobs) {
  // Each job's finish depends on the work of all.
  const bool is_measured = forecast.capacity.solve_slot_count > 0 &&
                           std::ranges::all_of(forecast.additional_runs, &RunForecast::is_measured);
  json planned_jobs = json::array();
  int64_t storage_bytes = estimate_job_blob_bytes(inputs, forecast.capacity.storage_node_count);
  double storage_transfer_s = 0;
  for (size_t index = 0; index < inputs.size(); ++index) {
    const RunForecast& run = forecast.additional_runs[index];
    storage_bytes += run.storage_size_bytes;
    storage_transfer_s += run.storage_transfer_s;
    json& job = planned_jobs.emplace_back(format_planned_job(inputs[index].job, run));
    if (!samples.empty() && samples[index])
      warn_of_short_slices(inputs[index].job.problem(), *samples[index], job["warnings"]);
    if (includes_jobs) job["details"] = format_job_details(inputs[index].job);
    if (is_measured) job.update(format_duration(run.remaining_s));
    if (const int64_t deadline_ms = inputs[index].job.deadline_at_ms(); deadline_ms > 0) {
      job["deadline_at_ms"] = deadline_ms;
      if (is_measured) job.update(format_slack(deadline_ms, job["expected_finish_at_ms"]));
    }
    if (run.is_measured) {
      job["serial_duration_s"] = run.serial_s;
      if (forecast.capacity.solve_slot_count > 0) {
        job["idle_duration_s"] = get_makespan_s(
            compute_forecast(inputs.subspan(index, 1), forecast.capacity.solve_slot_count,
                             forecast.costs, forecast.capacity.storage_node_count));
      }
    } else if (!samples.empty() && !samples[index]) {
      job["warnings"].push_back("the solvers could not be timed, so no finish is predicted: " +
                                samples[index].error().message);
    }
  }
  json plan{{"jobs", std::move(planned_jobs)},
            {"storage_bytes", storage_bytes},
            {"storage_node_count", forecast.capacity.storage_node_count},
            {"storage_bytes_per_s",
             forecast.capacity.storage_node_count * forecast.costs.transfer_bytes_per_s},
            {"storage_transfer_s", storage_transfer_s},
            {"free_disk_bytes", forecast.capacity.free_disk_bytes},
            {"solve_slots", forecast.capacity.solve_slot_count},
            {"active_run_count", forecast.active_run_count}};
  if (is_measured) plan.update(format_duration(get_makespan_s(forecast.additional_runs)));
  return plan;
}

void add_demand(const Demand& demand, json& plan) {
  plan["demand_slots"] = demand.usable_slot_count;
  if (demand.min_duration_s) plan["min_duration_s"] = *demand.min_duration_s;
  if (demand.required_slot_count) plan["required_slots"] = *demand.required_slot_count;
}

}  // namespace

std::optional<int64_t> read_deadline_ms(JsonReader& reader) {
  constexpr int64_t kMaxTimeMs = int64_t{1} << 53;
  if (reader.get_value("deadline_at_ms") == nullptr) return std::nullopt;
  return reader.get_integer("deadline_at_ms", 0, kMaxTimeMs);
}

void respond_with_plan(Workload& workload, const std::vector<pb::Job>& jobs,
                       const PlanOptions& options, const Responder& respond) {
  const auto handle_samples = [&workload, jobs, options, respond](const Samples& samples) {
    const auto handle_list = [&workload, inputs = make_inputs(jobs, samples, options), samples,
                              options, respond](const pb::ClientResponse&) {
      json plan = format_plan(inputs, samples,
                              workload.predict_finish_times(inputs, options.solve_slot_count),
                              options.includes_jobs);
      if (options.samples_solvers)
        add_demand(workload.estimate_demand(inputs, options.deadline_ms), plan);
      respond(make_json_response(plan));
    };
    workload.list_active_runs(forward_errors<pb::ClientResponse>(respond, handle_list));
  };
  if (!options.samples_solvers) return handle_samples({});
  workload.get_sampler().sample_jobs(jobs, handle_samples);
}

}  // namespace parareal::api
