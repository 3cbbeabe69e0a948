#include "protocol/requests/delivery_listing.h"

#include "protocol/placement/delivering_node.h"

namespace parareal {

DeliveryLister::DeliveryLister(NodeContext& context) : context_(context) {
  if (context.runtime.get_config().store_names.empty()) return;
  const auto add_run = [this](const pb::RunSummary& summary) {
    if (summary.awaits_delivery()) run_ids_.insert(summary.run_id());
  };
  context.catalog.add_summary_listener(add_run);
  for (const auto& [run_id, summary] : context.catalog.get_table().get_entries()) add_run(summary);
}

pb::ClientResponse DeliveryLister::list_deliveries() {
  std::erase_if(run_ids_, [this](const std::string& run_id) {
    const pb::RunSummary* summary = context_.catalog.find(run_id);
    return !summary || summary->is_deleted() || !summary->awaits_delivery();
  });
  pb::ClientResponse response;
  for (const std::string& run_id : run_ids_) {
    const pb::RunSummary& summary = *context_.catalog.find(run_id);
    if (find_delivering_node(context_.membership, run_id, summary.store_name()) !=
        context_.runtime.get_name()) {
      continue;
    }
    pb::RunStatus& run = *response.add_runs();
    run.set_run_id(run_id);
    run.set_state(summary.state());
    run.set_deliver_to(summary.store_name());
  }
  return response;
}

}  // namespace parareal
