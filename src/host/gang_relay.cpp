#include "host/gang_relay.h"

#include <array>
#include <cstring>
#include <utility>

#include "host/tile_encoding.h"
#include "scheme/tiling/halo_exchange.h"

namespace parareal::host {
namespace {

using RegionKey = std::array<int64_t, 4>;

// The context of a halo whose regions lie packed in the transfer buffer.
struct PackedRegions {
  struct Entry {
    int64_t offset;
    int64_t size_bytes;
  };
  std::map<RegionKey, int64_t> source_sizes;
  std::map<RegionKey, Entry> entries;
  std::byte* buffer = nullptr;
};

RegionKey get_key(const PararealTile& region) {
  return {region.begin[0], region.begin[1], region.end[0], region.end[1]};
}

// An incomplete halo gets no functions, so the gang refuses it as it would the model's own.
PararealHalo decode_halo(const Message& request, PackedRegions* regions = nullptr) {
  PararealHalo halo{};
  for (const int axis : {0, 1}) {
    halo.depth[axis] = request.get_integer(kHaloDepth + axis);
    halo.is_periodic[axis] = request.get_int32(kHaloIsPeriodic + axis);
  }
  halo.omits_corners = request.get_int32(kHaloOmitsCorners);
  halo.outer_count = request.get_integer(kHaloOuterCount);
  halo.inner_count = request.get_integer(kHaloInnerCount);
  if (request.get_integer(kHaloIsComplete) == 0) return halo;
  halo.context = regions;
  halo.get_packed_size = [](void* context, const PararealTile* region) {
    return static_cast<PackedRegions*>(context)->source_sizes.at(get_key(*region));
  };
  halo.pack_region = [](void* context, const PararealTile* region, void* buffer) {
    const auto& packed = *static_cast<PackedRegions*>(context);
    const PackedRegions::Entry& entry = packed.entries.at(get_key(*region));
    std::memcpy(buffer, packed.buffer + entry.offset, entry.size_bytes);
  };
  halo.unpack_region = [](void* context, const PararealTile* region, const void* buffer) {
    const auto& packed = *static_cast<PackedRegions*>(context);
    const PackedRegions::Entry& entry = packed.entries.at(get_key(*region));
    std::memcpy(packed.buffer + entry.offset, buffer, entry.size_bytes);
  };
  return halo;
}

Message make_return(int32_t status) { return {MessageKind::kReturn, {status}}; }

}  // namespace

std::optional<Message> GangRelay::answer_callback(const PararealGang& gang, const Message& request,
                                                  SharedBuffer& buffer) {
  switch (request.kind) {
    case MessageKind::kReportWork:
      return make_return(gang.report_work(gang.host, request.get_number(0)));
    case MessageKind::kListHaloRegions: {
      const HaloRegions& regions = get_regions(gang, request);
      Message reply{MessageKind::kReturn, {0, std::ssize(regions.sent)}};
      for (const auto* list : {&regions.sent, &regions.received_sources, &regions.received})
        encode_tiles(*list, reply.integers);
      return reply;
    }
    case MessageKind::kStartHaloExchange:
    case MessageKind::kFinishHaloExchange:
    case MessageKind::kPollHaloExchange:
      return exchange_halo(gang, request, buffer);
    case MessageKind::kReduceIntegers: {
      const int32_t reduction = request.get_int32(0);
      const int32_t count = request.get_int32(1);
      std::byte* data = buffer.map_bytes(std::max(count, 0) * int64_t{sizeof(int64_t)});
      if (data == nullptr) return std::nullopt;
      return make_return(gang.reduce_integers(gang.host, static_cast<PararealReduction>(reduction),
                                              reinterpret_cast<int64_t*>(data), count));
    }
    case MessageKind::kSendMessage:
    case MessageKind::kReceiveMessage: {
      const int32_t member_index = request.get_int32(0);
      const int64_t size_bytes = request.get_integer(1);
      std::byte* data = buffer.map_bytes(get_padded_size(size_bytes));
      if (data == nullptr || size_bytes > kMaxArraySizeBytes) return std::nullopt;
      return make_return(request.kind == MessageKind::kSendMessage
                             ? gang.send_message(gang.host, member_index, data, size_bytes)
                             : gang.receive_message(gang.host, member_index, data, size_bytes));
    }
    default:
      return std::nullopt;
  }
}

const HaloRegions& GangRelay::get_regions(const PararealGang& gang, const Message& request) {
  if (std::exchange(layout_id_, gang.layout_id) != gang.layout_id) regions_.clear();
  std::vector<int64_t> key = request.integers;
  key.resize(kHaloIntegerCount);
  const auto [entry, is_new] = regions_.try_emplace(std::move(key));
  if (is_new) {
    entry->second = list_halo_regions(std::span(gang.tiles, gang.member_count), gang.member_index,
                                      decode_halo(request));
  }
  return entry->second;
}

std::optional<Message> GangRelay::exchange_halo(const PararealGang& gang, const Message& request,
                                                SharedBuffer& buffer) {
  const HaloRegions& regions = get_regions(gang, request);
  const bool is_start = request.kind == MessageKind::kStartHaloExchange;
  const auto& sources = is_start ? regions.sent : regions.received_sources;
  const auto& copied_regions = is_start ? regions.sent : regions.received;
  PackedRegions packed;
  int64_t offset = 0;
  for (size_t index = 0; index < sources.size(); ++index) {
    const int64_t size_bytes = request.get_integer(kHaloIntegerCount + index);
    // The gang gives equal regions buffers of equal sizes.
    if (packed.source_sizes.emplace(get_key(sources[index]), size_bytes).first->second !=
        size_bytes)
      return std::nullopt;
    packed.entries[get_key(copied_regions[index])] = {offset, size_bytes};
    offset += get_padded_size(size_bytes);
  }
  packed.buffer = buffer.map_bytes(offset);
  if (packed.buffer == nullptr) return std::nullopt;
  const PararealHalo halo = decode_halo(request, &packed);
  if (is_start) return make_return(gang.start_halo_exchange(gang.host, &halo));
  if (request.kind == MessageKind::kFinishHaloExchange)
    return make_return(gang.finish_halo_exchange(gang.host, &halo));
  int32_t has_arrived = 0;
  const int32_t status = gang.poll_halo_exchange(gang.host, &halo, &has_arrived);
  return Message{MessageKind::kReturn, {status, has_arrived}};
}

}  // namespace parareal::host
