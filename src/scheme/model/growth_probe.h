// Tests a model's growth bound with perturbed fine solves. It can disprove a bound, not prove one.
#pragma once

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "common/result.h"
#include "scheme/model/model_instance.h"
#include "scheme/problem/problem.h"

namespace parareal {

struct GrowthProbeResult {
  double max_growth = 0;                 // The largest factor by which a perturbation grew.
  std::optional<std::string> violation;  // The first contradiction of the bound.
  double work = 0;                       // In fine steps.
  Result<void> model_status;             // The first model error or non-finite output.
};

// Solves slice `slice_index` from `start_state` and from each perturbation of it. The
// `long_perturbations` are followed to the slice's end, and the others for its first three steps.
// A failed solve ends only its own perturbation.
GrowthProbeResult probe_growth(ModelInstance& model, const pb::Problem& problem, int slice_index,
                               std::span<const double> start_state,
                               const std::vector<pb::Perturbation>& long_perturbations);

// Solves the slice twice with the cheapest coarse solver, unless that is too expensive. A violation
// is only a suspicion: a perturbation grew to several times the fine solver's bound.
GrowthProbeResult screen_growth(ModelInstance& model, const pb::Problem& problem, int slice_index,
                                std::span<const double> start_state);

// Divides `steps` into up to four consecutive parts of uneven length. The first has one step.
std::vector<StepRange> split_steps(StepRange steps);

}  // namespace parareal
