// GET /v1/cluster/demand.
#include "api/endpoints.h"
#include "api/fleet_demand.h"
#include "api/plan.h"
#include "job/json_reader.h"

namespace parareal::api {
namespace {

nlohmann::json format_demand(const Workload& workload, const FleetDemand& demand,
                             const pb::QueueStatus& queue, bool has_deadline) {
  size_t active_count = workload.get_active_run_count();
  for (const auto& group : queue.omitted_groups()) active_count += group.run_count();
  nlohmann::json document{{"demand_slots", demand.slot_count},
                          {"compute_demand_slots", demand.compute_slot_count},
                          {"solve_slots", workload.get_capacity().solve_slot_count},
                          {"max_slots_per_solve", demand.max_slots_per_solve},
                          {"queued_run_count", queue.queued_count()},
                          {"active_run_count", active_count}};
  if (has_deadline) document["meets_deadline"] = demand.meets_deadline;
  return document;
}

}  // namespace

Result<void> get_demand(Service& service, const Request& request, const Responder& respond) {
  const nlohmann::json parameters = parse_numeric_query(request);
  JsonReader query(parameters, "the query");
  const std::optional<int64_t> deadline_ms = read_deadline_ms(query);
  query.refuse_unread_keys();
  RETURN_IF_ERROR(query.get_result());
  const auto handle_list = [&service, deadline_ms, respond](const pb::ClientResponse& list) {
    const Result<FleetDemand> demand = estimate_fleet_demand(service.workload, list, deadline_ms);
    if (!demand) return respond(make_error_response(demand.error()));
    respond(make_json_response(
        format_demand(service.workload, *demand, list.queue(), deadline_ms.has_value())));
  };
  service.workload.list_active_runs(forward_errors<pb::ClientResponse>(respond, handle_list));
  return {};
}

}  // namespace parareal::api
