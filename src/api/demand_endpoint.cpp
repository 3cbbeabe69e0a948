// GET /v1/cluster/demand.
#include <algorithm>

#include "api/endpoints.h"
#include "api/plan.h"
#include "job/json_reader.h"

namespace parareal::api {
namespace {

nlohmann::json format_demand(const Workload& workload, const pb::QueueStatus& queue,
                             std::optional<int64_t> deadline_ms) {
  const Demand demand = workload.estimate_demand({}, deadline_ms);
  const Capacity& capacity = workload.get_capacity();
  const int slot_count = demand.required_slot_count.value_or(demand.usable_slot_count);
  size_t active_count = workload.get_active_run_count();
  for (const auto& group : queue.omitted_groups()) active_count += group.run_count();
  nlohmann::json document{
      {"demand_slots", slot_count},
      {"compute_demand_slots", std::max(slot_count - capacity.storage_slot_count, 0)},
      {"solve_slots", capacity.solve_slot_count},
      {"max_slots_per_solve", demand.max_slots_per_solve},
      {"queued_run_count", queue.queued_count()},
      {"active_run_count", active_count}};
  // The storage nodes' slots are of no use to a solve that fits on none of them.
  if (demand.max_slots_per_solve > capacity.max_storage_node_slot_count)
    document["compute_demand_slots"] = slot_count;
  if (deadline_ms) document["meets_deadline"] = demand.required_slot_count.has_value();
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
    // An incomplete list would make an autoscaler stop nodes that have work.
    const Result<void> quorum = check_list_quorum(list);
    respond(quorum ? make_json_response(format_demand(service.workload, list.queue(), deadline_ms))
                   : make_error_response(quorum.error()));
  };
  service.workload.list_active_runs(forward_errors<pb::ClientResponse>(respond, handle_list));
  return {};
}

}  // namespace parareal::api
