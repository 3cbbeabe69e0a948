// A start state U of one slice, and its fine solve F(U).
#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "scheme/certificate/certificate.h"
#include "scheme/machines/pending_task.h"

namespace parareal {

// Also tests the model's growth bound against the slice's previous iterate.
class FineIterate {
 public:
  // `jump` lies between the start states of `fine_task` and of `previous`, which may be null.
  FineIterate(const pb::Problem& problem, pb::Task fine_task, std::shared_ptr<FineIterate> previous,
              double jump, TaskSequence sequence);

  // Returns whether the solve and the test have finished, for this and every earlier iterate.
  bool poll(TaskContext& context);

  // The jump from U to `state`, or nothing while it is being measured. The caller passes the same
  // `state` until it has the jump.
  std::optional<double> measure_jump(const pb::Blob& state, TaskContext& context);

  const pb::Blob& get_start_state() const { return start_state_; }
  // The remaining getters require that `poll` has returned true.
  // Null for a failed value.
  const pb::Blob* get_output() const { return solve_.get_output(); }
  // Null also if the slice has no diagnostics.
  const pb::Blob* get_diagnostics() const { return solve_.get_output(1); }
  const auto& get_checked_output_kinds() const { return solve_.get_checked_output_kinds(); }
  const std::string& get_restart_evidence() const { return solve_.get_restart_evidence(); }
  std::string get_failure() const { return solve_.get_failure(); }
  // Describes the first contradiction of the growth bound up to this iterate, if there is one.
  const std::optional<std::string>& get_contradiction() const { return contradiction_; }

  void append_live_blobs(std::vector<pb::Blob>& blobs) const;

 private:
  bool test_growth_bound(TaskContext& context);

  int slice_index_;
  GrowthBound growth_;
  pb::Blob start_state_;
  PendingTask solve_;

  std::shared_ptr<FineIterate> previous_;  // Until the test has finished.
  double previous_jump_;
  std::optional<PendingTask> output_distance_;
  std::optional<std::string> contradiction_;

  // The latest measurement. A predecessor that reuses its solve sends one state several times.
  std::string measured_digest_;
  std::optional<PendingTask> start_distance_;
};

}  // namespace parareal
