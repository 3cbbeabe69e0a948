#include "scheme/tiling/halo_exchange.h"

#include <algorithm>
#include <utility>

#include "common/limits.h"
#include "scheme/tiling/tile.h"

namespace parareal {
namespace {

constexpr int64_t kMaxDepth = 4096;
constexpr int64_t kValueSizeBytes = sizeof(double);

PararealTile shift_tile(const PararealTile& tile, int64_t shift_y, int64_t shift_x) {
  return {{tile.begin[0] + shift_y, tile.begin[1] + shift_x},
          {tile.end[0] + shift_y, tile.end[1] + shift_x}};
}

Result<void> validate_halo(const PararealHalo& halo) {
  if (std::ranges::min(halo.depth) < 0 || std::ranges::max(halo.depth) > kMaxDepth) {
    return make_error(ErrorCode::kModelFailure, "the halo has depth=[{}, {}]; expected 0 to {}",
                      halo.depth[0], halo.depth[1], kMaxDepth);
  }
  if (halo.values != nullptr ? halo.outer_count > 0 && halo.inner_count > 0
                             : halo.get_packed_size && halo.pack_region && halo.unpack_region) {
    return {};
  }
  return make_error(ErrorCode::kModelFailure,
                    "the halo has outer_count={} and inner_count={}; expected values and positive "
                    "counts, or get_packed_size, pack_region and unpack_region",
                    halo.outer_count, halo.inner_count);
}

Error make_mismatch_error() {
  return make_error(ErrorCode::kModelFailure,
                    "the halo of poll_halo_exchange or finish_halo_exchange differs from that of "
                    "the oldest unfinished start_halo_exchange");
}

}  // namespace

HaloRegions list_halo_regions(std::span<const PararealTile> tiles, int member_index,
                              const PararealHalo& halo) {
  HaloRegions regions;
  if (!validate_halo(halo)) return regions;
  HaloPlanner planner(tiles, member_index);
  const HaloPlanner::Plan& plan = planner.get_plan(halo);
  for (const HaloPlanner::Transfer& transfer : plan.outgoing)
    std::ranges::copy(transfer.source_regions, std::back_inserter(regions.sent));
  for (const HaloPlanner::Transfer& transfer : plan.incoming) {
    std::ranges::copy(transfer.source_regions, std::back_inserter(regions.received_sources));
    std::ranges::copy(transfer.halo_regions, std::back_inserter(regions.received));
  }
  return regions;
}

HaloPlanner::HaloPlanner(std::span<const PararealTile> tiles, int member_index)
    : tiles_(tiles), member_index_(member_index) {
  for (const PararealTile& tile : tiles) {
    for (const int axis : {0, 1}) {
      state_extents_[axis] = std::max(state_extents_[axis], tile.end[axis]);
    }
  }
}

Result<void> HaloExchange::start(const PararealHalo& halo) {
  RETURN_IF_ERROR(validate_halo(halo));
  pending_exchanges_.push_back({&planner_.get_plan(halo), {}});
  PendingExchange& exchange = pending_exchanges_.back();
  for (const Transfer& transfer : exchange.plan->outgoing) {
    RETURN_IF_ERROR(resize_buffer(halo, transfer));
    if (buffer_.empty()) continue;
    pack_buffer(halo, transfer);
    if (transfer.peer_index == member_index_) {
      exchange.own_message = buffer_;
    } else {
      RETURN_IF_ERROR(channel_.send(transfer.peer_index, MessageStream::kCollective,
                                    std::as_bytes(std::span(buffer_))));
    }
  }
  return {};
}

Result<void> HaloExchange::check_oldest_exchange(const PararealHalo& halo) {
  RETURN_IF_ERROR(validate_halo(halo));
  if (is_pending() && pending_exchanges_.front().plan == &planner_.get_plan(halo)) return {};
  return make_mismatch_error();
}

Result<bool> HaloExchange::has_arrived(const PararealHalo& halo) {
  RETURN_IF_ERROR(check_oldest_exchange(halo));
  for (const Transfer& transfer : pending_exchanges_.front().plan->incoming) {
    if (transfer.peer_index == member_index_) continue;
    RETURN_IF_ERROR(resize_buffer(halo, transfer));
    if (buffer_.empty()) continue;
    Result<bool> has_message = channel_.has_message(transfer.peer_index);
    if (!has_message || !*has_message) return has_message;
  }
  return true;
}

Result<void> HaloExchange::finish(const PararealHalo& halo) {
  RETURN_IF_ERROR(check_oldest_exchange(halo));
  const PendingExchange exchange = std::move(pending_exchanges_.front());
  pending_exchanges_.pop_front();
  for (const Transfer& transfer : exchange.plan->incoming) {
    RETURN_IF_ERROR(resize_buffer(halo, transfer));
    if (buffer_.empty()) continue;
    if (transfer.peer_index == member_index_) {
      if (buffer_.size() != exchange.own_message.size()) return make_mismatch_error();
      buffer_ = exchange.own_message;
    } else {
      RETURN_IF_ERROR(channel_.receive(transfer.peer_index, MessageStream::kCollective,
                                       std::as_writable_bytes(std::span(buffer_))));
    }
    unpack_buffer(halo, transfer);
  }
  return {};
}

const HaloPlanner::Plan& HaloPlanner::get_plan(const PararealHalo& halo) {
  const auto [entry, is_new] = plans_.try_emplace(
      {halo.depth[0], halo.depth[1], halo.is_periodic[0], halo.is_periodic[1], halo.omits_corners});
  Plan& plan = entry->second;
  if (!is_new) return plan;
  const auto add_transfer = [](std::vector<Transfer>& transfers, Transfer transfer) {
    if (!transfer.source_regions.empty()) transfers.push_back(std::move(transfer));
  };
  for (int peer_index = 0; peer_index < std::ssize(tiles_); ++peer_index) {
    add_transfer(plan.outgoing, plan_transfer(halo, member_index_, peer_index));
    add_transfer(plan.incoming, plan_transfer(halo, peer_index, member_index_));
  }
  return plan;
}

HaloPlanner::Transfer HaloPlanner::plan_transfer(const PararealHalo& halo, int sender_index,
                                                 int receiver_index) const {
  Transfer transfer{sender_index == member_index_ ? receiver_index : sender_index, {}, {}};
  const auto get_max_shift = [&](int axis) {
    const int64_t extent = state_extents_[axis];
    return halo.is_periodic[axis] != 0 ? (halo.depth[axis] + extent - 1) / extent * extent : 0;
  };
  // Adds the overlap of `bounds` with each periodic image of the sender's tile.
  const auto add_regions = [&](const PararealTile& bounds) {
    for (int64_t y = -get_max_shift(0); y <= get_max_shift(0); y += state_extents_[0]) {
      for (int64_t x = -get_max_shift(1); x <= get_max_shift(1); x += state_extents_[1]) {
        if (sender_index == receiver_index && y == 0 && x == 0) continue;
        const PararealTile region = intersect_tiles(bounds, shift_tile(tiles_[sender_index], y, x));
        if (is_tile_empty(region)) continue;
        transfer.source_regions.push_back(shift_tile(region, -y, -x));
        transfer.halo_regions.push_back(region);
      }
    }
  };
  const PararealTile& tile = tiles_[receiver_index];
  if (halo.omits_corners != 0) {
    add_regions(expand_tile(tile, halo.depth[0], 0));
    add_regions(expand_tile(tile, 0, halo.depth[1]));
  } else {
    add_regions(expand_tile(tile, halo.depth[0], halo.depth[1]));
  }
  return transfer;
}

Result<void> HaloExchange::resize_buffer(const PararealHalo& halo, const Transfer& transfer) {
  region_offsets_.assign(1, 0);
  for (const PararealTile& region : transfer.source_regions) {
    const int64_t size_bytes =
        halo.values != nullptr
            ? halo.outer_count * get_column_count(region) * halo.inner_count * kValueSizeBytes
            : halo.get_packed_size(halo.context, &region);
    if (size_bytes < 0 || std::cmp_greater(size_bytes, kMaxBlobSizeBytes)) {
      return make_error(ErrorCode::kModelFailure, "a halo region has {} bytes; expected 0 to {}",
                        size_bytes, kMaxBlobSizeBytes);
    }
    region_offsets_.push_back(region_offsets_.back() +
                              (size_bytes + kValueSizeBytes - 1) / kValueSizeBytes);
  }
  buffer_.resize(region_offsets_.back());
  return {};
}

void HaloExchange::pack_buffer(const PararealHalo& halo, const Transfer& transfer) {
  const PararealTile bounds = expand_tile(tiles_[member_index_], halo.depth[0], halo.depth[1]);
  for (size_t index = 0; index < transfer.source_regions.size(); ++index) {
    if (region_offsets_[index] == region_offsets_[index + 1]) continue;
    const PararealTile& region = transfer.source_regions[index];
    double* packed = &buffer_[region_offsets_[index]];
    if (halo.values == nullptr) {
      halo.pack_region(halo.context, &region, packed);
    } else {
      copy_region(region, {halo.outer_count, halo.inner_count}, halo.values, bounds, packed,
                  region);
    }
  }
}

void HaloExchange::unpack_buffer(const PararealHalo& halo, const Transfer& transfer) const {
  const PararealTile bounds = expand_tile(tiles_[member_index_], halo.depth[0], halo.depth[1]);
  for (size_t index = 0; index < transfer.halo_regions.size(); ++index) {
    if (region_offsets_[index] == region_offsets_[index + 1]) continue;
    const PararealTile& region = transfer.halo_regions[index];
    const double* packed = &buffer_[region_offsets_[index]];
    if (halo.values == nullptr) {
      halo.unpack_region(halo.context, &region, packed);
    } else {
      copy_region(region, {halo.outer_count, halo.inner_count}, packed, region, halo.values,
                  bounds);
    }
  }
}

}  // namespace parareal
