#include "scheme/machines/slice_machine.h"

#include "scheme/machines/latency_slice.h"
#include "scheme/machines/secant_slice.h"
#include "scheme/machines/single_sweep_slice.h"
#include "scheme/machines/windowed_slice.h"

namespace parareal {

std::unique_ptr<SliceMachine> create_slice_machine(const pb::Problem& problem, int slice_index) {
  if (problem.scheme().has_single_sweep())
    return std::make_unique<SingleSweepSlice>(problem, slice_index);
  if (problem.scheme().has_latency()) return std::make_unique<LatencySlice>(problem, slice_index);
  if (problem.scheme().has_secant()) return std::make_unique<SecantSlice>(problem, slice_index);
  return std::make_unique<WindowedSlice>(problem, slice_index);
}

}  // namespace parareal
