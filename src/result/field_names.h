// The names under which a result file stores a model's fields and dimensions.
#pragma once

#include <map>
#include <string>

#include "result/result_writer.h"

namespace parareal {

// Replaces each name that NetCDF or Zarr refuses, or that the file already has with another
// meaning. Invalid characters become '_', and a used name gets '_' appended. Returns the model's
// name of each state variable, by its new name.
std::map<std::string, std::string> escape_field_names(ResultDescription& description);

}  // namespace parareal
