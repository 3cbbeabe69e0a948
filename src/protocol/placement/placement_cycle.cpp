#include "protocol/placement/placement_cycle.h"

#include <algorithm>
#include <random>
#include <span>

namespace parareal {
namespace {

// Two runs on 512 nodes then share 32 links on average, as do two random walks among 16 neighbours.
constexpr size_t kMoveCountPerNode = 8;

}  // namespace

PlacementCycle::PlacementCycle(const Members& ring, const std::vector<bool>& can_compute,
                               size_t start_index, size_t stride)
    : ring_(&ring) {
  for (size_t step = 0; step < ring.size(); ++step) {
    const size_t ring_index = (start_index + step * stride) % ring.size();
    if (can_compute[ring_index]) ring_indexes_.push_back(ring_index);
  }
}

size_t PlacementCycle::count_same_domain_links() const {
  size_t count = 0;
  for (size_t index = 0; index < ring_indexes_.size(); ++index) {
    count += get_failure_domain(index) == get_failure_domain(index + 1);
  }
  return count;
}

// Applies random 2-opt moves: reversing a segment replaces the two links at its ends.
void PlacementCycle::shuffle_nodes(uint64_t seed) {
  const std::vector<size_t> offsets = get_neighbour_offsets(ring_->size());
  if (offsets.empty()) return;
  std::mt19937_64 generator(seed);
  for (size_t move = 0; move < kMoveCountPerNode * ring_indexes_.size(); ++move) {
    const size_t index = generator() % ring_indexes_.size();
    const size_t offset = offsets[generator() % offsets.size()];
    const size_t neighbour_index =
        std::ranges::find(ring_indexes_, (ring_indexes_[index] + offset) % ring_->size()) -
        ring_indexes_.begin();
    if (neighbour_index == ring_indexes_.size()) continue;
    const auto [first, last] = std::minmax(index, neighbour_index);
    const auto segment = std::span(ring_indexes_).subspan(first + 1, last - first);
    std::ranges::reverse(segment);
    if (!is_valid_link(first, offsets) || !is_valid_link(last, offsets)) {
      std::ranges::reverse(segment);
    }
  }
}

std::vector<std::string> PlacementCycle::get_names(size_t max_count) const {
  std::vector<std::string> names;
  for (size_t index = 0; index < std::min(max_count, ring_indexes_.size()); ++index) {
    names.push_back((*ring_)[ring_indexes_[index]]->name());
  }
  return names;
}

size_t PlacementCycle::get_ring_index(size_t index) const {
  return ring_indexes_[index % ring_indexes_.size()];
}

const std::string& PlacementCycle::get_failure_domain(size_t index) const {
  return (*ring_)[get_ring_index(index)]->process().failure_domain();
}

// Whether the nodes at `index` and `index + 1` are neighbours. A slice is saved on its node and on
// both adjacent ones, so the failure domains of three consecutive nodes must differ too.
bool PlacementCycle::is_valid_link(size_t index,
                                   const std::vector<size_t>& neighbour_offsets) const {
  const auto [low, high] = std::minmax({get_ring_index(index), get_ring_index(index + 1)});
  const size_t distance = std::min(high - low, ring_->size() - (high - low));
  return std::ranges::binary_search(neighbour_offsets, distance) &&
         get_failure_domain(index) != get_failure_domain(index + 1) &&
         get_failure_domain(index) != get_failure_domain(index + 2) &&
         get_failure_domain(index + ring_indexes_.size() - 1) != get_failure_domain(index + 1);
}

}  // namespace parareal
