// Seeded noise in an initial state (docs/ensembles.md). The client and the nodes give the same
// bits.
#pragma once

#include <map>
#include <span>
#include <string>
#include <vector>

#include "scheme/model/model_instance.h"

namespace parareal {

inline constexpr double kMinAmplitude = 1e-100;
inline constexpr double kMaxAmplitude = 1e100;

struct Perturbation {
  double amplitude = 0;  // Of every variable; 0 if the job gives a table.
  std::map<std::string, double> variable_amplitudes;  // That table.
  uint32_t seed = 0;
  uint32_t realization_index = 0;
};

pb::StatePerturbation encode_perturbation(const Perturbation& perturbation);
Perturbation decode_perturbation(const pb::StatePerturbation& message);

// One for each value of the state: 0 where it is masked, or its variable is not perturbed.
Result<std::vector<double>> list_amplitudes(const Perturbation& perturbation,
                                            std::span<const ModelField> fields);

// `amplitudes` has the size of `state`.
std::vector<double> add_noise(const Perturbation& perturbation, std::span<const double> amplitudes,
                              std::vector<double> state);

// `problem` is complete.
pb::StateExtent measure_extent(const pb::Problem& problem, std::span<const double> state);

// The serial solve gets the same noise, but its sums may round the other way. A bound of 0 stays 0.
double widen_inherited_bound(double bound, const pb::StateExtent& extent);

// `model_range` is that of the model with the perturbed state, from which it may be derived.
Result<void> check_perturbed_range(const Perturbation& perturbation, const pb::StateExtent& extent,
                                   const pb::Problem& problem, ValueRange model_range);

}  // namespace parareal
