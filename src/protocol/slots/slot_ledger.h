// The latest demand of every gang, and thereby its leader, its slots and its grant. The ledger is a
// hint that is kept in memory only: a wrong entry costs time and changes no result.
#pragma once

#include <array>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "protocol/gossip/load_table.h"
#include "protocol/gossip/neighbours.h"
#include "protocol/slots/cost_snapshot.h"
#include "protocol/slots/gang_key.h"
#include "protocol/slots/slot_allocation.h"
#include "protocol/slots/slot_occupancy.h"

namespace parareal {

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
  void send_demand(const GangKey& key, const std::string& node_name,
                   bool is_release_notice = false) const;
  // Sends the gang's demand to the leaders that have been granted more slots than they hold.
  void announce_release(const GangKey& key);
  // `listener` is called after each urgent change.
  void set_listener(Callback listener) { listener_ = std::move(listener); }
  // The longest time between two publications of a demand. It bounds the traffic of many gangs.
  Intervals get_publication_period() const;

  int get_grant(const GangKey& key);
  // The most slots of the node that a gang of the run may hold, as of the run's latest grant.
  int get_slot_limit(const std::string& run_id, uint32_t node_hash) const;
  double get_task_share(const std::string& run_id);
  // Whether each of the run's open tasks could have a slot, or a plain task would end last.
  bool has_slots_to_split_tasks(const std::string& run_id);
  int get_slot_count() const { return occupancy_.count_usable_slots(); }
  // The time in which the cluster could do all remaining work.
  double get_horizon_us() { return get_view().horizon_us; }
  // "Above" means that it goes first, as in Precedence::get_rank.
  bool has_rank_above(int rank) const;
  // Whether the job's demand is only a prediction, which keeps slots from a lower priority.
  bool needs_task_reports(const pb::Job& job, int rank) const;
  // Whether runs of a higher priority lack slots that they have been granted.
  bool has_unmet_grant_above(int rank);
  // The slots that the gang should release within its task, because gangs hold all those of another
  // run of its priority that is short or has no timing yet. One gang is chosen for each such run.
  int count_slots_for_short_run(const GangKey& key, bool has_reclaimed_member);
  // Of the other runs with the highest priority, that with the largest gang; empty if none is at
  // least as urgent as `rank`.
  std::string find_blocking_run(const std::string& run_id, int rank) const;
  // The node's slots that no gang is known to hold, apart from the `ignored` one.
  int count_free_slots(const pb::Member& member, const pb::SlotDemand* ignored = nullptr) const {
    return occupancy_.count_free_slots(member, ignored);
  }
  // The members of the roster for which count_free_slots is positive.
  std::vector<const pb::Member*> list_free_nodes(const pb::SlotDemand* ignored = nullptr) const {
    return occupancy_.list_free_nodes(ignored);
  }
  CostSnapshot make_cost_snapshot(const LoadTable& loads) const;

  // Adds the demands that changed since the previous round of heartbeats.
  void write_heartbeat(pb::Heartbeat& heartbeat);
  void read_heartbeat(const pb::Heartbeat& heartbeat);
  void handle_tick();

 private:
  struct Entry {
    pb::SlotDemand demand;
    Instant changed_at;
    bool is_announced = true;  // False while it is in unannounced_entries_.
  };
  // By the begin and end index of the role, so the chain's entry is the first.
  using Entries = std::map<std::pair<int, int>, Entry>;
  struct RunEntries {
    Entries entries;
    // Both as of the latest view. `requests` is empty if an entry has changed since.
    std::optional<RunRequests> requests;
    RunGrants grants;

    // Calls `visit(demand, grant)` for each entry. `requests` is not empty.
    template <typename Function>
    void visit_grants(Function visit) const;
  };
  struct View {
    Instant computed_at;
    int slot_count = 0;  // Without the nodes that every run excludes.
    double idle_slot_count = 0;
    double horizon_us = 0;
    bool is_stale = false;
  };

  // The latest allocation, which may lack the changes of one heartbeat interval.
  const View& get_view();
  // Updates the allocation if any run has changed.
  void refresh_view();
  // Updates the allocation if this run has changed. Returns nullptr if it has no entry.
  const RunEntries* find_allocated_run(const std::string& run_id);
  // The slots within the run's pool and slot limits that no gang holds.
  int count_free_pool_slots(const RunEntries& run) const;
  bool is_blocked_short_run(const RunEntries& run) const;
  // The smallest gang that is above its grant and holds a slot of the run's pool, or nullptr.
  const pb::SlotDemand* find_yielding_gang(const RunRequests& waiting) const;
  void mark_changed(RunEntries& run);
  void count_entry(const pb::SlotDemand& demand, int increment);
  Entries::iterator remove_entry(RunEntries& run, Entries::iterator entry);
  void remove_saved_segments(RunEntries& run, int saved_count);
  void remove_expired_entries();
  void send_urgent_changes();

  NodeContext& context_;
  const Neighbours& neighbours_;
  std::map<std::string, RunEntries> runs_;  // None is empty.
  int entry_count_ = 0;
  std::map<int, int> entry_counts_by_rank_;
  SlotOccupancy occupancy_{context_.membership};
  std::optional<View> view_;
  uint64_t membership_version_ = 0;
  std::vector<Entry*> unannounced_entries_;
  pb::SlotDemands urgent_demands_;
  pb::SerializedDemands heartbeat_demands_;
  // A direct-mapped cache of the hashes of the demands that heartbeats have brought.
  std::array<uint32_t, 2048> received_hashes_{};
  Instant heartbeat_time_ = kDistantPast;
  Instant swept_at_ = kDistantPast;
  Callback listener_;
  DeferredCall send_call_;
};

}  // namespace parareal
