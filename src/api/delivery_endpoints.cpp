// The delivery of a run to its store.
#include "api/endpoints.h"
#include "api/limits.h"
#include "api/status_json.h"
#include "job/json_reader.h"

namespace parareal::api {
namespace {

using Clock = std::chrono::steady_clock;

constexpr std::chrono::milliseconds kPollInterval{250};

void poll_delivery(Service& service, const pb::ClientRequest& request, Clock::time_point deadline,
                   const Responder& respond) {
  const auto handle_answer = [&service, request, deadline,
                              respond](const pb::ClientResponse& answer) {
    const pb::RunStatus& run = answer.run();
    if (run.deliver_to().empty()) {
      return respond(
          make_error(ErrorCode::kConflict, "the job of run_id={} has no deliver_to", run.run_id()));
    }
    if (run.delivery().confirmed_at_ms() != 0 || Clock::now() >= deadline)
      return respond(make_json_response(format_delivery(run)));
    service.schedule(kPollInterval,
                     std::bind_front(poll_delivery, std::ref(service), request, deadline, respond));
  };
  send_node_request(service.backend, request,
                    forward_errors<pb::ClientResponse>(respond, handle_answer));
}

}  // namespace

Result<void> get_delivery(Service& service, const Request& request, const Responder& respond) {
  const Result<std::string> run_id = get_run_id(request);
  RETURN_IF_ERROR(run_id);
  const nlohmann::json parameters = parse_numeric_query(request);
  JsonReader query(parameters, "the query");
  const std::chrono::duration<double> timeout(query.get_number("wait_s", 0, kMaxLongPollS, 0));
  query.refuse_unread_keys();
  RETURN_IF_ERROR(query.get_result());

  pb::ClientRequest node_request;
  node_request.mutable_get_run()->set_run_id(*run_id);
  node_request.mutable_get_run()->set_is_long_poll(timeout.count() > 0);
  poll_delivery(service, node_request, Clock::now() + std::chrono::ceil<Clock::duration>(timeout),
                respond);
  return {};
}

}  // namespace parareal::api
