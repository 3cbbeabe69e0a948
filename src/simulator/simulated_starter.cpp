#include "simulator/simulated_starter.h"

#include "protocol/record/job_identity.h"
#include "scheme/model/model_instance.h"
#include "simulator/client_requests.h"

namespace parareal::simulator {
namespace {

constexpr int kMaxFetchAttemptCount = 3;

pb::ClientRequest make_job_request(const std::string& run_id) {
  pb::ClientRequest request = make_get_request(run_id);
  request.mutable_get_run()->set_include_job(true);
  return request;
}

}  // namespace

void SimulatedStarter::poll_start_requests() {
  if (!node_.is_ready()) return;
  pb::ClientRequest request;
  request.mutable_take_start_requests();
  node_.send_request(request, [this](const pb::ClientResponse& response) {
    for (const pb::RunStatus& run : response.runs()) {
      if (attempted_run_ids_.insert(run.run_id()).second) read_run(run.run_id());
    }
  });
}

void SimulatedStarter::read_run(const std::string& run_id) {
  send_request(make_job_request(run_id), [this, run_id](const pb::ClientResponse& response) {
    const pb::RunStatus& run = response.run();
    if (run.is_queued()) {
      return send_request(make_job_request(run.predecessor_run_id()),
                          std::bind_front(&SimulatedStarter::handle_predecessor, this, run));
    }
    fetch_attempt_counts_.erase(run_id);
    attempted_run_ids_.erase(run_id);
  });
}

void SimulatedStarter::handle_predecessor(const pb::RunStatus& run,
                                          const pb::ClientResponse& response) {
  const std::string& run_id = run.run_id();
  const pb::RunStatus& predecessor = response.run();
  if (has_error(response, ErrorCode::kNotFound)) return fail_run(run_id, "predecessor_deleted");
  if (predecessor.state() == pb::RUN_STATE_CANCELLED)
    return fail_run(run_id, "predecessor_cancelled");
  if (predecessor.state() == pb::RUN_STATE_FAILED) return fail_run(run_id, "predecessor_failed");
  if (predecessor.state() != pb::RUN_STATE_COMPLETE) {
    attempted_run_ids_.erase(run_id);
    return;
  }
  const ReferenceRun* started = context_.references.find_started_reference(run.job().problem());
  // A predecessor whose record was lost may have been created again with another problem.
  if (!started || get_initial_state_digest(started->get_problem()) !=
                      predecessor.slices().rbegin()->certificate().output().digest()) {
    return fail_run(run_id, "invalid_continuation");
  }
  fetch_inputs(run, started->get_problem(), /*input_index=*/0);
}

void SimulatedStarter::fetch_inputs(const pb::RunStatus& run, const pb::Problem& problem,
                                    int input_index) {
  if (input_index == problem.model().inputs_size()) {
    if (context_.loop.get_random().draw_boolean(node_.get_faults().worker_death_probability)) {
      return decline_run(run.run_id(), "the validation failed");
    }
    pb::ClientRequest request;
    *request.mutable_dequeue_run()->mutable_problem() = problem;
    return dequeue_run(run.run_id(), std::move(request));
  }
  const pb::ModelInput& input = problem.model().inputs(input_index);
  const std::string& source_run_id =
      input.name() == kInitialStateInputName ? run.predecessor_run_id() : run.run_id();
  pb::ClientRequest request = make_fetch_request(source_run_id, input.blob().digest());
  request.mutable_fetch_blob()->set_is_retained(true);
  send_request(request, [this, run, &problem, input_index](const pb::ClientResponse& response) {
    if (response.error_code() == 0) return fetch_inputs(run, problem, input_index + 1);
    if (++fetch_attempt_counts_[run.run_id()] >= kMaxFetchAttemptCount) {
      return decline_run(run.run_id(), response.error_message());
    }
    attempted_run_ids_.erase(run.run_id());
  });
}

void SimulatedStarter::fail_run(const std::string& run_id, const std::string& code) {
  pb::ClientRequest request;
  request.mutable_dequeue_run()->mutable_failure()->set_code(code);
  dequeue_run(run_id, std::move(request));
}

void SimulatedStarter::decline_run(const std::string& run_id, const std::string& message) {
  pb::ClientRequest request;
  request.mutable_dequeue_run()->set_node_fault(message);
  dequeue_run(run_id, std::move(request));
}

void SimulatedStarter::dequeue_run(const std::string& run_id, pb::ClientRequest request) {
  fetch_attempt_counts_.erase(run_id);
  request.mutable_dequeue_run()->set_run_id(run_id);
  send_request(request,
               [this, run_id](const pb::ClientResponse&) { attempted_run_ids_.erase(run_id); });
}

void SimulatedStarter::send_request(const pb::ClientRequest& request, ResponseHandler on_response) {
  node_.send_request(
      request, [this, request, on_response = std::move(on_response),
                snapshot = context_.checker.record_request(request)](const auto& response) {
        context_.loop.log("{} answers its starter: request_case={} error={:?}", node_.get_name(),
                          static_cast<int>(request.request_case()), response.error_message());
        context_.checker.check_response(request, snapshot, response);
        if (!context_.loop.get_violation()) on_response(response);
      });
}

}  // namespace parareal::simulator
