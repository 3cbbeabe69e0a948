#include "worker/loader/solver_probe.h"

#include <algorithm>
#include <numeric>
#include <thread>
#include <utility>

#include "scheme/problem/problem.h"
#include "scheme/problem/state_variables.h"
#include "worker/fingerprint/open_log.h"
#include "worker/loader/model_loader.h"
#include "worker/python/python_model.h"

namespace parareal {
namespace {

constexpr int64_t kMaxProbeStepCount = 3;

}  // namespace

Result<SolverProbe::State> SolverProbe::make_initial_state() {
  State state(model_.get_info().value_count);
  RETURN_IF_ERROR(model_.write_initial_state(state));
  return state;
}

Result<Digest> SolverProbe::solve_first_steps(State state) {
  const StepRange steps = get_step_range(problem_, 0);
  const auto check_deadline = [this]() -> Result<void> {
    if (std::chrono::steady_clock::now() < deadline_) return {};
    return make_error(ErrorCode::kUnavailable, "the probe has timed out");
  };
  RETURN_IF_ERROR(check_deadline());
  const FileUseDetector detector;
  RETURN_IF_ERROR(model_.advance_fine_checked(state, steps.first_step_index,
                                              std::min(steps.step_count, kMaxProbeStepCount)));
  has_used_files_ |= detector.may_have_used_files();
  RETURN_IF_ERROR(check_deadline());
  return compute_digest(state);
}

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

Result<Digest> SolverProbe::solve_from_samples(const pb::ModelFingerprint& fingerprint) {
  const Result<std::vector<int64_t>> extents = list_sample_extents();
  RETURN_IF_ERROR(extents);
  if (std::ssize(*extents) != fingerprint.state_samples_size())
    return make_error(ErrorCode::kConflict, "the model's variables have changed");
  State state;
  for (int index = 0; index < fingerprint.state_samples_size(); ++index)
    state.insert(state.end(), (*extents)[index], fingerprint.state_samples(index));
  return solve_first_steps(std::move(state));
}

Result<pb::ModelFingerprint> SolverProbe::probe_initial_state() {
  // The job has not yet been checked against the nodes' slots.
  if (std::cmp_greater(model_.get_info().slots_per_solve, std::thread::hardware_concurrency())) {
    return make_error(ErrorCode::kResourceExhausted, "slots_per_solve={} exceeds this host's cores",
                      model_.get_info().slots_per_solve);
  }
  Result<State> state = make_initial_state();
  RETURN_IF_ERROR(state);
  Result<pb::ModelFingerprint> fingerprint = sample_state(*state);
  RETURN_IF_ERROR(fingerprint);
  fingerprint->set_initial_state_digest(compute_digest(*state));
  const Result<Digest> digest = solve_first_steps(*std::move(state));
  RETURN_IF_ERROR(digest);
  fingerprint->set_probe_digest(*digest);
  RETURN_IF_ERROR(check_solver(*fingerprint));
  return fingerprint;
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
  Result<pb::ModelFingerprint> fingerprint =
      trace_used_files(model_.get_model(), [&] { return model_.write_initial_state(state); });
  RETURN_IF_ERROR(fingerprint);
  const Result<pb::ModelFingerprint> samples = sample_state(state);
  RETURN_IF_ERROR(samples);
  fingerprint->MergeFrom(*samples);
  return fingerprint;
}

Result<pb::ModelFingerprint> SolverProbe::probe_state_samples() {
  const Result<State> state = make_initial_state();
  RETURN_IF_ERROR(state);
  Result<pb::ModelFingerprint> fingerprint = sample_state(*state);
  RETURN_IF_ERROR(fingerprint);
  const Result<Digest> digest = solve_from_samples(*fingerprint);
  RETURN_IF_ERROR(digest);
  fingerprint->clear_state_samples();
  fingerprint->set_sample_probe_digest(*digest);
  return fingerprint;
}

Result<void> SolverProbe::check_solver(const pb::ModelFingerprint& expected) {
  Result<State> state = State();
  if (!uses_samples_) {
    // Only the first slice needs the initial state, so its file may have been changed or deleted.
    const bool has_sample_probe = !expected.sample_probe_digest().empty();
    set_exit_on_host_fault(!has_sample_probe);
    state = make_initial_state();
    set_exit_on_host_fault(true);
    uses_samples_ =
        has_sample_probe && (!state || compute_digest(*state) != expected.initial_state_digest());
    if (!uses_samples_ && !state) return state.error();
  }
  const Result<Digest> digest =
      uses_samples_ ? solve_from_samples(expected) : solve_first_steps(*std::move(state));
  RETURN_IF_ERROR(digest);
  if (*digest == (uses_samples_ ? expected.sample_probe_digest() : expected.probe_digest()))
    return {};
  return make_error(ErrorCode::kConflict,
                    "the first steps of model {} give other bits than when the job was submitted: "
                    "a program, library or data file has changed, or differs between the nodes; "
                    "restore it, or submit the job again",
                    problem_.model().name());
}

Result<void> check_initial_state(const pb::TaskResult& result,
                                 const pb::ModelFingerprint& expected) {
  if (expected.initial_state_digest().empty() || result.outputs().empty() ||
      result.outputs(0).digest() == expected.initial_state_digest()) {
    return {};
  }
  return make_error(ErrorCode::kConflict,
                    "the model's initial state has other bits than when the job was submitted: its "
                    "file has changed, or differs between the nodes; restore it, or submit the job "
                    "again");
}

}  // namespace parareal
