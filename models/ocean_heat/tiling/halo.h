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

// Messages hold wet cells only. `region` is in the parent's indexes. The last two functions return
// the end of the region's values.
int64_t count_packed_values(const HaloFields& fields, const Region& region);
double* pack_values(const HaloFields& fields, const Region& region, double* values);
const double* unpack_values(const HaloFields& fields, const Region& region, const double* values);

// `fields` must outlive the exchange.
PararealHalo describe_halo(HaloFields& fields, int depth);

}  // namespace parareal::ocean_heat
