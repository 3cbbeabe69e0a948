// Gives the symbols of a plug-in and its libraries precedence over those of the process.
#pragma once

#include <filesystem>

#include "common/result.h"

namespace parareal {

// Like dlopen(path, RTLD_NOW | RTLD_LOCAL). Before any initializer runs, it redirects the
// references to symbols that the new libraries define, if they resolved to the executable or its
// dependencies, such as libc's `step`. RTLD_DEEPBIND would also bypass the executable's copies of
// `environ` and `stdout`, and any preloaded allocator.
Result<void*> open_with_own_symbols(const std::filesystem::path& path);

}  // namespace parareal
