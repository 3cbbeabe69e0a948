// The part of a slice machine that every schedule shares: its fine solves and its acceptance.
#pragma once

#include <deque>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "scheme/machines/fine_iterate.h"
#include "scheme/machines/pending_task.h"
#include "scheme/machines/slice_machine.h"

namespace parareal {

// A schedule derives from this class. It chooses which start states to solve and which unaccepted
// messages to send, and has no way to issue a certificate or an accepted message of its own.
// Inside a segment, this class solves each of the predecessor's outputs and passes the result on.
class CertifiedSlice : public SliceMachine {
 public:
  void add_input(const pb::SliceMessage& message) final;
  void add_segment_state(const pb::SliceMessage& state) final;
  void advance(TaskSource& tasks) final;
  const SliceOutput& get_output() const final { return output_; }
  std::vector<pb::Blob> get_live_blobs() const final;

 protected:
  CertifiedSlice(const pb::Problem& problem, int slice_index);

  // The two handlers are called again, with the same message, until they return true. By then they
  // have polled each of their tasks to its end, or poll_background_tasks does so.

  // Handles an unaccepted message.
  virtual bool handle_iterate(const pb::SliceMessage& message, TaskContext& context) = 0;
  // Starts a sweep: the slice is the frontier, and the latest iterate starts from the state in the
  // accepted `message`. The slice accepts that iterate afterwards and passes `history` on.
  virtual bool handle_frontier(const pb::SliceMessage& message, pb::WindowHistory& history,
                               TaskContext& context) = 0;
  // Called once, when the accepted `message` is known to lie `jump` from the latest iterate's start
  // state. Returns whether the slice may accept that iterate, if the certificate allows it.
  virtual bool handle_jump(const pb::SliceMessage& /*message*/, double /*jump*/,
                           pb::WindowHistory& /*history*/) {
    return true;
  }
  // Called before the slice becomes the frontier. Returns the first later slice that will not be
  // solved in sequence, or nothing if the run does not wait for the frontier's solve.
  virtual std::optional<int> find_sequential_end(const pb::WindowHistory& history) const = 0;
  // Requests tasks that outlive a handler. Returns whether none is pending.
  virtual bool poll_background_tasks(TaskContext& /*context*/) { return true; }
  virtual void append_schedule_blobs(std::vector<pb::Blob>& blobs) const = 0;

  // Null before the first start_iterate.
  const std::shared_ptr<FineIterate>& get_iterate() const { return iterate_; }
  // The jump from the latest iterate's start state to `state`; infinite if there is no iterate.
  std::optional<double> measure_jump(const pb::Blob& state, TaskContext& context);
  // Starts the fine solve of the unaccepted `state` at once, and then those of the segment's other
  // slices. `jump` is the result of measure_jump.
  void start_iterate(const pb::Blob& state, double jump, TaskContext& context);
  // The blobs of this slice's finished solves of unaccepted states, in order. A failed value, here
  // or earlier in the segment, has none. The schedule keeps those live that it needs.
  const std::vector<pb::SliceMessage>& get_iterate_outputs() const { return iterate_outputs_; }
  // Returns whether `count` have finished.
  bool wait_for_iterate_outputs(size_t count, TaskContext& context);
  // Returns whether `iterate` has finished. Fails the slice, and never returns true, if the iterate
  // contradicts the model's growth bound.
  bool wait_for_iterate(FineIterate& iterate, TaskContext& context);
  // Sends `message` as unaccepted. Requires a successor.
  void send_iterate(pb::SliceMessage message);

  const pb::Problem& get_problem() const { return problem_; }
  int get_slice_index() const { return slice_index_; }
  bool has_successor() const { return slice_index_ + 1 < problem_.slice_count(); }
  bool begins_segment() const { return slice_index_ == segment_.begin_index; }
  bool ends_segment() const { return slice_index_ + 1 == segment_.end_index; }
  bool has_next_segment() const { return segment_.end_index < problem_.slice_count(); }
  int get_segment_end() const { return segment_.end_index; }

 private:
  enum class AcceptancePhase { kMeasuring, kTesting, kStartingSweep, kSolving };

  bool has_ended() const { return output_.certificate || output_.failure; }
  void receive_initial_state(TaskContext& context);
  void solve_segment_states(TaskContext& context);
  void collect_iterate_outputs(TaskContext& context);
  void replace_iterate(const pb::Blob& state, double jump, std::optional<int> sweep_end_index,
                       TaskContext& context);
  bool handle_input(const pb::SliceMessage& message, TaskContext& context);
  bool handle_accepted(const pb::SliceMessage& message, TaskContext& context);
  // Returns whether all probes have finished. Fails the slice, and never returns true, if one of
  // them contradicts the model's growth bound.
  bool wait_for_probes(TaskContext& context);
  // Returns whether the screening has finished, and adds the probes that its result calls for.
  bool wait_for_screening(const pb::SliceMessage& message, double jump, TaskContext& context);
  double compute_bound(const pb::SliceMessage& message, double jump) const;
  bool accept_iterate(const pb::SliceMessage& message, double jump, TaskContext& context);
  void fail_slice(std::string code, std::string message);

  const pb::Problem& problem_;
  int slice_index_;
  Segment segment_;
  std::optional<PendingTask> initial_state_;  // On slice 0, until it has become the input.
  std::deque<pb::SliceMessage> inputs_;
  std::vector<pb::SliceMessage> segment_inputs_;
  int solved_segment_input_count_ = 0;
  std::shared_ptr<FineIterate> iterate_;
  // Those whose outputs are not collected yet. Null stands for a failed start state.
  std::deque<std::shared_ptr<FineIterate>> unfinished_iterates_;
  std::vector<pb::SliceMessage> iterate_outputs_;
  AcceptancePhase phase_ = AcceptancePhase::kMeasuring;
  double accepted_jump_ = 0;
  bool may_keep_iterate_ = false;
  std::vector<PendingTask> probes_;
  std::optional<PendingTask> screening_;
  pb::WindowHistory history_;
  google::protobuf::RepeatedField<uint32_t> checked_output_kinds_;  // Of the accepted input.
  std::string restart_evidence_;                                    // Likewise.
  WorkLog work_log_;
  SliceOutput output_;
};

}  // namespace parareal
