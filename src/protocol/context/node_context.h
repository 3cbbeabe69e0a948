// The services on which all higher protocol components build.
#pragma once

#include "common/cost_model.h"
#include "protocol/core/metadata_writer.h"
#include "protocol/core/run_ages.h"
#include "protocol/core/runtime.h"
#include "protocol/core/statistics.h"
#include "protocol/membership/catalog.h"
#include "protocol/membership/late_nodes.h"
#include "protocol/membership/membership.h"
#include "protocol/membership/messenger.h"
#include "protocol/membership/node_health.h"
#include "protocol/placement/settled_roster.h"

namespace parareal {

// This node's view of the cluster and its means of acting on it.
struct NodeContext {
  NodeContext(NodeConfig config, const StoredState& stored_state, Environment& environment)
      : runtime(std::move(config), environment),
        metadata(runtime),
        membership(runtime, metadata, stored_state),
        messenger(runtime, membership),
        late_nodes(runtime, messenger),
        catalog(runtime, metadata, stored_state),
        health(runtime, membership, catalog),
        settled_roster(membership, metadata, stored_state),
        run_ages(runtime, metadata, stored_state, membership.get_self_reference().disk_id()),
        is_caught_up(is_unused_disk(stored_state)) {}

  // Changes whenever the owner of any slice may have changed.
  uint64_t get_routing_version() const {
    return membership.get_view_version() + late_nodes.get_version();
  }

  Runtime runtime;
  MetadataWriter metadata;
  Membership membership;
  Messenger messenger;
  LateNodes late_nodes;
  Catalog catalog;
  NodeHealth health;
  SettledRoster settled_roster;
  RunAges run_ages;
  NodeStatistics statistics;
  TransferRateEstimator transfer_rate;
  // The roster and the catalog have been merged with a peer's since this process started.
  bool is_ready = false;
  // The disk is new, or the node has collected the other members' runs since this process started.
  // Until then it may have forgotten a run for which it voted.
  bool is_caught_up;
  // Whether the runs collected so far prove that this node has forgotten no vote for `run_id`.
  std::function<bool(const std::string& run_id)> is_run_new = [](const auto&) { return false; };
  // Records are waiting for their background work, which includes pinning their copies again.
  bool has_record_backlog = false;
  // Set once this node is leaving. It abandons the tasks that would end later.
  std::optional<Instant> work_deadline;
};

}  // namespace parareal
