#include "protocol/record/job_identity.h"

#include <algorithm>
#include <set>
#include <string>

#include "common/limits.h"
#include "protocol/placement/cpu_classes.h"
#include "scheme/model/model_instance.h"
#include "scheme/model/state_description.h"
#include "scheme/output/interval.h"
#include "scheme/problem/command_defaults.h"
#include "scheme/problem/ocean_defaults.h"
#include "scheme/problem/parameter_reader.h"
#include "scheme/selection/model_id.h"

namespace parareal {
namespace {

// The inputs of ocean-heat that the client of `stored_problem` did not yet derive from its files.
std::set<std::string> find_added_input_names(const pb::Problem& stored_problem) {
  if (stored_problem.model().name() != "ocean-heat") return {};
  std::set<std::string> names{"wet_fraction"};
  for (const pb::ModelInput& input : stored_problem.model().inputs()) names.erase(input.name());
  if (stored_problem.scheme().version() <= 4)
    names.insert({"depth_bounds", "surface_temperature_times", "velocity_potential"});
  return names;
}

std::string serialize_submitted_fields(const pb::Job& job,
                                       const std::set<std::string>& ignored_keys,
                                       const std::set<std::string>& ignored_input_names) {
  const pb::Problem& original = job.problem();
  pb::Job copy = job;
  pb::Problem& problem = *copy.mutable_problem();
  // A client resolves "07:00" or "8h" anew in each attempt.
  copy.clear_deadline_at_ms();
  copy.clear_is_deadline_infeasible();
  copy.clear_sampled_step_s();
  copy.clear_predecessor_run_id();
  copy.clear_awaits_predecessor();
  copy.clear_inherited_error_bound();
  copy.clear_predecessor_error_bound();
  copy.clear_predecessor_slice();
  copy.clear_predecessor_perturbation();
  copy.clear_inherits_output();
  copy.clear_inherits_edges();
  copy.clear_inherits_model_keys();
  copy.clear_given_keys();
  copy.clear_unfinished_ancestors();
  copy.clear_lists_ancestors();
  copy.clear_is_sampling_explicit();
  copy.clear_state_description();
  copy.clear_model_description();
  copy.clear_overrides_digest();
  copy.clear_input_report();
  copy.clear_input_parts();
  copy.clear_data_set_ids();
  copy.clear_ensemble();
  copy.clear_has_other_initial_state();
  copy.clear_replaced_state_digest();
  if (copy.keep_every_slices() == 1) copy.clear_keep_every_slices();
  if (copy.create_timeout_s() == kDefaultCreateTimeoutS) copy.clear_create_timeout_s();
  problem.Clear();
  problem.set_first_step_index(original.first_step_index());
  problem.set_step_count(original.step_count());
  problem.set_slice_count(original.slice_count());
  problem.set_tolerance(original.tolerance());
  problem.set_schedule(original.schedule());
  problem.set_is_splitting_disabled(original.is_splitting_disabled());
  if (original.slots_per_solve() > 1) problem.set_slots_per_solve(original.slots_per_solve());
  problem.set_model_memory_bytes(original.model_memory_bytes());
  *problem.mutable_scheme_options() = original.scheme_options();
  *problem.mutable_variable_tolerances() = original.variable_tolerances();
  if (original.has_output_request()) *problem.mutable_output_request() = original.output_request();
  pb::ModelSpecification& model = *problem.mutable_model();
  model.set_name(original.model().name());
  if (original.model().has_command()) *model.mutable_command() = original.model().command();
  problem.set_step_multiple(original.step_multiple());
  for (const pb::ModelInput& input : original.model().inputs()) {
    if (!ignored_input_names.contains(input.name())) *model.add_inputs() = input;
  }
  for (const pb::ModelParameter& parameter : original.model().parameters()) {
    if (!ignored_keys.contains(parameter.key())) *model.add_parameters() = parameter;
  }
  normalize_ocean_keys(problem);
  normalize_command_keys(problem);
  return copy.SerializeAsString();
}

// Release 0.2.0 sampled daily by default, and inherited neither [output] nor the open edges.
// Where `job` leaves these to a default, the stored run's value stands for it.
pb::Job apply_stored_defaults(pb::Job job, const pb::Job& stored_job) {
  const pb::Problem& stored = stored_job.problem();
  pb::Problem& problem = *job.mutable_problem();
  if (problem.output_request().has_sampling() && !job.is_sampling_explicit() &&
      !stored_job.is_sampling_explicit() &&
      format_interval(stored.output_request().sampling()) == "1 day") {
    *problem.mutable_output_request()->mutable_sampling() = stored.output_request().sampling();
  }
  if (stored_job.has_inherited_error_bound()) return job;
  if (job.inherits_output() && !stored.has_output_request()) problem.clear_output_request();
  for (pb::ModelInput& input : *problem.mutable_model()->mutable_inputs()) {
    if (!job.inherits_edges() || input.name() != "boundary_temperature") continue;
    for (const pb::ModelInput& stored_input : stored.model().inputs()) {
      if (stored_input.name() == input.name()) *input.mutable_blob() = stored_input.blob();
    }
  }
  return job;
}

// The cluster raises the bound of a continuation to that of its predecessor, at some time.
bool has_same_error_bound(const pb::ClientRequest::Submit& submission, const pb::Job& stored_job) {
  const pb::Job& job = submission.job();
  const double bound = job.inherited_error_bound();
  const double stored_bound = stored_job.inherited_error_bound();
  const auto is_equal_once_raised = [&](double predecessor_bound) {
    return std::max(bound, predecessor_bound) == std::max(stored_bound, predecessor_bound);
  };
  if (stored_job.has_predecessor_error_bound())
    return is_equal_once_raised(
        std::max(stored_job.predecessor_error_bound(), submission.predecessor_error_bound()));
  // Format 4 raised the bound of any state to that of the predecessor's last saved slice.
  if (submission.has_predecessor_error_bound() && !stored_job.has_other_initial_state())
    return is_equal_once_raised(submission.predecessor_error_bound());
  if (stored_job.predecessor_run_id().empty() || stored_job.awaits_predecessor())
    return bound == stored_bound;
  // A continuation that release 0.2.0 stored reports no bound once its predecessor is gone.
  return bound <= stored_bound || !stored_job.has_inherited_error_bound();
}

// Whether the queued `job` gives no other state than `stored_job` starts from or was queued with.
bool has_valid_placeholder(const pb::Job& job, const pb::Job& stored_job) {
  const bool was_queued = stored_job.awaits_predecessor() || stored_job.has_replaced_state_digest();
  if (!was_queued && stored_job.has_other_initial_state()) return false;
  // Release 0.3.0 accepted any placeholder, and did not keep it when the run started.
  if (!was_queued && !stored_job.has_state_description()) return true;
  const std::string digest = get_initial_state_digest(job.problem());
  return !job.has_other_initial_state() || digest == stored_job.replaced_state_digest() ||
         digest == get_initial_state_digest(stored_job.problem());
}

// A queued job starts from its predecessor's final state, and from no other.
bool has_same_predecessor(const pb::Job& job, const pb::Job& stored_job) {
  const bool has_same_id = job.predecessor_run_id() == stored_job.predecessor_run_id();
  // Once both jobs have their initial states, those show any perturbation.
  if ((job.awaits_predecessor() || stored_job.awaits_predecessor()) &&
      job.predecessor_perturbation().SerializeAsString() !=
          stored_job.predecessor_perturbation().SerializeAsString()) {
    return false;
  }
  if (job.awaits_predecessor()) return has_same_id && has_valid_placeholder(job, stored_job);
  if (stored_job.awaits_predecessor()) return has_same_id && !job.has_other_initial_state();
  // Release 0.1.1 stored no predecessor.
  return has_same_id ||
         (stored_job.predecessor_run_id().empty() && !stored_job.has_inherited_error_bound());
}

// The client may have read the final state and bound of a predecessor that the node no longer
// finds. overrides_digest covers any perturbation of the job file.
bool repeats_queued_job_file(const pb::Job& job, const pb::Job& stored_job) {
  return stored_job.awaits_predecessor() && !job.overrides_digest().empty() &&
         job.overrides_digest() == stored_job.overrides_digest() &&
         job.predecessor_run_id() == stored_job.predecessor_run_id();
}

// The model keys that the start of a queued job derives, unless the submission sets them.
std::set<std::string> find_derived_keys(const pb::ClientRequest::Submit& submission,
                                        const pb::Job& stored_job) {
  std::set<std::string> keys;
  if (!stored_job.has_given_keys()) return keys;
  for (const pb::ModelParameter& parameter : stored_job.problem().model().parameters())
    keys.insert(parameter.key());
  // A client also sets what it inherits from a predecessor that has started since.
  const bool repeats_file = repeats_queued_job_file(submission.job(), stored_job);
  for (const pb::ModelParameter& parameter : submission.job().problem().model().parameters()) {
    if (repeats_file ||
        std::ranges::count(submission.defaulted_parameter_keys(), parameter.key()) > 0) {
      keys.insert(parameter.key());
    } else {
      keys.erase(parameter.key());
    }
  }
  for (const pb::ModelParameter& parameter : stored_job.given_keys().model().parameters())
    keys.erase(parameter.key());
  return keys;
}

// The defaults of a queued job are provisional, so a given value that equals one proves nothing.
bool gives_same_keys(const pb::ClientRequest::Submit& submission, const pb::Job& stored_job) {
  const pb::Job& job = submission.job();
  if (!stored_job.has_given_keys() || repeats_queued_job_file(job, stored_job)) return true;
  return std::ranges::all_of(job.problem().model().parameters(), [&](const auto& parameter) {
    const std::string& key = parameter.key();
    const bool is_given = std::ranges::count(submission.defaulted_parameter_keys(), key) == 0;
    const bool was_given = std::ranges::count(stored_job.given_keys().model().parameters(), key,
                                              &pb::ModelParameter::key) > 0;
    const pb::Job& defaulting_job = is_given ? stored_job : job;
    return is_given == was_given || !defaulting_job.awaits_predecessor() ||
           key == kDataFilesDigestKey;
  });
}

}  // namespace

std::string get_initial_state_digest(const pb::Problem& problem) {
  const pb::Blob* state = find_initial_state(problem);
  return state == nullptr ? "" : state->digest();
}

bool has_same_submitted_fields(const pb::Job& first, const pb::Job& second) {
  return serialize_submitted_fields(first, {}, {}) == serialize_submitted_fields(second, {}, {});
}

bool has_same_bundle(const pb::ClientRequest::Submit& submission, const pb::Job& stored_job) {
  const pb::ModelBundle& stored_bundle = stored_job.problem().model().bundle();
  return !has_own_bundle(stored_job.problem()) || submission.has_default_bundle() ||
         stored_bundle.digest() == submission.job().problem().model().bundle().digest();
}

bool is_same_job(const pb::ClientRequest::Submit& submission, const pb::Job& stored_job) {
  // The default class changes with the cluster's nodes. A queued job has yet to inherit one.
  const bool awaits_inheritance =
      stored_job.awaits_predecessor() && needs_cpu_class(stored_job.problem());
  if (!submission.has_default_cpu_class() && !awaits_inheritance &&
      submission.job().problem().cpu_class() != stored_job.problem().cpu_class()) {
    return false;
  }
  if (!has_same_bundle(submission, stored_job) || !gives_same_keys(submission, stored_job))
    return false;
  if (!repeats_queued_job_file(submission.job(), stored_job) &&
      (!has_same_predecessor(submission.job(), stored_job) ||
       !has_same_error_bound(submission, stored_job))) {
    return false;
  }
  std::set<std::string> added_keys(submission.defaulted_parameter_keys().begin(),
                                   submission.defaulted_parameter_keys().end());
  std::set<std::string> omitted_keys;
  for (const pb::ModelParameter& parameter : stored_job.problem().model().parameters()) {
    // A default that release 0.3.0 stored, and that the job lacks, is listed with its value.
    if (added_keys.contains(format_assignment(parameter)) &&
        !stored_job.state_description().has_fingerprint() &&
        !has_own_bundle(stored_job.problem())) {
      omitted_keys.insert(parameter.key());
    }
    added_keys.erase(parameter.key());
  }
  for (const std::string& key : find_derived_keys(submission, stored_job)) {
    added_keys.insert(key);
    omitted_keys.insert(key);
  }
  added_keys.insert(kDataFilesDigestKey);
  omitted_keys.insert(kDataFilesDigestKey);
  std::set<std::string> ignored_input_names;
  // The predecessor identifies an initial state that one of the jobs does not have yet.
  if (submission.job().awaits_predecessor() || stored_job.awaits_predecessor()) {
    ignored_input_names.insert(kInitialStateInputName);
  }
  const std::string stored_fields =
      serialize_submitted_fields(stored_job, omitted_keys, ignored_input_names);
  ignored_input_names.merge(find_added_input_names(stored_job.problem()));
  return serialize_submitted_fields(apply_stored_defaults(submission.job(), stored_job), added_keys,
                                    ignored_input_names) == stored_fields;
}

}  // namespace parareal
