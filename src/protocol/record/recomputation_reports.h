// What slices report to a holder of the replays of saved slices: who waits, and what fails.
#pragma once

#include <map>
#include <optional>

#include "protocol/client.pb.h"
#include "protocol/core/runtime.h"

namespace parareal {

class RecomputationReports {
 public:
  explicit RecomputationReports(const Runtime& runtime) : runtime_(runtime) {}

  void add_report(int slice_index) { report_times_[slice_index] = runtime_.get_time(); }

  void add_failure(const pb::Failure& failure) {
    failure_ = failure;
    failed_at_ = runtime_.get_time();
  }

  // A slice repeats its report for as long as it fails and is demanded.
  std::optional<pb::Failure> find_failure() const {
    if (runtime_.has_elapsed(failed_at_, kCallTimeout)) return std::nullopt;
    return failure_;
  }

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
  pb::Failure failure_;
  Instant failed_at_ = kDistantPast;
};

}  // namespace parareal
