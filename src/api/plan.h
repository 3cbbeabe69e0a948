// The answer to POST /v1/plan.
#pragma once

#include <vector>

#include "api/message.h"
#include "api/workload.h"

namespace parareal::api {

struct PlanOptions {
  bool samples_solvers = true;
  std::vector<double> peer_serial_durations_s;  // Of the first job; positive.
  bool includes_jobs = false;                   // Adds format_job_details to each planned job.
};

// `jobs` is not empty, and their problems are complete.
void respond_with_plan(Workload& workload, const std::vector<pb::Job>& jobs,
                       const PlanOptions& options, const Responder& respond);

}  // namespace parareal::api
