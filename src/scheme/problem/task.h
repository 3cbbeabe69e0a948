// Constructors of tasks. scheme.proto lists each kind's inputs and outputs.
#pragma once

#include <initializer_list>

#include "scheme/scheme.pb.h"

namespace parareal {

// The task that maps a certificate's start state to its output.
pb::Task make_fine_task(int slice_index, const pb::Blob& start_state);

pb::Task make_chain_task(pb::TaskKind kind, int slice_index, std::initializer_list<pb::Blob> inputs,
                         int solver_index = 0);

// Whether a gang of several members can compute `task`.
bool can_split_task(const pb::Problem& problem, const pb::Task& task);

}  // namespace parareal
