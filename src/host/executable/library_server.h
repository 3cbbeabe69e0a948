// Serves a compiled model to the service.
#pragma once

namespace parareal::host {

// Loads the shared library `path` and executes calls until kDestroy. Returns the exit code.
int serve_library(const char* path);

}  // namespace parareal::host
