// Divides an unsplit fine solve into calls of the model, between which it can be abandoned.
#pragma once

#include <cstdint>
#include <limits>

namespace parareal {

// Aims at calls of one second, or longer ones if the model has a high cost per call.
class StepChunker {
 public:
  int64_t get_max_step_count() const { return max_step_count_; }
  void record_call(int64_t step_count, double duration_s);

 private:
  int64_t call_count_ = 0;
  int64_t max_step_count_ = 1;
  double single_step_duration_s_ = std::numeric_limits<double>::infinity();
};

}  // namespace parareal
