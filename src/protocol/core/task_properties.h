// What execution needs to know about a task and its job.
#pragma once

#include <string>

#include "protocol/core/precedence.h"
#include "protocol/job.pb.h"

namespace parareal {

inline std::string get_task_key(const pb::Task& task) { return task.SerializeAsString(); }

// Such a task takes milliseconds once its worker has created the model, so it needs no solve slot.
inline bool is_arithmetic(const pb::Task& task) {
  return task.is_chain() && task.kind() != pb::TASK_KIND_COARSE &&
         task.kind() != pb::TASK_KIND_SAMPLE && task.kind() != pb::TASK_KIND_REDUCED_STEP &&
         task.kind() != pb::TASK_KIND_REDUCED_DEFECT;
}

// The most slots over which a task of this kind and solver can be split.
int get_max_split_count(const pb::Job& job, pb::TaskKind kind, int solver_index);
// Whether the job's solves form one sequence of wide, external or large-state tasks, which stays on
// a node.
bool is_resident(const pb::Job& job);
// Whether a gang can shorten the job's sequential solves.
bool has_split_chain(const pb::Job& job);

}  // namespace parareal
