// One member's side of PararealGang's halo exchanges.
#pragma once

#include <parareal/model.h>

#include <array>
#include <deque>
#include <map>
#include <span>
#include <vector>

#include "scheme/tiling/gang_channel.h"

namespace parareal {

// An exchange sends at most one message to each member.
class HaloExchange {
 public:
  // `channel` and `tiles` outlive it.
  HaloExchange(GangChannel& channel, std::span<const PararealTile> tiles, int member_index);

  Result<void> start(const PararealHalo& halo);
  Result<void> finish(const PararealHalo& halo);
  // Whether `finish` would return without waiting.
  Result<bool> has_arrived(const PararealHalo& halo);
  bool is_pending() const { return !pending_exchanges_.empty(); }

 private:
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
  struct PendingExchange {
    const Plan* plan;
    std::vector<double> own_message;  // Where a periodic halo wraps around to the member's tile.
  };

  Result<void> check_oldest_exchange(const PararealHalo& halo);
  const Plan& get_plan(const PararealHalo& halo);
  Transfer plan_transfer(const PararealHalo& halo, int sender_index, int receiver_index) const;
  Result<void> resize_buffer(const PararealHalo& halo, const Transfer& transfer);
  void pack_buffer(const PararealHalo& halo, const Transfer& transfer);
  void unpack_buffer(const PararealHalo& halo, const Transfer& transfer) const;

  GangChannel& channel_;
  std::span<const PararealTile> tiles_;
  int member_index_;
  std::array<int64_t, 2> state_extents_{};
  std::map<std::array<int64_t, 5>, Plan> plans_;  // By depth, periodicity and corners.
  std::deque<PendingExchange> pending_exchanges_;
  std::vector<double> buffer_;
  std::vector<int64_t> region_offsets_;  // In `buffer_`.
};

}  // namespace parareal
