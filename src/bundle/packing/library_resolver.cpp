#include "bundle/packing/library_resolver.h"

#include <sstream>

#include "bundle/bundle.h"
#include "bundle/packing/child_process.h"

namespace parareal {
namespace {

namespace fs = std::filesystem;

// The loader's name for the model's directory. A library that it finds through $ORIGIN has this
// prefix and moves with the model. One that it finds through an absolute path does not.
constexpr std::string_view kModelAlias = "/proc/self/cwd";

std::string replace_directory(std::string_view path, std::string_view old_directory,
                              std::string_view new_directory) {
  if (!fmt::format("{}/", path).starts_with(fmt::format("{}/", old_directory)))
    return std::string(path);
  return fmt::format("{}{}", new_directory, path.substr(old_directory.size()));
}

ResolvedFile make_resolved_file(const ModelSource& source, const std::string& loader_path) {
  if (!loader_path.starts_with(kModelAlias)) return {loader_path, loader_path};
  return {fs::path(replace_directory(loader_path, kModelAlias, kModelMountPath)).lexically_normal(),
          replace_directory(loader_path, kModelAlias, source.directory.native())};
}

}  // namespace

fs::path ResolvedFile::get_model_layer_path() const {
  const std::string prefix = fmt::format("{}/", kModelMountPath);
  return bundle_path.native().starts_with(prefix) ? bundle_path.native().substr(prefix.size()) : "";
}

Result<LibraryClosure> resolve_libraries(const ModelSource& source, const ResolvedFile& file,
                                         LoaderCache loader_cache) {
  std::vector<std::string> directories = source.config.get_search_path("LD_LIBRARY_PATH");
  for (std::string& directory : directories)
    directory = replace_directory(directory, kModelMountPath, kModelAlias);
  // The empty mask excludes the variants of a library that only some CPUs can run.
  ToolCommand command{
      .arguments = {kDynamicLoaderPath, "--glibc-hwcaps-mask", ""},
      .environment =
          std::vector<std::string>{"LD_TRACE_LOADED_OBJECTS=1",
                                   fmt::format("LD_LIBRARY_PATH={}", fmt::join(directories, ":"))},
      .working_directory = source.directory};
  if (loader_cache == LoaderCache::kIgnored) command.arguments.emplace_back("--inhibit-cache");
  command.arguments.push_back(
      replace_directory(file.bundle_path.native(), kModelMountPath, kModelAlias));
  const Result<std::string> output = run_tool(command);
  RETURN_IF_ERROR(output);

  // A line is "\tNAME => PATH (0xADDRESS)", "\tPATH (0xADDRESS)" or "\tNAME => not found".
  LibraryClosure closure;
  std::istringstream lines(*output);
  for (std::string line; std::getline(lines, line);) {
    if (!line.starts_with('\t') || line.starts_with("\tlinux-vdso.so") ||
        line == "\tstatically linked")
      continue;
    line = line.substr(0, line.rfind(" (0x")).substr(1);
    const size_t arrow_index = line.find(" => ");
    const std::string path = arrow_index == std::string::npos ? line : line.substr(arrow_index + 4);
    // A relative path depends on the working directory, which is empty when the model starts.
    if (path.starts_with('/')) {
      closure.libraries.push_back(make_resolved_file(source, path));
    } else {
      closure.missing_names.push_back(line.substr(0, arrow_index));
    }
  }
  return closure;
}

}  // namespace parareal
