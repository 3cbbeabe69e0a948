// Models written in Python. They run in an embedded interpreter, whose library is loaded on first
// use, so that the executables do not depend on Python.
#pragma once

#include <parareal/model.h>

#include <filesystem>
#include <string>

#include "common/result.h"

namespace parareal {

// Executes the file `path` with the interpreter PARAREAL_PYTHON, by default python3, and wraps its
// class Model. The table stays valid until the process exits.
Result<const PararealModel*> load_python_model(const std::string& name,
                                               const std::filesystem::path& path);

// The text of python_adapter.py.
extern const char* const kPythonAdapterSource;

}  // namespace parareal
