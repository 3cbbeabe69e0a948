// Presents a model written in Python as a PararealModel.
#pragma once

#include <parareal/model.h>

#include <filesystem>
#include <string>
#include <vector>

#include "common/result.h"
#include "worker/fingerprint/model_files.h"

namespace parareal {

struct PythonModel {
  PararealModel table;  // Stays valid until the process exits, also after a fork.
  std::vector<std::string> source_paths;
  ModelFiles::SourceDigests source_digests;
  // Of the import, or of the latest call of `create` or a solver. Lives as `table` does.
  UsedFiles* used_files;
};

// Imports the file `path` in a new PythonProcess, and wraps its class Model. Not thread-safe.
Result<PythonModel> load_python_model(const std::string& name, const std::filesystem::path& path);

// By default, an exception such as OSError in a method that this thread calls ends the process.
// With is_enabled=false, the call returns a failure instead.
void set_exit_on_host_fault(bool is_enabled);

// By default, `used_files` has only the files that a method of this thread creates. With
// is_enabled=true, it has all that the method or its child processes open, as for `create`.
void set_input_tracing(bool is_enabled);

}  // namespace parareal
