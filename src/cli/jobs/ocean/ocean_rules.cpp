#include "cli/jobs/ocean/ocean_rules.h"

#include <fmt/format.h>

#include <algorithm>
#include <numeric>

#include "cli/jobs/ocean/current_adjuster.h"
#include "cli/jobs/ocean/ocean_inheritance.h"
#include "cli/jobs/ocean/ocean_input_reader.h"
#include "netcdf/input/input_report.h"
#include "netcdf/ocean/ocean_field.h"
#include "ocean_heat/problem/inputs.h"
#include "scheme/model/model_instance.h"
#include "worker/loader/built_in_model.h"

namespace parareal::cli {
namespace {

using nlohmann::json;
using Kind = ContinuationSource::Kind;

// Fails if the date of the initial temperature misses its forcing of the calendar 360_day by over
// 5% of a spacing. Each may come from a file or a data set.
netcdf::InputResult<netcdf::Decision> get_initial_date(const netcdf::ModelInputs& inputs) {
  const json reports = inputs.report.value("inputs", json::object());
  const json displaced =
      reports.value(json::json_pointer("/initial_temperature/displaced_date"), json());
  if (!inputs.initial_date || displaced.is_null()) return inputs.initial_date;
  for (const json& report : reports) {
    const json spacing_days = report.value(json::json_pointer("/records/spacing_360_days"), json());
    if (spacing_days.is_null() ||
        displaced.at("distance_days") <= 0.05 * spacing_days.get<double>())
      continue;
    return netcdf::InputError(
        {ErrorCode::kInvalidArgument,
         "model.inputs.initial_temperature: the date of step 0 is unknown: its calendar 360_day "
         "has other months than the model's"},
        {{"model", "start_date", displaced.at("start_date").dump(),
          "where the forcing of the record's date applies"}});
  }
  return inputs.initial_date;
}

// Sets model.start_date of `document` to the date of its initial temperature, unless the job has
// its own.
void apply_initial_date(const netcdf::ModelInputs& inputs, json& document, LoadedJob& job) {
  const auto report_date = [&](const netcdf::Decision& date) {
    if (job.input_report.contains("grid"))
      job.input_report["grid"]["decisions"]["start_date"] = netcdf::describe_decision(date);
  };
  const json given_date = document["model"].value("start_date", json());
  report_date(given_date.is_string() ? netcdf::Decision{given_date, "key start_date"}
                                     : netcdf::Decision{"0001-01-01", "default"});
  if (document["model"].contains("start_date")) return;
  const json first_step = document.value("first_step", json(0));
  netcdf::Decision date;
  const netcdf::InputResult<netcdf::Decision> initial_date = get_initial_date(inputs);
  if (initial_date) {
    date = *initial_date;
  } else {
    const netcdf::KeyChoice& choice =
        job.missing_keys.emplace_back(initial_date.error()).choices.at(0);
    CHECK(choice.key == "start_date", "the first choice sets key={}", choice.key);
    date = {json::parse(choice.value), "assumed key start_date"};
  }
  if (date.reading.empty()) return;
  if (first_step != 0 && initial_date) {
    job.missing_keys.emplace_back(
        make_error(
            ErrorCode::kInvalidArgument,
            "with first_step={}, the date of model.inputs.initial_temperature may be that of "
            "step 0 or of the first step",
            first_step.dump()),
        std::vector<netcdf::KeyChoice>{
            {"model", "start_date", json(date.reading).dump(), "step 0 lies at that date"}},
        "If the first step does, set a start_date that is first_step * dt_s earlier.");
    date.source = "assumed key start_date";
  }
  document["model"]["start_date"] = date.reading;
  report_date(date);
}

// Replaces apply_initial_date for a job that starts from a raw file at `step_index`.
Result<void> apply_raw_file_date(const netcdf::ModelInputs& inputs, int64_t step_index,
                                 json& document, LoadedJob& job) {
  const json& table = document["model"];
  if (table.contains("start_date")) return {};
  apply_initial_date(inputs, document, job);
  if (step_index == 0 || !table.contains("start_date")) return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "continue_from.path is a raw file, which has no clock; expected "
                    "model.start_date, the date of step 0. That of initial_temperature is {}",
                    table["start_date"].dump());
}

// Sets the clock of a job that starts a chain, and checks the grid of one that continues it.
Result<void> apply_start(const ContinuationSource& source,
                         const std::optional<LoadedJob>& earlier_job, const json& given_table,
                         const netcdf::ModelInputs& inputs, json& document, LoadedJob& job) {
  if (source.kind == Kind::kRawFile)
    return apply_raw_file_date(inputs, source.raw_step_index, document, job);
  if (!earlier_job) {
    apply_initial_date(inputs, document, job);
    return {};
  }
  const bool has_layer_edges = given_table.contains(json::json_pointer("/region/layer_edges_m"));
  if (source.kind == Kind::kRun && !has_layer_edges) return {};
  if (source.kind == Kind::kRestartFile) {
    RETURN_IF_ERROR(require_open_edges(*earlier_job, inputs.report, document["model"]));
    RETURN_IF_ERROR(require_kept_layers(*earlier_job, job, document["model"]));
  }
  return require_equal_layers(*earlier_job, given_table, document["model"]);
}

// Returns a warning for each key of `given_table`, the [model] table of a job file, that does not
// affect the result. `model_table` is that table with its inputs and continuation resolved.
std::vector<std::string> find_ineffective_keys(const json& given_table, const json& model_table) {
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
  check_key("peak_current_m_s", has_currents(inputs), "model.inputs give the currents");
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

class OceanRules : public ModelRules {
 public:
  Result<ConvertedInputs> read_inputs(const ContinuationSource& source,
                                      const std::optional<LoadedJob>& earlier_job,
                                      const std::filesystem::path& job_directory, InputCache& cache,
                                      json& document, LoadedJob& job) const override {
    const json given_table = document["model"];
    Result<ConvertedInputs> inputs =
        collect_ocean_inputs(source, earlier_job, job_directory, cache, document, job);
    RETURN_IF_ERROR(inputs);
    apply_inputs(*inputs, document["model"], job);
    RETURN_IF_ERROR(apply_start(source, earlier_job, given_table, inputs->details, document, job));
    return inputs;
  }

  std::string find_unrepeated_input(const std::string& name, const json& inputs) const override {
    if (name == ocean_heat::kFaceVelocitiesName)
      return has_currents(inputs) ? "" : "eastward_velocity or northward_velocity";
    const bool is_repeated =
        inputs.contains(name) ||
        (name.ends_with("velocity") && inputs.contains(ocean_heat::kFaceVelocitiesName));
    const bool is_given =
        std::ranges::count(netcdf::kOceanFieldTypes, name, &netcdf::OceanFieldType::name) > 0;
    return is_given && !is_repeated ? name : "";
  }

  Result<void> inherit_keys(const LoadedJob& earlier_job, const json& earlier_table, json& document,
                            const LoadedJob&) const override {
    return inherit_ocean_model(earlier_job, earlier_table, document);
  }

  Result<std::vector<std::string>> complete_job(const json& given_document, const json& varied_keys,
                                                json& document, LoadedJob& job) override {
    std::vector<std::string> warnings;
    RETURN_IF_ERROR(currents_.adjust_currents(given_document, document, job, warnings));
    if (const auto causes = find_ineffective_keys(varied_keys, document["model"]);
        !causes.empty()) {
      return make_error(ErrorCode::kInvalidArgument,
                        "{}; expected ensemble.values to vary only keys that change the result",
                        causes.front());
    }
    std::vector<std::shared_ptr<const std::vector<double>>> arrays;
    const auto load_input = [&](int index) -> Result<std::span<const double>> {
      const auto array = job.load_input(job.get_problem().model().inputs(index));
      RETURN_IF_ERROR(array);
      return std::span(*arrays.emplace_back(*array));
    };
    RETURN_IF_ERROR(check_built_in_job(job.get_problem(), load_input,
                                       given_document.at("model").contains("start_date")));
    std::ranges::move(find_ineffective_keys(given_document.at("model"), document["model"]),
                      std::back_inserter(warnings));
    job.model_memory_bytes = estimate_ocean_memory_bytes(job.get_problem());
    return warnings;
  }

 private:
  CurrentAdjuster currents_;
};

}  // namespace

std::unique_ptr<ModelRules> make_ocean_rules() { return std::make_unique<OceanRules>(); }

}  // namespace parareal::cli
