#include "netcdf/output/restart_format.h"

#include <cmath>
#include <nlohmann/json.hpp>

#include "common/limits.h"
#include "common/version.h"
#include "netcdf/file/dataset.h"
#include "netcdf/file/file_checksum.h"

namespace parareal::netcdf {
namespace {

constexpr const char* kFormatAttribute = "parareal_restart_format";
constexpr const char* kFormatVersion = "1";

// Restart files hold this digest, so the encoding that it covers is a format.
std::string compute_metadata_sha256(const Restart& restart) {
  nlohmann::json members = nlohmann::json::array(
      {restart.shape, format_hex(restart.state_digest), restart.units, restart.step_index,
       restart.time, restart.time_units, restart.error_bound, restart.error_scales,
       restart.variables_json, restart.job_json, restart.state_description, restart.run_id});
  if (!restart.input_names.empty()) members.push_back(restart.input_names);
  const std::vector<uint8_t> bytes = nlohmann::json::to_cbor(members);
  return format_hex(compute_digest(std::as_bytes(std::span(bytes))));
}

void write_scalar(OutputFile& file, const std::string& name, ValueType type, double value,
                  TextAttributes attributes) {
  const int variable = file.define_variable(name, type, {}, attributes);
  file.write_values(variable, std::span(&value, 1));
}

// NaN unless the file has such a scalar.
double read_scalar(const Dataset& dataset, const std::string& name) {
  const Result<Variable> variable = dataset.get_variable(name);
  if (!variable || !variable->get_dimensions().empty()) return NAN;
  const Result<std::vector<double>> values = variable->read_all_values();
  return values ? values->front() : NAN;
}

Error refuse_changed_file(std::string_view part, std::string_view attribute_name) {
  return make_error(ErrorCode::kInvalidArgument,
                    "the restart file was edited or damaged: its {} does not match the attribute "
                    "{}; expected the file as --restart wrote it",
                    part, attribute_name);
}

}  // namespace

Result<void> write_restart(const Restart& restart, OutputFile& file) {
  file.set_text_attributes(kGlobalAttributes,
                           {{"Conventions", "CF-1.9"},
                            {"source", fmt::format("parareal {}", kReleaseVersion)},
                            {kFormatAttribute, kFormatVersion},
                            {"run_id", restart.run_id},
                            {"job", restart.job_json},
                            {"state_variables", restart.variables_json},
                            {"state_description", restart.state_description},
                            {"input_names", restart.input_names},
                            {"state_sha256", format_hex(restart.state_digest)},
                            {"metadata_sha256", compute_metadata_sha256(restart)}});
  std::vector<int> dimensions(restart.shape.size());
  for (size_t index = 0; index < dimensions.size(); ++index)
    dimensions[index] = file.define_dimension(fmt::format("axis_{}", index), restart.shape[index]);
  const int state = file.define_variable(
      "state", ValueType::kFloat64, dimensions,
      {{"long_name", "exact model state"}, {"units", restart.units}, {"coordinates", "time"}});
  file.set_fill_value(state, NAN);  // The default fill value is finite, so a state may contain it.
  file.set_array_attribute(state, "error_scale", std::span(restart.error_scales));
  file.write_values(state, restart.state);
  write_scalar(file, "step", ValueType::kInt64, static_cast<double>(restart.step_index),
               {{"long_name", "fine steps since the start"}});
  write_scalar(
      file, "time", ValueType::kFloat64, restart.time,
      {{"units", restart.time_units}, {"calendar", restart.time_units == "1" ? "" : "noleap"}});
  write_scalar(file, "error_bound", ValueType::kFloat64, restart.error_bound,
               {{"long_name", "bound on the max-norm difference from the serial fine solve"}});
  return file.close_file();
}

Result<Restart> read_restart(const std::filesystem::path& path) {
  if (has_checksum(path) && !has_valid_checksum(path)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the restart file was edited or damaged: its bytes do not match its "
                      "checksum; expected the file as --restart wrote it");
  }
  const Result<std::unique_ptr<Dataset>> dataset = Dataset::open(path);
  RETURN_IF_ERROR(dataset);
  const Result<Variable> state = (*dataset)->get_variable("state");
  const Result<Variable> time = (*dataset)->get_variable("time");
  if (!state || !time || state->get_global_attribute(kFormatAttribute) != kFormatVersion) {
    return make_error(ErrorCode::kInvalidArgument,
                      "it is not a restart file; expected one that --restart wrote, with {}={}",
                      kFormatAttribute, kFormatVersion);
  }
  Result<std::vector<double>> values =
      state->read_all_values(static_cast<double>(kMaxStateArraySizeBytes) / sizeof(double));
  RETURN_IF_ERROR(values);
  Restart restart;
  restart.state = *std::move(values);
  restart.state_digest = compute_digest(restart.state);
  if (format_hex(restart.state_digest) != state->get_global_attribute("state_sha256"))
    return refuse_changed_file("state", "state_sha256");
  for (const Dimension& dimension : state->get_dimensions())
    restart.shape.push_back(static_cast<int64_t>(dimension.length));
  restart.units = state->get_text_attribute("units");
  const double step = read_scalar(**dataset, "step");
  restart.step_index = step >= 0 && step <= kMaxStepCount ? static_cast<int64_t>(step) : -1;
  restart.time = read_scalar(**dataset, "time");
  restart.time_units = time->get_text_attribute("units");
  restart.error_bound = read_scalar(**dataset, "error_bound");
  restart.error_scales = state->get_numeric_attribute("error_scale");
  restart.variables_json = state->get_global_attribute("state_variables");
  restart.job_json = state->get_global_attribute("job");
  restart.state_description = state->get_global_attribute("state_description");
  restart.run_id = state->get_global_attribute("run_id");
  restart.input_names = state->get_global_attribute("input_names");
  if (compute_metadata_sha256(restart) != state->get_global_attribute("metadata_sha256"))
    return refuse_changed_file("clock, bound or job", "metadata_sha256");
  return restart;
}

}  // namespace parareal::netcdf
