// Status, results and removal of submitted runs.
#include <algorithm>
#include <boost/algorithm/string/case_conv.hpp>
#include <chrono>

#include "api/deadline_admission.h"
#include "api/endpoints.h"
#include "api/limits.h"
#include "api/status_json.h"
#include "common/limits.h"
#include "job/json_reader.h"
#include "job/scheme_json.h"

namespace parareal::api {
namespace {

using nlohmann::json;
using std::chrono::milliseconds;
using Clock = std::chrono::steady_clock;

constexpr size_t kRunIdLength = 16;
// A long poll repeats a quorum read at an eighth of its age, within these bounds.
constexpr milliseconds kMinPollInterval{100};
constexpr milliseconds kMaxPollInterval{1000};

struct SlicePoll {
  pb::ClientRequest request;
  Clock::time_point start_time;
  Clock::time_point deadline;
  Responder respond;
};

void respond_with_slices(Service& service, pb::RunStatus run, const Responder& respond) {
  if (run.slices().empty()) return respond(make_json_response(format_slice_list(run, {})));
  auto handle_cluster = [run = std::move(run), respond](const pb::ClusterStatus& cluster) {
    respond(make_json_response(format_slice_list(run, cluster)));
  };
  get_cluster_status(service.backend,
                     forward_errors<pb::ClusterStatus>(respond, std::move(handle_cluster)));
}

void poll_slices(Service& service, const SlicePoll& poll) {
  const auto handle_answer = [&service, poll](pb::ClientResponse answer) {
    const auto now = Clock::now();
    if (!answer.run().slices().empty() || !is_active(answer.run()) || now >= poll.deadline) {
      return respond_with_slices(service, std::move(*answer.mutable_run()), poll.respond);
    }
    const milliseconds interval =
        std::clamp(std::chrono::ceil<milliseconds>(now - poll.start_time) / 8, kMinPollInterval,
                   kMaxPollInterval);
    service.schedule(std::min(interval, std::chrono::ceil<milliseconds>(poll.deadline - now)),
                     [&service, poll] { poll_slices(service, poll); });
  };
  send_run_request(service, poll.request,
                   forward_errors<pb::ClientResponse>(poll.respond, handle_answer));
}

struct BlobDownload {
  pb::ClientRequest request;
  size_t maximum_size_bytes;
  Responder respond;
  bool is_retry = false;
};

void start_download(Service& service, const BlobDownload& download) {
  const auto handle_content = [&service, download](Result<BlobContent> content) {
    if (content) {
      return download.respond(Response{200, "application/octet-stream", {}, *std::move(content)});
    }
    if (download.is_retry) {
      return download.respond(Error{ErrorCode::kUnavailable, content.error().message});
    }
    // The node has discarded its corrupt copy, so a second fetch gets a peer's.
    BlobDownload retry = download;
    retry.is_retry = true;
    start_download(service, retry);
  };
  const auto handle_fetch = [&service, digest = download.request.fetch_blob().digest(),
                             maximum_size_bytes = download.maximum_size_bytes,
                             handle_content](const pb::ClientResponse&) {
    service.backend.read_blob(digest, maximum_size_bytes, handle_content);
  };
  send_node_request(service.backend, download.request,
                    forward_errors<pb::ClientResponse>(download.respond, handle_fetch));
}

}  // namespace

Result<std::string> get_run_id(const Request& request) {
  const auto text = request.path_parameters.at("run_id").get<std::string>();
  std::string run_id = boost::to_lower_copy(text);
  if (run_id.size() != kRunIdLength ||
      run_id.find_first_not_of("0123456789abcdef") != std::string::npos) {
    return make_error(ErrorCode::kNotFound,
                      "run_id=\"{:.80}\" names no run; expected {} hexadecimal digits", text,
                      kRunIdLength);
  }
  return run_id;
}

void send_run_request(Service& service, const pb::ClientRequest& request,
                      const Callback<pb::ClientResponse>& callback) {
  const auto handle_run = [callback](Result<pb::RunStatus> run) {
    if (!run) return callback(run.error());
    pb::ClientResponse answer;
    *answer.mutable_run() = *std::move(run);
    callback(std::move(answer));
  };
  const auto handle_answer = [&service, handle_run](Result<pb::ClientResponse> answer) {
    if (!answer) return handle_run(answer.error());
    service.predecessors.add_inherited_error(std::move(*answer->mutable_run()), handle_run);
  };
  send_node_request(service.backend, request, handle_answer);
}

void respond_with_run(Service& service, const pb::RunStatus& run, json extra_fields,
                      const Responder& respond) {
  const auto send_response = [&service, run, extra_fields = std::move(extra_fields), respond] {
    service.workload.record_run(run);
    json document = format_run_with_forecast(
        run, is_active(run) ? service.workload.get_recent_forecast() : WorkloadForecast{});
    if (run.has_job()) document["scheme"] = format_scheme(run.job().problem());
    if (const std::string name = service.workload.get_run_name(run.predecessor_run_id());
        run.is_queued() && !name.empty()) {
      document["predecessor_name"] = name;
    }
    document.update(extra_fields);
    respond(make_json_response(document));
  };
  if (!is_active(run)) return send_response();
  service.workload.record_run(run);
  service.workload.refresh_cache(send_response);
}

json format_run_with_forecast(const pb::RunStatus& run, const WorkloadForecast& forecast) {
  json document = format_run(run);
  const std::optional<int64_t> finish_at_ms = forecast.find_finish_time_ms(run);
  if (is_active(run) && run.stall_cause().empty() && finish_at_ms) {
    document["expected_finish_at_ms"] = *finish_at_ms;
    if (run.deadline_at_ms() > 0)
      document.update(format_slack(run.deadline_at_ms(), *finish_at_ms));
  }
  const auto demand = forecast.costs.demands.find(run.run_id());
  if (is_active(run) && demand != forecast.costs.demands.end()) {
    document.update(
        format_gang_usage(demand->second, forecast.costs.list_segment_demands(run.run_id())));
  }
  return document;
}

Result<void> get_run(Service& service, const Request& request, const Responder& respond) {
  const Result<std::string> run_id = get_run_id(request);
  RETURN_IF_ERROR(run_id);
  const json parameters = parse_numeric_query(request);
  JsonReader query(parameters, "the query");
  const bool includes_job = query.get_integer("job", 0, 1, 0) == 1;
  const bool includes_activity = query.get_integer("activity", 0, 1, 0) == 1;
  query.refuse_unread_keys();
  RETURN_IF_ERROR(query.get_result());

  pb::ClientRequest node_request;
  node_request.mutable_get_run()->set_run_id(*run_id);
  node_request.mutable_get_run()->set_include_job(true);  // The forecast needs it.
  node_request.mutable_get_run()->set_include_activity(includes_activity);
  const auto handle_answer = [&service, includes_job, includes_activity,
                              respond](const pb::ClientResponse& answer) {
    const auto send_response = [&service, run = answer.run(), includes_activity,
                                respond](json extra_fields) {
      if (!includes_activity)
        return respond_with_run(service, run, std::move(extra_fields), respond);
      extra_fields["activity"] = format_activity(run);
      const auto finish = [&service, run, extra_fields, respond] {
        respond_with_run(service, run, extra_fields, respond);
      };
      if (!is_active(run)) return finish();
      service.workload.record_run(run);
      service.workload.refresh_cache(
          [&service, finish] { service.workload.sample_untimed_runs(finish); });
    };
    send_response(includes_job ? format_job_details(answer.run().job()) : json::object());
  };
  send_run_request(service, node_request,
                   forward_errors<pb::ClientResponse>(respond, handle_answer));
  return {};
}

Result<void> cancel_run(Service& service, const Request& request, const Responder& respond) {
  const Result<std::string> run_id = get_run_id(request);
  RETURN_IF_ERROR(run_id);
  const Result<StateNames> expected_states = read_expected_states(request);
  RETURN_IF_ERROR(expected_states);
  pb::ClientRequest node_request;
  node_request.mutable_cancel_run()->set_run_id(*run_id);
  *node_request.mutable_cancel_run()->mutable_expected_states() = *expected_states;
  const auto handle_answer = [&service, respond](const pb::ClientResponse& answer) {
    respond_with_run(service, answer.run(), json::object(), respond);
  };
  send_run_request(service, node_request,
                   forward_errors<pb::ClientResponse>(respond, handle_answer));
  return {};
}

Result<void> delete_run(Service& service, const Request& request, const Responder& respond) {
  const Result<std::string> run_id = get_run_id(request);
  RETURN_IF_ERROR(run_id);
  const Result<StateNames> expected_states = read_expected_states(request);
  RETURN_IF_ERROR(expected_states);
  pb::ClientRequest node_request;
  node_request.mutable_delete_run()->set_run_id(*run_id);
  *node_request.mutable_delete_run()->mutable_expected_states() = *expected_states;
  const auto handle_answer = [run_id = *run_id, respond](const pb::ClientResponse&) {
    respond(make_json_response({{"run_id", run_id}, {"deleted", true}}));
  };
  send_node_request(service.backend, node_request,
                    forward_errors<pb::ClientResponse>(respond, handle_answer));
  return {};
}

Result<void> list_slices(Service& service, const Request& request, const Responder& respond) {
  const Result<std::string> run_id = get_run_id(request);
  RETURN_IF_ERROR(run_id);
  const json parameters = parse_numeric_query(request);
  JsonReader query(parameters, "the query");
  const auto first_slice_index = static_cast<int>(query.get_integer("from", 0, kMaxSliceCount, 0));
  const std::chrono::duration<double> timeout(query.get_number("wait_s", 0, kMaxLongPollS, 0));
  query.refuse_unread_keys();
  RETURN_IF_ERROR(query.get_result());

  const auto now = Clock::now();
  SlicePoll poll{{}, now, now + std::chrono::ceil<milliseconds>(timeout), respond};
  poll.request.mutable_get_run()->set_run_id(*run_id);
  poll.request.mutable_get_run()->set_include_slices(true);
  poll.request.mutable_get_run()->set_is_long_poll(timeout.count() > 0);
  poll.request.mutable_get_run()->set_first_slice_index(first_slice_index);
  poll_slices(service, poll);
  return {};
}

Result<void> download_blob(Service& service, const Request& request, const Responder& respond) {
  const Result<std::string> run_id = get_run_id(request);
  RETURN_IF_ERROR(run_id);
  JsonReader path(request.path_parameters, "the path");
  const Digest digest = path.get_digest("sha256");
  RETURN_IF_ERROR(path.get_result());
  const json parameters = parse_numeric_query(request);
  JsonReader query(parameters, "the query");
  const size_t size_bytes =
      query.get_integer("size_bytes", 0, kMaxStreamedBlobSizeBytes, kMaxStreamedBlobSizeBytes);
  query.refuse_unread_keys();
  RETURN_IF_ERROR(query.get_result());

  BlobDownload download{{}, size_bytes, respond};
  download.request.mutable_fetch_blob()->set_run_id(*run_id);
  download.request.mutable_fetch_blob()->set_digest(digest);
  start_download(service, download);
  return {};
}

}  // namespace parareal::api
