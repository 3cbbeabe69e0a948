// Run-time dispatch to the kernels in kernels/. Every instruction set gives the same bits.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "ocean_heat/basin/basin.h"
#include "ocean_heat/kernels/multirate_steps.h"

namespace parareal::ocean_heat {

// One time step. Fields are in the block layout, distinct, and +0.0 in dry cells.
struct Step {
  const double* input;
  double* output;
  double duration_s;
  ForcingSample forcing;
};

// The columns that a block's levels need as scratch memory in an implicit step.
inline constexpr int kImplicitScratchColumnCount = 4 * kBlockWidth;

// The largest sums of off-diagonal coefficients in any cell, per second of model time, with the
// currents at full strength. An explicit step is monotone if its duration * rate <= 1.
struct ExchangeRates {
  double horizontal;  // Includes the surface restoring.
  double linear;      // Adds vertical diffusion.
  double total;       // Adds convection.
};

struct Kernels {
  const char* instruction_set;
  ExchangeRates (*compute_exchange_rates)(const Basin& basin);
  // Explicit Euler on the blocks [first_block, end_block) of one row.
  void (*run_explicit_step)(const Basin& basin, const Step& step, int y_index, int first_block,
                            int end_block);
  // Likewise with explicit horizontal and surface terms and backward Euler in the vertical.
  // `scratch` is
  // aligned and holds kImplicitScratchColumnCount * nz values. Returns the physics cell updates:
  // each Newton iteration counts every cell of its column.
  int64_t (*run_imex_step)(const Basin& basin, const Step& step, int y_index, int first_block,
                           int end_block, double* scratch);

  // The multirate solver's kernels cover the whole basin, and `step.duration_s` of the first is the
  // fine step's. run_level_stage needs nz = 1 and returns whether the level below is warmer
  // anywhere.
  MultistepResult (*run_multistep_step)(const Basin& basin, const Step& step,
                                        const MultistepStep& multistep);
  bool (*run_level_stage)(const Basin& basin, const Step& step, const LevelStage& stage);
  HorizontalRates (*compute_horizontal_rates)(const Basin& basin);
};

// The kernels that this CPU can run, fastest first.
std::vector<const Kernels*> list_supported_kernels();
const Kernels& get_fastest_kernels();

}  // namespace parareal::ocean_heat
