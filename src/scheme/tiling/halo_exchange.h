// One member's side of PararealGang's halo exchanges.
#pragma once

#include <parareal/model.h>

#include <array>
#include <deque>
#include <map>
#include <span>
#include <vector>

#include "scheme/tiling/gang_channel.h"
#include "scheme/tiling/tile.h"

namespace parareal {

// Finds the regions that one member exchanges with each other.
class HaloPlanner {
 public:
  // The regions of one message, in the indexes of the sender's tile and of the receiver's halo.
  struct Transfer {
    int peer_index = 0;
    std::vector<PararealTile> source_regions;
    std::vector<PararealTile> halo_regions;
  };
  struct Plan {
    std::vector<Transfer> outgoing;
    std::vector<Transfer> incoming;
  };

  // `tiles` outlives it.
  HaloPlanner(std::span<const PararealTile> tiles, int member_index);

  // The result lives as long as the planner.
  const Plan& get_plan(const PararealHalo& halo);

 private:
  Transfer plan_transfer(const PararealHalo& halo, int sender_index, int receiver_index) const;

  std::span<const PararealTile> tiles_;
  int member_index_;
  std::array<int64_t, 2> state_extents_{};
  std::map<std::array<int64_t, 5>, Plan> plans_;  // By depth, periodicity and corners.
};

// Those for which a HaloExchange calls the functions of `halo`; none if `halo` is invalid.
HaloRegions list_halo_regions(std::span<const PararealTile> tiles, int member_index,
                              const PararealHalo& halo);

// An exchange sends at most one message to each member.
class HaloExchange {
 public:
  // `channel` and `tiles` outlive it.
  HaloExchange(GangChannel& channel, std::span<const PararealTile> tiles, int member_index)
      : channel_(channel),
        tiles_(tiles),
        member_index_(member_index),
        planner_(tiles, member_index) {}

  Result<void> start(const PararealHalo& halo);
  Result<void> finish(const PararealHalo& halo);
  // Whether `finish` would return without waiting.
  Result<bool> has_arrived(const PararealHalo& halo);
  bool is_pending() const { return !pending_exchanges_.empty(); }

 private:
  using Transfer = HaloPlanner::Transfer;
  using Plan = HaloPlanner::Plan;
  struct PendingExchange {
    const Plan* plan;
    std::vector<double> own_message;  // Where a periodic halo wraps around to the member's tile.
  };

  Result<void> check_oldest_exchange(const PararealHalo& halo);
  Result<void> resize_buffer(const PararealHalo& halo, const Transfer& transfer);
  void pack_buffer(const PararealHalo& halo, const Transfer& transfer);
  void unpack_buffer(const PararealHalo& halo, const Transfer& transfer) const;

  GangChannel& channel_;
  std::span<const PararealTile> tiles_;
  int member_index_;
  HaloPlanner planner_;
  std::deque<PendingExchange> pending_exchanges_;
  std::vector<double> buffer_;
  std::vector<int64_t> region_offsets_;  // In `buffer_`.
};

}  // namespace parareal
