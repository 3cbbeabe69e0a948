#include "protocol/runs/unreserved_space.h"

#include <algorithm>
#include <string>

#include "common/limits.h"
#include "scheme/selection/model_id.h"

namespace parareal {
namespace {

constexpr Intervals kRecountPeriod{1};
// The tolerated excesses of all runs add up to the unreserved space divided by this.
constexpr int64_t kExcessDivisor = 32;
// Two copies.
constexpr int64_t kMaxSavedStateBytes = 2 * kMaxStreamedBlobSizeBytes;

}  // namespace

bool UnreservedSpace::is_exceeded_by(int64_t size_bytes) {
  const std::optional<int64_t> free_bytes = count_free_bytes();
  // This total has all runs, and needs no pass over them.
  if (!free_bytes || size_bytes <= *free_bytes - context_.catalog.get_active_storage_bytes())
    return false;
  if (context_.runtime.restart_if_elapsed(counted_at_, kRecountPeriod))
    reserved_bytes_ = count_reserved_bytes();
  return reserved_bytes_ > 0 && size_bytes > *free_bytes - reserved_bytes_;
}

bool UnreservedSpace::may_delay_command_run() {
  const auto is_started_command_run = [](const auto& entry) {
    pb::Problem problem;
    return !entry.second.awaits_resume() &&
           problem.ParseFromString(entry.second.index_entry().requirements()) &&
           has_command_model(problem);
  };
  return is_exceeded_by(kMaxSavedStateBytes) &&
         std::ranges::any_of(context_.catalog.get_active_table().get_entries(),
                             is_started_command_run);
}

int64_t UnreservedSpace::compute_tolerated_excess_bytes() {
  const std::optional<int64_t> free_bytes = count_free_bytes();
  if (!free_bytes) return INT64_MAX;
  if (may_delay_command_run()) return 0;
  const Catalog& catalog = context_.catalog;
  const int64_t run_count = std::ssize(catalog.get_active_table().get_entries());
  return std::max<int64_t>(*free_bytes - catalog.get_active_storage_bytes(), 0) /
         (kExcessDivisor * std::max<int64_t>(run_count, 1));
}

// A node that is down counts with its last sample, since the runs were admitted with its space.
std::optional<int64_t> UnreservedSpace::count_free_bytes() const {
  int64_t size_bytes = 0;
  for (const pb::Member* member : context_.membership.get_roster()) {
    if (member->mode() != pb::NODE_MODE_ACTIVE) continue;
    const int64_t free_bytes = member->name() == context_.runtime.get_name()
                                   ? context_.runtime.get_environment().get_free_disk_bytes()
                                   : loads_.get_sample(*member).free_disk_bytes();
    if (free_bytes == 0 && !member->process().is_disk_full()) return std::nullopt;
    size_bytes += free_bytes;
  }
  return size_bytes;
}

int64_t UnreservedSpace::count_reserved_bytes() const {
  int64_t size_bytes = 0;
  for (const std::string& run_id : context_.catalog.get_active_run_ids()) {
    const pb::RunSummary& summary = *context_.catalog.find(run_id);
    pb::Problem problem;
    if (!problem.ParseFromString(summary.index_entry().requirements()) ||
        has_command_model(problem) ||
        std::ranges::all_of(summary.holders(), [&](const pb::NodeReference& holder) {
          return context_.membership.is_retired(holder);
        })) {
      continue;
    }
    size_bytes += summary.storage_bytes();
  }
  return size_bytes;
}

}  // namespace parareal
