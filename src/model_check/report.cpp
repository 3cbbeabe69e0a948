#include "model_check/report.h"

#include <fmt/format.h>

#include <algorithm>
#include <nlohmann/json.hpp>

namespace parareal::model_check {
namespace {

const char* get_verdict_name(Verdict verdict) {
  if (verdict == Verdict::kSkipped) return "skipped";
  return verdict == Verdict::kPassed ? "passed" : "failed";
}

}  // namespace

bool Report::is_passed() const {
  return std::ranges::count(findings, Verdict::kFailed, &Finding::verdict) == 0;
}

nlohmann::json format_report_json(const Report& report) {
  nlohmann::json json = {{"model", report.model_name},
                         {"version", report.model_version},
                         {"value_count", report.value_count},
                         {"slice_duration_s", report.slice_duration_s},
                         {"max_growth", report.max_growth},
                         {"passed", report.is_passed()},
                         {"checks", nlohmann::json::array()},
                         {"coarse_solvers", nlohmann::json::array()},
                         {"prediction", nullptr},
                         {"warnings", report.warnings}};
  for (const Finding& finding : report.findings) {
    json["checks"].push_back({{"name", finding.name},
                              {"verdict", get_verdict_name(finding.verdict)},
                              {"detail", finding.detail}});
  }
  for (const CoarseSolverReport& solver : report.coarse_solvers) {
    json["coarse_solvers"].push_back({{"name", solver.name},
                                      {"max_defect", solver.max_defect},
                                      {"cost_ratio", solver.cost_ratio},
                                      {"time_ratio", solver.time_ratio}});
  }
  if (const auto& prediction = report.prediction) {
    json["prediction"] = {{"slice_count", prediction->slice_count},
                          {"work_ratio", prediction->work_ratio},
                          {"speedup", prediction->speedup},
                          {"ideal_speedup", prediction->ideal_speedup}};
  }
  return json;
}

std::string format_report_text(const Report& report) {
  std::string text = fmt::format("Model {}\n", report.model_name);
  if (report.value_count > 0) {
    text = fmt::format("Model {} version {}: value_count={}, {:.3g} s per fine solve\n",
                       report.model_name, report.model_version, report.value_count,
                       report.slice_duration_s);
  }
  for (const Finding& finding : report.findings) {
    text += fmt::format("  {:<8} {:<14} {}\n", get_verdict_name(finding.verdict), finding.name,
                        finding.detail);
  }
  for (const CoarseSolverReport& solver : report.coarse_solvers) {
    text += fmt::format(
        "Coarse solver {}: defect {:.2e}; {:.2g} of the fine work, {:.2g} of the fine time\n",
        solver.name, solver.max_defect, solver.cost_ratio, solver.time_ratio);
  }
  if (const auto& prediction = report.prediction) {
    text += fmt::format(
        "Prediction from {} slices: W = {:.2f}; speed-up {:.3g} on an idle cluster, {:.3g} without "
        "communication\n",
        prediction->slice_count, prediction->work_ratio, prediction->speedup,
        prediction->ideal_speedup);
  }
  return text + (report.is_passed() ? "No check failed." : "A check failed.");
}

}  // namespace parareal::model_check
