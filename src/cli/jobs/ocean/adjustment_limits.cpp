#include "cli/jobs/ocean/adjustment_limits.h"

#include <cmath>

#include "netcdf/input/input_report.h"

namespace parareal::cli {
namespace {

using nlohmann::json;

constexpr double kDefaultMaxAdjustment = 0.1;
constexpr const char* kNoAdjustmentText = "none";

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

}  // namespace

AdjustmentSummary summarize_adjustment(
    const std::vector<ocean_heat::AdjustmentSize>& record_sizes) {
  const ocean_heat::AdjustmentSize size = combine_sizes(record_sizes);
  AdjustmentSummary summary{.has_change = size.max_change_m_s != 0};
  // Rounding to float alone gives a change of about 1e-7.
  if (const double ratio = size.rms_change_m_s / size.rms_velocity_m_s;
      summary.has_change && ratio > 1e-6) {
    summary.relative_change = ratio;
    summary.size_text =
        fmt::format("{:.3g}% ({:.2g} of {:.2g} m/s root mean square, at most {:.2g} m/s)",
                    100 * ratio, size.rms_change_m_s, size.rms_velocity_m_s, size.max_change_m_s);
  }
  return summary;
}

AdjustmentLimits list_adjustment_limits(const json& given_table) {
  const json inputs = given_table.value("inputs", json::object());
  AdjustmentLimits limits;
  for (const char* name : {"eastward_velocity", "northward_velocity"}) {
    if (inputs.contains(name)) limits[name] = netcdf::parse_max_adjustment(inputs[name]);
  }
  return limits;
}

// The key of one velocity input also applies to the other.
Result<void> limit_adjustment(const AdjustmentSummary& summary, AdjustmentLimits limits,
                              std::vector<netcdf::InputError>& missing_keys) {
  const double relative_change = summary.relative_change;
  const auto refuse_change = [&](double limit) {
    return make_error(
        ErrorCode::kInvalidArgument,
        "conserving heat would change the given currents by {}; expected at most {:g}%",
        summary.size_text, 100 * limit);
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
    missing_keys.emplace_back(
        refuse_change(*limit),
        std::vector<netcdf::KeyChoice>{{"model.inputs." + name, "max_adjustment", sufficient_limit,
                                        "the model uses the changed currents"}},
        "Otherwise open the edges that they cross, with boundary_temperature, or select a "
        "model.region that contains whole gyres.");
  }
  return {};
}

void report_adjustment(const AdjustmentSummary& summary, const AdjustmentLimits& limits,
                       json& report) {
  std::string source = fmt::format("default max_adjustment = {}", kDefaultMaxAdjustment);
  for (const auto& [name, limit] : limits) {
    if (limit) source = fmt::format("key max_adjustment = {}", *limit);
  }
  for (const auto& [name, limit] : limits) {
    json& input = report["inputs"][name];
    input["adjustment"] = summary.relative_change;
    input["decisions"]["adjustment"] = netcdf::describe_decision(
        {summary.size_text.empty() ? kNoAdjustmentText : summary.size_text, source});
  }
}

std::string find_reported_adjustment(const json& report) {
  for (const json& input : report.value("inputs", json())) {
    std::string text =
        input.value(json::json_pointer("/decisions/adjustment/reading"), kNoAdjustmentText);
    if (text != kNoAdjustmentText) return text;
  }
  return "";
}

}  // namespace parareal::cli
