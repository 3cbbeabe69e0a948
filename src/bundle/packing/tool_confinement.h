// Confines the tools that a model's files select or feed. Unlike a host's sandbox it changes no
// path or user, because the tools describe the machine as the caller sees it.
#pragma once

#include <filesystem>

#include "common/result.h"

namespace parareal {

// The calling thread, and every process that it starts, then has no sockets, sends no signals,
// changes no file's attributes, and has no capability but that of reading files. If the kernel has
// Landlock, it also writes only /dev/null and `scratch_directory`, which may be empty for none.
// This cannot be undone, so call it on a thread of its own.
Result<void> confine_thread(const std::filesystem::path& scratch_directory);

}  // namespace parareal
