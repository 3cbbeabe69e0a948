// Asks this machine's dynamic loader for the libraries of a file, as ldd does. Runs no initializer.
#pragma once

#include "bundle/packing/model_source.h"

namespace parareal {

inline constexpr const char* kDynamicLoaderPath = "/lib64/ld-linux-x86-64.so.2";

struct ResolvedFile {
  std::filesystem::path bundle_path;  // Absolute, as the model sees it.
  std::filesystem::path source_path;  // Absolute, on this machine.

  // Returns the path in the model layer, or the empty path for a file outside it.
  std::filesystem::path get_model_layer_path() const;
  auto operator<=>(const ResolvedFile&) const = default;
};

struct LibraryClosure {
  std::vector<ResolvedFile> libraries;  // Direct and indirect ones.
  std::vector<std::string> missing_names;

  bool operator==(const LibraryClosure&) const = default;
};

enum class LoaderCache { kUsed, kIgnored };

// Uses the LD_LIBRARY_PATH that `source` declares, and not that of this process.
Result<LibraryClosure> resolve_libraries(const ModelSource& source, const ResolvedFile& file,
                                         LoaderCache loader_cache = LoaderCache::kUsed);

}  // namespace parareal
