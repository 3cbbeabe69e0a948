// The states of a problem that release 0.5.0 has stored lack the restart files that their launch
// has left unwritten. They keep those bytes, so a launch may miss such a file.
#pragma once

#include "common/result.h"
#include "restart/check_context.h"

namespace parareal::restart {

// Repeats all slices with and without those files. Fails with kInvalidArgument if that changes a
// slice, unless the slice without them equals one launch of it and its predecessor.
Result<void> check_dropped_files(const SplitCheckContext& context);

}  // namespace parareal::restart
