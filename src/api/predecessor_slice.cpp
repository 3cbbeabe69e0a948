#include "api/predecessor_slice.h"

#include "api/node_client.h"
#include "api/predecessor.h"
#include "api/predecessor_reader.h"
#include "common/run_id.h"
#include "job/slice_selector.h"
#include "protocol/slices/thinning.h"
#include "scheme/model/state_description.h"
#include "scheme/problem/problem.h"

namespace parareal::api {
namespace {

struct SavedState {
  std::string run_id;  // Of a run that holds `blob`.
  pb::Blob blob;
  int64_t step_index;
};

Result<SavedState> select_state(const pb::Job& job, const pb::RunStatus& predecessor) {
  const Result<int> slice_index =
      select_saved_slice(job.predecessor_slice(), predecessor.run_id(), predecessor.slices_size(),
                         /*is_active=*/predecessor.state() == pb::RUN_STATE_RUNNING);
  RETURN_IF_ERROR(slice_index);
  return SavedState{predecessor.run_id(), predecessor.slices(*slice_index).certificate().output(),
                    get_end_step_index(predecessor.job().problem(), *slice_index)};
}

void start_from_state(Backend& backend, pb::Job job, const SavedState& state,
                      const Callback<pb::Job>& callback) {
  if (const int64_t given_step_index = job.problem().first_step_index();
      given_step_index != 0 && given_step_index != state.step_index) {
    return callback(make_error(ErrorCode::kInvalidArgument,
                               "first_step={} contradicts predecessor_slice; expected {} or none",
                               given_step_index, state.step_index));
  }
  job.mutable_problem()->set_first_step_index(state.step_index);
  set_initial_state(state.blob, *job.mutable_problem());
  if (const Result<void> checked = validate_problem(job.problem()); !checked)
    return callback(checked.error());
  pb::ClientRequest request;
  request.mutable_fetch_blob()->set_run_id(state.run_id);
  request.mutable_fetch_blob()->set_digest(state.blob.digest());
  request.mutable_fetch_blob()->set_is_retained(true);
  send_node_request(backend, request, [job, callback](const Result<pb::ClientResponse>& answer) {
    if (!answer) return callback(answer.error());
    callback(job);
  });
}

void start_as_submitted_run(Backend& backend, const pb::Job& job, const std::string& run_id,
                            const Error& predecessor_error, const Callback<pb::Job>& callback) {
  const auto handle_answer = [&backend, job, run_id, predecessor_error,
                              callback](const Result<pb::ClientResponse>& answer) {
    if (!answer)
      return callback(answer.error().code == ErrorCode::kNotFound ? predecessor_error
                                                                  : answer.error());
    const pb::Job& stored_job = answer->run().job();
    const pb::Blob* state = find_initial_state(stored_job.problem());
    if (state == nullptr || stored_job.predecessor_run_id() != job.predecessor_run_id() ||
        !stored_job.has_predecessor_slice() ||
        stored_job.predecessor_slice() != job.predecessor_slice()) {
      return callback(predecessor_error);
    }
    start_from_state(backend, job, {run_id, *state, stored_job.problem().first_step_index()},
                     callback);
  };
  send_node_request(backend, make_predecessor_request(run_id), handle_answer);
}

}  // namespace

void resolve_predecessor_slice(Backend& backend, const pb::Job& job, const std::string& request_id,
                               const Callback<pb::Job>& callback) {
  if (!job.has_predecessor_slice()) return callback(job);
  const auto handle_answer = [&backend, job, request_id,
                              callback](const Result<pb::ClientResponse>& answer) {
    if (!answer && answer.error().code == ErrorCode::kNotFound && !request_id.empty()) {
      return start_as_submitted_run(backend, job, compute_run_id(request_id), answer.error(),
                                    callback);
    }
    if (!answer) return callback(answer.error());
    const Result<SavedState> state = select_state(job, answer->run());
    if (!state) return callback(state.error());
    const auto handle_job = [&backend, job, request_id, callback](const Result<pb::Job>& started) {
      if (started || request_id.empty() || !is_released_state_error(started.error()))
        return callback(started);
      start_as_submitted_run(backend, job, compute_run_id(request_id), started.error(), callback);
    };
    start_from_state(backend, job, *state, handle_job);
  };
  send_node_request(backend, make_predecessor_request(job.predecessor_run_id()), handle_answer);
}

}  // namespace parareal::api
