// Applies the open boundary to the output of a kernel.
#pragma once

#include "ocean_heat/tiling/halo.h"
#include "ocean_heat/tiling/subdomain.h"

namespace parareal::ocean_heat {

// Overwrites the wet cells of the open columns of `span` with their temperatures at `step_index`.
void write_boundary_values(const Subdomain& subdomain, const HaloField& field, RowSpan span,
                           double step_index);

}  // namespace parareal::ocean_heat
