#include "scheme/tiling/tile_migration.h"

#include "scheme/tiling/tile.h"

namespace parareal {

Result<std::vector<double>> migrate_tile(const TileGang& gang, const PararealTiling& tiling,
                                         std::span<const PararealTile> old_tiles,
                                         std::span<const double> tile_state) {
  GangChannel& channel = gang.get_channel();
  const std::vector<PararealTile>& new_tiles = gang.get_tiles();
  const int member_index = gang.get_interface().member_index;
  const ColumnShape shape{tiling.shape[0], tiling.shape[3]};
  const PararealTile& old_tile = old_tiles[member_index];
  const PararealTile& new_tile = new_tiles[member_index];
  std::vector<double> message;
  for (int index = 0; index < std::ssize(new_tiles); ++index) {
    const PararealTile region = intersect_tiles(old_tile, new_tiles[index]);
    if (index == member_index || is_tile_empty(region)) continue;
    message.resize(get_tile_value_count(tiling, region));
    copy_region(region, shape, tile_state.data(), old_tile, message.data(), region);
    RETURN_IF_ERROR(
        channel.send(index, MessageStream::kCollective, std::as_bytes(std::span(message))));
  }
  std::vector<double> new_state(get_tile_value_count(tiling, new_tile));
  for (int index = 0; index < std::ssize(old_tiles); ++index) {
    const PararealTile region = intersect_tiles(old_tiles[index], new_tile);
    if (is_tile_empty(region)) continue;
    if (index == member_index) {
      copy_region(region, shape, tile_state.data(), old_tile, new_state.data(), new_tile);
      continue;
    }
    message.resize(get_tile_value_count(tiling, region));
    RETURN_IF_ERROR(channel.receive(index, MessageStream::kCollective,
                                    std::as_writable_bytes(std::span(message))));
    copy_region(region, shape, message.data(), region, new_state.data(), new_tile);
  }
  return new_state;
}

}  // namespace parareal
