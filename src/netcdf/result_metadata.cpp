#include "netcdf/result_metadata.h"

#include <algorithm>

#include "common/digest.h"
#include "scheme/problem/problem.h"

namespace parareal::netcdf {
namespace {

constexpr int64_t kFormatVersion = 1;

// Writes one variable per column, each with one row per certificate.
struct CertificateTable {
  template <typename Getter>
  void write_numbers(const char* name, ValueType type, TextAttributes attributes,
                     Getter get_number) const {
    std::vector<double> values(certificates.size());
    std::ranges::transform(certificates, values.begin(), get_number);
    const int rows = file.define_dimension("slice", certificates.size());
    file.write_values(file.define_variable(name, type, {rows}, attributes), values);
  }

  template <typename Getter>
  void write_digests(const char* name, const char* long_name, Getter get_digest) const {
    constexpr size_t kTextLength = 2 * kDigestSizeBytes;
    std::string text;
    for (const pb::Certificate& certificate : certificates) {
      std::string digest_text = format_hex(get_digest(certificate));
      digest_text.resize(kTextLength);
      text += digest_text;
    }
    const int rows = file.define_dimension("slice", certificates.size());
    const int columns = file.define_dimension("sha256_length", kTextLength);
    file.write_text(file.define_variable(name, ValueType::kCharacter, {rows, columns},
                                         {{"long_name", long_name}, {"_Encoding", "ascii"}}),
                    text);
  }

  OutputFile& file;
  std::span<const pb::Certificate> certificates;
};

}  // namespace

std::string get_norm_units(const ResultDescription& description) {
  return description.problem.state_variables().empty() ? description.fields.front().units : "";
}

void write_provenance(OutputFile& file, const ResultDescription& description) {
  const pb::Problem& problem = description.problem;
  const std::string title = description.title.empty() ? problem.model().name() : description.title;
  file.set_text_attributes(
      kGlobalAttributes,
      {{"Conventions", "CF-1.9"},
       {"title", description.is_partial ? "PARTIAL RESULT: " + title : title},
       {"source", fmt::format("parareal {}, model {} version {}", PARAREAL_VERSION,
                              problem.model().name(), problem.model().version())},
       {"result_status", description.is_partial ? "partial" : "complete"},
       {"method", description.run_id.empty() ? "serial" : "parareal"},
       {"run_id", description.run_id},
       {"model_name", problem.model().name()},
       {"model_version", problem.model().version()},
       {"problem_sha256", format_hex(compute_problem_digest(problem))},
       {"job", description.job_json}});
  file.set_integer_attribute(kGlobalAttributes, "parareal_format_version", kFormatVersion);
  file.set_integer_attribute(kGlobalAttributes, "step_count", problem.step_count());
  file.set_integer_attribute(kGlobalAttributes, "slice_count", problem.slice_count());
  file.set_float_attribute(kGlobalAttributes, "tolerance", problem.tolerance());
}

void write_certificates(OutputFile& file, const ResultDescription& description,
                        std::span<const pb::Certificate> certificates) {
  if (description.run_id.empty()) return;
  file.set_integer_attribute(kGlobalAttributes, "accepted_count", std::ssize(certificates));
  if (certificates.empty()) return;
  const pb::Problem& problem = description.problem;
  file.set_float_attribute(
      kGlobalAttributes, "error_bound",
      std::ranges::max(certificates, {}, &pb::Certificate::error_bound).error_bound());
  file.set_text_attributes(
      kGlobalAttributes,
      {{"certificate",
        fmt::format("At every step of a slice, the state differs from the serial fine solve by at "
                    "most slice_error_bound in the max norm{}. A nonzero bound relies on the "
                    "Lipschitz and rounding bounds declared by model {} version {}.",
                    problem.state_variables().empty()
                        ? ""
                        : ", with each variable divided by its error_scale",
                    problem.model().name(), problem.model().version())}});

  using Row = const pb::Certificate&;
  const std::string units = get_norm_units(description);
  const CertificateTable table{file, certificates};
  table.write_numbers("slice", ValueType::kInt64, {{"long_name", "slice index"}},
                      &pb::Certificate::slice_index);
  table.write_numbers("slice_end_step", ValueType::kInt64,
                      {{"long_name", "step index at the end of the slice"}},
                      [&](Row row) { return get_end_step_index(problem, row.slice_index()); });
  // cdo warns about a text variable unless it is a label, that is, an auxiliary coordinate.
  table.write_numbers("slice_error_bound", ValueType::kFloat64,
                      {{"long_name", "error bound at every step of the slice"},
                       {"units", units},
                       {"coordinates", "slice_predecessor_sha256 slice_start_sha256 slice_sha256"}},
                      &pb::Certificate::error_bound);
  table.write_numbers(
      "slice_jump", ValueType::kFloat64,
      {{"long_name", "max norm of start state minus predecessor's output"}, {"units", units}},
      &pb::Certificate::jump);
  table.write_numbers("slice_work", ValueType::kFloat64,
                      {{"long_name", "solver work in fine steps"}, {"units", "1"}},
                      &pb::Certificate::work);
  table.write_digests("slice_predecessor_sha256", "digest of the predecessor's output",
                      [](Row row) { return row.predecessor_output_digest(); });
  table.write_digests("slice_start_sha256", "digest of the start state",
                      [](Row row) { return row.start_state().digest(); });
  table.write_digests("slice_sha256", "digest of the end state",
                      [](Row row) { return row.output().digest(); });
}

int64_t get_end_step_index(const pb::Problem& problem, int slice_index) {
  const StepRange range = get_step_range(problem, slice_index);
  return range.first_step_index + range.step_count;
}

}  // namespace parareal::netcdf
