// Hashes that every node computes alike.
#pragma once

#include <algorithm>
#include <cstdint>
#include <string_view>
#include <utility>
#include <vector>

#define XXH_INLINE_ALL
#include <xxhash.h>

namespace parareal {

inline uint64_t compute_hash(std::string_view text, uint64_t seed = 0) {
  return XXH3_64bits_withSeed(text.data(), text.size(), seed);
}

// Orders `nodes` by `key` and their names. Adding or removing a node does not reorder the others.
template <typename Node, typename NameGetter>
void sort_by_rendezvous_hash(std::vector<Node>& nodes, std::string_view key, NameGetter get_name) {
  const uint64_t seed = compute_hash(key);
  std::vector<std::pair<uint64_t, size_t>> hashes_and_indexes;
  hashes_and_indexes.reserve(nodes.size());
  for (size_t index = 0; index < nodes.size(); ++index) {
    hashes_and_indexes.emplace_back(compute_hash(get_name(nodes[index]), seed), index);
  }
  std::ranges::sort(hashes_and_indexes);
  std::vector<Node> sorted;
  sorted.reserve(nodes.size());
  for (const auto& [hash, index] : hashes_and_indexes) sorted.push_back(std::move(nodes[index]));
  nodes = std::move(sorted);
}

}  // namespace parareal
