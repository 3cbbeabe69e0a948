// The states of a problem that release 0.5.0 has stored lack the restart files that their launch
// has left unwritten. They keep those bytes, so a launch may miss such a file.
#pragma once

#include <string>

#include "common/result.h"
#include "restart/check_context.h"

namespace parareal::restart {

// Repeats the first `slice_count` slices with and without those files. Returns a refusal if that
// changes a slice, unless the slice without them equals one launch of it and its predecessor.
// Otherwise returns an empty string.
Result<std::string> find_required_dropped_file(const SplitCheckContext& context, int slice_count);

}  // namespace parareal::restart
