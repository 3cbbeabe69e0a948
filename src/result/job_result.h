// What a job determines of its result files, whoever writes them.
#pragma once

#include <filesystem>

#include "protocol/job.pb.h"
#include "result/result_writer.h"

namespace parareal {

// Those of the job's [output] table, or else the states.
std::vector<ResultSeries> list_default_series(const pb::Problem& problem);

// Snapshots beside means get their own file, because cdo reads only one time axis.
std::filesystem::path get_second_path(std::filesystem::path path);

// Of a complete result. `fields` are those of the whole state.
Result<ResultDescription> describe_result(const pb::Job& job, const std::string& run_id,
                                          ResultSeries series, std::vector<ModelField> fields,
                                          double step_duration_s);

// Adds the inherited error to `certificates`, those of `job`, in the norm of `target_problem`.
// `failure_code` is the run's disproving_failure_code.
std::vector<CertifiedSlice> certify_slices(const pb::Job& job,
                                           std::span<const pb::Certificate> certificates,
                                           const pb::Problem& target_problem,
                                           std::string_view failure_code = {});

}  // namespace parareal
