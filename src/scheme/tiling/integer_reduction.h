// The all-reduce of PararealGang::reduce_integers.
#pragma once

#include <parareal/model.h>

#include <span>

#include "scheme/tiling/gang_channel.h"

namespace parareal {

// Collective. Takes ceil(log8(member_count)) message latencies.
Result<void> reduce_integers(GangChannel& channel, int member_index, int member_count,
                             PararealReduction reduction, std::span<int64_t> values);

}  // namespace parareal
