// Gives the symbols of a plug-in and its libraries precedence over those of the process.
#pragma once

#include "common/result.h"

namespace parareal {

// In each later dlopen, before any initializer runs, redirects the references to symbols that the
// library and its dependencies define, if they resolved to the executable or its dependencies, such
// as libc's `step`. Exits if that is impossible. RTLD_DEEPBIND would also bypass the executable's
// copies of `environ` and `stdout`, and any preloaded allocator.
void enable_symbol_binding();

// Leaves a reference that cannot be redirected unchanged, instead of exiting. For a process that
// only identifies a model, which the runs of earlier releases use without the redirection.
void ignore_symbol_conflicts();

// Binds a library from dlopen without the usual `_init`, as after -nostartfiles. No other thread
// may load a library meanwhile.
Result<void> complete_symbol_binding(void* library_handle);

}  // namespace parareal
