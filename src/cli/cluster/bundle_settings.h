// The node keys with which a local cluster runs the models of its jobs.
#pragma once

#include "cli/cluster/cluster_directory.h"

namespace parareal::cli {

// Adds them to each configuration that lacks the key allow_job_code, such as one that an earlier
// release wrote. The nodes then share the user's cache, so that a bundle is unpacked once. With
// --no-isolation, also adds `isolation` where it is absent.
Result<void> add_bundle_settings(const std::vector<LocalNode>& nodes);

}  // namespace parareal::cli
