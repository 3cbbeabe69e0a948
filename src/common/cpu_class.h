#pragma once

#include <string>

namespace parareal {

inline constexpr size_t kMaxCpuClassSizeBytes = 64;

// Names what numerical libraries use to select their code on this machine: the vendor, family and
// model of the CPU, and the instruction sets that it and the kernel provide.
std::string detect_cpu_class();

}  // namespace parareal
