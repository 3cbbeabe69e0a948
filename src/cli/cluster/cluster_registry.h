// The directories of this user's local clusters on this host. A port that is not bound may belong
// to one of their nodes that is starting or down.
#pragma once

#include <filesystem>
#include <set>

#include "common/file.h"

namespace parareal::cli {

struct ClusterRegistry {
  FileDescriptor lock;  // Hold it until newly chosen ports are in the cluster's manifest.
  std::set<std::filesystem::path> directories;
};

// Adds `directory`, and removes those that no longer exist. If the registry's file is not
// accessible, the result lists only `directory`.
ClusterRegistry register_cluster(const std::filesystem::path& directory);

}  // namespace parareal::cli
