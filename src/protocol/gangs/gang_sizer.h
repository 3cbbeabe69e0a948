// Finds, from measured times alone, the size beyond which a gang does not gain.
#pragma once

#include <limits>

#include "protocol/core/gang_environment.h"

namespace parareal {

// One instance covers one solver of one gang. A model's cost varies from slice to slice, so it uses
// the share of each task in which the busiest member computed, and compares only adjacent tasks.
class GangSizer {
 public:
  // Large enough to shorten a long first solve, and cheap to start.
  static constexpr int kUnmeasuredSize = 16;

  explicit GangSizer(int max_size = kUnmeasuredSize) : max_size_(max_size) {}

  // `work` is the task's counted work.
  void record_task(const GangTiming& timing, double work);
  int get_max_size() const { return max_size_; }

 private:
  // The best values of consecutive tasks of one size.
  struct Sample {
    int size = 0;
    double time_per_work_us = std::numeric_limits<double>::infinity();
    double busy_share = 0;
    int task_count = 0;
  };

  static constexpr double kMinBusyShare = 0.3;

  // The speed-up over `base_size_`; 0 unless the gang has grown considerably.
  double compute_growth_gain() const;
  double compute_gain_over_base() const;
  bool has_grown_in_vain() const;
  void shrink_to(int size);

  int max_size_;
  // Below this, the gang shrinks. It is lower for a size that was measured to gain.
  double min_busy_share_ = kMinBusyShare;
  Sample sample_;
  Sample previous_sample_;
  // The size from which the gang has been growing in small steps, and the product of their gains.
  int base_size_ = 0;
  double base_gain_ = 1;
  // A size that was too large, and the number of tasks after which it is tried again.
  int excessive_size_ = 0;
  int retry_delay_task_count_ = 0;
  int shrink_count_ = 0;
};

// The limit for a solver without a measured task. `fine_step_us` is 0 if the run has no timing.
int choose_first_gang_size(double fine_step_us);

// The size up to which a gang may grow before its next task. `work_us` is its remaining time on one
// slot, and `last_size` its size in the last finished task.
int compute_growth_limit(double work_us, int last_size);

}  // namespace parareal
