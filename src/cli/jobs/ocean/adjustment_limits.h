// Reports and limits the change of the currents with which they conserve heat.
#pragma once

#include <map>
#include <nlohmann/json.hpp>
#include <optional>

#include "netcdf/file/input_error.h"
#include "ocean_heat/problem/current_adjustment.h"

namespace parareal::cli {

struct AdjustmentSummary {
  bool has_change = false;
  double relative_change = 0;  // 0 if the change is negligible, and the text is then empty.
  std::string size_text{};
};

// For each velocity input that the job file gives, its limit.
using AdjustmentLimits = std::map<std::string, std::optional<double>>;

AdjustmentSummary summarize_adjustment(const std::vector<ocean_heat::AdjustmentSize>& record_sizes);

// `given_table` is the [model] table of the job file.
AdjustmentLimits list_adjustment_limits(const nlohmann::json& given_table);

// A change above a limit adds to `missing_keys`. The key of one input also applies to the other.
Result<void> limit_adjustment(const AdjustmentSummary& summary, AdjustmentLimits limits,
                              std::vector<netcdf::InputError>& missing_keys);

// `report` is as in netcdf::ModelInputs.
void report_adjustment(const AdjustmentSummary& summary, const AdjustmentLimits& limits,
                       nlohmann::json& report);
// Returns the size_text that report_adjustment has added.
std::string find_reported_adjustment(const nlohmann::json& report);

}  // namespace parareal::cli
