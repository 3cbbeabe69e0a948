#include "protocol/record/thinning_decision.h"

#include <algorithm>

#include "protocol/record/register_changes.h"
#include "protocol/slices/slice_replicator.h"
#include "protocol/slices/thinning.h"

namespace parareal {
namespace {

// The latest output, and its start state, from which one solve recomputes it.
constexpr int kLatestKeptSliceCount = 2;

}  // namespace

int get_max_thinned_slice_count(const pb::Register& value, int saved_count, int delivered_count) {
  const pb::Job& job = value.definition().job();
  if (!requests_thinning(job) || value.summary().is_deleted()) return 0;
  if (value.summary().state() == pb::RUN_STATE_COMPLETE &&
      saved_count == job.problem().slice_count() && is_delivery_satisfied(value)) {
    return saved_count;
  }
  if (!is_thinned_early(job)) return 0;
  const int count = std::max(saved_count - kLatestKeptSliceCount, 0);
  return job.deliver_to().empty() ? count : std::min(count, delivered_count);
}

std::optional<int> choose_thinned_slice_count(const Membership& membership,
                                              const pb::Register& value,
                                              std::span<const pb::SavedSlice> saved_slices,
                                              int delivered_count) {
  const pb::RunSummary& summary = value.summary();
  if (summary.state() != pb::RUN_STATE_RUNNING && summary.state() != pb::RUN_STATE_COMPLETE)
    return std::nullopt;
  const int count =
      get_max_thinned_slice_count(value, static_cast<int>(saved_slices.size()), delivered_count);
  if (count <= summary.thinned_slice_count()) return std::nullopt;
  // The repair of a kept blob may need a start state that would be released.
  for (const pb::SavedSlice& slice : saved_slices) {
    if (!is_degraded(membership, slice)) continue;
    pb::SavedSlice thinned_slice = slice;
    mark_released_states(value.definition().job(), count, thinned_slice);
    if (is_degraded(membership, thinned_slice)) return std::nullopt;
  }
  return count;
}

}  // namespace parareal
