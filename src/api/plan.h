// The answer to POST /v1/plan.
#pragma once

#include <vector>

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

// `jobs` is not empty, and their problems are complete.
void respond_with_plan(Workload& workload, const std::vector<pb::Job>& jobs,
                       const PlanOptions& options, const Responder& respond);

}  // namespace parareal::api
