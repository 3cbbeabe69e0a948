// The faults of FaultInjector that only compute nodes have. No guarantee limits them.
#include "simulator/client_requests.h"
#include "simulator/fault_injector.h"

namespace parareal::simulator {
namespace {

using namespace std::chrono_literals;

constexpr size_t kMaxSimulatedNodeCount = 48;
// With these, not all nodes are neighbours.
constexpr int kLargeFleetSize = 18;
// Long enough for a node to be forgotten.
constexpr Duration kMaxAbsence = 100s;

}  // namespace

void FaultInjector::join_compute_nodes() {
  has_compute_nodes_ = true;
  const int64_t node_count =
      random_.draw_boolean(0.05) ? kLargeFleetSize : random_.draw_integer(1, 4);
  for (int index = 0; index < node_count && cluster_.get_nodes().size() < kMaxSimulatedNodeCount;
       ++index) {
    NodeOptions options = draw_node_options(random_);
    options.role = pb::NODE_ROLE_COMPUTE;
    if (intact_node_ != nullptr) options.seed_address = intact_node_->get_config().address;
    if (random_.draw_boolean(0.3)) options.failure_domain = draw_node().get_config().failure_domain;
    cluster_.add_node(options);
  }
}

std::vector<SimulatedNode*> FaultInjector::draw_compute_nodes() {
  const double share = random_.draw_boolean(0.3) ? 1 : random_.draw_fraction();
  std::vector<SimulatedNode*> nodes;
  for (SimulatedNode& node : cluster_.get_nodes()) {
    if (node.is_compute_node() && node.is_running() && random_.draw_boolean(share))
      nodes.push_back(&node);
  }
  return nodes;
}

void FaultInjector::kill_compute_nodes() {
  for (SimulatedNode* node : draw_compute_nodes()) {
    loop_.log("FAULT kills {}", node->get_name());
    departed_names_.insert(node->get_name());
    node->crash(CrashKind::kPowerLoss);
    node->get_disk().restore_image({});
  }
}

void FaultInjector::terminate_compute_nodes() {
  for (SimulatedNode* node : draw_compute_nodes()) {
    if (random_.draw_boolean(0.7)) departed_names_.insert(node->get_name());
    node->terminate();
    schedule(draw_fault_duration(), [this, node] { start_node(*node); });
  }
}

void FaultInjector::replace_compute_nodes() {
  if (random_.draw_boolean(0.5)) terminate_compute_nodes();
  kill_compute_nodes();
  join_compute_nodes();
}

void FaultInjector::pause_compute_nodes() {
  for (SimulatedNode* node : draw_compute_nodes()) {
    node->pause();
    schedule(random_.draw_duration(Duration(0), kMaxAbsence), [node] { node->resume(); });
  }
}

// The copy has torn and corrupt blobs.
void FaultInjector::clone_compute_disks() {
  const std::vector<SimulatedNode*> nodes = draw_compute_nodes();
  for (SimulatedNode* node : nodes) {
    loop_.log("FAULT clones the disk of {} to {}", nodes.back()->get_name(), node->get_name());
    const DiskImage image = nodes.back()->get_disk().get_image();
    interrupt_node(*node, CrashKind::kPowerLoss);
    node->get_disk().restore_image(image);
    node->get_disk().lose_page_cache(random_);
    for (const auto& [digest, blob] : node->get_disk().get_image().blobs) {
      if (random_.draw_boolean(0.2)) node->get_disk().corrupt_blob(digest);
    }
  }
}

void FaultInjector::change_compute_modes() {
  static constexpr std::array kModes{pb::NODE_MODE_ACTIVE, pb::NODE_MODE_DRAINING,
                                     pb::NODE_MODE_REMOVED};
  for (const SimulatedNode* node : draw_compute_nodes()) {
    const pb::NodeMode mode = random_.draw_element(kModes);
    if (mode == pb::NODE_MODE_REMOVED) departed_names_.insert(node->get_name());
    cluster_.send_request(draw_node(), make_mode_request(node->get_name(), mode),
                          [](const pb::ClientResponse& /*response*/) {});
  }
}

}  // namespace parareal::simulator
