#include "cli/jobs/ocean_job.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <numeric>

#include "common/limits.h"
#include "netcdf/input/input_report.h"
#include "ocean_heat/ocean_heat.h"
#include "ocean_heat/problem/inputs.h"
#include "scheme/model/model_instance.h"

namespace parareal::cli {

using nlohmann::json;

Result<void> apply_initial_date(const netcdf::ModelInputs& inputs, json& document, LoadedJob& job) {
  const auto report_date = [&](const netcdf::Decision& date) {
    if (job.input_report.contains("grid"))
      job.input_report["grid"]["decisions"]["start_date"] = netcdf::describe_decision(date);
  };
  const json given_date = document["model"].value("start_date", json());
  report_date(given_date.is_string() ? netcdf::Decision{given_date, "key start_date"}
                                     : netcdf::Decision{"0001-01-01", "default"});
  if (document["model"].contains("start_date") || document.value("first_step", json(0)) != 0) {
    return {};
  }
  netcdf::Decision date;
  if (inputs.initial_date) {
    date = *inputs.initial_date;
  } else {
    const netcdf::KeyChoice& choice =
        job.missing_keys.emplace_back(inputs.initial_date.error()).choices.at(0);
    CHECK(choice.key == "start_date", "the first choice sets key={}", choice.key);
    date = {json::parse(choice.value), "assumed key start_date"};
  }
  if (date.reading.empty()) return {};
  document["model"]["start_date"] = date.reading;
  report_date(date);
  return {};
}

Result<void> apply_raw_file_date(const netcdf::ModelInputs& inputs, int64_t step_index,
                                 json& document, LoadedJob& job) {
  const json& table = document["model"];
  if (table.contains("start_date")) return {};
  RETURN_IF_ERROR(apply_initial_date(inputs, document, job));
  if (step_index == 0 || !table.contains("start_date")) return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "continue_from.path is a raw file, which has no clock; expected "
                    "model.start_date, the date of step 0. That of initial_temperature is {}",
                    table["start_date"].dump());
}

json add_input_range(const std::string& name, std::span<const double> values, LoadedJob& job) {
  if (values.size_bytes() <= size_t{kMaxBlobSizeBytes} || name.ends_with("velocity"))
    return json::object();
  double minimum = NAN, maximum = NAN;
  for (const double value : values) {
    minimum = std::fmin(minimum, value);
    maximum = std::fmax(maximum, value);
  }
  return {{name + ocean_heat::kRangeSuffix, job.add_array({2}, {minimum, maximum})}};
}

std::vector<std::string> find_ineffective_keys(const json& given_table, const json& model_table) {
  const json name = ocean_heat::get_model().name;
  if (model_table.value("name", name) != name) return {};
  const json inputs = model_table.value("inputs", json::object());
  const bool has_temperature = inputs.contains("initial_temperature");
  const bool has_floor = has_temperature || inputs.contains("bathymetry");
  const bool has_levels = inputs.contains("depth");
  const json::json_pointer level_count(has_levels ? "/inputs/depth/shape/0" : "/grid/2");
  const bool has_one_level = model_table.contains(level_count) && model_table[level_count] == 1;

  std::vector<std::string> warnings;
  const auto check_key = [&](const char* key, bool is_ineffective, const char* reason) {
    if (!is_ineffective || !given_table.contains(key)) return;
    warnings.push_back(
        fmt::format("model.{}={} has no effect, because {}", key, given_table[key].dump(), reason));
  };
  check_key("grid", has_levels, "model.inputs and model.region give the grid");
  check_key("dx_m", inputs.contains("longitude"), "model.inputs and model.region give the grid");
  check_key("depth_m", has_levels && has_floor, "model.inputs give the levels and the floor");
  check_key("seed", has_temperature || (has_floor && inputs.contains(kInitialStateInputName)),
            "neither the floor nor the initial state is generated");
  check_key("peak_current_m_s",
            inputs.contains("eastward_velocity") || inputs.contains("northward_velocity"),
            "model.inputs give the currents");
  for (const char* key : {"vertical_diffusivity_m2_s", "convection"}) {
    check_key(key, has_one_level, "the grid has one level");
  }
  return warnings;
}

double estimate_ocean_memory_bytes(const pb::Problem& problem) {
  constexpr double kBytesPerCell = 120;
  double cell_count = 2e6;  // The default grid.
  for (const pb::ModelParameter& parameter : problem.model().parameters()) {
    if (parameter.key() != "grid") continue;
    const auto& sizes = parameter.numbers().values();
    cell_count =
        std::max(cell_count, std::reduce(sizes.begin(), sizes.end(), 1.0, std::multiplies()));
  }
  for (const pb::ModelInput& input : problem.model().inputs()) {
    if (!input.name().starts_with("initial_")) continue;
    cell_count =
        std::max(cell_count, static_cast<double>(input.blob().size_bytes()) / sizeof(double));
  }
  return kBytesPerCell * cell_count;
}

}  // namespace parareal::cli
