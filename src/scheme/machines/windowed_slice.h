// Policy: Parareal with a sliding window, a middle solver and reuse.
#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "scheme/machines/certified_slice.h"

namespace parareal {

// On a start state V, with U the previous one, a segment either reuses F(U) or sends the correction
// S(U) + (G(V) - G(U)) and starts S(V). The parallel solver S is the fine solver F, or beyond the
// frontier the scheme's middle solver, until the segment's start state is expected to stay.
// A segment's first slice decides and runs the middle solver, each of its slices advances G, and
// its last one corrects.
class WindowedSlice : public CertifiedSlice {
 public:
  WindowedSlice(const pb::Problem& problem, int slice_index)
      : CertifiedSlice(problem, slice_index) {}

 protected:
  bool handle_iterate(const pb::SliceMessage& message, TaskContext& context) override;
  bool handle_jump(const pb::SliceMessage& message, double jump,
                   pb::WindowHistory& history) override;
  bool handle_frontier(const pb::SliceMessage& message, pb::WindowHistory& history,
                       TaskContext& context) override;
  std::optional<int> find_sequential_end(const pb::WindowHistory& history) const override;
  void append_schedule_blobs(std::vector<pb::Blob>& blobs) const override;

 private:
  // A start state's solves, of which at most one is parallel. Each may be absent or a failed value.
  struct Visit {
    std::optional<size_t> fine_index;  // In get_iterate_outputs.
    std::optional<PendingTask> middle;
    std::optional<PendingTask> coarse;
    bool uses_fallback_solver = false;
    // With a middle solve: its input, and the distance of that from the previous visit's.
    pb::Blob start_state{};
    std::optional<double> change{};
    double expected_jump = 0;  // Of the first fine solve after middle solves.

    void append_live_blobs(std::vector<pb::Blob>& blobs) const;
  };

  bool poll_background_tasks(TaskContext& context) override;

  bool should_use_fallback_solver(const pb::SliceMessage& message) const;
  // Starts the visit of a segment's first slice, unless it must first wait for a distance.
  bool start_segment_visit(const pb::SliceMessage& message, double jump,
                           const pb::SliceMessage& outgoing, TaskContext& context);
  bool send_reused_output(pb::SliceMessage outgoing, TaskContext& context);
  // Makes `start_state`, which is null for a failed value, the current visit.
  void start_visit(const pb::Blob* start_state, bool has_fine_solve, bool needs_coarse_solve,
                   const pb::SliceMessage& outgoing);
  const pb::Blob* get_fine_output(const Visit& visit) const;
  // Sends the correction for `message` in `outgoing` if its window includes the successor.
  bool finish_visit(const pb::SliceMessage& message, pb::SliceMessage outgoing,
                    TaskContext& context);
  bool send_correction(const pb::Blob* previous_parallel, const pb::SliceMessage& outgoing,
                       TaskContext& context);
  void send_state(const pb::Blob* state, pb::SliceMessage outgoing,
                  const pb::Blob* middle_output = nullptr);

  Visit visit_;
  size_t fine_visit_count_ = 0;
  bool is_segment_serial_ = false;  // The frontier is in this segment, and has started no sweep.
  std::optional<Visit> previous_visit_;  // From start_visit to the end of finish_visit.
  std::optional<PendingTask> correction_;
  std::optional<PendingTask> start_distance_;  // From the input of the latest middle solve.
};

}  // namespace parareal
