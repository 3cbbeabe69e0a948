// Policy: the latency schedule's three-level iteration, described in docs/internals/mathematics.md.
#pragma once

#include <optional>
#include <vector>

#include "scheme/machines/relaxation.h"
#include "scheme/machines/windowed_slice.h"

namespace parareal {

// A cycle is a number of sweeps followed by one accurate solve of every slice: first with the
// model's middle solver, if it has one, and from then on with the fine solver. In a sweep, only the
// reduced solver runs on the chain; then all slices relax with a full-grid solver at once. A slice
// settles, and starts its accurate solve, when its predecessor has settled and the relaxations have
// nearly stopped changing. After too many cycles, WindowedSlice takes the run over.
class LatencySlice final : public WindowedSlice {
 public:
  LatencySlice(const pb::Problem& problem, int slice_index)
      : WindowedSlice(problem, slice_index), relaxation_(problem.scheme(), slice_index) {}

 private:
  enum class Role {
    kRelaxing,  // The predecessor has not settled.
    kSettling,  // Settles without another relaxation.
    kLeading,   // Its start state is final: it starts one more sweep, relaxes and settles.
    kFrontier,  // As kLeading, from an accepted state whose fine solve has started.
  };
  enum class Step {
    kRestrict,
    kAdvanceChain,
    kLift,
    kRelax,
    kSolveMiddle,
    kPrepareReference,
    kStartFine,
    kFinishFine,
    kSetReference
  };

  // The handling of one sweep message.
  struct Progress {
    pb::Sweep sweep;
    Role role;
    Step step;
    std::optional<pb::Blob> reduced_state;
    std::optional<pb::Blob> predecessor_estimate;
    std::optional<pb::Blob> start_state;
    std::optional<PendingTask> task;  // Of the current step.
  };

  bool handle_iterate(const pb::SliceMessage& message, TaskContext& context) override;
  bool handle_frontier(const pb::SliceMessage& message, pb::WindowHistory& history,
                       TaskContext& context) override;
  void append_schedule_blobs(std::vector<pb::Blob>& blobs) const override;

  bool warm_up(TaskContext& context);
  const pb::LatencyParameters& get_parameters() const { return get_problem().scheme().latency(); }
  // Updates `sweep` for the successor if the slice settles.
  Role choose_role(pb::Sweep& sweep) const;
  void start_progress(const pb::SliceMessage& message, const pb::Sweep& sweep, Role role);
  bool run_steps(TaskContext& context);

  // Each returns false while it waits. Otherwise it has set the next step or ended the progress.
  bool run_step(TaskContext& context);
  bool restrict_start_state(TaskContext& context);
  bool advance_chain(TaskContext& context);
  bool lift_start_state(TaskContext& context);
  bool relax(TaskContext& context);
  bool solve_middle(TaskContext& context);
  bool start_fine_solve(TaskContext& context);
  bool finish_fine_solve(TaskContext& context);
  bool settle();
  bool poll_step_task(pb::TaskKind kind, const pb::Blob& input, const pb::Blob* second_input,
                      TaskContext& context);
  bool set_step(Step step);
  bool end_progress();

  void send_sweep(pb::Sweep sweep, pb::SweepKind kind, const pb::Blob* reduced_state,
                  const pb::Blob* estimate);

  Relaxation relaxation_;
  std::optional<Progress> progress_;
  std::optional<PendingTask> warm_up_;
};

}  // namespace parareal
