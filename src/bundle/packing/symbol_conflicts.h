#pragma once

#include <span>

#include "bundle/packing/library_resolver.h"

namespace parareal {

// Whether it belongs to the distribution or to a conda environment.
bool is_packaged_library(const ResolvedFile& library);

// A model's host has loaded `host_libraries` before the model, so their definitions take
// precedence. Refuses a name that they define, and that `library` and its `dependencies` both
// export and reference. Libraries of the distribution or of conda are exempt: some override libc on
// purpose.
Result<void> refuse_symbol_conflicts(const ResolvedFile& library,
                                     std::span<const ResolvedFile> dependencies,
                                     std::span<const std::filesystem::path> host_libraries);

}  // namespace parareal
