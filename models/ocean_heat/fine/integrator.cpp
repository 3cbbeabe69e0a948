#include "ocean_heat/fine/integrator.h"

#include <algorithm>
#include <array>
#include <cmath>

#include "ocean_heat/fine/time_skewing.h"

namespace parareal::ocean_heat {

Integrator::Integrator(const Basin& basin, const Kernels& kernels)
    : basin_(basin), kernels_(kernels), exchange_rates_(kernels.compute_exchange_rates(basin)) {}

void Integrator::load_state(std::span<const double> state) {
  current_.resize(basin_.stencil.layout.get_cell_count());
  next_.resize(current_.size());
  scratch_.resize(kImplicitScratchColumnCount * basin_.grid.nz);
  copy_state_to_blocks(basin_.grid, state, current_);
}

void Integrator::store_state(std::span<double> state) const {
  copy_blocks_to_state(basin_.grid, current_, state);
}

template <typename TimeFunction, typename Kernel>
void Integrator::run_steps(int64_t step_count, double duration_s, const TimeFunction& get_time_s,
                           const Kernel& run_blocks) {
  std::array<Step, kMaxSkewedStepCount> steps;
  for (int64_t first_index = 0; first_index < step_count; first_index += kMaxSkewedStepCount) {
    const int count =
        static_cast<int>(std::min<int64_t>(kMaxSkewedStepCount, step_count - first_index));
    for (int index = 0; index < count; ++index) {
      steps[index] = {current_.data(), next_.data(), duration_s,
                      basin_.forcing.compute_sample(get_time_s(first_index + index))};
      current_.swap(next_);
    }
    visit_skewed_tiles(basin_.stencil.layout, count,
                       [&](int index, int y_index, int first_block, int end_block) {
                         run_blocks(steps[index], y_index, first_block, end_block);
                       });
  }
}

void Integrator::advance_fine(int64_t first_step_index, int64_t step_count) {
  const double duration_s = basin_.step_duration_s;
  run_steps(
      step_count, duration_s,
      [&](int64_t index) { return static_cast<double>(first_step_index + index) * duration_s; },
      [&](const Step& step, int y_index, int first_block, int end_block) {
        kernels_.run_explicit_step(basin_, step, y_index, first_block, end_block);
      });
}

int64_t Integrator::advance_imex(int64_t first_step_index, int64_t step_count,
                                 double min_step_ratio) {
  if (step_count == 0) return 0;
  const double fine_duration_s = basin_.step_duration_s;
  const double total_duration_s = static_cast<double>(step_count) * fine_duration_s;
  const double monotone_step_count = total_duration_s * exchange_rates_.horizontal;
  const double imex_step_count = std::ceil(
      std::clamp(std::max(monotone_step_count, static_cast<double>(step_count) * min_step_ratio),
                 1.0, static_cast<double>(step_count)));
  const double duration_s = total_duration_s / imex_step_count;
  // The forcing is sampled at the mean start time of the fine steps that an IMEX step replaces.
  const double first_time_s =
      static_cast<double>(first_step_index) * fine_duration_s + (duration_s - fine_duration_s) / 2;
  int64_t update_count = 0;
  run_steps(
      static_cast<int64_t>(imex_step_count), duration_s,
      [&](int64_t index) { return first_time_s + static_cast<double>(index) * duration_s; },
      [&](const Step& step, int y_index, int first_block, int end_block) {
        update_count +=
            kernels_.run_imex_step(basin_, step, y_index, first_block, end_block, scratch_.data());
      });
  return update_count;
}

}  // namespace parareal::ocean_heat
