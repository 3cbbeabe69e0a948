// Every node's recent load and free disk space. Heartbeats carry a fixed number of samples each,
// so the traffic per node does not grow with the cluster.
#pragma once

#include <string>
#include <unordered_map>
#include <vector>

#include "protocol/context/node_context.h"

namespace parareal {

class LoadTable {
 public:
  explicit LoadTable(NodeContext& context);

  pb::LoadSample get_sample(const pb::Member& member) const;

  // `busy_fraction` is the share of this node's solve slots in use now. `solve_time_ratio` is as in
  // pb::LoadSample.
  void record_own_load(double busy_fraction, double solve_time_ratio);
  void add_samples(pb::Heartbeat& heartbeat);
  void merge_samples(const pb::Heartbeat& heartbeat);

 private:
  NodeContext& context_;
  std::vector<pb::LoadSample> samples_;  // The first is this node's own.
  std::unordered_map<std::string, size_t> sample_indexes_;
  size_t relayed_count_ = 0;
};

}  // namespace parareal
