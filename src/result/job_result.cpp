#include "result/job_result.h"

#include <nlohmann/json.hpp>

#include "job/job_json.h"
#include "scheme/certificate/disproof.h"
#include "scheme/certificate/inherited_error.h"
#include "scheme/output/region.h"
#include "scheme/problem/problem.h"

namespace parareal {

std::vector<ResultSeries> list_default_series(const pb::Problem& problem) {
  std::vector<ResultSeries> series;
  if (problem.output_request().has_means()) series.push_back(ResultSeries::kMeans);
  if (problem.output_request().has_snapshots()) series.push_back(ResultSeries::kSnapshots);
  if (series.empty()) series.push_back(ResultSeries::kStates);
  return series;
}

std::filesystem::path get_second_path(std::filesystem::path path) {
  const std::string extension = path.extension();
  return path.replace_extension(".snapshots" + extension);
}

Result<ResultDescription> describe_result(const pb::Job& job, const std::string& run_id,
                                          ResultSeries series, std::vector<ModelField> fields,
                                          double step_duration_s) {
  if (series != ResultSeries::kStates) {
    Result<SelectedRegion> region = select_planned_region(fields, job.problem());
    RETURN_IF_ERROR(region);
    fields = std::move(region->fields);
  }
  return ResultDescription{.problem = job.problem(),
                           .fields = std::move(fields),
                           .step_duration_s = step_duration_s,
                           .title = job.name(),
                           .job_json = format_job(job).dump(),
                           .run_id = run_id,
                           .series = series,
                           .predecessor_run_id = job.predecessor_run_id(),
                           .inherited_error_bound = job.has_inherited_error_bound()
                                                        ? std::optional(job.inherited_error_bound())
                                                        : std::nullopt,
                           .input_report = {job.input_report().begin(), job.input_report().end()}};
}

std::vector<CertifiedSlice> certify_slices(const pb::Job& job,
                                           std::span<const pb::Certificate> certificates,
                                           const pb::Problem& target_problem,
                                           std::string_view failure_code) {
  const std::vector<double> bounds =
      compute_total_error_bounds(job.problem(), job.inherited_error_bound(), certificates);
  std::vector<CertifiedSlice> slices(certificates.size());
  for (int index = 0; index < std::ssize(slices); ++index) {
    slices[index] = {certificates[index], get_end_step_index(job.problem(), index),
                     get_valid_bound(failure_code, convert_error_bound(bounds[index], job.problem(),
                                                                       target_problem))};
  }
  return slices;
}

}  // namespace parareal
