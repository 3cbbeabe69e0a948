#include "api/predecessor.h"

#include <algorithm>

#include "command/launch_plan.h"
#include "job/initial_error.h"
#include "job/job_conditions.h"
#include "protocol/record/job_identity.h"
#include "scheme/certificate/inherited_error.h"
#include "scheme/model/state_description.h"
#include "scheme/problem/problem.h"
#include "scheme/selection/model_id.h"

namespace parareal::api {
namespace {

int64_t get_last_step_index(const pb::RunStatus& run) {
  return run.job().problem().first_step_index() + run.job().problem().step_count();
}

// The saved slice whose steps lead to `step_index`.
std::optional<int> find_saved_slice_index(const pb::RunStatus& run, int64_t step_index) {
  const pb::Problem& problem = run.job().problem();
  if (step_index <= problem.first_step_index() || step_index > get_last_step_index(run))
    return std::nullopt;
  const int slice_index = find_slice_index(problem, step_index - 1);
  return slice_index < run.slices_size() ? std::optional(slice_index) : std::nullopt;
}

// Null unless a saved slice ends at `step_index`.
const pb::Blob* find_saved_state(const pb::RunStatus& run, int64_t step_index) {
  const std::optional<int> slice_index = find_saved_slice_index(run, step_index);
  if (!slice_index || get_end_step_index(run.job().problem(), *slice_index) != step_index)
    return nullptr;
  return &run.slices(*slice_index).certificate().output();
}

bool starts_from_saved_state(const pb::Job& job, const pb::RunStatus& predecessor) {
  const pb::Blob* state = find_initial_state(job.problem());
  const pb::Blob* saved_state = find_saved_state(predecessor, job.problem().first_step_index());
  return state != nullptr && saved_state != nullptr && state->digest() == saved_state->digest();
}

// Whether a queued job gives a state that is neither the predecessor's final state, which replaces
// it, nor the predecessor's initial state or placeholder, which a client inherits as a placeholder.
bool has_unexpected_placeholder(const pb::Job& job,
                                const std::optional<pb::RunStatus>& predecessor) {
  const Digest digest = get_initial_state_digest(job.problem());
  if (!job.awaits_predecessor() || digest.empty()) return false;
  return !predecessor || (!starts_from_saved_state(job, *predecessor) &&
                          digest != get_initial_state_digest(predecessor->job().problem()) &&
                          digest != predecessor->job().replaced_state_digest());
}

// A modified state is valid with a given bound, but the state of another step is not.
Result<void> check_state_step(const pb::Job& job, const pb::RunStatus& predecessor) {
  const int64_t step_index = job.problem().first_step_index();
  const pb::Blob* state = find_initial_state(job.problem());
  const pb::Blob* saved_state = find_saved_state(predecessor, step_index);
  if (state == nullptr || saved_state == nullptr || state->digest() == saved_state->digest())
    return {};
  for (const pb::SavedSlice& slice : predecessor.slices()) {
    if (slice.certificate().output().digest() != state->digest()) continue;
    return make_error(ErrorCode::kInvalidArgument,
                      "model.inputs.initial_state is the output of slice_index={} of run {}; "
                      "expected sha256={}, its state at first_step={}",
                      slice.certificate().slice_index(), predecessor.run_id(),
                      format_hex(saved_state->digest()), step_index);
  }
  return {};
}

// A registered bundle stays so, also once the operator has replaced its files.
void inherit_bundle(const pb::ModelSpecification& earlier_model, pb::ModelSpecification& model) {
  if (!earlier_model.has_bundle() || model.name() != earlier_model.name() ||
      (model.has_bundle() && model.bundle().digest() != earlier_model.bundle().digest())) {
    return;
  }
  *model.mutable_bundle() = earlier_model.bundle();
  model.mutable_bundle()->clear_is_attached();
}

}  // namespace

std::vector<double> list_total_error_bounds(const pb::RunStatus& run, double inherited_bound) {
  std::vector<pb::Certificate> certificates;
  for (const pb::SavedSlice& slice : run.slices()) certificates.push_back(slice.certificate());
  return compute_total_error_bounds(run.job().problem(), inherited_bound, certificates);
}

std::optional<double> find_predecessor_bound(const pb::Job& job, const pb::RunStatus& predecessor) {
  const pb::Job& earlier_job = predecessor.job();
  const auto slice_index = find_saved_slice_index(predecessor, job.problem().first_step_index());
  if (!slice_index) return std::nullopt;
  const double bound =
      list_total_error_bounds(predecessor, earlier_job.inherited_error_bound())[*slice_index];
  if (!check_inheritable_bound(earlier_job, predecessor.disproving_failure_code(), bound))
    return std::nullopt;
  return convert_error_bound(bound, earlier_job.problem(), job.problem());
}

void set_initial_state(const pb::Blob& state, pb::Problem& problem) {
  auto& inputs = *problem.mutable_model()->mutable_inputs();
  const auto entry = std::ranges::find(inputs, kInitialStateInputName, &pb::ModelInput::name);
  pb::ModelInput& input = entry == inputs.end() ? *inputs.Add() : *entry;
  input.Clear();
  input.set_name(kInitialStateInputName);
  input.add_shape(state.size_bytes() / int64_t{sizeof(double)});
  input.mutable_blob()->set_digest(state.digest());
  input.mutable_blob()->set_size_bytes(state.size_bytes());
  // The order of parse_job, on which the problem's digest depends.
  std::sort(inputs.pointer_begin(), inputs.pointer_end(),
            [](const auto* left, const auto* right) { return left->name() < right->name(); });
}

// Steps increase along a chain, so this also refuses a cycle.
Result<void> check_continuity(const pb::Job& job, const pb::RunStatus& predecessor) {
  const pb::Problem& earlier_problem = predecessor.job().problem();
  const int64_t step_index = job.problem().first_step_index();
  const int64_t last_step_index = get_last_step_index(predecessor);
  const int64_t min_step_index =
      job.awaits_predecessor() ? last_step_index : earlier_problem.first_step_index() + 1;
  if (step_index < min_step_index || step_index > last_step_index ||
      job.problem().model().name() != earlier_problem.model().name()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "first_step={} and model.name={} do not continue run {}; expected {} and {}",
                      step_index, job.problem().model().name(), predecessor.run_id(),
                      last_step_index, earlier_problem.model().name());
  }
  return job.awaits_predecessor() ? Result<void>() : check_state_step(job, predecessor);
}

// The built-in model's runs may have no description from which to derive coordinate ranges.
bool replaces_coordinate_input(const pb::Problem& earlier, const pb::Problem& later) {
  return has_proved_model(later) &&
         std::ranges::any_of(later.model().inputs(), [&](const pb::ModelInput& input) {
           const auto& inputs = earlier.model().inputs();
           const auto earlier_input =
               std::ranges::find(inputs, input.name(), &pb::ModelInput::name);
           return (input.name() == "longitude" || input.name() == "latitude") &&
                  earlier_input != inputs.end() &&
                  earlier_input->blob().digest() != input.blob().digest();
         });
}

void apply_predecessor(const std::optional<pb::RunStatus>& predecessor, pb::Job& job) {
  job.set_lists_ancestors(true);
  if (job.predecessor_run_id().empty()) return;
  const bool has_saved_state = predecessor && starts_from_saved_state(job, *predecessor);
  const bool has_final_state =
      has_saved_state && job.problem().first_step_index() == get_last_step_index(*predecessor);
  job.set_has_other_initial_state(
      job.awaits_predecessor() ? has_unexpected_placeholder(job, predecessor) : !has_final_state);
  // The bound of a queued job is provisional.
  if (job.awaits_predecessor()) job.set_inherited_error_bound(job.inherited_error_bound());
  if (!predecessor) return;
  *job.mutable_initial_state_description() = get_state_description(predecessor->job());
  job.mutable_initial_state_description()->set_requires_coordinate_ranges(
      replaces_coordinate_input(predecessor->job().problem(), job.problem()));
  inherit_bundle(predecessor->job().problem().model(), *job.mutable_problem()->mutable_model());
  if (job.problem().cpu_class().empty())
    job.mutable_problem()->set_cpu_class(predecessor->job().problem().cpu_class());
  const std::optional<double> bound = find_predecessor_bound(job, *predecessor);
  if (bound && (has_saved_state || job.has_inherited_error_bound()))
    job.set_inherited_error_bound(std::max(job.inherited_error_bound(), *bound));
  // Keeps an ancestor whose failure is already known, since this job's bounds rest on it too.
  job.clear_unfinished_ancestors();
  for (const pb::UnfinishedAncestor& ancestor : predecessor->unfinished_ancestors()) {
    if (!ancestor.is_retry_source()) *job.add_unfinished_ancestors() = ancestor;
  }
  if (job.awaits_predecessor() || predecessor->state() == pb::RUN_STATE_COMPLETE) return;
  // The retry of an ended predecessor may yet disprove its slices.
  pb::UnfinishedAncestor& ancestor = *job.add_unfinished_ancestors();
  ancestor.set_run_id(predecessor->run_id());
  ancestor.set_error_bound(job.inherited_error_bound());
}

Result<void> check_initial_state(pb::Job job, const std::optional<pb::RunStatus>& predecessor) {
  if (!job.predecessor_run_id().empty() && !job.awaits_predecessor() &&
      find_initial_state(job.problem()) == nullptr) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the job has predecessor_run_id={} but no model.inputs.initial_state; "
                      "expected that input, or awaits_predecessor to start from the final state",
                      job.predecessor_run_id());
  }
  if (predecessor) {
    RETURN_IF_ERROR(check_continuity(job, *predecessor));
    if (has_unverifiable_model(predecessor->job()) && !job.has_initial_state_description()) {
      return make_error(
          ErrorCode::kInvalidArgument,
          "run {} stored neither the clock nor the coordinates of its model; expected "
          "an empty initial_state_description to continue it without comparing them",
          predecessor->run_id());
    }
    const pb::Problem& earlier = predecessor->job().problem();
    // The client of release 0.5.0 sends the predecessor's description with every continuation.
    const pb::StateDescription& description = job.initial_state_description();
    const bool is_declared = job.has_initial_state_description() &&
                             (description.allows_unverified() || description.ByteSizeLong() == 0);
    if (!is_declared && may_lack_restart_files(earlier, earlier.model().version(),
                                               job.problem().first_step_index())) {
      return make_error(
          ErrorCode::kInvalidArgument,
          "run {} may lack restart files that a wildcard of model.state matches; expected "
          "unverified = true in continue_from, which needs a client after 0.5.0, or an empty "
          "initial_state_description, if the model reads only those of its last launch",
          predecessor->run_id());
    }
    RETURN_IF_ERROR(check_state_continuity(job.initial_state_description(),
                                           get_state_description(predecessor->job()),
                                           job.problem().first_step_index()));
  }
  if (predecessor && has_unexpected_placeholder(job, predecessor)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "awaits_predecessor would replace model.inputs.initial_state by the final "
                      "state of run {}; expected only one of the two keys",
                      job.predecessor_run_id());
  }
  apply_predecessor(predecessor, job);
  return require_inherited_error_bound(job);
}

}  // namespace parareal::api
