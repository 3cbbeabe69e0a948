#include "scheme/tiling/integer_reduction.h"

#include <algorithm>
#include <cmath>
#include <vector>

namespace parareal {
namespace {

constexpr int kMaxRadix = 8;

struct MemberRange {
  int first_index;
  int count;
};

// Returns the fewest parts, of nearly equal size, that need no more rounds than kMaxRadix parts.
std::vector<MemberRange> divide_range(MemberRange range) {
  int round_count = 0;
  for (int count = 1; count < range.count; count *= kMaxRadix) ++round_count;
  int radix = 2;
  while (std::pow(radix, round_count) < range.count) ++radix;
  std::vector<MemberRange> parts;
  for (int index = 0; index < radix; ++index) {
    const int offset = range.count * index / radix;
    parts.push_back({range.first_index + offset, range.count * (index + 1) / radix - offset});
  }
  return parts;
}

int64_t combine_values(PararealReduction reduction, int64_t left, int64_t right) {
  if (reduction == PARAREAL_REDUCE_MAX) return std::max(left, right);
  return static_cast<int64_t>(static_cast<uint64_t>(left) + static_cast<uint64_t>(right));
}

// A butterfly for any member count. Once each part has reduced its own values, the member at offset
// i of a part receives from the member at offset i, modulo the size, of every other part.
Result<void> reduce_range(GangChannel& channel, int member_index, MemberRange range,
                          PararealReduction reduction, std::span<int64_t> values) {
  if (range.count == 1) return {};
  std::vector<MemberRange> parts = divide_range(range);
  const auto own_entry = std::ranges::find_if(
      parts, [&](MemberRange part) { return member_index < part.first_index + part.count; });
  const MemberRange own_part = *own_entry;
  parts.erase(own_entry);
  RETURN_IF_ERROR(reduce_range(channel, member_index, own_part, reduction, values));

  const int own_offset = member_index - own_part.first_index;
  for (const MemberRange part : parts) {
    for (int offset = own_offset; offset < part.count; offset += own_part.count) {
      RETURN_IF_ERROR(channel.send(part.first_index + offset, MessageStream::kCollective,
                                   std::as_bytes(values)));
    }
  }
  std::vector<int64_t> received(values.size());
  for (const MemberRange part : parts) {
    RETURN_IF_ERROR(channel.receive(part.first_index + own_offset % part.count,
                                    MessageStream::kCollective,
                                    std::as_writable_bytes(std::span(received))));
    for (size_t index = 0; index < values.size(); ++index) {
      values[index] = combine_values(reduction, values[index], received[index]);
    }
  }
  return {};
}

}  // namespace

Result<void> reduce_integers(GangChannel& channel, int member_index, int member_count,
                             PararealReduction reduction, std::span<int64_t> values) {
  return reduce_range(channel, member_index, {0, member_count}, reduction, values);
}

}  // namespace parareal
