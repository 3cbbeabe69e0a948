// The latest demand of every active run, and thereby its leader and the slots that gangs hold. It
// is a hint that is kept in memory only: a wrong entry costs time and changes no result.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <unordered_map>
#include <vector>

#include "protocol/demands/cost_snapshot.h"
#include "protocol/demands/slot_allocation.h"
#include "protocol/gossip/load_table.h"
#include "protocol/gossip/neighbours.h"

namespace parareal {

uint32_t compute_short_hash(const std::string& name);

class DemandTable {
 public:
  DemandTable(NodeContext& context, const Neighbours& neighbours);

  const pb::RunDemand* find(const std::string& run_id) const;
  // Does nothing unless `demand` is later than the known one. It spreads with the heartbeats, or at
  // once if it `is_urgent`.
  void merge(const pb::RunDemand& demand, bool is_urgent);
  // Does nothing for an unknown run.
  void send_demand(const std::string& run_id, const std::string& node_name) const;
  // `listener` is called after each urgent change.
  void set_listener(Callback listener) { listener_ = std::move(listener); }
  // The longest time between two publications of a demand. It bounds the traffic of many runs.
  Intervals get_publication_period() const;

  // The run has a demand.
  SlotShare get_share(const std::string& run_id) { return get_view().shares.at(run_id); }
  // The time in which the cluster could do all remaining work.
  double get_horizon_us() { return get_view().horizon_us; }
  bool has_priority_above(pb::Priority priority) const;
  // The node's slots that no gang is known to hold, apart from that of `ignored_run_id`.
  int count_free_slots(const pb::Member& member, const std::string& ignored_run_id = {}) const;
  CostSnapshot make_cost_snapshot(const LoadTable& loads) const;

  // Adds the demands that changed since the previous round of heartbeats.
  void write_heartbeat(pb::Heartbeat& heartbeat);
  void read_heartbeat(const pb::Heartbeat& heartbeat);
  void handle_tick();

 private:
  struct Entry {
    pb::RunDemand demand;
    Instant changed_at;
  };
  struct View {
    std::unordered_map<std::string, SlotShare> shares;
    double horizon_us = 0;
  };

  const View& get_view();
  void count_members(const pb::RunDemand& demand, int increment);
  pb::RunDemands take_demands(std::set<std::string>& run_ids) const;
  void send_urgent_changes();

  NodeContext& context_;
  const Neighbours& neighbours_;
  std::map<std::string, Entry> entries_;
  std::unordered_map<uint32_t, int> member_counts_;  // By node hash.
  std::optional<View> view_;
  std::set<std::string> changed_run_ids_;
  std::set<std::string> urgent_run_ids_;
  pb::RunDemands heartbeat_demands_;
  Instant heartbeat_time_ = kDistantPast;
  Callback listener_;
  DeferredCall send_call_;
};

}  // namespace parareal
