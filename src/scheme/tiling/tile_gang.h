// The PararealGang of one member for one layout, built on a GangChannel.
#pragma once

#include <parareal/model.h>

#include <vector>

#include "scheme/tiling/gang_channel.h"
#include "scheme/tiling/halo_exchange.h"

namespace parareal {

// See PararealGang. All members of one solve must get the same values.
struct GangHints {
  double step_time_s = 0;
  double exchange_latency_s = 0;
  double byte_time_s = 0;
};

// Keep it while the layout lasts: it caches halo plans, and each one has a new `layout_id`, for
// which the model rebuilds its tables. After an error, all its functions fail.
class TileGang {
 public:
  // `channel` outlives it.
  TileGang(GangChannel& channel, std::vector<PararealTile> tiles, int member_index);
  TileGang(const TileGang&) = delete;
  TileGang& operator=(const TileGang&) = delete;

  void set_hints(const GangHints& hints);
  const PararealGang& get_interface() const { return interface_; }
  GangChannel& get_channel() const { return channel_; }
  const std::vector<PararealTile>& get_tiles() const { return tiles_; }
  const PararealTile& get_tile() const { return tiles_[interface_.member_index]; }
  // The first error of the channel, or the model's first invalid call.
  const Result<void>& get_status() const { return status_; }
  // Fails if a halo exchange is started and not finished. `action` describes what the model did.
  Result<void> check_no_pending_exchange(std::string_view action) const;

 private:
  template <auto kFunction, typename... Arguments>
  static int32_t call_member(void* host, Arguments... arguments);

  Result<void> report_work(double work);
  Result<void> start_halo_exchange(const PararealHalo* halo) { return halos_.start(*halo); }
  Result<void> finish_halo_exchange(const PararealHalo* halo) { return halos_.finish(*halo); }
  Result<void> poll_halo_exchange(const PararealHalo* halo, int32_t* has_arrived);
  Result<void> reduce_values(PararealReduction reduction, int64_t* values, int32_t count);
  Result<void> send_message(int32_t member_index, const void* data, int64_t size_bytes);
  Result<void> receive_message(int32_t member_index, void* data, int64_t size_bytes);
  Result<void> validate_message(int32_t member_index, int64_t size_bytes) const;

  GangChannel& channel_;
  std::vector<PararealTile> tiles_;
  HaloExchange halos_;
  PararealGang interface_{};
  Result<void> status_;
};

}  // namespace parareal
