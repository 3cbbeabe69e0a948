// What an output holds, apart from its values. A comparison of one file is evidence only for files
// that hold the same things.
#pragma once

#include <cstdint>
#include <string>

#include "common/result.h"
#include "restart/launch_file.h"

namespace parareal::restart {

struct ContentSummary {
  // Empty unless it is NetCDF. A digest of the attributes' names, and of which variables have a
  // value other than the fill value.
  std::string layout;
  int64_t size = 0;  // In the records of all variables, in lines of text, or else in bytes.
};

Result<ContentSummary> summarize_content(const LaunchFile& file);

}  // namespace parareal::restart
