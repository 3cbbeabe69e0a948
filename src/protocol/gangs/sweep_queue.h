// The tasks of one run's gang: those that slices have requested, and those that it solves ahead.
#pragma once

#include <cmath>
#include <deque>
#include <functional>
#include <list>
#include <map>
#include <optional>
#include <string>

#include "protocol/core/environment.h"
#include "protocol/gang.pb.h"
#include "protocol/state.pb.h"

namespace parareal {

// A sweep applies one solver to consecutive slices, each time to the previous output. A result is
// kept under the task with its real input, so a wrong prediction only wastes work. A long fine
// solve is submitted in parts, so that a resize or a failure repeats only one part.
class SweepQueue {
 public:
  struct Sweep {
    // The first task that has not finished. Its input is known.
    pb::Task task;
    int end_index = 0;
    int requested_index = 0;           // The latest slice that has asked.
    int requested_end_index = 0;       // One past the slices of its task.
    int submitted_count = 0;           // Tasks from `task` on whose last part the gang has queued.
    int64_t submitted_step_count = 0;  // Of the task after those, with its finished steps.
    int64_t finished_step_count = 0;   // Of `task`.
    pb::Blob state;                    // After those steps.
    Instant used_at{};
    std::deque<pb::TaskRecord> results;  // From the one before the latest requested on.

    bool has_submitted_part() const {
      return submitted_count > 0 || submitted_step_count > finished_step_count;
    }
  };
  struct Limits {
    int lookahead_count = 0;  // Tasks beyond the latest request.
    int fine_end_index = 0;   // No fine solve from here on is submitted before it is requested.
    std::function<bool(const Digest&)> has_blob;
  };

  explicit SweepQueue(const pb::Problem& problem) : problem_(problem) {}

  const std::list<Sweep>& get_sweeps() const { return sweeps_; }
  const pb::TaskResult* find_result(const pb::Task& task) const;
  bool contains(const pb::Task& task) const;
  // Only a fine solve without diagnostics can run in parts.
  bool is_divisible(const pb::Task& task) const;
  size_t get_submitted_count() const { return submitted_.size(); }
  // The task or part that the gang is solving; null if it is idle.
  const pb::Task* get_current_task() const {
    return submitted_.empty() ? nullptr : &submitted_.front().part;
  }

  // Starts or extends a sweep. Returns whether the submitted tasks were abandoned, because the
  // request contradicts the prediction of a sweep among them. The task of a saved slice, which
  // `is_replay`, contradicts none.
  bool add_request(const pb::Task& task, int end_index, Instant now, bool is_replay = false);
  // Lets the new sweep of `resignation.task` continue after the parts that a former leader
  // finished.
  void resume_task(const pb::Resignation& resignation);
  // The next task for the gang, requested ones first. It has no input if it continues the previous.
  // A divisible task runs in parts of at least `min_part_step_count` steps.
  std::optional<pb::Task> submit_next_task(const Limits& limits,
                                           double min_part_step_count = HUGE_VAL);
  bool has_next_task(const Limits& limits) const;
  // Ends the current task or part.
  void add_result(const pb::TaskResult& result, Instant now);
  // Forgets what was submitted, so that another attempt gets it again.
  void abandon_submitted_tasks();
  // Returns whether the submitted tasks were abandoned, because a removed sweep had one.
  bool remove_sweeps(const std::function<bool(const Sweep&)>& predicate);

 private:
  struct Submission {
    Sweep* sweep;
    pb::Task part;
  };

  pb::Task predict_next_task(const Sweep& sweep) const;
  bool can_submit(const Sweep& sweep, const Limits& limits) const;

  const pb::Problem& problem_;
  std::list<Sweep> sweeps_;
  std::deque<Submission> submitted_;
  const Sweep* resident_sweep_ = nullptr;  // That of the last submitted task.
};

bool is_same_task(const pb::Task& first, const pb::Task& second);

}  // namespace parareal
