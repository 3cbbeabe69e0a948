// The latest demand of every gang, and thereby its leader, its slots and its grant. The ledger is a
// hint that is kept in memory only: a wrong entry costs time and changes no result.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <unordered_map>
#include <vector>

#include "protocol/gossip/load_table.h"
#include "protocol/gossip/neighbours.h"
#include "protocol/slots/cost_snapshot.h"
#include "protocol/slots/gang_key.h"
#include "protocol/slots/slot_allocation.h"

namespace parareal {

uint32_t compute_short_hash(const std::string& name);

class SlotLedger {
 public:
  SlotLedger(NodeContext& context, const Neighbours& neighbours);

  const pb::SlotDemand* find(const GangKey& key) const;
  // The run's entries, in the order of their keys.
  std::vector<const pb::SlotDemand*> list_demands(const std::string& run_id) const;
  // Whether the gang's run has ended or its segment is saved. Such a gang gets no entry.
  bool is_obsolete(const GangKey& key) const;
  // Does nothing unless `demand` is later than the known one. It spreads with the heartbeats, or at
  // once if it `is_urgent`.
  void merge(const pb::SlotDemand& demand, bool is_urgent);
  // Does nothing for an unknown key.
  void send_demand(const GangKey& key, const std::string& node_name) const;
  // Sends the gang's demand to the leaders that have been granted more slots than they hold.
  void announce_release(const GangKey& key);
  // `listener` is called after each urgent change.
  void set_listener(Callback listener) { listener_ = std::move(listener); }
  // The longest time between two publications of a demand. It bounds the traffic of many gangs.
  Intervals get_publication_period() const;

  // The gang has an entry.
  int get_grant(const GangKey& key);
  double get_task_share(const std::string& run_id);
  // Whether each of the run's open tasks could have a slot, or a plain task would end last.
  bool has_slots_to_split_tasks(const std::string& run_id);
  int get_slot_count() { return get_view().slot_count; }
  // The time in which the cluster could do all remaining work.
  double get_horizon_us() { return get_view().horizon_us; }
  bool has_priority_above(pb::Priority priority) const;
  // Whether runs of a higher priority lack slots that they have been granted.
  bool has_unmet_grant_above(pb::Priority priority);
  // Of the other runs with the highest priority, that with the largest gang; empty if none is at
  // least as urgent as `priority`.
  std::string find_blocking_run(const std::string& run_id, pb::Priority priority) const;
  // The node's slots that no gang is known to hold, apart from the `ignored` one.
  int count_free_slots(const pb::Member& member, const pb::SlotDemand* ignored = nullptr) const;
  CostSnapshot make_cost_snapshot(const LoadTable& loads) const;

  // Adds the demands that changed since the previous round of heartbeats.
  void write_heartbeat(pb::Heartbeat& heartbeat);
  void read_heartbeat(const pb::Heartbeat& heartbeat);
  void handle_tick();

 private:
  struct Entry {
    pb::SlotDemand demand;
    Instant changed_at;
    int grant = 0;  // Valid while there is a view.
  };
  struct RunView {
    SlotShare share;
    // With and without gangs.
    int open_task_count = 0;
    double task_work = 0;
  };
  struct View {
    std::unordered_map<std::string, RunView> runs;
    int slot_count = 0;
    double idle_slot_count = 0;
    double horizon_us = 0;
  };

  View& get_view();
  int count_usable_slots() const;
  void count_members(const pb::SlotDemand& demand, int increment);
  pb::SlotDemands take_demands(std::set<GangKey>& keys) const;
  void send_urgent_changes();

  NodeContext& context_;
  const Neighbours& neighbours_;
  std::map<GangKey, Entry> entries_;
  std::unordered_map<uint32_t, int> member_counts_;  // By node hash.
  std::optional<View> view_;
  std::set<GangKey> changed_keys_;
  std::set<GangKey> urgent_keys_;
  pb::SlotDemands heartbeat_demands_;
  Instant heartbeat_time_ = kDistantPast;
  Instant swept_at_ = kDistantPast;
  Callback listener_;
  DeferredCall send_call_;
};

}  // namespace parareal
