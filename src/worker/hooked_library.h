// Loads a shared library, with a callback between its relocation and its initializers.
#pragma once

#include <link.h>

#include <filesystem>
#include <functional>
#include <span>

#include "common/result.h"

namespace parareal {

// Gets the newly loaded libraries in search order. It must not call dlopen, which would run their
// initializers.
using RelocationCallback = std::function<void(std::span<link_map* const>)>;

// Has the effect of dlopen(path, RTLD_NOW | RTLD_LOCAL), whose handle it returns.
Result<void*> open_hooked_library(const std::filesystem::path& path,
                                  const RelocationCallback& callback);

}  // namespace parareal
