#include "cli/cluster/cluster_registry.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include <fstream>

namespace parareal::cli {

namespace fs = std::filesystem;

ClusterRegistry register_cluster(const fs::path& directory) {
  // Not under TMPDIR, which differs between the processes that share the host's ports.
  const fs::path path = fmt::format("/var/tmp/parareal-clusters-{}", geteuid());
  Result<FileDescriptor> lock = open_file(path, O_RDWR | O_CREAT | O_NOFOLLOW, 0600);
  struct stat status{};
  if (!lock || fstat(lock->get(), &status) != 0 || status.st_uid != geteuid() ||
      flock(lock->get(), LOCK_EX) != 0) {
    return {FileDescriptor(), {directory}};
  }
  ClusterRegistry registry{*std::move(lock), {directory}};
  std::ifstream input(path);
  std::error_code ignored_error;
  for (fs::path entry; input >> entry;) {
    if (fs::exists(entry, ignored_error)) registry.directories.insert(entry);
  }
  std::ofstream output(path);
  for (const fs::path& entry : registry.directories) output << entry << '\n';
  return registry;
}

}  // namespace parareal::cli
