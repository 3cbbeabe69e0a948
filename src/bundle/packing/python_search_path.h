// The variables with which each Python interpreter of a bundle finds the user's own packages.
#pragma once

#include <map>
#include <span>

#include "bundle/packing/python_environment.h"

namespace parareal {

// Sets PYTHONPATH, and PYTHONUSERBASE for several interpreters. All of them share these variables,
// so this fails if one would then import a package of `layer` from another's directory.
Result<void> set_python_variables(std::span<const PythonEnvironment> pythons,
                                  const BundleConfig& config, const LayerTree& layer,
                                  std::map<std::string, std::string>& variables);

}  // namespace parareal
