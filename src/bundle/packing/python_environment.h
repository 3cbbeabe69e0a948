// A Python interpreter, its packages and their bytecode in an environment layer.
#pragma once

#include "bundle/packing/environment_tree.h"
#include "bundle/packing/file_cache.h"
#include "bundle/packing/model_source.h"

namespace parareal {

extern const char* const kListPythonFilesSource;
extern const char* const kCompileBytecodeSource;

struct PythonEnvironment {
  std::filesystem::path interpreter;  // sys.executable, so never a wrapper script.
  std::string version;                // sys.version
  std::string cache_tag;              // Such as cpython-311.
  // Directories of bundled packages that are on sys.path only for this user.
  std::vector<std::string> search_paths;
  std::vector<std::string> system_paths;  // sys.path
  std::string user_base;                  // site.USER_BASE
  std::string user_site;                  // site.USER_SITE
  bool is_self_contained;                 // All its site directories are bundled whole.
};

// Adds the files that list_python_files.py reports when `program` runs it. `script_paths` are those
// sources of the model whose names do not end in .py.
Result<PythonEnvironment> add_python_environment(const std::string& program, bool needs_numpy,
                                                 std::vector<std::string> script_paths,
                                                 ModelSource& source, EnvironmentTree& environment);

// Compiles the layer's modules. The machine's own bytecode is not used: whether it exists depends
// on what was imported earlier, which must not change a bundle's digest.
Result<void> add_bytecode(const PythonEnvironment& python, const BundleConfig& config,
                          FileCache& cache, LayerTree& layer);

}  // namespace parareal
