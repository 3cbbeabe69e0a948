// ocean-heat reports no default for some keys, so the jobs that omit them keep their digests.
#pragma once

#include "scheme/scheme.pb.h"

namespace parareal {

// Gives all spellings of these keys one form: a default is absent, and start_date is in UTC,
// without a time at midnight. Leaves other models and invalid values unchanged.
void normalize_ocean_keys(pb::Problem& problem);

}  // namespace parareal
