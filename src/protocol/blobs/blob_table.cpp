#include "protocol/blobs/blob_table.h"

#include <algorithm>
#include <climits>
#include <ranges>

#include "common/check.h"

namespace parareal {
namespace {

constexpr Intervals kRecoveredBlobTimeout{30};

std::set<std::string> copy_run_ids(const auto& pointers) {
  std::set<std::string> run_ids;
  for (const std::string* run_id : pointers) run_ids.insert(*run_id);
  return run_ids;
}

}  // namespace

BlobTable::BlobTable(NodeContext& context, const StoredState& stored_state) : context_(context) {
  blobs_.reserve(stored_state.blob_digests.size());
  for (const Digest& digest : stored_state.blob_digests) {
    blobs_.try_emplace(CompactDigest(digest));
    touch(digest);
  }
  visit_stored_pins(stored_state, [this](const pb::StoredPin& pin) {
    if (contains(pin.digest()) && !context_.catalog.is_deleted(pin.run_id())) {
      add_pin(pin.run_id(), pin.digest()).expiry_saved_count = pin.expiry_saved_count();
    } else {
      // The run's holders check every copy of a node that has restarted.
      context_.metadata.erase(get_pin_key(pin.run_id(), pin.digest()));
    }
  });
  for (const auto& [digest, entry] : blobs_) {
    if (entry.pinning_run_ids.empty()) unpinned_digests_.emplace(digest);
  }
  for (const std::string& run_id : list_pinning_run_ids()) {
    if (context.catalog.has_released_checkpoints(run_id)) release_expired_pins(run_id, INT_MAX);
    Pins& pins = pins_by_run_id_.at(run_id);
    pins.shrink_to_fit();
    for (const auto& [digest, pin] : pins) {
      if (pin.expiry_saved_count > 0) recovered_digests_.emplace(digest);
    }
  }
  recovered_digests_.insert(unpinned_digests_.begin(), unpinned_digests_.end());
  // A power loss may have torn any of them. Verifying all now finds those together, and not each
  // only after the one that is computed from it.
  for (const Digest& digest : recovered_digests_) make_durable(digest);
  context.catalog.add_listener([this](const pb::RunSummary& summary) {
    submission_pins_.erase(summary.run_id());
    unpublished_run_ids_.erase(summary.run_id());
    if (context_.catalog.has_released_checkpoints(summary.run_id()))
      release_expired_pins(summary.run_id(), INT_MAX);
    if (summary.is_deleted()) unpin_run(summary.run_id());
  });
  context.catalog.add_expiry_listener([this](const std::string& run_id) {
    submission_pins_.erase(run_id);
    unpin_run(run_id);
  });
}

const BlobTable::Entry* BlobTable::find_entry(const Digest& digest) const {
  const auto blob = blobs_.find(digest);
  return blob == blobs_.end() ? nullptr : &blob->second;
}

BlobTable::Entry* BlobTable::find_entry(const Digest& digest) {
  return const_cast<Entry*>(std::as_const(*this).find_entry(digest));
}

const BlobTable::Pins& BlobTable::get_pins(const std::string& run_id) const {
  static const Pins kNoPins;
  const auto pins = pins_by_run_id_.find(run_id);
  return pins == pins_by_run_id_.end() ? kNoPins : pins->second;
}

const BlobTable::Pin* BlobTable::find_pin(const std::string& run_id, const Digest& digest) const {
  const Pins& pins = get_pins(run_id);
  const auto pin = pins.find(digest);
  return pin == pins.end() ? nullptr : &pin->second;
}

BlobTable::Pin& BlobTable::add_pin(const std::string& run_id, const Digest& digest) {
  auto& [stored_run_id, pins] = *pins_by_run_id_.try_emplace(run_id).first;
  if (pins.empty() && !context_.catalog.find(run_id)) unpublished_run_ids_.insert(run_id);
  find_entry(digest)->pinning_run_ids.insert(&stored_run_id);
  unpinned_digests_.erase(digest);
  return pins[CompactDigest(digest)];
}

bool BlobTable::is_pinned(const std::string& run_id, const Digest& digest) const {
  return has_pin(run_id, digest) && get_expiry_saved_count(run_id, digest) == 0;
}

int BlobTable::get_expiry_saved_count(const std::string& run_id, const Digest& digest) const {
  const Pin* pin = find_pin(run_id, digest);
  return pin == nullptr ? 0 : pin->expiry_saved_count;
}

bool BlobTable::has_pin(const std::string& run_id, const Digest& digest) const {
  const Entry* entry = find_entry(digest);
  const auto pins = pins_by_run_id_.find(run_id);
  return entry != nullptr && pins != pins_by_run_id_.end() &&
         entry->pinning_run_ids.contains(&pins->first);
}

bool BlobTable::has_unpublished_pins() const {
  return std::ranges::any_of(unpublished_run_ids_,
                             [&](const std::string& run_id) { return !get_pins(run_id).empty(); });
}

void BlobTable::touch(const Digest& digest) {
  const auto blob = blobs_.find(digest);
  if (blob == blobs_.end()) return;
  Instant& expiry_time = blob->second.expiry_time;
  const Runtime& runtime = context_.runtime;
  expiry_time =
      std::max(expiry_time, runtime.get_time() + runtime.get_duration(kUnusedBlobLifetime));
}

void BlobTable::retain_upload(const Digest& digest, bool is_guaranteed) {
  if (!contains(digest) && !watchers_.contains(digest)) return;
  const auto [entry, is_new] = uploads_.try_emplace(digest);
  const Instant expiry_time = context_.runtime.get_time() + kUploadLifetime;
  entry->second = {.expiry_time = expiry_time,
                   .guaranteed_until = is_guaranteed ? expiry_time : entry->second.guaranteed_until,
                   .is_sole_retention = is_new,
                   .consuming_run_id = ""};
}

void BlobTable::consume_upload(const std::string& run_id, const Digest& digest) {
  const auto upload = uploads_.find(digest);
  if (upload == uploads_.end()) return;
  upload->second.consuming_run_id = run_id;
  if (upload->second.is_sole_retention) upload->second.guaranteed_until = kDistantPast;
}

void BlobTable::release_upload(const Digest& digest) {
  const auto entry = uploads_.find(digest);
  if (entry == uploads_.end()) return;
  Upload& upload = entry->second;
  upload.expiry_time = upload.guaranteed_until;
  if (upload.is_sole_retention || context_.runtime.get_time() >= upload.expiry_time)
    uploads_.erase(entry);
}

bool BlobTable::make_durable(const Digest& digest) {
  const auto blob = blobs_.find(digest);
  if (blob == blobs_.end()) return false;
  if (blob->second.durability == Durability::kVolatile) {
    blob->second.durability = Durability::kSyncing;
    blob->second.sync_id = ++last_sync_id_;
    context_.runtime.get_environment().sync_blob(
        digest, last_sync_id_,
        /*was_saved=*/!blob->second.pinning_run_ids.empty() || is_unreadable(digest));
  }
  return blob->second.durability == Durability::kDurable;
}

bool BlobTable::is_durable(const Digest& digest) const {
  const auto blob = blobs_.find(digest);
  return blob != blobs_.end() && blob->second.durability == Durability::kDurable;
}

void BlobTable::expire_verification(const Digest& digest) {
  const auto blob = blobs_.find(digest);
  if (blob != blobs_.end() && blob->second.durability == Durability::kDurable) {
    blob->second.durability = Durability::kVolatile;
  }
}

bool BlobTable::is_verified_since_drain(const Digest& digest, const pb::Member& draining_member) {
  if (drains_.emplace(draining_member.name(), draining_member.mode_version()).second) {
    drain_seen_at_ = context_.runtime.get_time();
  }
  const auto blob = blobs_.find(digest);
  return blob != blobs_.end() && blob->second.verified_at >= drain_seen_at_;
}

void BlobTable::pin(const std::string& run_id, const Digest& digest, uint64_t submission_id) {
  if (context_.catalog.is_deleted(run_id)) return;
  record_pin_requester(run_id, digest, submission_id);
  const bool was_pinned = is_pinned(run_id, digest);
  set_pin(run_id, digest, /*expiry_saved_count=*/0);
  if (was_pinned) return;
  find_entry(digest)->expiry_time = kDistantPast;
  // A plan uploads the inputs to several nodes.
  if (const auto upload = uploads_.find(digest); upload != uploads_.end())
    upload->second.consuming_run_id = run_id;
  if (recovered_digests_.erase(digest) > 0) recovery_progress_time_ = context_.runtime.get_time();
}

void BlobTable::pin_until_expiry(const std::string& run_id, const Digest& digest,
                                 int expiry_saved_count) {
  CHECK(expiry_saved_count > 0, "run_id={} has expiry_saved_count={}", run_id, expiry_saved_count);
  if (context_.catalog.has_released_checkpoints(run_id) || is_pinned(run_id, digest)) return;
  set_pin(run_id, digest, std::max(expiry_saved_count, get_expiry_saved_count(run_id, digest)));
}

void BlobTable::set_pin(const std::string& run_id, const Digest& digest, int expiry_saved_count) {
  CHECK(contains(digest), "run_id={} pins the absent blob sha256={}", run_id, format_hex(digest));
  context_.catalog.retain(run_id);
  const bool was_pinned = has_pin(run_id, digest);
  const Pin previous =
      std::exchange(add_pin(run_id, digest), {expiry_saved_count, revocation_count_});
  if (was_pinned && previous.expiry_saved_count == expiry_saved_count) return;
  for (const auto& listener : pin_listeners_) listener(run_id);
  pb::StoredPin pin;
  pin.set_run_id(run_id);
  pin.set_digest(digest);
  pin.set_expiry_saved_count(expiry_saved_count);
  context_.metadata.put(get_pin_key(run_id, digest), pin);
}

void BlobTable::release_expired_pins(const std::string& run_id, int saved_count) {
  std::vector<Digest> digests;
  for (const auto& [digest, pin] : get_pins(run_id)) {
    if (pin.expiry_saved_count > 0 && pin.expiry_saved_count <= saved_count)
      digests.emplace_back(digest);
  }
  for (const Digest& digest : digests) unpin(run_id, digest);
}

void BlobTable::record_pin_requester(const std::string& run_id, const Digest& digest,
                                     uint64_t submission_id) {
  if (context_.catalog.find(run_id)) return;
  auto& ids_by_digest = submission_pins_[run_id];
  // A recovered blob may be a copy whose pin was lost.
  const bool is_new_pin = !find_pin(run_id, digest) && !recovered_digests_.contains(digest);
  if (submission_id == 0) {
    ids_by_digest.erase(digest);
  } else if (is_new_pin || ids_by_digest.contains(digest)) {
    ids_by_digest[digest].insert(submission_id);
  }
}

void BlobTable::release_submission_pins(const std::string& run_id, uint64_t submission_id) {
  const auto pins = submission_pins_.find(run_id);
  if (pins == submission_pins_.end() || context_.catalog.find(run_id)) return;
  for (auto& [digest, submission_ids] : pins->second) {
    submission_ids.erase(submission_id);
    if (!submission_ids.empty()) continue;
    // A retry of the submission then need not transfer the blob again.
    if (contains(digest)) {
      find_entry(digest)->expiry_time = context_.runtime.get_time() + kUploadLifetime;
    }
    unpin(run_id, digest);
  }
  std::erase_if(pins->second, [](const auto& entry) { return entry.second.empty(); });
  if (pins->second.empty()) submission_pins_.erase(pins);
  if (get_pins(run_id).empty()) unpin_run(run_id);
}

bool BlobTable::is_unconfirmed(const std::string& run_id, const Digest& digest) const {
  const Pin* pin = find_pin(run_id, digest);
  return pin != nullptr && pin->confirmed_revocation_count != revocation_count_;
}

bool BlobTable::has_unconfirmed_pins(const std::string& run_id) const {
  return std::ranges::any_of(get_pins(run_id), [&](const auto& entry) {
    return entry.second.confirmed_revocation_count != revocation_count_;
  });
}

std::vector<std::string> BlobTable::list_pinning_run_ids() const {
  const auto keys = std::views::keys(pins_by_run_id_);
  std::vector<std::string> run_ids(keys.begin(), keys.end());
  std::ranges::sort(run_ids);
  return run_ids;
}

std::set<Digest> BlobTable::list_pinned_digests(const std::string& run_id) const {
  std::set<Digest> digests;
  for (const auto& [digest, pin] : get_pins(run_id)) digests.emplace_hint(digests.end(), digest);
  return digests;
}

bool BlobTable::confirm_pin(const std::string& run_id, const Digest& digest) {
  if (is_unconfirmed(run_id, digest))
    pins_by_run_id_.at(run_id).find(digest)->second.confirmed_revocation_count = revocation_count_;
  return has_pin(run_id, digest) && !context_.membership.get_self().is_fenced();
}

void BlobTable::revoke_confirmations() {
  context_.membership.renew_boot_id();
  ++revocation_count_;
}

bool BlobTable::release_unconfirmed_pin(const std::string& run_id, const Digest& digest) {
  if (!is_pinned(run_id, digest) || !is_unconfirmed(run_id, digest)) return false;
  unpin(run_id, digest);
  return true;
}

void BlobTable::release_thinned_pin(const std::string& run_id, const Digest& digest) {
  if (find_pin(run_id, digest)) unpin(run_id, digest);
}

void BlobTable::watch(const Digest& digest, DeferredCall& call) {
  Watchers& watchers = watchers_[digest];
  watchers.renewed_at = context_.runtime.get_time();
  std::erase_if(watchers.callbacks, [&](const auto& entry) { return entry.first == &call; });
  watchers.callbacks.emplace_back(&call, call.make_requester());
}

void BlobTable::notify(const Digest& digest) {
  const auto watchers = watchers_.extract(digest);
  if (!watchers) return;
  for (const auto& [call, callback] : watchers.mapped().callbacks) callback();
}

void BlobTable::handle_added(const Digest& digest) {
  const auto [blob, is_new] = blobs_.try_emplace(CompactDigest(digest));
  if (is_new) unpinned_digests_.insert(digest);
  // The new file may have replaced a corrupt one, whose fsync does not cover it.
  Entry& entry = blob->second;
  const bool was_syncing = entry.durability == Durability::kSyncing;
  entry.durability = Durability::kVolatile;
  if (was_syncing || !entry.pinning_run_ids.empty() || is_unreadable(digest)) make_durable(digest);
  if (!is_cached(digest)) touch(digest);
  notify(digest);
}

void BlobTable::handle_synced(const Digest& digest, uint64_t sync_id) {
  const auto blob = blobs_.find(digest);
  if (blob == blobs_.end() || blob->second.durability != Durability::kSyncing ||
      blob->second.sync_id != sync_id) {
    return;
  }
  blob->second.durability = Durability::kDurable;
  blob->second.verified_at = context_.runtime.get_time();
  resume_pins(digest);
  notify(digest);
}

void BlobTable::handle_lost(const Digest& digest) {
  if (const auto pins = suspended_pins_.extract(digest)) {
    for (const std::string& run_id : pins.mapped()) unpin(run_id, digest);
  }
  const auto blob = blobs_.find(digest);
  if (blob == blobs_.end()) return;
  context_.runtime.write_log(LogLevel::kWarning, "lost blob sha256={}", format_hex(digest));
  for (const std::string& run_id : copy_run_ids(blob->second.pinning_run_ids)) {
    unpin(run_id, digest);
    has_lost_pin_ = true;
  }
  blobs_.erase(blob);
  unpinned_digests_.erase(digest);
  notify(digest);
}

void BlobTable::handle_unreadable(const Digest& digest) {
  const auto blob = blobs_.find(digest);
  if (blob == blobs_.end()) return;
  std::set<std::string> run_ids = copy_run_ids(blob->second.pinning_run_ids);
  blobs_.erase(blob);
  unpinned_digests_.erase(digest);
  has_lost_pin_ |= !run_ids.empty();
  if (run_ids.empty() && !is_unreadable(digest) && !recovered_digests_.contains(digest)) {
    context_.runtime.get_environment().remove_blob(digest);
  } else {
    suspended_pins_[digest].merge(run_ids);
  }
  notify(digest);
}

void BlobTable::resume_pins(const Digest& digest) {
  const auto pins = suspended_pins_.extract(digest);
  if (!pins) return;
  for (const std::string& run_id : pins.mapped()) {
    if (const int saved_count = get_expiry_saved_count(run_id, digest); saved_count > 0) {
      pin_until_expiry(run_id, digest, saved_count);
    } else {
      pin(run_id, digest);
    }
  }
  if (!pins.mapped().empty()) return;
  recovered_digests_.insert(digest);
  recovery_progress_time_ = context_.runtime.get_time();
}

void BlobTable::retain_recovered_blobs() {
  const Runtime& runtime = context_.runtime;
  if (!context_.is_ready || !context_.is_caught_up || context_.has_record_backlog) {
    recovery_progress_time_ = runtime.get_time();
  }
  if (runtime.has_elapsed(recovery_progress_time_, kRecoveredBlobTimeout)) {
    recovered_digests_.clear();
  }
  for (const Digest& digest : recovered_digests_) touch(digest);
}

void BlobTable::touch_uploads() {
  std::erase_if(uploads_, [&](const auto& entry) {
    const auto& [digest, upload] = entry;
    touch(digest);
    const bool is_run_deleted = context_.catalog.is_deleted(upload.consuming_run_id);
    return context_.runtime.get_time() >=
           (is_run_deleted ? upload.guaranteed_until : upload.expiry_time);
  });
}

bool BlobTable::remove_if_expired(const Digest& digest) {
  const auto blob = blobs_.find(digest);
  const Entry& entry = blob->second;
  // A slow sync may outlast the expiry time, and its watchers pin the blob only afterwards.
  if (context_.runtime.get_time() < entry.expiry_time || entry.durability == Durability::kSyncing ||
      is_cached(digest)) {
    return false;
  }
  CHECK(entry.pinning_run_ids.empty(), "pinned blob sha256={} has expired", format_hex(digest));
  context_.runtime.get_environment().remove_blob(digest);
  blobs_.erase(blob);
  return true;
}

void BlobTable::remove_from_cache(const Digest& digest) {
  cached_digests_.erase(digest);
  if (unpinned_digests_.contains(digest) && !uploads_.contains(digest) && remove_if_expired(digest))
    unpinned_digests_.erase(digest);
}

void BlobTable::remove_expired_blobs() {
  touch_uploads();
  retain_recovered_blobs();
  const Runtime& runtime = context_.runtime;
  std::erase_if(unpinned_digests_, std::bind_front(&BlobTable::remove_if_expired, this));
  std::erase_if(watchers_, [&](const auto& entry) {
    return runtime.has_elapsed(entry.second.renewed_at, kRequestLifetime);
  });
}

void BlobTable::unpin(const std::string& run_id, const Digest& digest) {
  context_.metadata.erase(get_pin_key(run_id, digest));
  auto& [stored_run_id, run_pins] = *pins_by_run_id_.try_emplace(run_id).first;
  if (const auto pin = run_pins.find(digest); pin != run_pins.end()) run_pins.erase(pin);
  if (const auto pins = suspended_pins_.find(digest);
      pins != suspended_pins_.end() && pins->second.erase(run_id) > 0 && pins->second.empty()) {
    suspended_pins_.erase(pins);
    if (!contains(digest)) context_.runtime.get_environment().remove_blob(digest);
  }
  if (!contains(digest)) return;
  auto& run_ids = find_entry(digest)->pinning_run_ids;
  run_ids.erase(&stored_run_id);
  if (!run_ids.empty()) return;
  unpinned_digests_.insert(digest);
  touch(digest);
}

void BlobTable::unpin_run(const std::string& run_id) {
  const Pins& pins = get_pins(run_id);
  while (!pins.empty()) unpin(run_id, Digest(pins.rbegin()->first));
  unpublished_run_ids_.erase(run_id);
  pins_by_run_id_.erase(run_id);
}

}  // namespace parareal
