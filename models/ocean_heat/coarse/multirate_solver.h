// A full-grid solver of second order that gives each level its own step and method.
#pragma once

#include "common/limits.h"
#include "ocean_heat/coarse/coarse_solver.h"
#include "ocean_heat/coarse/multirate_settings.h"

namespace parareal::ocean_heat {

// Each macro step advances the MixedLayer and then each DeepLevel, from the top down. The mixed
// layer reaches below the deepest inversion; a macro step that finds a deeper one is repeated. The
// solver holds no memory between calls.
class MultirateSolver final : public CoarseSolver {
 public:
  // `run_step_count` affects only the declared cost.
  MultirateSolver(const Integrator& integrator, const MultirateSettings& settings,
                  int64_t run_step_count = kMaxStepCount)
      : integrator_(integrator), settings_(settings), run_step_count_(run_step_count) {}

  PararealCoarseSolver get_description() const override;
  int64_t advance_state(std::span<double> state, int64_t first_step_index,
                        int64_t step_count) override;

 private:
  const Integrator& integrator_;
  MultirateSettings settings_;
  int64_t run_step_count_;
};

}  // namespace parareal::ocean_heat
