// Answers ListDeliveries in time that does not grow with the number of delivered runs.
#pragma once

#include <set>
#include <string>

#include "protocol/context/node_context.h"

namespace parareal {

class DeliveryLister {
 public:
  explicit DeliveryLister(NodeContext& context);

  // A run that no node can deliver is listed by one of its holders, without a node_name.
  pb::ClientResponse list_deliveries();

 private:
  bool is_first_live_holder(const pb::RunSummary& summary) const;

  NodeContext& context_;
  std::set<std::string> run_ids_;  // Includes every run that awaits its delivery.
};

}  // namespace parareal
