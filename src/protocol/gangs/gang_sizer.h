// Finds, from measured times alone, the size beyond which a gang does not gain.
#pragma once

#include <map>

#include "protocol/core/gang_environment.h"

namespace parareal {

// One instance covers one solver of one run.
class GangSizer {
 public:
  // `work` is the task's counted work, which makes the times of different slices comparable.
  void record_task(const GangTiming& timing, double work);
  int get_max_size() const { return max_size_; }

 private:
  struct Sample {
    int size = 0;
    double time_per_work_us = 0;
    int task_index = 0;
    int task_count = 0;
  };

  int choose_max_size(const Sample& latest) const;
  double get_efficiency(const Sample& sample) const;

  // Before any measurement. Large enough to shorten a long first solve, and cheap to start.
  int max_size_ = 16;
  std::map<int, Sample> samples_;  // By size.
  // The lowest sum of the members' busy times, which approaches the time of one slot.
  double slot_time_per_work_us_ = 0;
  // Whether that sum came from an efficient gang. Heavy traffic inflates the busy times too.
  bool is_slot_time_reliable_ = false;
  int task_count_ = 0;
};

}  // namespace parareal
