// Executes a hosted model's callbacks on the service's gang. RemoteGang is its counterpart.
#pragma once

#include <parareal/model.h>

#include <map>
#include <vector>

#include "host/channel.h"
#include "scheme/tiling/tile.h"

namespace parareal::host {

// The gang validates the model's arguments, as it does those of a built-in model.
class GangRelay {
 public:
  // Returns the answer, or nothing if `request` is no callback of a gang or its data does not fit
  // in memory.
  std::optional<Message> answer_callback(const PararealGang& gang, const Message& request,
                                         SharedBuffer& buffer);

 private:
  const HaloRegions& get_regions(const PararealGang& gang, const Message& request);
  std::optional<Message> exchange_halo(const PararealGang& gang, const Message& request,
                                       SharedBuffer& buffer);

  int64_t layout_id_ = 0;
  std::map<std::vector<int64_t>, HaloRegions> regions_;  // Of that layout.
};

}  // namespace parareal::host
