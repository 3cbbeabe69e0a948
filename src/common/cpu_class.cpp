#include "common/cpu_class.h"

#include <cpuid.h>
#include <fmt/format.h>

#include <array>
#include <cctype>

namespace parareal {
namespace {

std::string read_vendor() {
  unsigned max_leaf = 0;
  std::array<unsigned, 3> words{};
  __get_cpuid(0, &max_leaf, &words[0], &words[2], &words[1]);
  std::string vendor(reinterpret_cast<const char*>(words.data()), sizeof(words));
  std::erase_if(vendor, [](unsigned char character) { return std::isalnum(character) == 0; });
  return vendor;
}

// Stored runs name their class, so the order and count of these bits must not change. The flags of
// /proc/cpuinfo would not do: they change with the kernel and the microcode.
unsigned read_instruction_set_mask() {
  unsigned mask = 0;
  for (const int is_supported :
       {__builtin_cpu_supports("avx512vbmi2"), __builtin_cpu_supports("avx512bf16"),
        __builtin_cpu_supports("avx512vl"), __builtin_cpu_supports("avx512bw"),
        __builtin_cpu_supports("avx512dq"), __builtin_cpu_supports("avx512f"),
        __builtin_cpu_supports("fma4"), __builtin_cpu_supports("fma"),
        __builtin_cpu_supports("avx2"), __builtin_cpu_supports("avx"),
        __builtin_cpu_supports("sse4.2"), __builtin_cpu_supports("sse4.1")}) {
    mask = mask << 1 | (is_supported != 0);
  }
  return mask;
}

}  // namespace

std::string detect_cpu_class() {
  unsigned signature = 0;
  unsigned unused = 0;
  __get_cpuid(1, &signature, &unused, &unused, &unused);
  const unsigned family = (signature >> 8 & 0xf) + (signature >> 20 & 0xff);
  const unsigned model = (signature >> 4 & 0xf) | (signature >> 12 & 0xf0);
  return fmt::format("{}-{}-{}-{:03x}", read_vendor(), family, model, read_instruction_set_mask());
}

}  // namespace parareal
