// One slice of the iteration, as a deterministic fold over its input messages.
#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "scheme/scheme.pb.h"

namespace parareal {

// Supplies task results to a SliceMachine.
class TaskSource {
 public:
  virtual ~TaskSource() = default;
  // Returns the result of `task`, or nullptr while it is not computed. A result never changes, and
  // the pointer is valid until `advance` returns.
  virtual const pb::TaskResult* request_task(const pb::Task& task) = 0;
  // As request_task, for a fine or coarse solve of a full state for which the whole run waits.
  // Unless the run changes its plan, each later slice below `sweep_end_index` requests this task
  // too, with its own slice_index and with its predecessor's output as the input.
  virtual const pb::TaskResult* request_sweep_task(const pb::Task& task, int /*sweep_end_index*/) {
    return request_task(task);
  }
  // As request_sweep_task, for a solve in the segment [begin_index, end_index). Segments are solved
  // concurrently, and the slices of each one in sequence.
  virtual const pb::TaskResult* request_segment_task(const pb::Task& task, int /*begin_index*/,
                                                     int /*end_index*/) {
    return request_task(task);
  }
};

// What a slice has produced. It is a function of the Problem and the inputs alone: the order in
// which task results become available decides only how long a prefix of it exists.
struct SliceOutput {
  // For the successor, in link order. The last slice has none.
  std::vector<pb::SliceMessage> messages;
  // For a successor in the same segment: the blobs of each unaccepted fine solve, or none for a
  // failed value. They are a separate stream, so that no message waits behind a fine solve.
  std::vector<pb::SliceMessage> segment_states;
  // At most one of these is set; either ends the slice.
  std::optional<pb::Certificate> certificate;
  std::optional<pb::Failure> failure;
  size_t consumed_input_count = 0;
};

// Works on digests and scalars only, so that it can be replayed from a log without any array.
// Every blob that it names in a task, message or certificate comes from one of its input messages
// or task results. Slice 0 has no inputs and requests the initial state as a task.
class SliceMachine {
 public:
  virtual ~SliceMachine() = default;

  // Appends the next message from the predecessor.
  virtual void add_input(const pb::SliceMessage& message) = 0;
  // Appends its next segment state. The interleaving of the two streams affects no output.
  virtual void add_segment_state(const pb::SliceMessage& state) = 0;
  // Proceeds as far as the available results allow. Each call requests every task that should be
  // running now; the caller may abandon a task that a later call no longer requests.
  virtual void advance(TaskSource& tasks) = 0;

  virtual const SliceOutput& get_output() const = 0;
  // The blobs that later tasks or messages may name, except those of unconsumed inputs.
  virtual std::vector<pb::Blob> get_live_blobs() const = 0;
};

// `problem` is complete and outlives the machine.
std::unique_ptr<SliceMachine> create_slice_machine(const pb::Problem& problem, int slice_index);

}  // namespace parareal
