#include "ocean_heat/basin/basin.h"

namespace parareal::ocean_heat {

size_t Basin::find_velocity_index(int64_t step_index) const {
  if (later_velocities.empty()) return 0;
  const RecordPosition position = forcing.find_position(
      velocity_times, count_velocity_records(),
      static_cast<double>(step_index) * step_duration_s + step_duration_s / 2);
  return position.later_weight < 0.5 ? position.earlier_index : position.later_index;
}

VelocityPointer Basin::get_velocities(int64_t step_index) const {
  const size_t index = find_velocity_index(step_index);
  if (index >= owned_record_count) return later_velocities.get_record(index - owned_record_count);
  return {VelocityPointer(), &velocities};  // The basin owns the first record.
}

int64_t Basin::count_steady_steps(int64_t first_step_index, int64_t end_step_index) const {
  if (later_velocities.empty()) return end_step_index - first_step_index;
  const size_t record_index = find_velocity_index(first_step_index);
  int64_t step_index = first_step_index + 1;
  while (step_index < end_step_index && find_velocity_index(step_index) == record_index)
    ++step_index;
  return step_index - first_step_index;
}

}  // namespace parareal::ocean_heat
