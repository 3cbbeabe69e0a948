#include "api/predecessor.h"

#include <algorithm>

#include "api/node_client.h"
#include "scheme/certificate/inherited_error.h"

namespace parareal::api {
namespace {

// Steps increase along a chain, so a walk over such predecessors ends.
bool has_completed_before(const pb::RunStatus& predecessor, const pb::Job& job) {
  return predecessor.state() == pb::RUN_STATE_COMPLETE && !predecessor.slices().empty() &&
         predecessor.job().problem().first_step_index() < job.problem().first_step_index();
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
                                const Callback<double>& callback) {
  if (job.predecessor_run_id().empty()) return callback(job.inherited_error_bound());
  const auto handle_answer = [&backend, job, callback](const Result<pb::ClientResponse>& answer) {
    if (!answer && answer.error().code != ErrorCode::kNotFound) return callback(answer.error());
    if (!answer || !has_completed_before(answer->run(), job))
      return callback(job.inherited_error_bound());
    const auto handle_bound = [job, run = answer->run(), callback](const Result<double>& bound) {
      callback(bound ? compute_inherited_bound(job, run, *bound) : bound);
    };
    const pb::Job& earlier_job = answer->run().job();
    if (earlier_job.has_inherited_error_bound())
      return handle_bound(earlier_job.inherited_error_bound());
    read_inherited_error_bound(backend, earlier_job, handle_bound);
  };
  send_node_request(backend, make_predecessor_request(job.predecessor_run_id()), handle_answer);
}

}  // namespace parareal::api
