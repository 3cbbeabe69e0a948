#include "api/plan.h"

#include <algorithm>
#include <chrono>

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

// The longest handler that completes entries.
constexpr std::chrono::milliseconds kMaxHandlerDuration{20};
// With a deadline, the demand takes about 20 forecasts. Above this input count it gets a thread.
constexpr size_t kMaxInlineDemandInputCount = 512;
constexpr std::chrono::milliseconds kDemandPollInterval{10};
// An entry exists as a document, and as text in the response and in the connection.
constexpr size_t kEntryCopyCount = 4;
// A forecast copies its inputs, and a parsed message is larger than a serialized one.
constexpr size_t kInputCopyCount = 4;
// Of the fields that every job has, in those copies.
constexpr size_t kJobOverheadBytes = 8 << 10;

uint64_t total_plan_size_bytes = 0;  // Of this process.

// The time of a solve at the peers' mean speed, relative to this node's.
double compute_peer_time_ratio(const pb::Job& job, const Result<SolverSample>& sample,
                               std::span<const double> peer_durations_s) {
  if (!sample || peer_durations_s.empty()) return 1;
  const double own_duration_s = sample->fine_step_s * job.problem().step_count();
  double total_speed = 0;
  for (const double duration_s : peer_durations_s) total_speed += own_duration_s / duration_s;
  return peer_durations_s.size() / total_speed;
}

// Leaves what a forecast reads. A cleared field would keep its allocation, so this returns a copy.
pb::Job make_forecast_job(pb::Job job) {
  job.clear_input_parts();
  job.clear_given_keys();
  job.clear_model_description();
  job.clear_state_description();
  pb::Problem& problem = *job.mutable_problem();
  problem.clear_error_bounds();
  if (problem.model().has_bundle()) problem.mutable_model()->mutable_bundle()->clear_blobs();
  return {job};
}

json format_duration(double duration_s) {
  return {{"duration_s", duration_s},
          {"expected_finish_at_ms", add_seconds(get_unix_time_ms(), duration_s)}};
}

json format_planned_job(const pb::Job& job) {
  return {{"name", job.name()},
          {"problem_sha256", format_hex(compute_problem_digest(job.problem()))},
          {"scheme", format_scheme(job.problem())},
          {"storage_bytes", estimate_storage_bytes(job)},
          {"delivered_bytes", estimate_delivered_bytes(job)},
          {"kept_bytes", estimate_kept_bytes(job.problem(), job.keep_every_slices())},
          {"bundle_bytes", count_bundle_bytes(job.problem())},
          {"warnings", get_job_warnings(job)}};
}

void warn_of_short_slices(const pb::Problem& problem, const SolverSample& sample, json& warnings) {
  constexpr double kMaxLaunchShare = 0.05;
  // The sample includes the launches that check the restarts.
  const double serial_s = sample.fine_step_s * static_cast<double>(problem.step_count()) /
                          std::max(problem.scheme().predicted_work_ratio(), 1.0);
  const double launches_s = sample.launch_s * problem.slice_count();
  if (problem.slice_count() == 1 || launches_s <= kMaxLaunchShare * serial_s) return;
  warnings.push_back(fmt::format(
      "a launch takes {:.2g} s besides its steps, which is {:.0f}% of a slice; use fewer slices",
      sample.launch_s, 100 * launches_s / serial_s));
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

Plan::Plan(Service& service, PlanOptions options, Responder respond)
    : service_(service),
      options_(std::move(options)),
      respond_(std::move(respond)),
      reservation_(total_plan_size_bytes, kMaxPlanMemoryBytes) {}

Result<void> Plan::add_job(pb::Job job) {
  json& entry = entries_.emplace_back(format_planned_job(job));
  if (options_.includes_jobs) entry["details"] = format_job_details(job);
  state_storage_bytes_ += estimate_storage_bytes(job);
  const size_t earlier_blob_count = blob_copy_counts_.size();
  count_blob_copies(job);
  constexpr size_t kBlobEntrySizeBytes = 128;
  size_bytes_ += kJobOverheadBytes + kEntryCopyCount * format_json(entry).size() +
                 kBlobEntrySizeBytes * (blob_copy_counts_.size() - earlier_blob_count);
  if (options_.samples_solvers && sample_selection_.add_job(job)) size_bytes_ += job.ByteSizeLong();
  inputs_.push_back(
      {.job = make_forecast_job(std::move(job)), .queue_position = kLastQueuePosition});
  size_bytes_ += kInputCopyCount * inputs_.back().job.ByteSizeLong();
  if (reservation_.try_reserve(size_bytes_)) return {};
  if (size_bytes_ <= kMaxPlanMemoryBytes) {
    return make_error(ErrorCode::kUnavailable,
                      "this node has reached its limit of {} MiB for unanswered plans",
                      kMaxPlanMemoryBytes >> 20);
  }
  return make_error(ErrorCode::kResourceExhausted,
                    "the plan exceeds a node's limit of {} MiB; expected at most {} such jobs",
                    kMaxPlanMemoryBytes >> 20, inputs_.size() - 1);
}

// Each holder of a run's record stores its inputs and its bundle. The parts of existing data sets
// need no further space.
void Plan::count_blob_copies(pb::Job job) {
  if (!check_own_parts(job, job.input_parts_size())) {  // They need a new data set.
    for (const pb::ModelInput& part : std::exchange(*job.mutable_input_parts(), {}))
      blob_copy_counts_.try_emplace({part.blob().digest(), part.blob().size_bytes()}, 0);
  }
  for (const JobBlob& entry : list_job_blobs(job))
    blob_copy_counts_[{entry.blob.digest(), entry.blob.size_bytes()}] += kMaxRecordHolderCount;
}

// A node stores a blob once.
int64_t Plan::estimate_blob_bytes(int node_count) const {
  int64_t size_bytes = 0;
  for (const auto& [blob, copy_count] : blob_copy_counts_)
    size_bytes +=
        blob.second *
        std::min(node_count, copy_count > 0 ? copy_count : get_default_part_copy_count(node_count));
  return size_bytes;
}

void Plan::complete_plan() {
  const auto handle_samples = [self = shared_from_this()](const Samples& samples) {
    self->apply_samples(samples);
    self->service_.workload.list_active_runs(forward_errors<pb::ClientResponse>(
        self->respond_, [self](const pb::ClientResponse&) { self->predict_finish_times(); }));
  };
  if (!options_.samples_solvers) return handle_samples({});
  service_.workload.get_sampler().sample_jobs(std::move(sample_selection_), handle_samples);
}

void Plan::apply_samples(const Samples& samples) {
  samples_ = samples;
  if (samples.empty()) return;
  const double ratio =
      compute_peer_time_ratio(inputs_[0].job, samples[0], options_.peer_serial_durations_s);
  for (size_t index = 0; index < inputs_.size(); ++index) {
    if (const Result<SolverSample>& sample = samples[index])
      inputs_[index].sample = {ratio * sample->fine_step_s, ratio * sample->coarse_work_s};
  }
}

void Plan::predict_finish_times() {
  forecast_ = service_.workload.predict_finish_times(inputs_, options_.solve_slot_count);
  is_measured_ = forecast_.capacity.solve_slot_count > 0 &&
                 std::ranges::all_of(forecast_.additional_runs, &RunForecast::is_measured);
  if (options_.samples_solvers) {
    std::vector<ForecastInput> inputs = service_.workload.list_inputs(inputs_);
    // With both flags, it is deferred if no thread can be created.
    const std::launch policy = inputs.size() > kMaxInlineDemandInputCount
                                   ? std::launch::async | std::launch::deferred
                                   : std::launch::deferred;
    std::optional<double> timeout_s;
    if (options_.deadline_ms)
      timeout_s = 1e-3 * static_cast<double>(*options_.deadline_ms - get_unix_time_ms());
    demand_ = std::async(policy, [inputs = std::move(inputs), costs = forecast_.costs,
                                  node_count = forecast_.capacity.storage_node_count, timeout_s] {
      return estimate_demand(inputs, costs, node_count, timeout_s);
    });
  }
  complete_entries(/*index=*/0);
}

void Plan::complete_entries(size_t index) {
  const auto end_time = std::chrono::steady_clock::now() + kMaxHandlerDuration;
  for (; index < inputs_.size(); ++index) {
    if (std::chrono::steady_clock::now() > end_time) {
      return service_.schedule(std::chrono::milliseconds(0),
                               std::bind_front(&Plan::complete_entries, shared_from_this(), index));
    }
    complete_entry(index);
  }
  await_demand();
}

void Plan::await_demand() {
  if (!demand_.valid() || demand_.wait_for(std::chrono::seconds(0)) != std::future_status::timeout)
    return send_response();
  service_.schedule(kDemandPollInterval, std::bind_front(&Plan::await_demand, shared_from_this()));
}

void Plan::complete_entry(size_t index) {
  const RunForecast& run = forecast_.additional_runs[index];
  const Capacity& capacity = forecast_.capacity;
  const pb::Job& job = inputs_[index].job;
  json& entry = entries_[index];
  entry["work_ratio"] = run.work_ratio;
  entry["result_bytes"] = run.result_size_bytes;
  if (!samples_.empty() && samples_[index])
    warn_of_short_slices(job.problem(), *samples_[index], entry["warnings"]);
  if (is_measured_) entry.update(format_duration(run.remaining_s));
  if (job.deadline_at_ms() > 0) {
    entry["deadline_at_ms"] = job.deadline_at_ms();
    if (is_measured_)
      entry.update(format_slack(job.deadline_at_ms(), entry["expected_finish_at_ms"]));
  }
  if (run.is_measured) {
    entry["serial_duration_s"] = run.serial_s;
    if (capacity.solve_slot_count > 0) {
      entry["idle_duration_s"] = get_makespan_s(
          compute_forecast(std::span(inputs_).subspan(index, 1), capacity.solve_slot_count,
                           forecast_.costs, capacity.storage_node_count));
    }
  } else if (!samples_.empty() && !samples_[index]) {
    entry["warnings"].push_back("the solvers could not be timed, so no finish is predicted: " +
                                samples_[index].error().message);
  }
}

void Plan::send_response() {
  const Capacity& capacity = forecast_.capacity;
  double storage_transfer_s = 0;
  for (const RunForecast& run : forecast_.additional_runs)
    storage_transfer_s += run.storage_transfer_s;
  json plan{
      {"jobs", std::move(entries_)},
      {"storage_bytes", state_storage_bytes_ + estimate_blob_bytes(capacity.storage_node_count)},
      {"storage_node_count", capacity.storage_node_count},
      {"storage_bytes_per_s", capacity.storage_node_count * forecast_.costs.transfer_bytes_per_s},
      {"storage_transfer_s", storage_transfer_s},
      {"free_disk_bytes", capacity.free_disk_bytes},
      {"solve_slots", capacity.solve_slot_count},
      {"active_run_count", forecast_.active_run_count}};
  if (is_measured_) plan.update(format_duration(get_makespan_s(forecast_.additional_runs)));
  if (demand_.valid()) add_demand(demand_.get(), plan);
  respond_(make_json_response(plan));
}

}  // namespace parareal::api
