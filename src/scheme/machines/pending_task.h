// A slice machine's handle on one task, and the account of its work.
#pragma once

#include <optional>
#include <variant>
#include <vector>

#include "scheme/machines/slice_machine.h"
#include "scheme/problem/segments.h"
#include "scheme/problem/task.h"
#include "scheme/scheme.pb.h"

namespace parareal {

// The work of a slice's tasks. Its total does not depend on the order in which they finish.
class WorkLog {
 public:
  void add_result(const pb::Task& task, const pb::TaskResult& result);
  double compute_total_work() const;
  int get_fine_solve_count() const { return fine_solve_count_; }

 private:
  std::vector<double> task_works_;
  int fine_solve_count_ = 0;
};

// Valid during one SliceMachine::advance.
struct TaskContext {
  TaskSource& source;
  WorkLog& work_log;
};

// The slices that solve in sequence with a task: none, a sweep up to an end index, or a segment.
using TaskSequence = std::variant<std::monostate, int, Segment>;

// A machine polls each PendingTask that it creates until it finishes, so that the slice's work is a
// function of its inputs.
class PendingTask {
 public:
  explicit PendingTask(pb::Task task, TaskSequence sequence = {})
      : task_(std::move(task)), sequence_(sequence) {}

  // Requests the task unless its result is known. Returns whether it has finished.
  bool poll(TaskContext& context);

  // Null while the task is pending and for a failed value.
  const pb::Blob* get_output(int output_index = 0) const;
  // NaN, which fails every test, while the task is pending and for a failed value.
  double get_scalar(int scalar_index = 0) const;
  // Empty unless the result is a failed value.
  std::string get_failure() const;
  // Empty unless the task is a probe that has contradicted the growth bound.
  std::string get_contradiction() const { return result_ ? result_->contradiction() : ""; }
  // Requires that the task has finished. Returns those of its result, or else those that it was
  // given.
  const google::protobuf::RepeatedField<uint32_t>& get_checked_output_kinds() const {
    return result_->checked_output_kinds().empty() ? task_.checked_output_kinds()
                                                   : result_->checked_output_kinds();
  }
  const std::string& get_restart_evidence() const {
    return select_restart_evidence(task_, *result_);
  }
  double get_work() const { return result_ ? result_->work() : 0; }

  // Appends the inputs while the task is pending, and its outputs afterwards.
  void append_live_blobs(std::vector<pb::Blob>& blobs) const;

 private:
  const pb::TaskResult* request_result(TaskSource& source) const;

  pb::Task task_;
  TaskSequence sequence_;
  std::optional<pb::TaskResult> result_;
};

}  // namespace parareal
