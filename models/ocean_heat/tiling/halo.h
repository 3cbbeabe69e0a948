// The conversion between fields in the block layout and the messages of a halo exchange.
#pragma once

#include <span>

#include "ocean_heat/tiling/subdomain.h"
#include "parareal/model.h"

namespace parareal::ocean_heat {

// The levels [first_level, first_level + level_count) of a subdomain's columns.
struct HaloField {
  double* values;
  int first_level;
  int level_count;
};

struct HaloFields {
  const Subdomain& subdomain;
  std::span<const HaloField> fields;
};

// Messages hold wet cells only. `fields` must outlive the exchange.
PararealHalo describe_halo(HaloFields& fields, int depth);

}  // namespace parareal::ocean_heat
