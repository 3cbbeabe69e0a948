#include "protocol/slices/slice_replicator.h"

#include <algorithm>
#include <bit>

#include "common/large_blob.h"
#include "protocol/placement/placement.h"
#include "protocol/slices/thinning.h"

namespace parareal {
namespace {

// Copies on dead nodes stay listed, in case they return, up to this many in all.
constexpr int kMaxListedCopyCount = 4;

// A node that has restarted may have an older disk, so it must confirm its copy again.
bool is_trusted(const Membership& membership, const pb::NodeReference& copy) {
  return !membership.needs_replacement(copy) &&
         (!membership.is_alive(copy) || membership.get_boot_id(copy.name()) == copy.boot_id());
}

std::set<std::string> get_trusted_domains(const Membership& membership, const Copies& copies) {
  std::set<std::string> domains;
  for (const pb::NodeReference& copy : copies) {
    if (is_trusted(membership, copy)) domains.insert(membership.get_failure_domain(copy.name()));
  }
  return domains;
}

bool has_live_copy(const Membership& membership, const Copies& copies) {
  return std::ranges::any_of(copies, [&](const auto& copy) { return membership.is_alive(copy); });
}

// A node with bad links is the last resort once other nodes have lacked the space.
bool may_copy_to(const Membership& membership, const std::string& name,
                 const std::vector<std::string>& full_names) {
  return full_names.empty() ? membership.is_eligible(name)
                            : membership.is_eligible_despite_links(name);
}

// Retired, or on a node that is being drained.
bool is_obsolete(const Membership& membership, const pb::NodeReference& copy) {
  const pb::Member* member = membership.find(copy.name());
  return membership.is_retired(copy) || (member && member->mode() != pb::NODE_MODE_ACTIVE);
}

template <typename Predicate>
void erase_copies(Copies& copies, Predicate predicate) {
  copies.erase(std::remove_if(copies.begin(), copies.end(), predicate), copies.end());
}

bool needs_copies(const Membership& membership, const Copies& copies) {
  return get_trusted_domains(membership, copies).size() < kRequiredCopyCount;
}

// Only then may a copy be unlisted that its node has not denied.
bool has_live_replacements(const Membership& membership, Copies copies) {
  erase_copies(copies, [&](const auto& copy) { return !membership.is_alive(copy); });
  return !needs_copies(membership, copies);
}

// The status reports these copies while a trusted one is down, but their nodes may have released
// them since they restarted.
std::vector<std::string> list_doubtful_names(const Membership& membership, const Copies& copies) {
  std::vector<std::string> names;
  for (const pb::NodeReference& copy : copies) {
    if (membership.is_alive(copy) && !is_confirmed_copy(membership, copy) &&
        !is_obsolete(membership, copy) && !has_live_replacements(membership, copies)) {
      names.push_back(copy.name());
    }
  }
  return names;
}

}  // namespace

RepairKind classify_repair(const Membership& membership, const pb::SavedSlice& slice,
                           BlobRole role) {
  const Copies& copies = get_copies(slice, role);
  if (!needs_copies(membership, copies)) {
    const bool can_unlist = std::ranges::any_of(copies, [&](const auto& copy) {
      return membership.is_retired(copy) ||
             (is_obsolete(membership, copy) && has_live_replacements(membership, copies));
    });
    return can_unlist || !list_doubtful_names(membership, copies).empty() ? RepairKind::kCopy
                                                                          : RepairKind::kNone;
  }
  if (has_live_copy(membership, copies)) return RepairKind::kCopy;
  return is_solve_output(role) && has_live_copy(membership, slice.start_state_copies())
             ? RepairKind::kSolve
             : RepairKind::kReplay;
}

bool is_confirmed_copy(const Membership& membership, const pb::NodeReference& copy) {
  return membership.is_alive(copy) && membership.get_boot_id(copy.name()) == copy.boot_id();
}

std::string get_copy_key(const std::string& run_id, int slice_index, BlobRole role) {
  return fmt::format("{}/{}/{}", run_id, slice_index, role != BlobRole::kStartState);
}

bool has_confirmed_copies(const Membership& membership, const Copies& copies) {
  std::set<std::string_view> domains;
  for (const pb::NodeReference& copy : copies) {
    if (is_confirmed_copy(membership, copy))
      domains.insert(membership.get_failure_domain(copy.name()));
  }
  return domains.size() >= kRequiredCopyCount;
}

bool is_degraded(const Membership& membership, const pb::SavedSlice& slice) {
  return std::ranges::any_of(list_blob_roles(slice), [&](BlobRole role) {
    return !has_confirmed_copies(membership, get_copies(slice, role));
  });
}

std::vector<std::string> rank_copy_nodes(const Membership& membership, const std::string& run_id,
                                         int slice_index, BlobRole role) {
  return rank_storage_nodes(membership, get_copy_key(run_id, slice_index, role), {});
}

std::vector<std::string> list_link_copy_nodes(const Membership& membership, Run& run,
                                              int slice_index) {
  std::vector<std::string> names;
  for (const int index : {slice_index, slice_index + 1}) {
    const pb::Member* owner = membership.find(run.get_owner_name(index));
    if (!owner || is_compute_node(*owner)) continue;
    names.insert(owner == &membership.get_self() ? names.begin() : names.end(), owner->name());
  }
  if (names.size() == kRequiredCopyCount) return names;
  for (std::string& name :
       rank_copy_nodes(membership, run.get_id(), slice_index, BlobRole::kOutput)) {
    if (std::ranges::count(names, name) == 0) names.push_back(std::move(name));
  }
  return names;
}

pb::CopyRequest make_verification_request(const pb::SavedSlice& slice, BlobRole role) {
  pb::CopyRequest request;
  request.set_digest(get_blob(slice, role).digest());
  if (is_checkpoint_blob(role))
    request.set_expiry_saved_count(slice.checkpoint().expiry_saved_count());
  return request;
}

pb::CopyRequest make_copy_request(const pb::SavedSlice& slice, BlobRole role) {
  const pb::Certificate& certificate = slice.certificate();
  pb::CopyRequest request = make_verification_request(slice, role);
  request.set_slice_index(certificate.slice_index());
  request.set_size_bytes(get_blob(slice, role).size_bytes());
  for (const auto& copy : get_copies(slice, role)) {
    request.add_source_names(copy.name());
  }
  request.set_may_replay(true);
  if (is_solve_output(role)) {
    *request.mutable_start_state() = certificate.start_state();
    for (const auto& copy : slice.start_state_copies()) {
      request.add_start_state_source_names(copy.name());
    }
  }
  return request;
}

pb::CopyRequest make_copy_request(std::span<const pb::SavedSlice> slices, int slice_index,
                                  BlobRole role) {
  pb::CopyRequest request = make_copy_request(slices[slice_index], role);
  apply_regeneration_fields(make_regeneration_fields(slices, slice_index, role), request);
  return request;
}

SliceReplicator::SliceReplicator(NodeContext& context, std::string run_id, pb::SavedSlice slice,
                                 DeferredCall& change_call)
    : context_(context),
      run_id_(std::move(run_id)),
      slice_(std::move(slice)),
      change_call_(change_call) {}

bool SliceReplicator::advance(const Preferences& preferences) {
  bool is_complete = true;
  for (const BlobRole role : list_blob_roles(slice_)) {
    is_complete &= replicate(
        role, /*is_first_save=*/true,
        role == BlobRole::kStartState ? preferences.start_state_names : preferences.output_names);
  }
  return is_complete;
}

bool SliceReplicator::replicate(BlobRole role, bool is_first_save,
                                const std::vector<std::string>& preferred_names) {
  const Membership& membership = context_.membership;
  Copies& copies = get_mutable_copies(slice_, role);
  erase_copies(copies, [&](const auto& copy) { return membership.is_retired(copy); });
  if (!needs_copies(membership, copies)) {
    if (!has_live_replacements(membership, copies)) {
      const std::vector<std::string> names = list_doubtful_names(membership, copies);
      if (is_first_save || names.empty()) return true;
      if (context_.runtime.has_elapsed(progress_[role].refused_at, kRetryPeriod)) {
        for (const std::string& name : names) {
          request_copy(role, name, make_verification_request(slice_, role));
        }
      }
      return false;
    }
    int surplus_count = copies.size() - kMaxListedCopyCount;
    erase_copies(copies, [&](const auto& copy) {
      return is_obsolete(membership, copy) ||
             (!is_trusted(membership, copy) && surplus_count-- > 0);
    });
    return true;
  }

  Progress& progress = progress_[role];
  if (!context_.runtime.has_elapsed(progress.refused_at, kRetryPeriod)) return false;
  std::set<std::string> domains = get_trusted_domains(membership, copies);
  std::vector<std::string> names = list_candidates(role, preferred_names);
  std::erase_if(names, [&](const auto& name) {
    return domains.contains(membership.get_failure_domain(name)) ||
           std::ranges::count(progress.full_names, name) > 0;
  });
  if (names.empty()) {
    if (is_first_save && progress.full_names.empty()) return false;
    if (!progress.full_names.empty()) progress.full_names.erase(progress.full_names.begin());
    ++progress.failure_count;
    progress.refused_at = context_.runtime.get_time();
    return false;
  }
  pb::CopyRequest request = make_copy_request(slice_, role);
  apply_regeneration_fields(regeneration_fields_, request);
  if (is_first_save) {
    // The slice itself regenerates what it has lost.
    request.clear_start_state();
    request.set_may_replay(false);
    request.mutable_source_names()->Add(source_names_.begin(), source_names_.end());
    request.add_source_names(context_.runtime.get_name());
    request.set_accepts_progress(is_compute_node(membership.get_self()));
  }
  const bool has_source = is_first_save || has_live_copy(membership, copies);
  // On a slow link, even a small blob outlasts a call.
  if (is_large_blob(request.size_bytes()) ||
      (!is_first_save && has_source && progress.failure_count > 0)) {
    request.set_accepts_progress(true);
  }
  // Each candidate gets twice as many attempts as the one before, so that a slow transfer
  // finishes somewhere, and a broken node is passed over.
  const size_t skipped_count = std::bit_width(progress.failure_count / (has_source ? 3 : 10));
  std::ranges::rotate(names, names.begin() + skipped_count % names.size());
  for (const std::string& name : names) {
    if (!domains.insert(membership.get_failure_domain(name)).second) continue;
    // A full node can confirm its copy, but would never finish fetching a missing one.
    const bool may_fetch = is_first_save || may_copy_to(membership, name, progress.full_names);
    request_copy(role, name, may_fetch ? request : make_verification_request(slice_, role));
    // Without a source, one node recomputes the blob and the next copies it.
    if (domains.size() >= kRequiredCopyCount || !has_source) break;
  }
  if (std::exchange(progress.verified_skipped_count, skipped_count) != skipped_count) {
    verify_untrusted_copies(role);
    // The other candidates may all be broken, and these may have space by now.
    progress.full_names.clear();
  }
  return false;
}

std::vector<std::string> SliceReplicator::list_candidates(
    BlobRole role, const std::vector<std::string>& preferred_names) {
  const Membership& membership = context_.membership;
  std::vector<std::string> names;
  for (const pb::NodeReference& copy : get_copies(slice_, role)) {
    if (membership.is_alive(copy) && !is_obsolete(membership, copy)) names.push_back(copy.name());
  }
  std::ranges::copy_if(preferred_names, std::back_inserter(names),
                       [&](const auto& name) { return membership.is_eligible(name); });
  // Ranking a large roster is costly, and a first attempt rarely needs another node.
  std::set<std::string_view> domains;
  for (const std::string& name : names) domains.insert(membership.get_failure_domain(name));
  const bool is_first_attempt =
      progress_[role].failure_count == 0 && progress_[role].full_names.empty();
  if (domains.size() >= kRequiredCopyCount && is_first_attempt) return names;

  // With output and start state in three failure domains, a double loss costs one fine solve.
  std::vector<std::string> others =
      rank_copy_nodes(membership, run_id_, slice_.certificate().slice_index(), role);
  std::erase_if(others, [&](const auto& name) { return std::ranges::count(names, name) > 0; });
  const std::set<std::string> used_domains = get_trusted_domains(
      membership, get_copies(slice_, role == BlobRole::kStartState ? BlobRole::kOutput
                                                                   : BlobRole::kStartState));
  std::ranges::stable_partition(others, [&](const auto& name) {
    return !used_domains.contains(membership.get_failure_domain(name));
  });
  names.insert(names.end(), others.begin(), others.end());
  for (const pb::Member* member : membership.get_roster()) {
    if (may_copy_to(membership, member->name(), progress_[role].full_names) &&
        std::ranges::count(names, member->name()) == 0) {
      names.push_back(member->name());
    }
  }
  return names;
}

// A draining node, or one in a domain that has a copy, is no candidate. Its copy would stay listed
// as a source even if it is missing.
void SliceReplicator::verify_untrusted_copies(BlobRole role) {
  for (const pb::NodeReference& copy : get_copies(slice_, role)) {
    if (context_.membership.is_alive(copy) && !is_trusted(context_.membership, copy)) {
      request_copy(role, copy.name(), make_verification_request(slice_, role));
    }
  }
}

void SliceReplicator::request_copy(BlobRole role, const std::string& name,
                                   const pb::CopyRequest& request) {
  Progress& progress = progress_[role];
  awaits_reply_ = true;
  if (!progress.called_names.insert(name).second) return;
  pb::Envelope message = make_envelope(run_id_);
  *message.mutable_copy_request() = request;
  if (saved_count_ > 0) message.mutable_progress()->set_saved_count(saved_count_);
  const bool is_slow = is_large_blob(request.size_bytes()) || request.may_replay();
  const auto handle_reply = [this, role, name, is_slow, &progress](const pb::Envelope* reply) {
    progress.called_names.erase(name);
    awaits_reply_ = false;
    change_call_.request();
    if (reply && reply->copy_result().is_in_progress()) {
      if (is_slow) advanced_at_ = context_.runtime.get_time();
      return;
    }
    const bool is_stored = reply && reply->copy_result().is_stored();
    const bool lacks_space = reply && reply->copy_result().lacks_space();
    progress.failure_count += !is_stored && !lacks_space;
    if (!reply) return;
    progress.has_refusal |= !is_stored && !lacks_space;
    if (lacks_space) progress.full_names.push_back(name);
    Copies& copies = get_mutable_copies(slice_, role);
    const int listed_count = copies.size();
    erase_copies(copies, [&](const auto& copy) { return copy.name() == reply->sender().name(); });
    if (is_stored) *copies.Add() = reply->sender();
    if (lacks_space || copies.size() < listed_count) return;
    // The reply may be ahead of the roster, in which case the copy is not trusted yet.
    if (!is_stored || !is_trusted(context_.membership, reply->sender())) {
      progress.refused_at = context_.runtime.get_time();
    }
  };
  context_.messenger.call(name, std::move(message), guard_.wrap(handle_reply));
}

}  // namespace parareal
