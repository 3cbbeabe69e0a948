#include "host/executable/remote_gang.h"

#include <sched.h>

#include <cstring>

#include "host/tile_encoding.h"

namespace parareal::host {
namespace {

bool is_halo_complete(const PararealHalo& halo) {
  return halo.values != nullptr ? halo.outer_count > 0 && halo.inner_count > 0
                                : halo.get_packed_size && halo.pack_region && halo.unpack_region;
}

// Appends the size of each of `source_regions`.
Message describe_halo(MessageKind kind, const PararealHalo& halo,
                      std::span<const PararealTile> source_regions = {}) {
  Message message{kind,
                  {halo.depth[0], halo.depth[1], halo.is_periodic[0], halo.is_periodic[1],
                   halo.omits_corners, halo.outer_count, halo.inner_count, is_halo_complete(halo)}};
  for (const PararealTile& region : source_regions) {
    message.integers.push_back(halo.values == nullptr
                                   ? halo.get_packed_size(halo.context, &region)
                                   : halo.outer_count * get_column_count(region) *
                                         halo.inner_count * int64_t{sizeof(double)});
  }
  return message;
}

// Calls `visit(region_index, buffer)` for each region that `message` gives any bytes.
void visit_packed_regions(const ServiceLink& link, const Message& message, auto visit) {
  const std::span sizes = message.get_integers_from(kHaloIntegerCount);
  int64_t offset = 0;
  for (size_t index = 0; index < sizes.size(); ++index) {
    const int64_t size_bytes = get_padded_size(sizes[index]);
    if (size_bytes == 0) continue;
    visit(index, reinterpret_cast<double*>(link.map_transfer_buffer(offset + size_bytes) + offset));
    offset += size_bytes;
  }
}

// Passes `input` to the service and copies the answer to `output`. Either may be null.
int32_t exchange_data(const Message& message, const void* input, void* output, int64_t size_bytes) {
  const ServiceLink link;
  const bool has_data = get_padded_size(size_bytes) > 0;
  if (has_data && input != nullptr)
    std::memcpy(link.map_transfer_buffer(size_bytes), input, size_bytes);
  const int32_t status = link.exchange_messages(message).get_int32(0);
  if (has_data && output != nullptr && status == 0)
    std::memcpy(output, link.map_transfer_buffer(size_bytes), size_bytes);
  return status;
}

RemoteGang& get_gang(void* host) { return *static_cast<RemoteGang*>(host); }

}  // namespace

const PararealGang* RemoteGang::begin_call(const Message& call) {
  const int64_t layout_id = call.get_integer(kCallIntegerCount);
  if (layout_id != interface_.layout_id) {
    tiles_ = decode_tiles(call.get_integers_from(kCallIntegerCount + 3));
    regions_.clear();
  }
  has_artificial_cost_ = call.get_integer(kCallIntegerCount + 2) != 0;
  ServiceLink().reset_posted_status();
  interface_ = {
      .host = this,
      .layout_id = layout_id,
      .member_index = call.get_int32(kCallIntegerCount + 1),
      .member_count = static_cast<int32_t>(tiles_.size()),
      .tiles = tiles_.data(),
      .step_time_s = call.get_number(0),
      .exchange_latency_s = call.get_number(1),
      .byte_time_s = call.get_number(2),
      .report_work =
          [](void* host, double work) {
            const Message request{MessageKind::kReportWork, {}, {work}};
            const ServiceLink link;
            return get_gang(host).has_artificial_cost_
                       ? link.exchange_messages(request).get_int32(0)
                       : link.post_message(request);
          },
      .start_halo_exchange =
          [](void* host, const PararealHalo* halo) {
            return get_gang(host).start_halo_exchange(*halo);
          },
      .finish_halo_exchange =
          [](void* host, const PararealHalo* halo) {
            return get_gang(host).finish_halo_exchange(*halo);
          },
      .reduce_integers =
          [](void*, PararealReduction reduction, int64_t* values, int32_t count) {
            return exchange_data({MessageKind::kReduceIntegers, {reduction, count}}, values, values,
                                 count * int64_t{sizeof(int64_t)});
          },
      .send_message =
          [](void*, int32_t member_index, const void* data, int64_t size_bytes) {
            return exchange_data({MessageKind::kSendMessage, {member_index, size_bytes}}, data,
                                 nullptr, size_bytes);
          },
      .receive_message =
          [](void*, int32_t member_index, void* data, int64_t size_bytes) {
            return exchange_data({MessageKind::kReceiveMessage, {member_index, size_bytes}},
                                 nullptr, data, size_bytes);
          },
      .poll_halo_exchange =
          [](void* host, const PararealHalo* halo, int32_t* has_arrived) {
            return get_gang(host).poll_halo_exchange(*halo, has_arrived);
          },
  };
  return &interface_;
}

const HaloRegions& RemoteGang::get_regions(const ServiceLink& link, const PararealHalo& halo) {
  const Message request = describe_halo(MessageKind::kListHaloRegions, halo);
  const auto [entry, is_new] = regions_.try_emplace(request.integers);
  if (!is_new) return entry->second;
  const Message reply = link.exchange_messages(request);
  const std::vector<PararealTile> regions = decode_tiles(reply.get_integers_from(2));
  const auto sources = regions.begin() + reply.get_integer(1);
  const auto destinations = sources + (regions.end() - sources) / 2;
  entry->second = {
      {regions.begin(), sources}, {sources, destinations}, {destinations, regions.end()}};
  return entry->second;
}

PararealTile RemoteGang::get_bounds(const PararealHalo& halo) const {
  return expand_tile(tiles_[interface_.member_index], halo.depth[0], halo.depth[1]);
}

int32_t RemoteGang::start_halo_exchange(const PararealHalo& halo) {
  const ServiceLink link;
  const HaloRegions& regions = get_regions(link, halo);
  const Message request = describe_halo(MessageKind::kStartHaloExchange, halo, regions.sent);
  visit_packed_regions(link, request, [&](size_t index, double* buffer) {
    const PararealTile& region = regions.sent[index];
    if (halo.values == nullptr) return halo.pack_region(halo.context, &region, buffer);
    copy_region(region, {halo.outer_count, halo.inner_count}, halo.values, get_bounds(halo), buffer,
                region);
  });
  const int32_t status = link.post_message(request);
  sched_yield();  // On a single core, the halo must leave before the model computes on.
  return status;
}

int32_t RemoteGang::finish_halo_exchange(const PararealHalo& halo) {
  const ServiceLink link;
  const HaloRegions& regions = get_regions(link, halo);
  const Message request =
      describe_halo(MessageKind::kFinishHaloExchange, halo, regions.received_sources);
  link.post_message(request);
  // The CPU time of a spin would count toward the artificial cost.
  const int32_t status = link.wait_for_status(/*may_spin=*/!has_artificial_cost_);
  if (status != 0) return status;
  visit_packed_regions(link, request, [&](size_t index, const double* buffer) {
    const PararealTile& region = regions.received[index];
    if (halo.values == nullptr) return halo.unpack_region(halo.context, &region, buffer);
    copy_region(region, {halo.outer_count, halo.inner_count}, buffer, region, halo.values,
                get_bounds(halo));
  });
  return 0;
}

int32_t RemoteGang::poll_halo_exchange(const PararealHalo& halo, int32_t* has_arrived) {
  const ServiceLink link;
  const Message reply = link.exchange_messages(describe_halo(
      MessageKind::kPollHaloExchange, halo, get_regions(link, halo).received_sources));
  *has_arrived = reply.get_int32(1);
  return reply.get_int32(0);
}

}  // namespace parareal::host
