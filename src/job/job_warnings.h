#pragma once

#include <string>
#include <vector>

#include "protocol/job.pb.h"

namespace parareal {

// Both need a complete job. The first has those that apply to a serial solve, and the second all.
std::vector<std::string> get_output_warnings(const pb::Job& job);
std::vector<std::string> get_job_warnings(const pb::Job& job);

}  // namespace parareal
