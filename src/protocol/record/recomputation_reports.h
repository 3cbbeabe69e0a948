// The slices that wait for the replay of their saved predecessor, as they report it to a holder.
#pragma once

#include <map>

#include "protocol/core/runtime.h"

namespace parareal {

class RecomputationReports {
 public:
  explicit RecomputationReports(const Runtime& runtime) : runtime_(runtime) {}

  void add_report(int slice_index) { report_times_[slice_index] = runtime_.get_time(); }

  // How many saved slices are recomputed before the slice `saved_count` can continue.
  int count_awaited_slices(int saved_count) const {
    int index = saved_count;
    while (index > 0 && report_times_.contains(index) &&
           !runtime_.has_elapsed(report_times_.at(index), kQuorumTimeout)) {
      --index;
    }
    return saved_count - index;
  }

 private:
  const Runtime& runtime_;
  std::map<int, Instant> report_times_;  // By slice index.
};

}  // namespace parareal
