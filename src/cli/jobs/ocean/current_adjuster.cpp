#include "cli/jobs/ocean/current_adjuster.h"

#include <algorithm>
#include <mutex>

#include "cli/jobs/continuation_source.h"
#include "cli/jobs/data_set_inputs.h"
#include "cli/support/parallel.h"
#include "common/input_parts.h"
#include "job/job_json.h"
#include "ocean_heat/fine/current_rates.h"
#include "ocean_heat/problem/boundary_input.h"
#include "ocean_heat/problem/current_adjustment.h"
#include "ocean_heat/problem/problem.h"

namespace parareal::cli {
namespace {

using nlohmann::json;

constexpr const char* kPotentialName = "velocity_potential";
// The levels of one record keep the cores busy while the others are loaded and measured.
constexpr int kConcurrentRecordCount = 3;

// Removes every part of input `name` from the table `inputs`.
void erase_input(json& inputs, std::string_view name) {
  std::erase_if(inputs.get_ref<json::object_t&>(),
                [&](const auto& entry) { return remove_part_suffix(entry.first) == name; });
}

Result<void> update_job(const json& document, LoadedJob& job) {
  Result<pb::Job> parsed_job = parse_job(document);
  RETURN_IF_ERROR(parsed_job);
  job.job = *std::move(parsed_job);
  return {};
}

// Returns the keys and inputs of a [model] table on which the unadjusted currents depend.
json select_current_keys(const json& model_table) {
  json selection = model_table.value("inputs", json::object());
  std::erase_if(selection.get_ref<json::object_t&>(),
                [](const auto& entry) { return entry.first.starts_with("surface_"); });
  for (const char* name :
       {kInitialStateInputName, kPotentialName, ocean_heat::kVelocityRatesName}) {
    erase_input(selection, name);
  }
  for (const char* key : {"grid", "dx_m", "depth_m", "seed", "peak_current_m_s"}) {
    if (model_table.contains(key)) selection[key] = model_table[key];
  }
  return selection;
}

bool inherits_currents(const json& given_document) {
  return continues_run(given_document) && select_current_keys(given_document.at("model")).empty();
}

std::map<std::string, std::string> list_potential_digests(const LoadedJob& job) {
  std::map<std::string, std::string> digests;
  for (const pb::ModelInput& input : job.get_problem().model().inputs()) {
    if (remove_part_suffix(input.name()) == kPotentialName) {
      digests[input.name()] = input.blob().digest();
    }
  }
  return digests;
}

std::string format_adjustment_warning(const std::string& size_text, const json& inputs) {
  return fmt::format(
      "the given currents were adjusted by {} to conserve heat: the model has no "
      "vertical velocity and no flow through the {}edges of the region",
      size_text, inputs.contains("boundary_temperature") ? "closed " : "");
}

// Only the runs of format 4 and earlier have such parts, which their continuations inherit.
bool has_split_currents(const json& inputs) {
  return inputs.contains(format_part_name("eastward_velocity", 1)) ||
         inputs.contains(format_part_name("northward_velocity", 1));
}

Result<void> set_velocity_rates(json& document, LoadedJob& job) {
  json& inputs = document["model"]["inputs"];
  inputs.erase(ocean_heat::kVelocityRatesName);
  const auto add_rates = [&](const PararealConfig& config) -> Result<void> {
    const Result<std::vector<double>> rates = ocean_heat::compute_velocity_rates_input(config);
    RETURN_IF_ERROR(rates);
    inputs[ocean_heat::kVelocityRatesName] = job.add_array({std::ssize(*rates) / 3, 3}, *rates);
    return {};
  };
  if (has_split_currents(inputs)) {
    RETURN_IF_ERROR(job.load_all_inputs());
    RETURN_IF_ERROR(visit_model_config(job.get_problem(), job.get_inputs(), add_rates));
  }
  return update_job(document, job);
}

}  // namespace

Result<CurrentAdjuster::Adjustment> CurrentAdjuster::compute_adjustment(
    const PararealConfig& config) {
  const ocean_heat::Parameters parameters = ocean_heat::read_parameters(config);
  const Result<ocean_heat::Inputs> inputs = ocean_heat::read_inputs(config);
  RETURN_IF_ERROR(inputs);
  const Result<ocean_heat::Grid> grid = make_grid(parameters, *inputs);
  RETURN_IF_ERROR(grid);
  const Result<ocean_heat::OpenBoundary> boundary = make_open_boundary(*grid, *inputs);
  RETURN_IF_ERROR(boundary);

  const auto record_count = static_cast<int64_t>(inputs->get_velocity_record_count());
  std::vector<double> potential(record_count * grid->get_cell_count());
  std::vector<ocean_heat::AdjustmentSize> sizes(record_count);
  std::mutex input_mutex;
  const auto adjust_record = [&](int record_index) -> Result<void> {
    std::unique_lock lock(input_mutex);
    const ocean_heat::FaceVelocities velocities =
        make_unadjusted_currents(*grid, parameters, *inputs, record_index);
    lock.unlock();
    const std::span record = std::span(potential).subspan(record_index * grid->get_cell_count());
    RETURN_IF_ERROR(run_in_parallel(grid->nz, get_core_count(), [&](int level) -> Result<void> {
      const Result<std::vector<double>> values =
          compute_velocity_potential(*grid, *boundary, velocities, level);
      RETURN_IF_ERROR(values);
      std::ranges::copy(*values, record.begin() + level * grid->get_column_count());
      return {};
    }));
    sizes[record_index] = measure_adjustment(*grid, record, velocities);
    return {};
  };
  RETURN_IF_ERROR(
      run_in_parallel(static_cast<int>(record_count), kConcurrentRecordCount, adjust_record));

  Adjustment adjustment{.summary = summarize_adjustment(sizes)};
  if (!adjustment.summary.has_change) return adjustment;
  LoadedJob owner;
  adjustment.inputs[kPotentialName] =
      owner.add_array({record_count * grid->nz, grid->ny, grid->nx}, std::move(potential));
  adjustment.arrays = std::move(owner.arrays);
  return adjustment;
}

Result<void> CurrentAdjuster::adjust_currents(const json& given_document, json& document,
                                              LoadedJob& job, std::vector<std::string>& warnings) {
  // The generated currents on a plane have no divergence.
  if (!document.contains(json::json_pointer("/model/inputs/longitude"))) return {};
  if (const json& inputs = document["model"]["inputs"];
      inputs.contains(ocean_heat::kFaceVelocitiesName)) {
    if (const std::string size_text = find_reported_adjustment(job.input_report);
        !size_text.empty())
      warnings.push_back(format_adjustment_warning(size_text, inputs));
    return {};
  }
  RETURN_IF_ERROR(set_potential(given_document, document, job, warnings));
  // The rates also depend on the model's parameters.
  const json& given_model = given_document.at("model");
  if (inherits_currents(given_document) && given_model.size() == given_model.count("inputs") &&
      document["model"]["inputs"].contains(ocean_heat::kVelocityRatesName)) {
    return {};
  }
  return set_velocity_rates(document, job);
}

Result<void> CurrentAdjuster::set_potential(const json& given_document, json& document,
                                            LoadedJob& job, std::vector<std::string>& warnings) {
  json& inputs = document["model"]["inputs"];
  // Such a continuation equals one longer run, bit for bit.
  const bool keeps_currents = inherits_currents(given_document);
  if (has_split_currents(inputs)) {
    const json given_inputs = given_document.at("model").value("inputs", json());
    if (std::ranges::none_of(std::array{"boundary_temperature", "eastward_velocity",
                                        "northward_velocity", kDataSetKey},
                             [&](const char* name) { return given_inputs.contains(name); }))
      return {};
    return make_error(
        ErrorCode::kInvalidArgument,
        "model.inputs may change the adjustment of the inherited currents; expected both "
        "eastward_velocity and northward_velocity again");
  }
  const auto inherited_digests = list_potential_digests(job);
  if (inputs.contains(kPotentialName)) {
    if (keeps_currents) return {};
    // The inherited potential belongs to other currents, whose records may differ.
    erase_input(inputs, kPotentialName);
    RETURN_IF_ERROR(update_job(document, job));
  }

  const json key = select_current_keys(document["model"]);
  if (!adjustments_.contains(key)) {
    RETURN_IF_ERROR(job.load_all_inputs());
    RETURN_IF_ERROR(visit_model_config(job.get_problem(), job.get_inputs(),
                                       [&](const PararealConfig& config) -> Result<void> {
                                         Result<Adjustment> adjustment = compute_adjustment(config);
                                         RETURN_IF_ERROR(adjustment);
                                         adjustments_.emplace(key, *std::move(adjustment));
                                         return {};
                                       }));
  }
  const Adjustment& adjustment = adjustments_.at(key);
  const bool is_significant = !adjustment.summary.size_text.empty();
  if (keeps_currents) {
    if (is_significant) {
      warnings.push_back(fmt::format(
          "the currents of the continued run do not conserve heat, because their divergent part is "
          "{}; to remove it, give the velocity inputs or model.peak_current_m_s again",
          adjustment.summary.size_text));
    }
    return {};
  }
  const AdjustmentLimits limits = list_adjustment_limits(given_document.at("model"));
  report_adjustment(adjustment.summary, limits, job.input_report);
  if (!adjustment.inputs.is_null()) inputs.update(adjustment.inputs);
  job.arrays.insert(adjustment.arrays.begin(), adjustment.arrays.end());
  RETURN_IF_ERROR(update_job(document, job));
  if (is_significant &&
      (inputs.contains("eastward_velocity") || inputs.contains("northward_velocity"))) {
    // Inherited currents were accepted with the run that gave them, but only with its potential.
    if (list_potential_digests(job) != inherited_digests)
      RETURN_IF_ERROR(limit_adjustment(adjustment.summary, limits, job.missing_keys));
    warnings.push_back(format_adjustment_warning(adjustment.summary.size_text, inputs));
  }
  return {};
}

}  // namespace parareal::cli
