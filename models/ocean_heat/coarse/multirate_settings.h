// The step sizes of the multirate solvers. journal/coarse-solvers.md has the measurements.
#pragma once

#include <algorithm>
#include <cstdint>

#include "ocean_heat/basin/basin.h"

namespace parareal::ocean_heat {

// Below this tolerance, imex1 is the default: with weather, the multirate solvers converge more
// slowly there. See journal/throughput-schedule.md.
inline constexpr double kMinMultirateToleranceK = 5e-6;

inline constexpr int kAccuracyLevelCount = 16;

// A step is the longest that is stable and that these limits allow, and at least one fine step.
struct StepLimits {
  double max_duration_s;
  // The cells that the fastest current of a level, at full strength, may cross in one step.
  double max_courant_number;
  // A step is at most one fine step plus the time since the initial state divided by this. That
  // state is not in balance, and its fast transients need short steps.
  double start_grading;

  // In fine steps, without the Courant limit.
  double compute_max_step_count(const Basin& basin, int64_t step_index) const {
    return std::min(max_duration_s / basin.step_duration_s,
                    1 + static_cast<double>(step_index) / start_grading);
  }
};

struct MultirateSettings {
  const char* name;
  StepLimits mixed_layer;
  StepLimits deep_levels;
  // If positive, a mixed layer step is at most the remaining time divided by this. Most of the
  // error that a switch of convection causes decays within hours, so the last steps matter most.
  double end_grading;
};

// The solver for the chain: as cheap as one correction of the middle solver allows.
MultirateSettings get_chain_settings(const Basin& basin);

// The chain's solver with longer first steps, for the latency schedule. Every slice waits for the
// first ones, whose errors the middle solver removes anyway.
MultirateSettings get_relaxation_settings(const Basin& basin);

// The middle solver, whose defect in a slice of about three days is under tolerance_k / 512.
MultirateSettings get_middle_settings(const Basin& basin, double tolerance_k);

// The middle solver's reference steps times 2^((level_index - 3) / 2), so that each level has about
// twice the defect of the one before. Only the steps after the initial state follow `tolerance_k`.
MultirateSettings get_level_settings(const Basin& basin, double tolerance_k, int level_index);

// The thickness of the level at a depth of 100 m, or of the last level.
double get_thermocline_thickness_m(const Axis& depth);

}  // namespace parareal::ocean_heat
