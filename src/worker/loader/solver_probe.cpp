#include "worker/loader/solver_probe.h"

#include <algorithm>
#include <numeric>
#include <thread>
#include <utility>

#include "scheme/problem/problem.h"
#include "scheme/problem/state_variables.h"
#include "worker/loader/model_loader.h"

namespace parareal {

Result<std::vector<int64_t>> SolverProbe::list_sample_extents() {
  const Result<std::vector<ModelField>> fields = model_.describe_fields();
  RETURN_IF_ERROR(fields);
  const int64_t variable_count =
      std::ranges::count(*fields, PARAREAL_FIELD_STATE, &ModelField::role);
  std::vector<int64_t> extents;
  for (const ModelField& variable : std::span(*fields).first(variable_count)) {
    const int64_t value_count = std::accumulate(variable.shape.begin(), variable.shape.end(),
                                                int64_t{1}, std::multiplies<>());
    const int64_t count = count_state_samples(value_count, variable_count);
    for (int64_t index = 0; index < count; ++index)
      extents.push_back((value_count + index) / count);
  }
  return extents;
}

Result<pb::ModelFingerprint> SolverProbe::sample_state(std::span<const double> state) {
  const Result<std::vector<int64_t>> extents = list_sample_extents();
  RETURN_IF_ERROR(extents);
  pb::ModelFingerprint fingerprint;
  for (int64_t offset = 0; const int64_t extent : *extents) {
    fingerprint.add_state_samples(state[offset + extent / 2]);
    offset += extent;
  }
  return fingerprint;
}

Result<pb::ModelFingerprint> SolverProbe::describe_initial_state(std::span<double> state) {
  RETURN_IF_ERROR(model_.write_initial_state(state));
  RETURN_IF_ERROR(model_.check_results());
  Result<pb::ModelFingerprint> fingerprint = compute_file_fingerprint(model_.get_model());
  const Result<pb::ModelFingerprint> samples = sample_state(state);
  RETURN_IF_ERROR(samples);
  fingerprint->MergeFrom(*samples);
  return fingerprint;
}

}  // namespace parareal
