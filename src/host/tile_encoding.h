// Tiles as the integers of a message.
#pragma once

#include <parareal/model.h>

#include <span>
#include <vector>

namespace parareal::host {

inline void encode_tiles(std::span<const PararealTile> tiles, std::vector<int64_t>& integers) {
  for (const PararealTile& tile : tiles)
    integers.insert(integers.end(), {tile.begin[0], tile.begin[1], tile.end[0], tile.end[1]});
}

inline std::vector<PararealTile> decode_tiles(std::span<const int64_t> integers) {
  std::vector<PararealTile> tiles;
  for (; integers.size() >= 4; integers = integers.subspan(4))
    tiles.push_back({{integers[0], integers[1]}, {integers[2], integers[3]}});
  return tiles;
}

}  // namespace parareal::host
