// Policy: Parareal that ends after its first iteration, described in docs/internals/mathematics.md.
#pragma once

#include <optional>
#include <vector>

#include "scheme/machines/certified_slice.h"

namespace parareal {

// On a start state U, a segment's first slice starts F(U) and sends G(U) of the whole segment, with
// a solver G so accurate that F(U) is expected to pass. Nothing is corrected, so a gang can work
// ahead along the chain. The slice at the window's end keeps its start state until an extension,
// which an accepting slice sends and the slices in between forward.
class SingleSweepSlice final : public CertifiedSlice {
 public:
  SingleSweepSlice(const pb::Problem& problem, int slice_index)
      : CertifiedSlice(problem, slice_index) {}

 private:
  bool handle_iterate(const pb::SliceMessage& message, TaskContext& context) override;
  bool handle_jump(const pb::SliceMessage& message, double jump,
                   pb::WindowHistory& history) override;
  std::optional<int> find_sequential_end(const pb::WindowHistory& history) const override;
  bool handle_frontier(const pb::SliceMessage& message, pb::WindowHistory& history,
                       TaskContext& context) override;
  void append_schedule_blobs(std::vector<pb::Blob>& blobs) const override;

  // Sends the coarse solve of the iterate's start state, unless it is a failed value.
  bool advance_chain(int level_index, int window_end, TaskContext& context);
  void send_to_next_segment(pb::SliceMessage message);

  std::optional<pb::SliceMessage> start_message_;  // The one that brought the start state.
  std::optional<int> opening_level_index_;         // Set if the slice starts a sweep.
  std::optional<PendingTask> coarse_;
};

}  // namespace parareal
