// Policy: Parareal in which a fitted linear map replaces most coarse solves on the chain.
#pragma once

#include <deque>
#include <optional>
#include <vector>

#include "scheme/machines/certified_slice.h"
#include "scheme/machines/secant_step.h"

namespace parareal {

// All segments first solve G concurrently from one guess. On a start state V, with U the previous
// one and Y its output, a segment reuses F(U), or else starts F(V) and sends Y + A (V - U). Each
// sweep carries its own map A. Where the estimated error of A is too large, the segment sends
// Y + (G(V) - G(U)) instead, and adds that difference to A.
// A segment's first slice turns each message into steps, which all its slices execute in order.
class SecantSlice : public CertifiedSlice {
 public:
  SecantSlice(const pb::Problem& problem, int slice_index) : CertifiedSlice(problem, slice_index) {}

 protected:
  bool handle_iterate(const pb::SliceMessage& message, TaskContext& context) override;
  bool handle_jump(const pb::SliceMessage& message, double jump,
                   pb::WindowHistory& history) override;
  bool handle_frontier(const pb::SliceMessage& message, pb::WindowHistory& history,
                       TaskContext& context) override;
  std::optional<int> find_sequential_end(const pb::WindowHistory& /*history*/) const override {
    return std::nullopt;
  }
  void append_schedule_blobs(std::vector<pb::Blob>& blobs) const override;

 private:
  // What a segment's first slice knows of its latest start state U.
  struct Visit {
    pb::Blob start_state;
    std::optional<int> fine_index;  // Absent for the guess.
    bool has_coarse_solve = false;
  };

  // These run on a segment's first slice and append to `steps_`, unless they return false.
  void plan_guess(SecantStep step);
  bool plan_start(const pb::SliceMessage& message, TaskContext& context);
  bool plan_correction(SecantStep step, TaskContext& context);
  void plan_coarse_solve(pb::SecantStepKind kind, const pb::Blob& state, int window_end);

  bool execute_steps(TaskContext& context);
  bool execute_step(SecantStep step, TaskContext& context);
  // These run on a segment's last slice. They give `step` the next segment's start state.
  bool finish_segment(SecantStep& step, TaskContext& context);
  bool correct_output(const pb::Blob* output, SecantStep& step, TaskContext& context);

  bool reaches_next_segment(const SecantStep& step) const {
    return get_segment_end() < step.header.window_end();
  }
  // A chain task whose inputs are `inputs` and then `pairs`.
  pb::Task make_map_task(pb::TaskKind kind, std::initializer_list<pb::Blob> inputs,
                         const std::vector<pb::Blob>& pairs) const;

  std::optional<Visit> visit_;
  int fine_visit_count_ = 0;
  std::vector<pb::Blob> largest_map_;  // The pairs of the largest map that has arrived.
  std::optional<PendingTask> sketch_;
  bool has_started_iterate_ = false;  // From the state of the current message.

  std::deque<SecantStep> steps_;  // Those of the current message that have not finished.
  std::optional<PendingTask> coarse_;
  std::optional<PendingTask> correction_;
  std::optional<PendingTask> fit_;

  std::optional<pb::Blob> previous_coarse_output_;  // G(U), unless it is a failed value.
  int first_live_fine_index_ = 0;
};

}  // namespace parareal
