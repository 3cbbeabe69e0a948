// What a client needs of a model apart from its solvers, and the form in which a run stores that.
#pragma once

#include <functional>
#include <vector>

#include "common/large_blob.h"
#include "scheme/model/model_instance.h"

namespace parareal {

struct ModelDescription {
  double step_duration_s = 0;
  ValueRange value_range{};
  std::vector<ModelField> fields{};
  std::vector<double> initial_state{};  // Empty unless it was requested.
};

struct EncodedModelDescription {
  pb::ModelDescription description;         // Without an initial state.
  std::vector<std::vector<double>> arrays;  // One for each of description.field_values().
};

using ArrayReader = std::function<Result<std::vector<double>>(const pb::Blob&)>;

Result<ModelDescription> read_model_description(ModelInstance& model, bool includes_initial_state);

EncodedModelDescription encode_model_description(ModelDescription model);

// `includes_initial_state` has no effect if `description` has none. Fails with kDataLoss if the
// fields and their values do not match.
Result<ModelDescription> decode_model_description(const pb::ModelDescription& description,
                                                  const ArrayReader& read_array,
                                                  bool includes_initial_state);

// As decode_model_description, without the initial state. It reads no mask or integral for whose
// size in bytes `is_deferred` is true.
using ArrayOpener = std::function<Result<ValueReader>(const pb::Blob&)>;
Result<ModelDescription> open_model_description(const pb::ModelDescription& description,
                                                const ArrayOpener& open_array,
                                                bool (*is_deferred)(int64_t) = is_large_blob);

}  // namespace parareal
