// Gives the symbols of a plug-in and its libraries precedence over the functions of glibc.
#pragma once

#include "common/result.h"

namespace parareal {

// Redirects references to the functions and variables that `plugin`, the latest result of dlopen,
// and its libraries define, if they resolved to a function of libc or libm, such as `step`. Their
// initializers have already run. RTLD_DEEPBIND would also bypass the executable's copies of
// `environ` and `stdout`, and any preloaded allocator.
Result<void> bind_own_symbols(void* plugin);

}  // namespace parareal
