// Three storage nodes, and compute nodes that join and leave.
#pragma once

#include <gtest/gtest.h>

#include "simulator/scenario.h"

namespace parareal::simulator {

class FleetScenario : public Scenario {
 public:
  static constexpr int kStorageNodeCount = 3;

  explicit FleetScenario(ScenarioOptions options, int storage_slot_count = 0)
      : Scenario(set_storage_nodes(std::move(options), storage_slot_count)) {}
  ~FleetScenario() { EXPECT_EQ(get_violation(), ""); }

  std::vector<SimulatedNode*> add_compute_nodes(int node_count, int slot_count = 1) {
    std::vector<SimulatedNode*> nodes(node_count);
    for (SimulatedNode*& node : nodes) {
      NodeOptions options{.solve_slot_count = slot_count};
      options.role = pb::NODE_ROLE_COMPUTE;
      node = &get_cluster().add_node(options);
    }
    return nodes;
  }

  double measure_run_s() {
    const pb::RunStatus status = wait_until_complete();
    return 1e-3 * static_cast<double>(status.finished_at_ms() - status.submitted_at_ms());
  }

 private:
  static ScenarioOptions set_storage_nodes(ScenarioOptions options, int slot_count) {
    options.node_count = kStorageNodeCount;
    options.solve_slot_count = slot_count;
    return options;
  }
};

}  // namespace parareal::simulator
