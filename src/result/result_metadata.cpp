#include "result/result_metadata.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "common/digest.h"
#include "common/version.h"
#include "scheme/problem/problem.h"
#include "scheme/selection/model_id.h"

namespace parareal {
namespace {

constexpr int64_t kFormatVersion = 2;

// Writes one value per slice. It is an attribute, because cdo and xarray cannot merge files along
// time if another dimension differs between them.
template <typename Value, typename Getter>
void write_column(ArrayFile& file, const char* name, std::span<const CertifiedSlice> slices,
                  Getter get_value) {
  std::vector<Value> values(slices.size());
  std::ranges::transform(slices, values.begin(), get_value);
  file.set_array_attribute(kGlobalAttributes, name, values);
}

std::string describe_certificate(const ResultDescription& description) {
  const pb::Problem& problem = description.problem;
  std::string reference;
  if (const auto& bound = description.inherited_error_bound;
      bound && (*bound > 0 || !description.predecessor_run_id.empty())) {
    reference = " of this run and all that it continues";
  } else if (problem.first_step_index() > 0) {
    const auto& runs = description.earlier_runs;
    reference = fmt::format(" from the given state at step {}",
                            (runs.empty() ? problem : runs.front().problem).first_step_index());
  }
  return fmt::format(
      "At every step of a slice, the state differs from the serial fine solve{} by at most "
      "slice_error_bound in the max norm{}. A nonzero bound relies on the Lipschitz and rounding "
      "bounds declared by model {} version {}.",
      reference,
      problem.state_variables().empty() ? "" : ", with each variable divided by its error_scale",
      problem.model().name(), problem.model().version());
}

}  // namespace

std::string get_norm_units(const ResultDescription& description) {
  return description.problem.state_variables().empty() ? description.fields.front().units : "";
}

void write_provenance(ArrayFile& file, const ResultDescription& description) {
  const pb::Problem& problem = description.problem;
  const std::string title = description.title.empty() ? problem.model().name() : description.title;
  int64_t step_count = problem.step_count();
  int64_t slice_count = problem.slice_count();
  std::vector<std::string> earlier_run_ids;
  for (const EarlierRun& run : description.earlier_runs) {
    step_count +=
        get_end_step_index(run.problem, run.slice_count - 1) - run.problem.first_step_index();
    slice_count += run.slice_count;
    earlier_run_ids.push_back(run.run_id);
  }
  file.set_text_attributes(
      kGlobalAttributes,
      {{"Conventions", "CF-1.9"},
       {"title", description.is_partial ? "PARTIAL RESULT: " + title : title},
       {"source", fmt::format("parareal {}, model {} version {}", kReleaseVersion,
                              problem.model().name(), problem.model().version())},
       {"result_status", description.is_partial ? "partial" : "complete"},
       {"unverified", description.unverified_label},
       {"method", description.is_serial() ? "serial" : "parareal"},
       {"run_id", description.run_id},
       {"earlier_run_ids", fmt::to_string(fmt::join(earlier_run_ids, " "))},
       {"predecessor_run_id", description.predecessor_run_id},
       {"model_name", problem.model().name()},
       {"model_version", problem.model().version()},
       {"cpu_class", problem.cpu_class()},
       {"model_bundle_sha256", format_hex(problem.model().bundle().digest())},
       {"model_isolation",
        problem.model().has_bundle()
            ? std::string(
                  kIsolationNames[problem.model().bundle().isolation() == pb::ISOLATION_NONE])
            : ""},
       {"problem_sha256", format_hex(compute_problem_digest(problem))},
       {"input_report", fmt::to_string(fmt::join(description.input_report, "\n\n"))},
       {"job", description.job_json}});
  file.set_integer_attribute(kGlobalAttributes, "parareal_format_version", kFormatVersion);
  file.set_integer_attribute(kGlobalAttributes, "step_count", step_count);
  file.set_integer_attribute(kGlobalAttributes, "slice_count", slice_count);
  file.set_float_attribute(kGlobalAttributes, "tolerance", problem.tolerance());
  if (const auto& bound = description.inherited_error_bound) {
    file.set_float_attribute(kGlobalAttributes, "inherited_error_bound", *bound);
  }
}

void write_certificates(ArrayFile& file, const ResultDescription& description,
                        std::span<const CertifiedSlice> slices) {
  if (description.is_serial()) return;
  file.set_integer_attribute(kGlobalAttributes, "accepted_count", std::ssize(slices));
  if (slices.empty()) return;
  file.set_float_attribute(kGlobalAttributes, "error_bound",
                           std::ranges::max(slices, {}, &CertifiedSlice::error_bound).error_bound);
  file.set_text_attributes(kGlobalAttributes, {{"certificate", describe_certificate(description)}});

  using Row = const CertifiedSlice&;
  write_column<int64_t>(file, "slice_end_step", slices, &CertifiedSlice::end_step_index);
  write_column<double>(file, "slice_error_bound", slices, &CertifiedSlice::error_bound);
  write_column<double>(file, "slice_jump", slices, [](Row row) { return row.certificate.jump(); });
  write_column<double>(file, "slice_work", slices, [](Row row) { return row.certificate.work(); });
  write_column<std::string>(file, "slice_predecessor_sha256", slices, [](Row row) {
    return format_hex(row.certificate.predecessor_output_digest());
  });
  write_column<std::string>(file, "slice_start_sha256", slices, [](Row row) {
    return format_hex(row.certificate.start_state().digest());
  });
  write_column<std::string>(file, "slice_sha256", slices,
                            [](Row row) { return format_hex(row.certificate.output().digest()); });
}

}  // namespace parareal
