#include "api/predecessor.h"

#include <algorithm>

#include "api/node_client.h"
#include "common/run_id.h"
#include "job/initial_error.h"
#include "scheme/certificate/inherited_error.h"

namespace parareal::api {
namespace {

using OptionalBound = std::optional<double>;

OptionalBound get_given_bound(const pb::Job& job) {
  return job.has_inherited_error_bound() ? OptionalBound(job.inherited_error_bound())
                                         : std::nullopt;
}

// Steps increase along a chain, so a walk over such predecessors ends.
bool has_completed_before(const pb::RunStatus& predecessor, const pb::Job& job) {
  const pb::Problem& earlier = predecessor.job().problem();
  const int64_t step_count = job.problem().first_step_index() - earlier.first_step_index();
  return predecessor.state() == pb::RUN_STATE_COMPLETE && !predecessor.slices().empty() &&
         step_count > 0 && step_count <= earlier.step_count();
}

double compute_inherited_bound(const pb::Job& job, const pb::RunStatus& predecessor,
                               double predecessor_inherited_bound) {
  std::vector<pb::Certificate> certificates;
  for (const pb::SavedSlice& slice : predecessor.slices())
    certificates.push_back(slice.certificate());
  const pb::Problem& problem = predecessor.job().problem();
  const double bound =
      compute_total_error_bounds(problem, predecessor_inherited_bound, certificates).back();
  return std::max(job.inherited_error_bound(), convert_error_bound(bound, problem, job.problem()));
}

}  // namespace

pb::ClientRequest make_predecessor_request(const std::string& run_id) {
  pb::ClientRequest request;
  request.mutable_get_run()->set_run_id(run_id);
  request.mutable_get_run()->set_include_job(true);
  request.mutable_get_run()->set_include_slices(true);
  return request;
}

void read_inherited_error_bound(Backend& backend, const pb::Job& job,
                                const Callback<OptionalBound>& callback) {
  if (job.predecessor_run_id().empty()) return callback(get_given_bound(job));
  const auto handle_answer = [&backend, job, callback](const Result<pb::ClientResponse>& answer) {
    if (!answer && answer.error().code != ErrorCode::kNotFound) return callback(answer.error());
    if (!answer || !has_completed_before(answer->run(), job)) return callback(get_given_bound(job));
    const auto handle_bound = [job, run = answer->run(),
                               callback](const Result<OptionalBound>& bound) {
      if (!bound) return callback(bound.error());
      callback(OptionalBound(compute_inherited_bound(job, run, bound->value_or(0))));
    };
    const pb::Job& earlier_job = answer->run().job();
    if (earlier_job.has_inherited_error_bound()) return handle_bound(get_given_bound(earlier_job));
    read_inherited_error_bound(backend, earlier_job, handle_bound);
  };
  send_node_request(backend, make_predecessor_request(job.predecessor_run_id()), handle_answer);
}

void set_inherited_error_bound(Backend& backend, const std::string& request_id, const pb::Job& job,
                               const Callback<pb::Job>& callback) {
  const auto handle_bound = [&backend, request_id, job,
                             callback](const Result<OptionalBound>& bound) {
    if (!bound) return callback(bound.error());
    pb::Job bounded_job = job;
    if (bound->has_value() || job.awaits_predecessor())
      bounded_job.set_inherited_error_bound(bound->value_or(0));
    const Result<void> checked = require_inherited_error_bound(bounded_job);
    if (checked) return callback(bounded_job);
    pb::ClientRequest request;
    request.mutable_get_run()->set_run_id(compute_run_id(request_id));
    send_node_request(
        backend, request, [job, checked, callback](const Result<pb::ClientResponse>& run) {
          if (run) return callback(job);
          callback(run.error().code == ErrorCode::kNotFound ? checked.error() : run.error());
        });
  };
  read_inherited_error_bound(backend, job, handle_bound);
}

}  // namespace parareal::api
