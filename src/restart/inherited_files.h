// No launch can cross the start of a run, so its choice among the restart files that it finds there
// is tested in other ways. They come from the continued run, or else from model.directory.
#pragma once

#include "common/result.h"
#include "restart/check_context.h"
#include "restart/launch_chain.h"

namespace parareal::restart {

// `first_slice` has one launch. Fails with kInvalidArgument if that depends on an order in time
// which is unknown, or takes an old file for the newest.
Result<void> check_inherited_files(const SplitCheckContext& context,
                                   const LaunchChain& first_slice);

}  // namespace parareal::restart
