// Every node's recent load and free disk space. A significant change spreads as a rumor within a
// few heartbeats, and random samples repair what the rumors miss. Both are limited per heartbeat.
#pragma once

#include <deque>
#include <set>
#include <string>
#include <unordered_map>
#include <vector>

#include "protocol/context/node_context.h"

namespace parareal {

class LoadTable {
 public:
  explicit LoadTable(NodeContext& context);

  pb::LoadSample get_sample(const pb::Member& member) const;
  // The sum over the live nodes; see pb::LoadSample.task_run_hashes.
  int count_tasks(uint32_t run_hash) const;

  // `busy_fraction` is the share of this node's solve slots in use now. `solve_time_ratio` is as in
  // pb::LoadSample.
  void record_own_load(double busy_fraction, double solve_time_ratio);
  void record_task_run_hashes(const std::vector<uint32_t>& hashes);
  void record_unreachable_names(const std::set<std::string>& names);
  void remove_forgotten_nodes();
  void add_samples(pb::Heartbeat& heartbeat);
  void merge_samples(const pb::Heartbeat& heartbeat);

 private:
  struct Entry {
    pb::LoadSample sample;
    pb::LoadSample rumored_sample;  // The last one that this node spread.
  };
  struct Rumor {
    size_t entry_index;
    Instant received_at;
  };

  NodeContext& context_;
  std::vector<Entry> entries_;  // The first is this node's own.
  std::unordered_map<std::string, size_t> entry_indexes_;
  std::deque<Rumor> rumors_;  // Oldest first.
  uint64_t forgotten_node_count_ = 0;
};

}  // namespace parareal
