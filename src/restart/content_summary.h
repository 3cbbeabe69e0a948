// Finds what an output holds, without comparing it.
#pragma once

#include "common/result.h"
#include "restart/launch_file.h"

namespace parareal::restart {

Result<ContentSummary> summarize_content(const LaunchFile& file);

}  // namespace parareal::restart
