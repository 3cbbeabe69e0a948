#include "protocol/requests/delivery_listing.h"

#include <algorithm>

#include "protocol/placement/delivering_node.h"

namespace parareal {

DeliveryLister::DeliveryLister(NodeContext& context) : context_(context) {
  const auto add_run = [this](const pb::RunSummary& summary) {
    if (summary.awaits_delivery()) run_ids_.insert(summary.run_id());
  };
  context.catalog.add_summary_listener(add_run);
  for (const auto& [run_id, summary] : context.catalog.get_table().get_entries()) add_run(summary);
}

bool DeliveryLister::is_first_live_holder(const pb::RunSummary& summary) const {
  for (const pb::NodeReference& holder : summary.holders()) {
    const pb::Member* member = context_.membership.find(holder.name());
    if (member != nullptr && context_.membership.is_alive(*member))
      return holder.name() == context_.runtime.get_name();
  }
  return false;
}

pb::ClientResponse DeliveryLister::list_deliveries() {
  std::erase_if(run_ids_, [this](const std::string& run_id) {
    const pb::RunSummary* summary = context_.catalog.find(run_id);
    return !summary || summary->is_deleted() || !summary->awaits_delivery();
  });
  const auto& store_names = context_.runtime.get_config().store_names;
  pb::ClientResponse response;
  for (const std::string& run_id : run_ids_) {
    const pb::RunSummary& summary = *context_.catalog.find(run_id);
    const std::string& own_name = context_.runtime.get_name();
    const bool may_deliver = std::ranges::count(store_names, summary.store_name()) > 0;
    if (!may_deliver && !is_first_live_holder(summary)) continue;
    const std::string node_name = find_delivering_node(context_.membership, summary);
    if (node_name != (may_deliver ? own_name : "")) continue;
    pb::RunStatus& run = *response.add_runs();
    run.set_run_id(run_id);
    run.set_state(summary.state());
    run.set_deliver_to(summary.store_name());
    run.mutable_delivery()->set_node_name(node_name);
  }
  return response;
}

}  // namespace parareal
