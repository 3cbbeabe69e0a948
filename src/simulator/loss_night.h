// A night of short runs, in which many machines are destroyed at once and no operator acts.
#pragma once

#include "simulator/seed_run.h"
#include "simulator/simulated_cluster.h"

namespace parareal::simulator {

struct LossNightOptions {
  int node_count = 512;
  // Node i is in the failure domain i % domain_count.
  int domain_count = 512;
  int run_count = 40;
  double lost_share = 0.1;
  int lost_domain_count = 0;
};

class LossNight {
 public:
  // Forms the cluster and submits the runs. Forked processes can share that work.
  explicit LossNight(const LossNightOptions& options);

  // Destroys machines drawn from `seed`. Every run must complete, including a few that are
  // submitted right after the loss. Call it once.
  SeedResult finish(uint64_t seed);

 private:
  LossNightOptions options_;
  ReferenceSet references_;
  pb::Job job_;
  SimulatedCluster cluster_;
  std::vector<std::string> run_ids_;
};

}  // namespace parareal::simulator
