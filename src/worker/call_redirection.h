// For a reference that may denote either a variable or a function of the same name.
#pragma once

#include <cstdint>

namespace parareal {

// Makes each later call of `variable_address`, which is not executable, continue at
// `function_address`. It installs a SIGSEGV handler, which passes other faults to the previous one.
// Calls of this function must not be concurrent.
void redirect_calls(uintptr_t variable_address, uintptr_t function_address);

}  // namespace parareal
