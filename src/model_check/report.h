// The findings of `parareal model check`.
#pragma once

#include <nlohmann/json_fwd.hpp>
#include <optional>
#include <string>
#include <vector>

namespace parareal::model_check {

enum class Verdict { kPassed, kFailed, kSkipped };

struct Finding {
  std::string name;
  Verdict verdict;
  std::string detail;
};

// Over the sample slices. Ratios are relative to the fine solver.
struct CoarseSolverReport {
  std::string name;
  double max_defect = 0;  // max|G(U) - F(U)|
  double cost_ratio = 0;  // From the work that the solver reports.
  double time_ratio = 0;
};

// From a run of the real scheme on the first `slice_count` slices.
struct Prediction {
  int slice_count;
  double work_ratio;
  // On an idle cluster with a node per slice, and the same without overheads and transfers.
  double speedup;
  double ideal_speedup;
};

struct Report {
  std::string model_name;
  std::string model_version;
  int64_t value_count = 0;      // 0 for a command model.
  double slice_duration_s = 0;  // Of one fine solve, without artificial cost.
  double max_growth = 0;        // Of a sample perturbation within one slice.
  std::vector<Finding> findings{};
  std::vector<CoarseSolverReport> coarse_solvers{};
  std::optional<Prediction> prediction{};  // Absent if a check failed.
  std::vector<std::string> warnings{};

  bool is_passed() const;
};

nlohmann::json format_report_json(const Report& report);
std::string format_report_text(const Report& report);

}  // namespace parareal::model_check
