#include "cli/jobs/ocean/current_adjuster.h"

#include <algorithm>
#include <cmath>
#include <mutex>

#include "cli/jobs/continuation_source.h"
#include "cli/support/parallel.h"
#include "common/input_parts.h"
#include "job/job_json.h"
#include "netcdf/input/input_report.h"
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
constexpr double kDefaultMaxAdjustment = 0.1;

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

ocean_heat::AdjustmentSize combine_sizes(const std::vector<ocean_heat::AdjustmentSize>& sizes) {
  const double scale = 1 / std::sqrt(sizes.size());
  ocean_heat::AdjustmentSize total;
  for (const ocean_heat::AdjustmentSize& size : sizes) {
    total = {std::hypot(total.rms_velocity_m_s, scale * size.rms_velocity_m_s),
             std::hypot(total.rms_change_m_s, scale * size.rms_change_m_s),
             std::max(total.max_change_m_s, size.max_change_m_s)};
  }
  return total;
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

// For each velocity input that the job file gives, its limit.
using AdjustmentLimits = std::map<std::string, std::optional<double>>;

AdjustmentLimits list_adjustment_limits(const json& given_document) {
  const json inputs = given_document.at("model").value("inputs", json::object());
  AdjustmentLimits limits;
  for (const char* name : {"eastward_velocity", "northward_velocity"}) {
    if (inputs.contains(name)) limits[name] = netcdf::parse_max_adjustment(inputs[name]);
  }
  return limits;
}

// The key of one velocity input also applies to the other.
Result<void> limit_adjustment(double relative_change, const std::string& size_text,
                              AdjustmentLimits limits, LoadedJob& job) {
  const auto refuse_change = [&](double limit) {
    return make_error(
        ErrorCode::kInvalidArgument,
        "conserving heat would change the given currents by {}; expected at most {:g}%", size_text,
        100 * limit);
  };
  const std::string sufficient_limit =
      relative_change < 0.99 ? netcdf::format_upper_limit(relative_change) : "1";
  if (limits.empty()) {
    if (relative_change <= kDefaultMaxAdjustment) return {};
    return make_error(
        ErrorCode::kInvalidArgument,
        "{}: repeat the velocity inputs of the continued run, with max_adjustment = {}",
        refuse_change(kDefaultMaxAdjustment).message, sufficient_limit);
  }
  if (!limits.begin()->second && !limits.rbegin()->second)
    limits.begin()->second = kDefaultMaxAdjustment;
  for (const auto& [name, limit] : limits) {
    // Only rounding takes the change above 1.
    if (!limit || std::min(relative_change, 1.0) <= *limit) continue;
    job.missing_keys.emplace_back(
        refuse_change(*limit),
        std::vector<netcdf::KeyChoice>{{"model.inputs." + name, "max_adjustment", sufficient_limit,
                                        "the model uses the changed currents"}},
        "Otherwise open the edges that they cross, with boundary_temperature, or select a "
        "model.region that contains whole gyres.");
  }
  return {};
}

void report_adjustment(double relative_change, const std::string& size_text,
                       const AdjustmentLimits& limits, LoadedJob& job) {
  std::string source = fmt::format("default max_adjustment = {}", kDefaultMaxAdjustment);
  for (const auto& [name, limit] : limits) {
    if (limit) source = fmt::format("key max_adjustment = {}", *limit);
  }
  for (const auto& [name, limit] : limits) {
    json& input = job.input_report["inputs"][name];
    input["adjustment"] = relative_change;
    input["decisions"]["adjustment"] =
        netcdf::describe_decision({size_text.empty() ? "none" : size_text, source});
  }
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
  if (inputs.contains(format_part_name("eastward_velocity", 1)) ||
      inputs.contains(format_part_name("northward_velocity", 1))) {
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

  const ocean_heat::AdjustmentSize size = combine_sizes(sizes);
  Adjustment adjustment;
  if (size.max_change_m_s == 0) return adjustment;
  LoadedJob owner;
  Result<json> parts =
      owner.add_records(kPotentialName, {record_count * grid->nz, grid->ny, grid->nx}, record_count,
                        std::move(potential));
  RETURN_IF_ERROR(parts);
  adjustment.inputs = *std::move(parts);
  adjustment.arrays = std::move(owner.arrays);
  // Rounding to float alone gives a change of about 1e-7.
  if (const double ratio = size.rms_change_m_s / size.rms_velocity_m_s; ratio > 1e-6) {
    adjustment.relative_change = ratio;
    adjustment.size_text =
        fmt::format("{:.3g}% ({:.2g} of {:.2g} m/s root mean square, at most {:.2g} m/s)",
                    100 * ratio, size.rms_change_m_s, size.rms_velocity_m_s, size.max_change_m_s);
  }
  return adjustment;
}

Result<void> CurrentAdjuster::adjust_currents(const json& given_document, json& document,
                                              LoadedJob& job, std::vector<std::string>& warnings) {
  // The generated currents on a plane have no divergence.
  if (!document.contains(json::json_pointer("/model/inputs/longitude"))) return {};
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
  const bool is_significant = !adjustment.size_text.empty();
  if (keeps_currents) {
    if (is_significant) {
      warnings.push_back(fmt::format(
          "the currents of the continued run do not conserve heat, because their divergent part is "
          "{}; to remove it, give the velocity inputs or model.peak_current_m_s again",
          adjustment.size_text));
    }
    return {};
  }
  const AdjustmentLimits limits = list_adjustment_limits(given_document);
  report_adjustment(adjustment.relative_change, adjustment.size_text, limits, job);
  if (!adjustment.inputs.is_null()) inputs.update(adjustment.inputs);
  job.arrays.insert(adjustment.arrays.begin(), adjustment.arrays.end());
  RETURN_IF_ERROR(update_job(document, job));
  if (is_significant &&
      (inputs.contains("eastward_velocity") || inputs.contains("northward_velocity"))) {
    // Inherited currents were accepted with the run that gave them, but only with its potential.
    if (list_potential_digests(job) != inherited_digests)
      RETURN_IF_ERROR(
          limit_adjustment(adjustment.relative_change, adjustment.size_text, limits, job));
    warnings.push_back(fmt::format(
        "the given currents were adjusted by {} to conserve heat: the model has no "
        "vertical velocity and no flow through the {}edges of the region",
        adjustment.size_text, inputs.contains("boundary_temperature") ? "closed " : ""));
  }
  return {};
}

}  // namespace parareal::cli
