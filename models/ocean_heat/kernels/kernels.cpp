#include "ocean_heat/kernels/kernels.h"

namespace parareal::ocean_heat {

// Defined by the three compilations of kernels/kernel_table.cpp.
namespace sse2 {
extern const Kernels kKernels;
}
namespace avx2 {
extern const Kernels kKernels;
}
namespace avx512f {
extern const Kernels kKernels;
}

std::vector<const Kernels*> list_supported_kernels() {
  std::vector<const Kernels*> kernels;
  if (__builtin_cpu_supports("avx512f")) kernels.push_back(&avx512f::kKernels);
  if (__builtin_cpu_supports("avx2")) kernels.push_back(&avx2::kKernels);
  kernels.push_back(&sse2::kKernels);
  return kernels;
}

const Kernels& get_fastest_kernels() { return *list_supported_kernels().front(); }

}  // namespace parareal::ocean_heat
