// Answers ListDeliveries in time that does not grow with the number of delivered runs.
#pragma once

#include <set>
#include <string>

#include "protocol/context/node_context.h"

namespace parareal {

class DeliveryLister {
 public:
  explicit DeliveryLister(NodeContext& context);

  pb::ClientResponse list_deliveries();

 private:
  NodeContext& context_;
  std::set<std::string> run_ids_;  // Includes every run that awaits its delivery.
};

}  // namespace parareal
