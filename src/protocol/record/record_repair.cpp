#include "protocol/record/record_repair.h"

namespace parareal {
namespace {

constexpr size_t kMaxConcurrentRepairCount = 8;
// A revision is a counter in its high bits. Its low bits are random, so that two holders who revise
// one slice at the same time are very unlikely to give different contents the same revision.
constexpr int kRevisionRandomBitCount = 12;

}  // namespace

void RecordRepair::advance() {
  for (auto repair = repairs_.begin(); repair != repairs_.end();) {
    SliceReplicator& replicator = *repair->second;
    // Another holder's revision restarts the repair.
    const bool is_current =
        replicator.get_slice().revision() == state_.get_slices()[repair->first].revision();
    if (is_current && !replicator.advance()) {
      ++repair;
      continue;
    }
    if (is_current) {
      commit(replicator.get_slice());
      ++context_.statistics.repaired_copy_total;
    }
    repair = repairs_.erase(repair);
  }
  start_repairs();
}

void RecordRepair::commit(pb::SavedSlice slice) {
  const uint32_t counter = (slice.revision() >> kRevisionRandomBitCount) + 1;
  slice.set_revision(counter << kRevisionRandomBitCount |
                     context_.runtime.pick_index(1 << kRevisionRandomBitCount));
  state_.merge_slice(slice);
}

void RecordRepair::start_repairs() {
  const std::vector<pb::SavedSlice>& slices = state_.get_slices();
  const uint64_t view_version = context_.membership.get_view_version();
  if (std::exchange(checked_view_version_, view_version) != view_version)
    checked_revisions_.clear();
  checked_revisions_.resize(slices.size());
  for (size_t index = 0; index < slices.size() && repairs_.size() < kMaxConcurrentRepairCount;
       ++index) {
    if (checked_revisions_[index] == slices[index].revision() || repairs_.contains(index)) continue;
    if (needs_repair(context_.membership, slices[index])) {
      repairs_[index] = std::make_unique<SliceReplicator>(context_, state_.get_run_id(),
                                                          slices[index], advance_call_);
      advance_call_.request();
    } else {
      checked_revisions_[index] = slices[index].revision();
    }
  }
}

}  // namespace parareal
