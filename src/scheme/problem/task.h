// Constructors of tasks. scheme.proto lists each kind's inputs and outputs.
#pragma once

#include <initializer_list>
#include <optional>

#include "scheme/problem/problem.h"
#include "scheme/scheme.pb.h"

namespace parareal {

// As Task.restart_evidence: the slice is saved, so its digests check it, and no split check does.
inline constexpr const char* kSavedSliceEvidence = "saved";

// The task that maps a certificate's start state to its output.
pb::Task make_fine_task(int slice_index, const pb::Blob& start_state);
// Returns that of the fine solve which follows `task`.
const std::string& select_restart_evidence(const pb::Task& task, const pb::TaskResult& result);

pb::Task make_chain_task(pb::TaskKind kind, int slice_index, std::initializer_list<pb::Blob> inputs,
                         int solver_index = 0);

// The coarse solve from `slice_index` to the end of its segment.
pb::Task make_segment_coarse_task(const pb::Problem& problem, int slice_index,
                                  const pb::Blob& start_state, int solver_index);

// One past the last slice that `task` covers.
int get_task_end_index(const pb::Task& task);

inline bool is_part(const pb::Task& task) {
  return task.skipped_step_count() != 0 || task.omitted_step_count() != 0;
}

StepRange get_task_steps(const pb::Problem& problem, const pb::Task& task);

// The steps within which `task` calls a solver, and so may read inputs. Nothing for arithmetic.
std::optional<StepRange> find_solved_steps(const pb::Problem& problem, const pb::Task& task);

// The task that follows `task` in a sweep, and starts from its `output`.
pb::Task make_next_sweep_task(const pb::Problem& problem, const pb::Task& task,
                              const pb::Blob& output);

// Whether a gang of several members can compute `task`.
bool can_split_task(const pb::Problem& problem, const pb::Task& task);

}  // namespace parareal
