#include "api/job_validator.h"

#include <algorithm>
#include <array>
#include <csignal>

#include "api/cpu_class_choice.h"
#include "api/limits.h"
#include "api/node_client.h"
#include "api/series_parts.h"
#include "job/duration.h"
#include "job/given_keys.h"
#include "job/job_conditions.h"
#include "protocol/placement/cpu_classes.h"
#include "scheme/model/state_description.h"
#include "scheme/selection/model_id.h"

namespace parareal::api {
namespace {

constexpr size_t kMaxRunningValidationCount = 2;

// A node that is down or draining counts, since it may return.
Result<void> check_slots_per_solve(const pb::Problem& problem, const pb::ClusterStatus& cluster) {
  int max_slot_count = 0;
  for (const pb::MemberStatus& member : cluster.members()) {
    if (member.mode() == pb::NODE_MODE_REMOVED) continue;
    // Such a node declares that compute nodes will join, whose sizes are unknown.
    if (member.solve_slot_count() == 0) return {};
    max_slot_count = std::max(max_slot_count, member.solve_slot_count());
  }
  if (problem.slots_per_solve() <= max_slot_count) return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "{}{} does not fit on any node; expected at most {}, the largest "
                    "solve_slots in the cluster",
                    kSlotsErrorPrefix, problem.slots_per_solve(), max_slot_count);
}

// Whether the job states the CPU class, on which the bits of its described initial state depend.
bool has_cpu_dependent_state(const CompletedProblem& completed) {
  const pb::Problem& problem = completed.problem;
  return !problem.cpu_class().empty() && problem.model().bundle().is_cpu_dependent() &&
         find_initial_state(problem) == nullptr;
}

Result<CompletedProblem> fit_problem_to_cluster(CompletedProblem completed,
                                                const pb::ClusterStatus& cluster) {
  const auto self =
      std::ranges::find(cluster.members(), cluster.answering_node_name(), &pb::MemberStatus::name);
  // A client would perturb that state.
  if (auto& description = completed.model_description;
      description && has_cpu_dependent_state(completed) &&
      (self == cluster.members().end() || self->cpu_class() != completed.problem.cpu_class())) {
    description->clear_initial_state();
  }
  assign_cpu_class(cluster, completed.problem);
  return completed;
}

// An error that another node may not have is kUnavailable, so that the client fails over.
Error attribute_validation_error(const Error& error, const pb::ModelSpecification& model,
                                 const pb::ClusterStatus& cluster) {
  const auto self =
      std::ranges::find(cluster.members(), cluster.answering_node_name(), &pb::MemberStatus::name);
  if (self == cluster.members().end()) return error;
  const bool is_exhausted = error.code == ErrorCode::kResourceExhausted;
  const auto has_model = [&](const pb::MemberStatus& member) {
    if (model.bundle().blobs().has_root() &&
        std::ranges::any_of(member.bundle_runtimes(), is_uploaded_runtime))
      return true;
    return !member.bundle_runtimes().empty() &&
           std::ranges::count(member.models(), model.name()) > 0;
  };
  const auto is_better = [&](const pb::MemberStatus& member) {
    return &member != &*self && member.is_alive() && member.model_faults().empty() &&
           (!self->model_faults().empty() || (has_model(member) && !has_model(*self)) ||
            is_worker_killed(error) ||
            (is_exhausted && member.memory_bytes() > 1.1 * self->memory_bytes()));
  };
  if (std::ranges::any_of(cluster.members(), is_better)) {
    return make_error(ErrorCode::kUnavailable, "node {} cannot validate the job: {}", self->name(),
                      error.message);
  }
  if (!is_exhausted) return error;
  return make_error(error.code,
                    "{}: the job needs more than memory_bytes={}, and no live node is much larger; "
                    "use a smaller grid or larger nodes",
                    error.message, self->memory_bytes());
}

void complete_and_check_problem(Backend& backend, const pb::Problem& submitted_problem,
                                bool needs_description,
                                const Callback<CompletedProblem>& callback) {
  const auto complete_problem =
      needs_description ? &Backend::complete_described_problem : &Backend::complete_problem;
  (backend.*complete_problem)(submitted_problem, [&backend, model = submitted_problem.model(),
                                                  callback](Result<CompletedProblem> problem) {
    if (problem && !needs_cpu_class(problem->problem) && !has_cpu_dependent_state(*problem))
      return callback(std::move(problem));
    get_cluster_status(
        backend, [problem, model, callback](const Result<pb::ClusterStatus>& cluster) {
          if (!problem)
            return callback(cluster ? attribute_validation_error(problem.error(), model, *cluster)
                                    : problem.error());
          callback(cluster ? fit_problem_to_cluster(*problem, *cluster) : cluster.error());
        });
  });
}

// `create` may require the initial state after step 0. A queued job that has none yet is then
// validated from step 0, which suffices for a provisional problem.
void complete_job_problem(Backend& backend, const pb::Job& job,
                          const Callback<CompletedProblem>& callback) {
  // Delivery runs no model code, and a perturbed state is compared with the model's range.
  const bool needs_description = !job.deliver_to().empty() || job.has_predecessor_perturbation();
  if (!lacks_placeholder(job))
    return complete_and_check_problem(backend, job.problem(), needs_description, callback);
  const auto handle_result = [&backend, problem = job.problem(), needs_description,
                              callback](Result<CompletedProblem> result) {
    if (result || result.error().code != ErrorCode::kInvalidArgument)
      return callback(std::move(result));
    complete_and_check_problem(
        backend, extend_to_step_zero(problem), needs_description,
        [problem, result, callback](Result<CompletedProblem> whole_result) {
          if (!whole_result)
            return callback(whole_result.error().code == ErrorCode::kUnavailable ? whole_result
                                                                                 : result);
          whole_result->problem.set_first_step_index(problem.first_step_index());
          whole_result->problem.set_step_count(problem.step_count());
          callback(std::move(whole_result));
        });
  };
  complete_and_check_problem(backend, job.problem(), needs_description, handle_result);
}

// Passes `completed` on unless it needs more slots than any node has.
void check_problem_fits(Backend& backend, Result<CompletedProblem> completed,
                        const Callback<CompletedProblem>& callback) {
  if (!completed || completed->problem.slots_per_solve() <= 1)
    return callback(std::move(completed));
  get_cluster_status(backend, [completed, callback](const Result<pb::ClusterStatus>& cluster) {
    if (!cluster) return callback(cluster.error());
    const Result<void> checked = check_slots_per_solve(completed->problem, *cluster);
    callback(checked ? completed : checked.error());
  });
}

}  // namespace

void JobValidator::complete_jobs(std::vector<pb::Job> jobs, Callback<std::vector<pb::Job>> callback,
                                 ProblemObserver observe_problem, bool checks_slots) {
  if (get_batch_count() >= kMaxQueuedValidationCount) {
    return callback(make_error(ErrorCode::kUnavailable,
                               "this node has reached its limit of {} queued submissions and plans",
                               kMaxQueuedValidationCount));
  }
  queue_.push_back(std::make_shared<Batch>(
      Batch{std::move(jobs), std::move(callback), std::move(observe_problem), checks_slots}));
  start_validations();
}

void JobValidator::start_validations() {
  while (running_count_ < kMaxRunningValidationCount && !queue_.empty()) {
    const std::shared_ptr<Batch> batch = std::move(queue_.front());
    queue_.pop_front();
    ++running_count_;
    if (batch->jobs[batch->completed_count].has_duration()) {
      resolve_duration(batch);
      continue;
    }
    const auto handle_problem = [this, batch](Result<CompletedProblem> problem) {
      if (!problem) return handle_result(batch, std::move(problem));
      resolve_series_parts(backend_, batch->jobs[batch->completed_count],
                           [this, batch, problem](Result<pb::Job> job) {
                             if (!job) return handle_result(batch, job.error());
                             batch->jobs[batch->completed_count] = *std::move(job);
                             handle_result(batch, problem);
                           });
    };
    complete_job_problem(backend_, batch->jobs[batch->completed_count],
                         [this, batch, handle_problem](Result<CompletedProblem> problem) {
                           if (!batch->checks_slots) return handle_problem(std::move(problem));
                           check_problem_fits(backend_, std::move(problem), handle_problem);
                         });
  }
}

void JobValidator::resolve_duration(const std::shared_ptr<Batch>& batch) {
  const auto handle_problem = [this, batch](Result<CompletedProblem> problem) {
    if (!problem) return handle_result(batch, std::move(problem));
    const Result<void> applied =
        apply_duration(problem->state_description.clock(), batch->jobs[batch->completed_count]);
    if (!applied) return handle_result(batch, applied.error());
    --running_count_;
    queue_.push_front(batch);
    start_validations();
  };
  complete_job_problem(backend_, make_clock_job(batch->jobs[batch->completed_count]),
                       handle_problem);
}

void JobValidator::handle_result(const std::shared_ptr<Batch>& batch,
                                 Result<CompletedProblem> problem) {
  --running_count_;
  // The models take turns, so that an ensemble of a slow one does not delay the others.
  const std::string& model_name = batch->jobs[batch->completed_count].problem().model().name();
  std::ranges::stable_partition(queue_, [&model_name](const std::shared_ptr<Batch>& queued_batch) {
    return queued_batch->jobs[queued_batch->completed_count].problem().model().name() != model_name;
  });
  if (!problem) {
    batch->callback(add_job_index(problem.error(), batch->completed_count, batch->jobs.size()));
  } else {
    if (batch->observe_problem) batch->observe_problem(*problem);
    pb::Job& job = batch->jobs[batch->completed_count++];
    // A queued job inherits its class when it starts, since its predecessor may have none yet.
    if (job.awaits_predecessor()) problem->problem.set_cpu_class(job.problem().cpu_class());
    record_given_keys(job);
    *job.mutable_problem() = std::move(problem->problem);
    *job.mutable_state_description() = std::move(problem->state_description);
    if (auto& description = problem->model_description)
      *job.mutable_model_description() = *std::move(description);
    if (batch->completed_count == batch->jobs.size()) {
      batch->callback(std::move(batch->jobs));
    } else {
      queue_.push_back(batch);  // At the back, so that a long plan does not delay submissions.
    }
  }
  start_validations();
}

void attribute_model_error(Backend& backend, const pb::ModelSpecification& model,
                           const Error& error, const std::function<void(Error)>& callback) {
  get_cluster_status(backend, [model, error, callback](const Result<pb::ClusterStatus>& cluster) {
    callback(cluster ? attribute_validation_error(error, model, *cluster) : error);
  });
}

bool is_worker_killed(const Error& error) {
  return std::ranges::any_of(std::array{SIGKILL, SIGTERM}, [&](int signal_number) {
    return error.message.find(fmt::format("died of signal {} ", signal_number)) !=
           std::string::npos;
  });
}

Error add_job_index(const Error& error, size_t job_index, size_t job_count) {
  if (job_count == 1) return error;
  return make_error(error.code, "jobs[{}]: {}", job_index, error.message);
}

}  // namespace parareal::api
