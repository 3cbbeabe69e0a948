// The [ensemble] table of a job file (docs/ensembles.md).
#pragma once

#include <nlohmann/json.hpp>
#include <vector>

#include "cli/jobs/perturbation.h"
#include "common/limits.h"
#include "common/result.h"

namespace parareal::cli {

inline constexpr int kMaxMemberCount = kMaxUnfinishedRunCount;

// Member m is variants[m % variants.size()] with perturbations[m / variants.size()], so more
// perturbations leave the existing members unchanged.
struct Ensemble {
  // One job document, without [ensemble], for each combination of ensemble.values.
  std::vector<nlohmann::json> variants;
  std::vector<Perturbation> perturbations;  // Empty without ensemble.perturbation.

  std::vector<nlohmann::json> varied_values{};  // For each variant, by dotted key.

  int get_member_count() const;
  // The member's entries of ensemble.values, and its perturbation's realization, seed and
  // amplitude.
  nlohmann::json describe_settings(int member_index) const;
};

// A `document` without [ensemble] gives one member. The variants' keys are not validated.
Result<Ensemble> parse_ensemble(const nlohmann::json& document);

}  // namespace parareal::cli
