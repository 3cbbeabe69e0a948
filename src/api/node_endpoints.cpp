// Health, membership and the task trace.
#include <fmt/ranges.h>

#include <algorithm>
#include <set>

#include "api/endpoints.h"
#include "api/status_json.h"
#include "common/version.h"
#include "job/json_reader.h"
#include "protocol/requests/mode_outcome.h"

namespace parareal::api {
namespace {

using nlohmann::json;

// A run that is submitted just before a new mode has spread can still choose the node, so a second
// listing after this delay confirms the first.
constexpr std::chrono::seconds kDrainConfirmationDelay{2};

struct DrainQuery {
  std::string node_name;
  Responder respond;
  std::optional<uint64_t> confirmed_mode_version = {};  // At the first listing.
};

struct DrainObstacle {
  const char* code;
  std::string message;
};

int64_t count_references(const pb::ClientResponse& list) {
  int64_t reference_count = 0;
  for (const pb::RunStatus& run : list.runs()) reference_count += run.node_reference_count();
  return reference_count;
}

std::optional<DrainObstacle> find_drain_obstacle(const pb::ClusterStatus& cluster,
                                                 const pb::MemberStatus& member,
                                                 const pb::ClientResponse& list) {
  if (member.mode() != pb::NODE_MODE_DRAINING) {
    return DrainObstacle{"not_draining", "its mode is not draining"};
  }
  if (member.role() == pb::NODE_ROLE_COMPUTE) return std::nullopt;
  if (const int64_t count = count_references(list); count > 0) {
    const bool has_advancing_copy = std::ranges::any_of(list.runs(), [](const pb::RunStatus& run) {
      return run.node_reference_count() > 0 && run.has_advancing_copy();
    });
    return DrainObstacle{
        "referenced",
        fmt::format("it holds {} copies or records; they move to active nodes "
                    "that have disk space, in two failure domains. A record stays "
                    "until its other holders store the run's inputs in two failure domains{}",
                    count, has_advancing_copy ? kAdvancingCopySuffix : "")};
  }
  if (std::ranges::any_of(list.runs(), &pb::RunStatus::is_unavailable)) {
    return DrainObstacle{"run_unavailable", "the record of a run cannot be read"};
  }
  if (member.is_alive() && cluster.needs_draining_nodes()) {
    return DrainObstacle{
        "majority_needed",
        "no run refers to it, but the cluster has no majority without its draining "
        "nodes; `cluster resume` or `cluster remove` one, or start a node that is down"};
  }
  return std::nullopt;
}

void check_drain(Service& service, const DrainQuery& query);

void send_drain_status(const DrainQuery& query, const std::optional<DrainObstacle>& obstacle,
                       int64_t reference_count, int64_t unverified_count) {
  json status{{"name", query.node_name},
              {"safe_to_stop", !obstacle},
              {"reference_count", reference_count},
              {"unverified_count", unverified_count}};
  if (obstacle) status["obstacle"] = {{"code", obstacle->code}, {"message", obstacle->message}};
  query.respond(make_json_response(status));
}

void verify_copies(Service& service, const DrainQuery& query, uint64_t mode_version) {
  const auto handle_answer = [&service, query, mode_version](const pb::ClientResponse& answer) {
    if (const int64_t count = answer.departure().remaining_count(); count > 0) {
      return send_drain_status(query, DrainObstacle{"unverified", answer.departure().obstacle()},
                               /*reference_count=*/0, count);
    }
    if (query.confirmed_mode_version == mode_version) return send_drain_status(query, {}, 0, 0);
    service.schedule(kDrainConfirmationDelay, [&service, query, mode_version] {
      check_drain(service, {query.node_name, query.respond, mode_version});
    });
  };
  pb::ClientRequest request;
  request.mutable_check_drain()->set_node_name(query.node_name);
  send_node_request(service.backend, request,
                    forward_errors<pb::ClientResponse>(query.respond, handle_answer));
}

void decide_drain(Service& service, const DrainQuery& query, const pb::ClientResponse& list,
                  const pb::ClusterStatus& cluster) {
  const auto member =
      std::ranges::find(cluster.members(), query.node_name, &pb::MemberStatus::name);
  if (member == cluster.members().end()) {
    return query.respond(make_error_response(
        make_error(ErrorCode::kNotFound, "node {:?} is unknown", query.node_name)));
  }
  const std::optional<DrainObstacle> obstacle = find_drain_obstacle(cluster, *member, list);
  if (!obstacle) return verify_copies(service, query, member->mode_version());
  send_drain_status(query, obstacle, count_references(list), /*unverified_count=*/0);
}

// Reads the modes after the listing, which can take seconds.
void check_drain(Service& service, const DrainQuery& query) {
  const auto handle_list = [&service, query](pb::ClientResponse list) {
    if (const Result<void> quorum = check_list_quorum(list); !quorum) {
      return query.respond(make_error_response(quorum.error()));
    }
    get_cluster_status(service.backend,
                       forward_errors<pb::ClusterStatus>(
                           query.respond, std::bind_front(decide_drain, std::ref(service), query,
                                                          std::move(list))));
  };
  pb::ClientRequest request;
  request.mutable_list_runs()->set_referenced_node_name(query.node_name);
  send_node_request(service.backend, request,
                    forward_errors<pb::ClientResponse>(query.respond, handle_list));
}

void read_expected_versions(JsonReader& body, pb::ClientRequest::SetNodeMode& request) {
  constexpr int64_t kMaxModeVersion = int64_t{1} << 53;
  JsonReader versions = body.get_object("expected_mode_versions");
  for (const std::string& name : versions.get_unread_keys()) {
    auto& expected = *request.add_expected_versions();
    expected.set_node_name(name);
    expected.set_mode_version(versions.get_integer(name, 0, kMaxModeVersion));
  }
}

// A compute node knows only the started runs. Its view of the nodes must be available during a
// partition too, so the counts are omitted if no storage node answers in time.
void respond_with_queue_of_storage_node(Service& service, const pb::ClusterStatus& cluster,
                                        const Responder& respond) {
  constexpr std::chrono::milliseconds kTimeout{1000};
  const auto handle_answer = [own_view = format_cluster(cluster), respond,
                              has_responded =
                                  std::make_shared<bool>(false)](const pb::ClientResponse& answer) {
    if (std::exchange(*has_responded, true)) return;
    json document = own_view;
    const json storage_view = format_cluster(answer.cluster());
    for (const char* key : {"active_run_count", "queued_run_count", "reserved_disk_bytes"}) {
      if (answer.cluster().has_queue()) {
        document[key] = storage_view.at(key);
      } else {
        document.erase(key);
      }
    }
    respond(make_json_response(document));
  };
  pb::ClientRequest request;
  request.mutable_get_cluster()->set_includes_queued_runs(true);
  service.backend.send_request(request, handle_answer);
  service.schedule(kTimeout, std::bind_front(handle_answer, pb::ClientResponse()));
}

}  // namespace

Result<void> check_list_quorum(const pb::ClientResponse& list) {
  if (!list.has_cluster()) return {};
  std::set<std::string> names;
  for (const pb::MemberStatus& member : list.cluster().members()) names.insert(member.name());
  return make_error(ErrorCode::kUnavailable,
                    "the list may omit runs without an answer from {}; expected a majority of "
                    "every run's holders. Restart or reconnect these nodes, or `cluster remove` "
                    "those that are permanently lost",
                    fmt::join(names, ", "));
}

Result<void> get_health(Service& service, const Request& request, const Responder& respond) {
  json health{{"status", "ready"}};
  if (request.is_authenticated) {
    health["alive_node_count"] = service.backend.get_node_statistics().live_member_count;
    health["version"] = kReleaseVersion;
  }
  respond(make_json_response(health));
  return {};
}

Result<void> get_cluster(Service& service, const Request& /*request*/, const Responder& respond) {
  const auto handle_cluster = [&service, respond](const pb::ClusterStatus& cluster) {
    const auto self = std::ranges::find(cluster.members(), cluster.answering_node_name(),
                                        &pb::MemberStatus::name);
    if (self != cluster.members().end() && self->role() == pb::NODE_ROLE_COMPUTE)
      return respond_with_queue_of_storage_node(service, cluster, respond);
    respond(make_json_response(format_cluster(cluster)));
  };
  get_cluster_status(service.backend, forward_errors<pb::ClusterStatus>(respond, handle_cluster));
  return {};
}

Result<void> set_node_mode(Service& service, const Request& request, const Responder& respond) {
  const Result<json> body = parse_json(request.body);
  RETURN_IF_ERROR(body);
  JsonReader reader(*body, "the request body");
  const int mode = reader.get_choice("mode", kNodeModeNames);
  const json* additional_names = reader.get_value("additional_node_names");
  if (additional_names && !(additional_names->is_array() &&
                            std::all_of(additional_names->begin(), additional_names->end(),
                                        [](const json& name) { return name.is_string(); }))) {
    reader.refuse_value("additional_node_names", "a list of strings");
  }
  pb::ClientRequest node_request;
  read_expected_versions(reader, *node_request.mutable_set_node_mode());
  reader.refuse_unread_keys();
  RETURN_IF_ERROR(reader.get_result());

  const auto node_name = request.path_parameters.at("node_name").get<std::string>();
  node_request.mutable_set_node_mode()->set_node_name(node_name);
  node_request.mutable_set_node_mode()->set_mode(static_cast<pb::NodeMode>(mode));
  for (const json& name : additional_names ? *additional_names : json::array()) {
    node_request.mutable_set_node_mode()->add_additional_node_names(name.get<std::string>());
  }
  const auto handle_answer = [node_name, mode, respond](const pb::ClientResponse&) {
    respond(make_json_response({{"name", node_name}, {"mode", kNodeModeNames[mode]}}));
  };
  send_node_request(service.backend, node_request,
                    forward_errors<pb::ClientResponse>(respond, handle_answer));
  return {};
}

Result<void> get_drain_status(Service& service, const Request& request, const Responder& respond) {
  check_drain(service, {request.path_parameters.at("node_name").get<std::string>(), respond});
  return {};
}

Result<void> get_trace(Service& service, const Request& /*request*/, const Responder& respond) {
  respond(make_json_response(format_trace(service.node_name, service.backend.get_task_spans())));
  return {};
}

}  // namespace parareal::api
