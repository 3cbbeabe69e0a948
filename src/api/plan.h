// The answer to POST /v1/plan.
#pragma once

#include <future>
#include <map>
#include <memory>
#include <vector>

#include "api/buffer_reservation.h"
#include "api/endpoints.h"
#include "api/message.h"
#include "api/workload.h"
#include "job/json_reader.h"

namespace parareal::api {

struct PlanOptions {
  bool samples_solvers = true;
  std::vector<double> peer_serial_durations_s;  // Of the first job; positive.
  bool includes_jobs = false;                   // Adds format_job_details to each planned job.
  std::optional<int> solve_slot_count;          // Replaces that of the live nodes.
  std::optional<int64_t> deadline_ms;
};

// Reads the optional key deadline_at_ms.
std::optional<int64_t> read_deadline_ms(JsonReader& reader);

// Keeps only its entry in the response and its forecast input of each job, since a complete job has
// arrays per slice, part and bundled file.
class Plan : public std::enable_shared_from_this<Plan> {
 public:
  Plan(Service& service, PlanOptions options, Responder respond);

  // The problem of `job` is complete. Fails with kResourceExhausted if this plan exceeds
  // kMaxPlanMemoryBytes, and with kUnavailable if it does so together with other plans.
  Result<void> add_job(pb::Job job);
  // Samples the solvers, predicts the finish times and responds. Requires a job.
  void complete_plan();

 private:
  void count_blob_copies(pb::Job job);
  int64_t estimate_blob_bytes(int node_count) const;
  void apply_samples(const SolverSampler::Samples& samples);
  void predict_finish_times();
  // Adds the forecast to the entries from `index` on, in several handlers of the event loop.
  void complete_entries(size_t index);
  void complete_entry(size_t index);
  // Calls send_response once demand_ is ready.
  void await_demand();
  void send_response();

  Service& service_;
  const PlanOptions options_;
  const Responder respond_;
  uint64_t size_bytes_ = 0;  // An estimate of this plan's memory at its response.
  BufferReservation reservation_;
  SampleSelection sample_selection_;
  // By digest and size. 0 stands for the default of a data set.
  std::map<std::pair<Digest, int64_t>, int> blob_copy_counts_;
  int64_t state_storage_bytes_ = 0;
  // These have one element per job.
  std::vector<ForecastInput> inputs_;
  nlohmann::json entries_ = nlohmann::json::array();
  SolverSampler::Samples samples_;  // Empty if none was requested.
  WorkloadForecast forecast_;
  std::future<Demand> demand_;  // Invalid if no sample was requested.
  bool is_measured_ = false;    // Of all jobs, since each one's finish depends on the work of all.
};

}  // namespace parareal::api
