#include "protocol/blobs/free_space_publisher.h"

#include <algorithm>

#include "common/limits.h"
#include "protocol/placement/state_space.h"

namespace parareal {
namespace {

// Below this, a node is full for all runs. It takes work again at twice as much.
constexpr int64_t kMinFreeBytes = 64 << 10;
// The minimum interval between updates for free space that has less than doubled.
constexpr Intervals kGrowthPeriod{10};
// The same, for growth that can only matter to a run that this node does not know.
constexpr Intervals kSlowGrowthPeriod{60};

}  // namespace

void FreeSpacePublisher::update_entry(const std::set<int64_t>& state_sizes_bytes) {
  Membership& membership = context_.membership;
  const int64_t free_bytes = context_.runtime.get_environment().get_free_disk_bytes();
  const bool was_full = membership.get_self().process().is_disk_full();
  membership.set_disk_full(free_bytes < (was_full ? 2 : 1) * kMinFreeBytes);
  if (!is_entry_outdated(free_bytes, state_sizes_bytes)) return;
  published_at_ = context_.runtime.get_time();
  membership.update_own_process([](pb::Member::Process&) {});
}

bool FreeSpacePublisher::is_entry_outdated(int64_t free_bytes,
                                           const std::set<int64_t>& state_sizes_bytes) const {
  const Runtime& runtime = context_.runtime;
  const int64_t published_bytes =
      context_.membership.get_self().process().initial_free_disk_bytes();
  if (free_bytes <= published_bytes) {
    return std::ranges::any_of(state_sizes_bytes, [&](int64_t size_bytes) {
      return published_bytes >= kRequiredStateCount * size_bytes &&
             free_bytes < kSolveStateCount * size_bytes;
    });
  }
  if (published_bytes >= kRequiredStateCount * kMaxStateArraySizeBytes) return false;
  const auto has_regained_space = [&](int64_t size_bytes) {
    const int64_t required_bytes = kRequiredStateCount * size_bytes;
    return published_bytes < required_bytes && free_bytes >= required_bytes;
  };
  // Records avoid a node whose roster entry shows too little space for their inputs.
  if (published_bytes >= kMaxBlobSizeBytes &&
      std::ranges::none_of(state_sizes_bytes, has_regained_space)) {
    return runtime.has_elapsed(published_at_, kSlowGrowthPeriod);
  }
  return free_bytes > 2 * published_bytes || runtime.has_elapsed(published_at_, kGrowthPeriod);
}

}  // namespace parareal
