#include "protocol/record/record_repair.h"

#include <algorithm>
#include <array>
#include <utility>

#include "protocol/placement/placement.h"
#include "protocol/slices/thinning.h"

namespace parareal {
namespace {

constexpr size_t kMaxConcurrentCopyCount = 16;
constexpr size_t kMaxConcurrentRecomputationCount = 8;  // Of solves, and of replays.
// A copy is postponed after this many failed requests, and then whenever their number has doubled.
constexpr size_t kMaxFirstFailureCount = 10;
// After this many refusals, a recomputation is still retried, but no longer asks for a slot.
constexpr int kMaxRefusalCount = 5;
constexpr Intervals kMaxRecomputationRetryDelay{600};
// A revision is a counter in its high bits. Its low bits are random, so that two holders who revise
// one slice at the same time are very unlikely to give different contents the same revision.
constexpr int kRevisionRandomBitCount = 12;

bool are_equal_copies(const Copies& first, const Copies& second) {
  return std::ranges::is_permutation(first, second, [](const auto& left, const auto& right) {
    return is_same_disk(left, right) && left.boot_id() == right.boot_id();
  });
}

// A start state that is its predecessor's output is requested like that output, so that both
// repairs share one fine solve. A replay of its slice would solve the predecessor a second time.
pb::CopyRequest make_repair_fields(std::span<const pb::SavedSlice> slices, int slice_index,
                                   BlobRole role) {
  if (role == BlobRole::kStartState && slice_index > 0 &&
      slices[slice_index - 1].certificate().output().digest() ==
          get_blob(slices[slice_index], role).digest()) {
    return make_copy_request(slices, slice_index - 1, BlobRole::kOutput);
  }
  return make_regeneration_fields(slices, slice_index, role);
}

}  // namespace

void RecordRepair::advance(const std::function<bool()>& reserve_recomputation) {
  // Another definition has other slices.
  if (std::exchange(definition_hash_, state_.get_definition_hash()) !=
      state_.get_definition_hash()) {
    repairs_.clear();
    postponed_repairs_.clear();
    checks_.clear();
  }
  for (auto repair = repairs_.begin(); repair != repairs_.end();) {
    repair =
        advance_repair(repair->first, repair->second) ? repairs_.erase(repair) : std::next(repair);
  }
  check_slices();
  const bool needs_recomputation = std::ranges::any_of(checks_, [](const SliceCheck& check) {
    return std::ranges::any_of(check.needed_repairs,
                               [](const auto& entry) { return entry.second > RepairKind::kCopy; });
  });
  if (needs_recomputation) check_solvers();
  may_recompute_ = needs_recomputation && (may_recompute_ || reserve_recomputation());
  has_deferred_recomputations_ = needs_recomputation && !may_recompute_;
  start_repairs();
}

bool RecordRepair::has_active_copies() const {
  return std::ranges::any_of(
      repairs_, [](const auto& entry) { return entry.second.kind == RepairKind::kCopy; });
}

bool RecordRepair::has_advancing_copy() const {
  return std::ranges::any_of(repairs_, [](const auto& entry) {
    return entry.second.kind == RepairKind::kCopy && entry.second.replicator->has_advancing_copy();
  });
}

bool RecordRepair::awaits_recomputation() const {
  const auto needs_slot = [](const auto& entry) {
    return entry.second.kind > RepairKind::kCopy && entry.second.refusal_count < kMaxRefusalCount;
  };
  return std::ranges::any_of(repairs_, needs_slot) ||
         std::ranges::any_of(postponed_repairs_, needs_slot);
}

// The first solver ends the backoff, since a compute node without work soon exits.
void RecordRepair::check_solvers() {
  const Membership& membership = context_.membership;
  const bool has_solver =
      std::ranges::any_of(membership.get_nodes(), [&](const pb::Member* member) {
        return can_solve(membership, member->name(), state_.get_job().problem());
      });
  if (std::exchange(has_solver_, has_solver) || !has_solver) return;
  for (auto* repairs : {&repairs_, &postponed_repairs_}) {
    for (auto& [key, repair] : *repairs)
      repair.started_at = repair.retry_time = context_.runtime.get_time();
  }
}

bool RecordRepair::advance_repair(const BlobKey& key, Repair& repair) {
  const auto [slice_index, role] = key;
  const pb::SavedSlice& stored_slice = state_.get_slices()[slice_index];
  // Each reply advances all repairs of the run, but matters to only one.
  if (repair.kind == RepairKind::kCopy && repair.replicator->awaits_reply() &&
      checked_view_version_ == context_.membership.get_view_version() &&
      !context_.runtime.has_elapsed(repair.advanced_at, kTickPeriod)) {
    return false;
  }
  repair.advanced_at = context_.runtime.get_time();
  // The blob's checkpoint may have expired, or its run may have been thinned.
  if (std::ranges::count(list_blob_roles(stored_slice), role) == 0) return true;
  // Another holder's change restarts the repair.
  if (!are_equal_copies(get_copies(stored_slice, role), repair.initial_copies)) return true;
  SliceReplicator& replicator = *repair.replicator;
  const bool is_copy = repair.kind == RepairKind::kCopy;
  if (is_solve_output(role)) replicator.set_start_state_copies(stored_slice.start_state_copies());
  replicator.set_regeneration_fields(make_repair_fields(state_.get_slices(), slice_index, role));
  const bool is_complete = replicator.advance_repair(role);
  const bool has_ended = is_complete || classify_repair(context_.membership, replicator.get_slice(),
                                                        role) != repair.kind;
  const bool has_failed = is_copy ? replicator.get_failure_count(role) >=
                                        std::max(kMaxFirstFailureCount, 2 * repair.failure_count)
                                  : replicator.has_refusal(role);
  if (!has_ended && !has_failed) return false;

  const Copies& copies = get_copies(replicator.get_slice(), role);
  if (!are_equal_copies(copies, repair.initial_copies)) {
    pb::SavedSlice slice = stored_slice;
    get_mutable_copies(slice, role) = copies;
    commit(std::move(slice));
    context_.statistics.repaired_copy_total += is_complete;
  }
  if (has_ended) {
    // A node needs replacement a moment before the view's version changes.
    if (slice_index < checks_.size()) checks_[slice_index] = {};
    return true;
  }
  const Runtime& runtime = context_.runtime;
  repair.failure_count = replicator.get_failure_count(role);
  repair.replicator.reset();
  repair.retry_time = runtime.get_time();
  if (!is_copy) {
    repair.refusal_count += has_solver_;
    repair.retry_time +=
        std::clamp((runtime.get_time() - repair.started_at) / 4, runtime.get_duration(kRetryPeriod),
                   runtime.get_duration(kMaxRecomputationRetryDelay));
  }
  postponed_repairs_.emplace(key, std::move(repair));
  return true;
}

void RecordRepair::commit(pb::SavedSlice slice) {
  const uint32_t counter = (slice.revision() >> kRevisionRandomBitCount) + 1;
  slice.set_revision(counter << kRevisionRandomBitCount |
                     context_.runtime.pick_index(1 << kRevisionRandomBitCount));
  state_.merge_slice(slice);
}

void RecordRepair::check_slices() {
  const std::vector<pb::SavedSlice>& slices = state_.get_slices();
  const uint64_t view_version = context_.membership.get_view_version();
  if (std::exchange(checked_view_version_, view_version) != view_version) checks_.clear();
  const int thinned_count = state_.get_summary().thinned_slice_count();
  if (std::exchange(checked_thinned_count_, thinned_count) != thinned_count) checks_.clear();
  checks_.resize(slices.size());
  for (size_t index = 0; index < slices.size(); ++index) {
    const pb::SavedSlice& slice = slices[index];
    SliceCheck& check = checks_[index];
    const int blob_count = slice.checkpoint().blobs_size();
    if (check.revision == slice.revision() && check.checkpoint_blob_count == blob_count) continue;
    check = {slice.revision(), blob_count};
    for (const BlobRole role : list_blob_roles(slice)) {
      const RepairKind kind = classify_repair(context_.membership, slice, role);
      if (kind != RepairKind::kNone) check.needed_repairs.emplace_back(role, kind);
    }
  }
  std::erase_if(postponed_repairs_, [&](const auto& entry) {
    return get_needed_kind(entry.first) != entry.second.kind;
  });
}

RepairKind RecordRepair::get_needed_kind(const BlobKey& key) const {
  for (const auto& [role, kind] : checks_[key.first].needed_repairs) {
    if (role == key.second) return kind;
  }
  return RepairKind::kNone;
}

void RecordRepair::start_repairs() {
  const size_t recomputation_count = may_recompute_ ? kMaxConcurrentRecomputationCount : 0;
  std::array<size_t, 4> free_counts_by_kind{0, kMaxConcurrentCopyCount, recomputation_count,
                                            recomputation_count};
  const auto reserve_capacity = [&](RepairKind kind) {
    size_t& free_count = free_counts_by_kind[static_cast<size_t>(kind)];
    if (free_count == 0) return false;
    --free_count;
    return true;
  };
  for (const auto& [key, repair] : repairs_) reserve_capacity(repair.kind);
  for (size_t index = 0; index < checks_.size(); ++index) {
    for (const auto& [role, kind] : checks_[index].needed_repairs) {
      const BlobKey key(index, role);
      if (free_counts_by_kind[static_cast<size_t>(kind)] == 0 || repairs_.contains(key) ||
          postponed_repairs_.contains(key))
        continue;
      reserve_capacity(kind);
      start_repair(key, {kind, context_.runtime.get_time()});
    }
  }

  std::vector<std::pair<Instant, BlobKey>> due_repairs;
  for (const auto& [key, repair] : postponed_repairs_) {
    if (repair.retry_time <= context_.runtime.get_time())
      due_repairs.emplace_back(repair.retry_time, key);
  }
  std::ranges::sort(due_repairs);
  for (const auto& [retry_time, key] : due_repairs) {
    if (reserve_capacity(get_needed_kind(key)))
      start_repair(key, std::move(postponed_repairs_.extract(key).mapped()));
  }
}

void RecordRepair::start_repair(const BlobKey& key, Repair repair) {
  const pb::SavedSlice& slice = state_.get_slices()[key.first];
  repair.initial_copies = get_copies(slice, key.second);
  repair.replicator =
      std::make_unique<SliceReplicator>(context_, state_.get_run_id(), slice, advance_call_);
  repair.replicator->set_failure_count(key.second, repair.failure_count);
  repairs_.emplace(key, std::move(repair));
  advance_call_.request();
}

}  // namespace parareal
