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
  double* input;  // Only a halo exchange writes it.
  double* output;
  double duration_s;
  ForcingSample forcing;
};

// The vectors of columns that an implicit step solves together, and the columns of scratch memory
// that their levels need.
inline constexpr int kImplicitBatchGroupCount = 9;
inline constexpr int kImplicitScratchColumnCount = 4 * kBlockWidth * kImplicitBatchGroupCount;

// The largest sums of off-diagonal coefficients in any cell, per second of model time, with the
// currents at full strength. An explicit step is monotone if its duration * rate <= 1.
struct ExchangeRates {
  double horizontal;  // Includes the surface restoring.
  double linear;      // Adds vertical diffusion.
  double total;       // Adds convection.
};

struct Kernels {
  const char* instruction_set;
  ExchangeRates (*compute_exchange_rates)(const BasinView& basin);  // Of the whole basin.
  // Explicit Euler on the columns of `span`. Returns the physics cell updates.
  int64_t (*run_explicit_step)(const BasinView& basin, const Step& step, RowSpan span);
  // Likewise with explicit horizontal and surface terms and backward Euler in the vertical.
  // `scratch` is aligned and holds kImplicitScratchColumnCount * nz values. Each Newton iteration
  // counts as an update of every cell of its column.
  int64_t (*run_imex_step)(const BasinView& basin, const Step& step, RowSpan span, double* scratch);

  // The multirate solver's kernels. `step.duration_s` is the fine step's.
  MultistepResult (*run_multistep_step)(const BasinView& basin, const Step& step,
                                        const MultistepStep& multistep, RowSpan span);
  int64_t (*run_level_stage)(const LevelView& view, const LevelStage& stage, RowSpan span);
  // Returns whether the level below is warmer anywhere in `region`.
  bool (*compute_vertical_increments)(const LevelView& view, const VerticalExchange& exchange,
                                      const Region& region);
  // Raises each of the nz entries of `rates` to its level's maxima. `view` is the whole basin.
  void (*compute_horizontal_rates)(const BasinView& view, HorizontalRates* rates);
};

// The kernels that this CPU can run, fastest first.
std::vector<const Kernels*> list_supported_kernels();
const Kernels& get_fastest_kernels();

}  // namespace parareal::ocean_heat
