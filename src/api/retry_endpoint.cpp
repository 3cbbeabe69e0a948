// The retry of a run, and of the continuations that its end has failed.
#include "api/deadline_admission.h"
#include "api/endpoints.h"
#include "api/limits.h"
#include "api/request_queue.h"
#include "api/status_json.h"
#include "common/limits.h"
#include "common/run_id.h"
#include "job/json_reader.h"
#include "protocol/core/failure.h"

namespace parareal::api {
namespace {

using nlohmann::json;

// The answer awaits the import of the reused slices for this long, so that a client that deletes
// the retried run next rarely causes their recomputation.
constexpr std::chrono::milliseconds kImportPollPeriod{50};
constexpr int kMaxImportPollCount = 100;

pb::ClientRequest make_retry_request(const std::string& run_id, const std::string& request_id,
                                     const std::string& predecessor_run_id = "") {
  pb::ClientRequest request;
  request.mutable_retry_run()->set_run_id(run_id);
  request.mutable_retry_run()->set_request_id(request_id);
  request.mutable_retry_run()->set_predecessor_run_id(predecessor_run_id);
  return request;
}

bool has_lost_predecessor(const pb::RunStatus& run) {
  return run.is_queued() || run.failure().code().starts_with("predecessor_");
}

// Repeating any step is safe, so a client that gets an error repeats the whole request.
class Retry : public std::enable_shared_from_this<Retry> {
 public:
  Retry(Service& service, Principal principal, Responder respond,
        const std::vector<std::string>& warnings)
      : service_(service),
        principal_(std::move(principal)),
        respond_(std::move(respond)),
        warnings_(warnings) {}

  void handle_retry(const pb::ClientResponse& answer) {
    run_id_ = answer.run().run_id();
    const auto queue =
        std::make_shared<RequestQueue>([self = shared_from_this()](const Result<void>& outcome) {
          if (!outcome) return self->respond_(outcome.error());
          self->poll_import(kMaxImportPollCount);
        });
    queue_ = queue.get();
    queue_->add_step(std::bind_front(&Retry::find_continuations, this, answer.run()));
    queue_->start_steps();
  }

 private:
  using Completion = RequestQueue::Completion;

  void find_continuations(const pb::RunStatus& retry, const Completion& complete) {
    pb::ClientRequest request;
    request.mutable_list_runs()->mutable_filter()->set_predecessor_run_id(
        retry.retry_source().run_id());
    const auto handle_list = [this, retry, complete](const Result<pb::ClientResponse>& list) {
      if (!list) return complete(list.error());
      Result<void> outcome = check_list_quorum(*list);
      for (const pb::RunStatus& run : list->runs()) {
        if (run.is_unavailable()) {
          outcome =
              make_error(ErrorCode::kUnavailable,
                         "the record of the continuation run_id={} is unavailable", run.run_id());
        } else if (has_lost_predecessor(run)) {
          queue_->add_step(std::bind_front(&Retry::fail_continuation, this, run, retry.run_id()));
        }
      }
      complete(outcome);
    };
    send_node_request(service_.backend, request, handle_list);
  }

  // Its holders may not have noticed yet that its predecessor has ended.
  void fail_continuation(const pb::RunStatus& run, const std::string& predecessor_run_id,
                         const Completion& complete) {
    if (const Result<void> checked = principal_.check_owner(run.owner(), "it"); !checked) {
      add_warning(run.run_id(), checked.error());
      return complete({});
    }
    if (!run.is_queued()) return retry_continuation(run, predecessor_run_id, complete);
    pb::ClientRequest request;
    request.mutable_dequeue_run()->set_run_id(run.run_id());
    *request.mutable_dequeue_run()->mutable_failure() = make_failure(
        "predecessor_failed", fmt::format("run {}, which this run continues, was retried as {}",
                                          run.predecessor_run_id(), predecessor_run_id));
    const auto handle_run = [this, predecessor_run_id,
                             complete](const Result<pb::ClientResponse>& answer) {
      if (!answer && answer.error().code != ErrorCode::kNotFound) return complete(answer.error());
      if (!answer || !has_lost_predecessor(answer->run())) return complete({});
      retry_continuation(answer->run(), predecessor_run_id, complete);
    };
    send_node_request(service_.backend, request, handle_run);
  }

  void retry_continuation(const pb::RunStatus& run, const std::string& predecessor_run_id,
                          const Completion& complete) {
    const auto handle_run = [this, run_id = run.run_id(), predecessor_run_id,
                             complete](const Result<pb::ClientResponse>& answer) {
      if (answer && answer->run().predecessor_run_id() != predecessor_run_id &&
          has_lost_predecessor(answer->run())) {
        return handle_earlier_retry(answer->run(), predecessor_run_id, complete);
      }
      if (answer) {
        add_continuation(answer->run());
      } else if (answer.error().code == ErrorCode::kUnavailable) {
        return complete(answer.error());
      } else {
        add_warning(run_id, answer.error());
      }
      complete({});
    };
    send_node_request(
        service_.backend,
        make_retry_request(run.run_id(), format_retry_request_id(run.run_id()), predecessor_run_id),
        handle_run);
  }

  // `retry` awaits another retry of the same run. It is retried in turn if that one has failed too.
  void handle_earlier_retry(const pb::RunStatus& retry, const std::string& predecessor_run_id,
                            const Completion& complete) {
    if (!retry.is_queued()) return fail_continuation(retry, predecessor_run_id, complete);
    pb::ClientRequest request;
    request.mutable_get_run()->set_run_id(retry.predecessor_run_id());
    const auto handle_run = [this, retry, predecessor_run_id,
                             complete](const Result<pb::ClientResponse>& answer) {
      if (!answer && answer.error().code != ErrorCode::kNotFound) return complete(answer.error());
      if (!answer || (!is_active(answer->run()) && answer->run().state() != pb::RUN_STATE_COMPLETE))
        return fail_continuation(retry, predecessor_run_id, complete);
      add_continuation(retry);
      complete({});
    };
    send_node_request(service_.backend, request, handle_run);
  }

  void add_continuation(const pb::RunStatus& retry) {
    continuations_.push_back(format_run(retry));
    queue_->add_step(std::bind_front(&Retry::find_continuations, this, retry));
  }

  void add_warning(const std::string& run_id, const Error& error) {
    warnings_.push_back(
        fmt::format("the continuation {} is not requeued: {}", run_id, error.message));
  }

  void poll_import(int remaining_count) {
    pb::ClientRequest request;
    request.mutable_get_run()->set_run_id(run_id_);
    request.mutable_get_run()->set_include_job(true);
    const auto handle_run = [this, self = shared_from_this(),
                             remaining_count](const pb::ClientResponse& answer) {
      const pb::RunStatus& run = answer.run();
      if (remaining_count > 0 && is_active(run) &&
          run.accepted_count() < run.retry_source().reused_slice_count()) {
        return service_.schedule(kImportPollPeriod,
                                 std::bind_front(&Retry::poll_import, self, remaining_count - 1));
      }
      respond_with_run(service_, run, {{"continuations", continuations_}, {"warnings", warnings_}},
                       respond_);
    };
    send_run_request(service_, request, forward_errors<pb::ClientResponse>(respond_, handle_run));
  }

  Service& service_;
  Principal principal_;
  Responder respond_;
  std::string run_id_;
  RequestQueue* queue_ = nullptr;  // It keeps this object alive while any step is pending.
  json continuations_ = json::array();
  json warnings_;
};

// The verdict is empty if the run cannot be read or retried, which the retry itself then reports.
void judge_retry_deadline(Service& service, const std::string& run_id, const std::string& retry_id,
                          const std::function<void(const DeadlineVerdict&)>& callback) {
  pb::ClientRequest request;
  request.mutable_get_run()->set_run_id(run_id);
  request.mutable_get_run()->set_include_job(true);
  service.backend.send_request(
      request, [&service, retry_id, callback](const pb::ClientResponse& answer) {
        const pb::RunStatus& run = answer.run();
        if (!run.has_job() ||
            (run.state() != pb::RUN_STATE_FAILED && run.state() != pb::RUN_STATE_CANCELLED))
          return callback({});
        ForecastInput input{.job = run.job(),
                            .run_id = retry_id,
                            .accepted_count = run.accepted_count(),
                            .queue_position = kLastQueuePosition};
        input.job.set_priority(run.priority());
        input.job.set_deadline_at_ms(run.deadline_at_ms());
        admit_deadline(service.workload, input, callback);
      });
}

}  // namespace

Result<void> retry_run(Service& service, const Request& request, const Responder& respond) {
  const Result<std::string> run_id = get_run_id(request);
  RETURN_IF_ERROR(run_id);
  const Result<json> body = request.body.empty() ? json::object() : parse_json(request.body);
  RETURN_IF_ERROR(body);
  JsonReader reader(*body, "the request body");
  const std::string request_id =
      reader.get_text("request_id", kMaxRequestIdSizeBytes, format_retry_request_id(*run_id));
  if (request_id.empty()) reader.refuse_value("request_id", "a non-empty string");
  reader.refuse_unread_keys();
  RETURN_IF_ERROR(reader.get_result());
  const auto send_retry = [&service, retry = make_retry_request(*run_id, request_id),
                           principal = request.principal, respond](const DeadlineVerdict& verdict) {
    pb::ClientRequest node_request = retry;
    node_request.mutable_retry_run()->set_is_deadline_infeasible(verdict.is_infeasible);
    const auto handler = std::make_shared<Retry>(service, principal, respond, verdict.warnings);
    send_node_request(service.backend, node_request,
                      forward_errors<pb::ClientResponse>(
                          respond, std::bind_front(&Retry::handle_retry, handler)));
  };
  judge_retry_deadline(service, *run_id, compute_run_id(request_id), send_retry);
  return {};
}

}  // namespace parareal::api
