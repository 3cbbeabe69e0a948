// Compiled once per instruction set, which OCEAN_HEAT_INSTRUCTION_SET names. Each kernel is static
// and flattened, so that this object defines no inline function that other objects share.
#include <boost/config/helper_macros.hpp>

#include "ocean_heat/kernels/explicit_step.h"
#include "ocean_heat/kernels/imex_step.h"
#include "ocean_heat/kernels/level_stage.h"
#include "ocean_heat/kernels/multirate_step.h"

namespace parareal::ocean_heat::OCEAN_HEAT_INSTRUCTION_SET {

extern constinit const Kernels kKernels = {
    .instruction_set = BOOST_STRINGIZE(OCEAN_HEAT_INSTRUCTION_SET),
    .compute_exchange_rates = compute_exchange_rates,
    .run_explicit_step = run_explicit_step,
    .run_imex_step = run_imex_step,
    .run_multistep_step = run_multistep_step,
    .run_level_stage = run_level_stage,
    .compute_vertical_increments = compute_vertical_increments,
    .compute_horizontal_rates = compute_horizontal_rates,
};

}  // namespace parareal::ocean_heat::OCEAN_HEAT_INSTRUCTION_SET
