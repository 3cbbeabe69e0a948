// One slice's estimate of its output under the latency schedule.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "scheme/machines/pending_task.h"

namespace parareal {

// The reference is the slice's latest solve A(U) with a middle or the fine solver. With M the
// relaxation solver, the estimate for a start state V is Y = A(U) + (M(V) - M(U)), or M(V) without
// a reference. With G the reduced solver and R the restriction, the chain adds the reduced defect
// R Y - G(R V).
//
// The updates are called again, with the same argument, until they return true.
class Relaxation {
 public:
  Relaxation(const pb::SchemeParameters& scheme, int slice_index)
      : scheme_(scheme), slice_index_(slice_index) {}

  // Computes the estimate for `start_state`. After a failed value there is no estimate.
  bool relax(const pb::Blob& start_state, TaskContext& context);
  // Makes a solve the reference, and its `output` the estimate, unless that is null.
  bool set_reference(const pb::Blob& start_state, const pb::Blob* output, TaskContext& context);

  // Computes M(U) for the reference. `relax` does so if the caller has not.
  bool prepare_reference(TaskContext& context);

  // Both are null if there is no estimate.
  const pb::Blob* get_estimate() const { return estimate_ ? &estimate_->output : nullptr; }
  const pb::Blob* get_reduced_defect() const {
    return estimate_ ? &estimate_->reduced_defect : nullptr;
  }
  // How far each relaxation since the latest reference moved the estimate, in the max norm.
  const std::vector<double>& get_changes() const { return changes_; }

  void append_live_blobs(std::vector<pb::Blob>& blobs) const;

 private:
  struct Estimate {
    pb::Blob output;
    pb::Blob reduced_defect;
  };
  struct Reference {
    pb::Blob output;
    PendingTask coarse;  // M(U), which the last cycle never needs.
  };

  pb::Task make_coarse_task(const pb::Blob& start_state) const;
  bool poll_reduced_defect(const pb::Blob& start_state, const pb::Blob& output,
                           TaskContext& context);
  // Ends an update with `output` and the finished reduced defect.
  void finish_update(const pb::Blob* output);

  const pb::SchemeParameters& scheme_;
  int slice_index_;
  std::optional<Estimate> estimate_;
  std::optional<Reference> reference_;
  std::vector<double> changes_;
  // The latest relaxation's M(V), which is M(U) if V becomes the reference's start state.
  std::optional<PendingTask> previous_coarse_;
  std::string previous_start_digest_;
  // The tasks of the update in progress.
  std::optional<PendingTask> coarse_, correction_, reduced_defect_, change_;
};

}  // namespace parareal
