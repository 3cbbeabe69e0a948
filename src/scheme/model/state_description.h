// What a state's values mean and when they hold, in a form that runs and files can be compared by.
#pragma once

#include <vector>

#include "common/result.h"
#include "scheme/model/model_instance.h"

namespace parareal {

// Problem.state_shape for the result of ModelInstance::describe_fields.
std::vector<int64_t> get_state_shape(std::span<const ModelField> fields);

pb::StateDescription describe_state(const std::vector<ModelField>& fields, double step_duration_s);
Result<pb::StateDescription> describe_state(ModelInstance& model);

// Replaces the parts of `description` that the complete `problem` records.
pb::StateDescription describe_stored_state(const pb::Problem& problem,
                                           pb::StateDescription description = {});

// Fails unless a state of `earlier` at `step_index` has the same meaning and time under `later`.
Result<void> check_state_continuity(const pb::StateDescription& earlier,
                                    const pb::StateDescription& later, int64_t step_index);

// Names a property in which the labels of a result would differ, or returns null.
const char* find_label_difference(const pb::StateDescription& left,
                                  const pb::StateDescription& right);

// Null if the model computes the initial state.
const pb::Blob* find_initial_state(const pb::Problem& problem);

// Adds one only for a coordinate that float32 does not resolve.
void add_coordinate_range(const ModelField& field, pb::StateDescription& description);

}  // namespace parareal
