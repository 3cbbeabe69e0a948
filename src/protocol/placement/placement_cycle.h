// The order in which a run's slices visit the nodes.
#pragma once

#include <string>
#include <vector>

#include "protocol/placement/placement.h"

namespace parareal {

// Visits each node that can compute once. The last node is linked to the first.
class PlacementCycle {
 public:
  // Walks around `ring`, which must outlive this object. `can_compute` is indexed like `ring`.
  PlacementCycle(const Members& ring, const std::vector<bool>& can_compute, size_t start_index,
                 size_t stride);

  size_t count_same_domain_links() const;

  // Reorders all nodes but the first. Each new link joins two neighbours.
  void shuffle_nodes(uint64_t seed);

  std::vector<std::string> get_names(size_t max_count) const;

 private:
  size_t get_ring_index(size_t index) const;
  const std::string& get_failure_domain(size_t index) const;
  bool is_valid_link(size_t index, const std::vector<size_t>& neighbour_offsets) const;

  const Members* ring_;
  std::vector<size_t> ring_indexes_;
};

}  // namespace parareal
