// GET /v1/runs.
#include <fmt/ranges.h>

#include <algorithm>
#include <boost/algorithm/string.hpp>

#include "api/endpoints.h"
#include "api/limits.h"
#include "api/status_json.h"
#include "job/json_reader.h"
#include "protocol/queue/index_entry.h"

namespace parareal::api {
namespace {

using nlohmann::json;

constexpr int kMaxPageSize = 10'000;
constexpr size_t kMaxFilterSizeBytes = 1024;
constexpr std::array<std::string_view, 2> kFlagValues{"0", "1"};
constexpr std::array<std::string_view, 2> kOrderNames{"oldest", "newest"};

std::string read_id_prefix(JsonReader& query, const std::string& key) {
  std::string prefix = boost::to_lower_copy(query.get_text(key, kMaxFilterSizeBytes, ""));
  if (prefix.find_first_not_of("0123456789abcdef") != std::string::npos)
    query.refuse_value(key, "hexadecimal digits");
  return prefix;
}

StateNames read_states(JsonReader& query, const std::string& key) {
  if (query.get_value(key) == nullptr) return {};
  std::vector<std::string> states;
  boost::split(states, boost::to_lower_copy(query.get_text(key, kMaxFilterSizeBytes)),
               boost::is_any_of(","));
  for (const std::string& state : states) {
    if (std::ranges::count(kRunStateNames, state) > 0) continue;
    query.refuse_value(key, fmt::format("one or more of {}, separated by commas",
                                        fmt::join(kRunStateNames, ", ")));
  }
  return {states.begin(), states.end()};
}

pb::RunFilter read_filter(JsonReader& query) {
  pb::RunFilter filter;
  filter.set_run_id_prefix(read_id_prefix(query, "id_prefix"));
  filter.set_predecessor_run_id(read_id_prefix(query, "predecessor"));
  filter.set_name_glob(query.get_text("name", kMaxFilterSizeBytes, ""));
  filter.set_ensemble(query.get_text("ensemble", kMaxFilterSizeBytes, ""));
  if (query.get_value("owner") != nullptr)
    filter.set_owner(query.get_text("owner", kMaxFilterSizeBytes));
  *filter.mutable_states() = read_states(query, "state");
  // An empty pattern from an unset variable must not select every run for deletion.
  for (const char* key : {"id_prefix", "predecessor", "name", "owner", "ensemble"}) {
    if (const json* value = query.get_value(key); value != nullptr && *value == json(""))
      query.refuse_value(key, "a non-empty string");
  }
  return filter;
}

Result<pb::ClientRequest::ListRuns> parse_list_options(const Request& request) {
  json parameters = request.query_parameters;
  if (parameters.contains("limit")) parameters["limit"] = parse_numeric_query(request)["limit"];
  JsonReader query(parameters, "the query");
  pb::ClientRequest::ListRuns options;
  options.set_referenced_node_name(query.get_text("node", kMaxHeaderSizeBytes, ""));
  options.set_omit_ended_runs(query.get_choice("active", kFlagValues, 0) == 1);
  options.set_is_brief(query.get_choice("brief", kFlagValues, 0) == 1);
  options.set_is_newest_first(query.get_choice("order", kOrderNames, 0) == 1);
  options.set_max_count(static_cast<int>(query.get_integer("limit", 1, kMaxPageSize, 0)));
  options.set_cursor(query.get_text("cursor", kMaxFilterSizeBytes, ""));
  if (pb::RunFilter filter = read_filter(query); filter.ByteSizeLong() > 0)
    *options.mutable_filter() = std::move(filter);
  if (options.is_brief() && !options.referenced_node_name().empty())
    query.refuse_value("brief", "0, since node needs the runs' records");
  query.refuse_unread_keys();
  RETURN_IF_ERROR(query.get_result());
  return options;
}

json format_run_list(const pb::ClientRequest::ListRuns& options, const pb::ClientResponse& list,
                     const WorkloadForecast& forecast) {
  json runs = json::array();
  for (const pb::RunStatus& run : list.runs()) {
    // The state may have changed between the selection and the read of the record.
    const bool is_held = is_active(run) && run.control().is_held();
    if (!run.is_unavailable() &&
        !matches_state(options.filter(), is_held ? "held" : format_run_state(run))) {
      continue;
    }
    json& document = runs.emplace_back(
        options.is_brief() ? format_brief_run(run) : format_run_with_forecast(run, forecast));
    if (!options.referenced_node_name().empty() && !run.is_unavailable())
      document["node_reference_count"] = run.node_reference_count();
  }
  json document{{"runs", std::move(runs)}, {"state_counts", json::object()}};
  int64_t run_count = 0;
  for (const auto& [state, count] : list.state_counts()) {
    document["state_counts"][state] = count;
    run_count += count;
  }
  document["run_count"] = run_count;
  if (!list.next_cursor().empty()) document["next_cursor"] = list.next_cursor();
  return document;
}

}  // namespace

Result<StateNames> read_expected_states(const Request& request) {
  JsonReader query(request.query_parameters, "the query");
  StateNames states = read_states(query, "expected_state");
  query.refuse_unread_keys();
  RETURN_IF_ERROR(query.get_result());
  return states;
}

Result<void> list_runs(Service& service, const Request& request, const Responder& respond) {
  const Result<pb::ClientRequest::ListRuns> options = parse_list_options(request);
  RETURN_IF_ERROR(options);
  const auto handle_list = [&service, options = *options, respond](pb::ClientResponse answer) {
    if (const Result<void> quorum = check_list_quorum(answer); !quorum) {
      return respond(make_error_response(quorum.error()));
    }
    if (options.is_brief())
      return respond(make_json_response(format_run_list(options, answer, {})));
    const auto list = std::make_shared<pb::ClientResponse>(std::move(answer));
    service.predecessors.add_inherited_errors(list, [&service, options, list, respond] {
      respond(make_json_response(
          format_run_list(options, *list, service.workload.predict_finish_times())));
    });
  };
  service.workload.list_runs(*options, forward_errors<pb::ClientResponse>(respond, handle_list));
  return {};
}

}  // namespace parareal::api
