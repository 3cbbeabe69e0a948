// The PararealGang that a hosted model sees. GangRelay is its counterpart in the service.
#pragma once

#include <parareal/model.h>

#include <map>
#include <vector>

#include "host/executable/service_link.h"
#include "scheme/tiling/tile.h"

namespace parareal::host {

// It packs all regions of a halo at once, so that each of its functions takes one message.
class RemoteGang {
 public:
  // `call` is a kAdvanceTile. The result is valid until the next such call.
  const PararealGang* begin_call(const Message& call);

 private:
  const HaloRegions& get_regions(const ServiceLink& link, const PararealHalo& halo);
  PararealTile get_bounds(const PararealHalo& halo) const;
  int32_t start_halo_exchange(const PararealHalo& halo);
  int32_t finish_halo_exchange(const PararealHalo& halo);
  int32_t poll_halo_exchange(const PararealHalo& halo, int32_t* has_arrived);

  PararealGang interface_{};
  bool has_artificial_cost_ = true;
  std::vector<PararealTile> tiles_;
  std::map<std::vector<int64_t>, HaloRegions> regions_;  // Of the current layout.
};

}  // namespace parareal::host
