// The isolation of the models that a command runs itself, or on a local cluster that it creates.
#pragma once

#include <cstdlib>
#include <string_view>

#include "cli/support/command_line.h"
#include "scheme/scheme.pb.h"

namespace parareal::cli {

inline pb::Isolation get_local_isolation() {
  const char* value = std::getenv(kNoIsolationVariable);
  return value != nullptr && std::string_view(value) == "1" ? pb::ISOLATION_NONE
                                                            : pb::ISOLATION_NAMESPACE;
}

}  // namespace parareal::cli
