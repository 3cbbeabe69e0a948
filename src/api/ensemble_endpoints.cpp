// Ensembles. The cluster stores only their members, so an ensemble is a view of the list of runs.
#include <fmt/ranges.h>

#include <algorithm>
#include <map>
#include <optional>
#include <ranges>
#include <set>

#include "api/endpoints.h"
#include "api/request_queue.h"
#include "api/status_json.h"
#include "job/json_reader.h"
#include "protocol/record/ensemble_membership.h"

namespace parareal::api {
namespace {

using nlohmann::json;

struct Ensemble {
  std::vector<pb::RunStatus> runs;  // In the order of submission.

  // For each member that has a run, by member index: the latest of that run and its retries.
  std::map<int, const pb::RunStatus*> find_members() const {
    std::map<int, const pb::RunStatus*> members;
    for (const pb::RunStatus& run : runs) {
      const pb::RunStatus*& member = members[run.ensemble().member_index()];
      if (!member || run.retry_source().retry_count() >= member->retry_source().retry_count())
        member = &run;
    }
    return members;
  }
};

std::vector<Ensemble> group_runs(const pb::ClientResponse& list) {
  std::vector<Ensemble> ensembles;
  // An ID is the client's choice, so one owner's runs never join another's ensemble, unless the
  // cluster's token has given it both owners.
  std::set<std::pair<std::string_view, std::string_view>> varied_owners;  // With the ensemble's ID.
  for (const pb::RunStatus& run : list.runs()) {
    if (run.ensemble().has_varied_owner())
      varied_owners.emplace(run.ensemble().ensemble_id(), run.owner());
  }
  std::map<std::pair<std::string_view, std::optional<std::string_view>>, size_t> indexes;
  for (const pb::RunStatus& run : list.runs()) {
    if (!run.has_ensemble()) continue;
    const std::string_view ensemble_id = run.ensemble().ensemble_id();
    std::optional<std::string_view> owner;
    if (!varied_owners.contains({ensemble_id, run.owner()})) owner = run.owner();
    const auto [entry, is_new] = indexes.try_emplace({ensemble_id, owner}, ensembles.size());
    if (is_new) ensembles.emplace_back();
    ensembles[entry->second].runs.push_back(run);
  }
  return ensembles;
}

std::string_view choose_ensemble_state(const json& state_counts) {
  for (const char* state : {"unavailable", "running", "queued", "failed", "cancelled"}) {
    if (state_counts.contains(state)) return state;
  }
  return state_counts.contains("missing") ? "incomplete" : "complete";
}

json format_ensemble(const Ensemble& ensemble, bool includes_members) {
  const std::map<int, const pb::RunStatus*> members = ensemble.find_members();
  std::map<std::string_view, int> state_counts;
  int member_count = 0;
  json statuses = json::array();
  // A repeated submission adds settings only to the run of its request ID, not to that one's
  // retries.
  std::map<int, pb::EnsembleMember> memberships;
  if (includes_members) {
    for (const auto& [index, run] : members) memberships[index] = run->ensemble();
    for (const pb::RunStatus& run : ensemble.runs)
      add_member_settings(run.ensemble(), memberships[run.ensemble().member_index()]);
  }
  for (const pb::RunStatus* run : std::views::values(members)) {
    ++state_counts[format_run_state(*run)];
    // A repeated submission may have added members.
    member_count = std::max(member_count, run->ensemble().member_count());
    if (!includes_members) continue;
    pb::RunStatus status = *run;
    *status.mutable_ensemble() = memberships.at(run->ensemble().member_index());
    statuses.push_back(format_run(status));
  }
  if (std::ssize(members) < member_count) state_counts["missing"] = member_count - members.size();
  const pb::RunStatus& first = ensemble.runs.front();
  json document{{"ensemble_id", first.ensemble().ensemble_id()},
                {"name", first.ensemble().ensemble_name()},
                {"owner", first.owner()},
                {"submitted_at_ms", first.submitted_at_ms()},
                {"member_count", member_count},
                {"state_counts", state_counts}};
  document["state"] = choose_ensemble_state(document["state_counts"]);
  if (includes_members) document["members"] = std::move(statuses);
  return document;
}

void load_ensembles(Service& service, const pb::ClientRequest::ListRuns& options,
                    const Callback<std::vector<Ensemble>>& callback) {
  pb::ClientRequest request;
  *request.mutable_list_runs() = options;
  send_node_request(service.backend, request, [callback](const Result<pb::ClientResponse>& list) {
    if (!list) return callback(list.error());
    if (const Result<void> quorum = check_list_quorum(*list); !quorum)
      return callback(quorum.error());
    callback(group_runs(*list));
  });
}

void load_ensemble(Service& service, const std::string& key, const Callback<Ensemble>& callback) {
  // An empty filter matches every run.
  if (key.empty()) {
    return callback(
        Error{ErrorCode::kInvalidArgument, "the ensemble's name is empty; expected a name or ID"});
  }
  pb::ClientRequest::ListRuns options;
  options.mutable_filter()->set_ensemble(key);
  load_ensembles(service, options, [key, callback](Result<std::vector<Ensemble>> ensembles) {
    if (!ensembles) return callback(ensembles.error());
    if (ensembles->empty())
      return callback(make_error(ErrorCode::kNotFound, "no ensemble has the name or ID {:?}", key));
    std::vector<std::string> ids;
    for (const Ensemble& ensemble : *ensembles) {
      const pb::RunStatus& run = ensemble.runs.front();
      if (run.ensemble().ensemble_id() == key) return callback(ensemble);
      ids.push_back(fmt::format("{} of {}", run.ensemble().ensemble_id(), run.owner()));
    }
    if (ids.size() == 1) return callback(std::move(ensembles->front()));
    callback(make_error(
        ErrorCode::kConflict,
        "{} ensembles have the name {:?}; expected one of their IDs, oldest first: {:.2000}",
        ids.size(), key, fmt::format("{}", fmt::join(ids, ", "))));
  });
}

void respond_with_members(Service& service, const Ensemble& ensemble, const Responder& respond) {
  const auto list = std::make_shared<pb::ClientResponse>();
  list->mutable_runs()->Assign(ensemble.runs.begin(), ensemble.runs.end());
  service.predecessors.add_inherited_errors(list, [list, respond] {
    respond(make_json_response(
        format_ensemble({{list->runs().begin(), list->runs().end()}}, /*includes_members=*/true)));
  });
}

// Empty if the request selects all members.
using RunIdSelection = std::optional<std::set<std::string>>;

Result<RunIdSelection> parse_run_ids(const std::string& text) {
  const Result<json> body = text.empty() ? json::object() : parse_json(text);
  RETURN_IF_ERROR(body);
  JsonReader reader(*body, "the request body");
  const json* run_ids = reader.get_value("run_ids");
  if (run_ids != nullptr &&
      !(run_ids->is_array() && std::ranges::all_of(*run_ids, &json::is_string)))
    reader.refuse_value("run_ids", "an array of run IDs");
  reader.refuse_unread_keys();
  RETURN_IF_ERROR(reader.get_result());
  return run_ids == nullptr ? RunIdSelection()
                            : RunIdSelection(run_ids->get<std::set<std::string>>());
}

void cancel_members(Service& service, Ensemble given_ensemble, const RunIdSelection& run_ids,
                    const Responder& respond) {
  const auto ensemble = std::make_shared<Ensemble>(std::move(given_ensemble));
  const auto queue =
      std::make_shared<RequestQueue>([&service, ensemble, respond](const Result<void>& outcome) {
        if (!outcome) return respond(outcome.error());
        respond_with_members(service, *ensemble, respond);
      });
  for (pb::RunStatus& run : ensemble->runs) {
    if (!is_active(run) && !run.is_unavailable()) continue;
    if (run_ids && !run_ids->contains(run.run_id())) continue;
    queue->add_step([&service, &run](const RequestQueue::Completion& complete) {
      pb::ClientRequest request;
      request.mutable_cancel_run()->set_run_id(run.run_id());
      send_node_request(service.backend, request,
                        [&run, complete](Result<pb::ClientResponse> answer) {
                          if (answer) {
                            run = std::move(*answer->mutable_run());
                          } else if (answer.error().code == ErrorCode::kNotFound) {
                            run.set_state(pb::RUN_STATE_CANCELLED);  // By its deletion.
                          } else {
                            return complete(answer.error());
                          }
                          complete({});
                        });
    });
  }
  queue->start_steps();
}

}  // namespace

Result<void> list_ensembles(Service& service, const Request& request, const Responder& respond) {
  JsonReader query(request.query_parameters, "the query");
  query.refuse_unread_keys();
  RETURN_IF_ERROR(query.get_result());
  const auto handle_ensembles = [respond](const std::vector<Ensemble>& ensembles) {
    json documents = json::array();
    for (const Ensemble& ensemble : ensembles)
      documents.push_back(format_ensemble(ensemble, /*includes_members=*/false));
    respond(make_json_response({{"ensembles", std::move(documents)}}));
  };
  pb::ClientRequest::ListRuns options;
  options.set_is_brief(true);
  load_ensembles(service, options,
                 forward_errors<std::vector<Ensemble>>(respond, handle_ensembles));
  return {};
}

Result<void> get_ensemble(Service& service, const Request& request, const Responder& respond) {
  const auto handle_ensemble = [&service, respond](const Ensemble& ensemble) {
    respond_with_members(service, ensemble, respond);
  };
  load_ensemble(service, request.path_parameters.at("ensemble"),
                forward_errors<Ensemble>(respond, handle_ensemble));
  return {};
}

Result<void> cancel_ensemble(Service& service, const Request& request, const Responder& respond) {
  const Result<RunIdSelection> run_ids = parse_run_ids(request.body);
  RETURN_IF_ERROR(run_ids);
  const auto handle_ensemble = [&service, principal = request.principal, run_ids,
                                respond](Ensemble ensemble) {
    for (const pb::RunStatus& run : ensemble.runs) {
      const Result<void> checked = principal.check_owner(run.owner(), "the ensemble");
      if (!checked) return respond(checked.error());
    }
    cancel_members(service, std::move(ensemble), *run_ids, respond);
  };
  load_ensemble(service, request.path_parameters.at("ensemble"),
                forward_lookup_errors<Ensemble>(request, respond, handle_ensemble));
  return {};
}

}  // namespace parareal::api
