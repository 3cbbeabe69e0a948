// Gives a loaded library the effect of the linker option -Bsymbolic-functions.
#pragma once

#include "common/result.h"

namespace parareal {

// Redirects the references of `library`, a result of dlopen, to the functions that it defines, if
// the process has others of those names, such as libc's `step`. RTLD_DEEPBIND would also bypass the
// executable's copies of `environ` and `stdout`, and any preloaded allocator.
Result<void> bind_own_functions(void* library);

}  // namespace parareal
