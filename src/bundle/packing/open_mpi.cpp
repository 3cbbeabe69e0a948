#include "bundle/packing/open_mpi.h"

#include <unistd.h>

#include <sstream>

#include "bundle/packing/child_process.h"

namespace parareal {
namespace {

namespace fs = std::filesystem;

fs::path find_library_directory(const LayerTree& layer, std::string_view name_prefix) {
  for (const auto& [path, file] : layer.get_files()) {
    if (file.source_path.filename().native().starts_with(name_prefix))
      return file.source_path.parent_path();
  }
  return {};
}

Result<void> add_existing_paths(EnvironmentTree& environment, const std::vector<fs::path>& paths) {
  for (const fs::path& path : paths) {
    if (path.is_absolute() && access(path.c_str(), F_OK) == 0)
      RETURN_IF_ERROR(environment.add_path(path));
  }
  return {};
}

}  // namespace

Result<fs::path> add_open_mpi_files(const LayerTree& layer, EnvironmentTree& environment) {
  fs::path prefix = find_library_directory(layer, "libopen-pal.so");
  while (prefix.has_relative_path() && access((prefix / "bin/ompi_info").c_str(), X_OK) != 0)
    prefix = prefix.parent_path();
  if (!prefix.has_relative_path()) return fs::path();
  const Result<std::string> output =
      run_tool({.arguments = {prefix / "bin/ompi_info", "--path", "all", "--parsable"}});
  RETURN_IF_ERROR(output);

  // A line is "path:NAME:DIRECTORY".
  std::map<std::string, fs::path> directories;
  std::istringstream lines(*output);
  for (std::string tag, name, directory; std::getline(lines, tag, ':') &&
                                         std::getline(lines, name, ':') &&
                                         std::getline(lines, directory);) {
    directories[name] = directory;
  }
  std::vector<fs::path> paths = {directories["pkglibdir"], directories["pkgdatadir"],
                                 directories["datadir"] / "prte",
                                 directories["sysconfdir"] / "openmpi-mca-params.conf"};
  for (const char* program : {"mpirun", "mpiexec", "orted", "prte", "prted", "prterun"})
    paths.push_back(directories["bindir"] / program);
  RETURN_IF_ERROR(add_existing_paths(environment, paths));
  return directories["bindir"];
}

Result<void> add_pmix_files(const LayerTree& layer, EnvironmentTree& environment) {
  const fs::path directory = find_library_directory(layer, "libpmix.so");
  return add_existing_paths(environment, {directory / "pmix", directory / "../share/pmix"});
}

}  // namespace parareal
