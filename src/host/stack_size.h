// The stack limit of a model's processes, which glibc also makes the stack size of each thread.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>

#include "common/result.h"

namespace parareal::host {

inline constexpr const char* kStackSizeVariable = "PARAREAL_STACK_MIB";

// The value of kStackSizeVariable in `model_variables`, else in this process's environment, else
// 256 MiB. Without the variable, returns nothing if this process's address space is too small for
// many such threads. Fails with kInvalidArgument if the value is invalid.
Result<std::optional<uint64_t>> choose_stack_size_bytes(
    const std::map<std::string, std::string>& model_variables);

}  // namespace parareal::host
