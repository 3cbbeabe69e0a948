// Decides whether a new deadline is feasible, and formats a run's slack.
#pragma once

#include <functional>
#include <nlohmann/json.hpp>
#include <string>
#include <vector>

#include "api/workload.h"

namespace parareal::api {

struct DeadlineVerdict {
  bool is_infeasible = false;
  std::vector<std::string> warnings{};
  double sampled_step_s = 0;  // As in pb::Job.
};

// A deadline is infeasible if the forecast leaves it, or another run's, too little slack. The later
// forecasts of this node count `run`, which is new or replaces the run with its ID.
void admit_deadline(Workload& workload, const ForecastInput& run,
                    const std::function<void(const DeadlineVerdict&)>& callback);

// The keys slack_s and meets_deadline.
nlohmann::json format_slack(int64_t deadline_at_ms, int64_t finish_at_ms);

}  // namespace parareal::api
