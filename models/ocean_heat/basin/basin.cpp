#include "ocean_heat/basin/basin.h"

namespace parareal::ocean_heat {

const FaceVelocities& Basin::get_velocities(int64_t step_index) const {
  if (later_velocities.empty()) return velocities;
  const RecordPosition position = forcing.find_position(
      velocity_times, later_velocities.size() + 1,
      static_cast<double>(step_index) * step_duration_s + step_duration_s / 2);
  const size_t index = position.later_weight < 0.5 ? position.earlier_index : position.later_index;
  return index == 0 ? velocities : later_velocities[index - 1];
}

int64_t Basin::count_steady_steps(int64_t first_step_index, int64_t end_step_index) const {
  if (later_velocities.empty()) return end_step_index - first_step_index;
  const FaceVelocities* record = &get_velocities(first_step_index);
  int64_t step_index = first_step_index + 1;
  while (step_index < end_step_index && &get_velocities(step_index) == record) ++step_index;
  return step_index - first_step_index;
}

}  // namespace parareal::ocean_heat
