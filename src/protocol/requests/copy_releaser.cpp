#include "protocol/requests/copy_releaser.h"

#include <algorithm>
#include <ranges>
#include <set>

#include "protocol/blobs/job_blobs.h"
#include "protocol/requests/request_router.h"
#include "protocol/slices/slice_replicator.h"

namespace parareal {
namespace {

// Before a pass. It doubles after each pass that leaves a run to retry.
constexpr Intervals kMinPassDelay{10};
constexpr Intervals kMaxPassDelay{600};
// Each revocation has the record holders verify all of this node's listed copies again.
constexpr Intervals kMinRevocationPeriod{60};
constexpr size_t kMaxConcurrentVerificationCount = 2;

bool is_replacement(const Membership& membership, const pb::NodeReference& copy) {
  return copy.name() != membership.get_self().name() && is_confirmed_copy(membership, copy) &&
         !membership.needs_replacement(copy);
}

template <typename Range>
bool has_enough_replacements(const Membership& membership, const Range& copies) {
  std::set<std::string> domains;
  for (const pb::NodeReference& copy : copies) {
    if (is_replacement(membership, copy))
      domains.insert(membership.get_failure_domain(copy.name()));
  }
  return domains.size() >= kRequiredCopyCount;
}

}  // namespace

void CopyReleaser::handle_tick() {
  const Runtime& runtime = context_.runtime;
  const Membership& membership = context_.membership;
  const uint64_t boot_id = membership.get_self_reference().boot_id();
  if (std::exchange(boot_id_, boot_id) != boot_id) {
    should_revoke_confirmations_ = false;
    enqueue_runs(/*was_drained=*/false);
  }
  const uint64_t mode_version = membership.get_self().mode_version();
  if (std::exchange(mode_version_, mode_version) != mode_version)
    enqueue_runs(/*was_drained=*/true);

  if (check_ || !context_.is_ready || membership.get_self().mode() != pb::NODE_MODE_ACTIVE) return;
  if (should_revoke_confirmations_ &&
      runtime.restart_if_elapsed(revoked_at_, kMinRevocationPeriod)) {
    blobs_.revoke_confirmations();
  } else if (runtime.get_time() >= next_check_time_) {
    check_next_run();
  }
}

void CopyReleaser::enqueue_runs(bool was_drained) {
  check_.reset();
  for (const std::string& run_id : blobs_.list_pinning_run_ids())
    pending_runs_[run_id] |= was_drained;
  last_run_id_.clear();
  pass_delay_ = kMinPassDelay;
  next_check_time_ = context_.runtime.get_time() + context_.runtime.get_duration(pass_delay_);
}

void CopyReleaser::check_next_run() {
  const Runtime& runtime = context_.runtime;
  for (auto entry = pending_runs_.upper_bound(last_run_id_); entry != pending_runs_.end();) {
    const auto& [run_id, was_drained] = *entry;
    if (context_.catalog.is_deleted(run_id) ||
        (!was_drained && !blobs_.has_unconfirmed_pins(run_id))) {
      entry = pending_runs_.erase(entry);
      continue;
    }
    if (!context_.catalog.has_ended(run_id)) {
      ++entry;
      continue;
    }
    last_run_id_ = run_id;
    next_check_time_ = runtime.get_time() + runtime.get_duration(kRetryPeriod);
    check_.emplace(run_id);
    pb::ClientRequest request;
    request.mutable_get_run()->set_include_job(true);
    request.mutable_get_run()->set_include_slices(true);
    const auto handle_response = [this](const pb::ClientResponse& response) {
      check_->should_retry = response.error_code() != 0;
      find_surplus_copies(response.run());
      advance_check();
    };
    return route_request(context_, last_run_id_, request, check_->guard.wrap(handle_response));
  }
  last_run_id_.clear();
  if (!std::exchange(has_pass_failed_, false)) pass_delay_ = kMinPassDelay;
  next_check_time_ = runtime.get_time() + runtime.get_duration(pass_delay_);
  pass_delay_.count = std::min(2 * pass_delay_.count, kMaxPassDelay.count);
}

void CopyReleaser::find_surplus_copies(const pb::RunStatus& run) {
  const Membership& membership = context_.membership;
  const std::string& run_id = check_->run_id;
  // One pin serves every role that its digest has in the run.
  std::set<Digest> required_digests;
  for (const JobBlob& input : list_job_blobs(run.job())) {
    required_digests.insert(input.blob.digest());
  }
  for (const pb::SavedSlice& slice : run.slices()) {
    for (const BlobRole role : list_blob_roles(slice.certificate())) {
      const Digest& digest = get_blob(slice.certificate(), role).digest();
      if (!blobs_.is_pinned(run_id, digest)) continue;
      const Copies& copies = get_copies(slice, role);
      const auto own_copy =
          std::ranges::find(copies, context_.runtime.get_name(), &pb::NodeReference::name);
      const bool is_listed = own_copy != copies.end();
      if (is_listed || !has_enough_replacements(membership, copies)) {
        required_digests.insert(digest);
        check_->should_retry |= !is_listed || own_copy->boot_id() != boot_id_;
        continue;
      }
      for (const pb::NodeReference& copy : copies) {
        if (is_replacement(membership, copy))
          check_->queued_replacements[digest][copy.name()] = copy;
      }
    }
  }
  std::erase_if(check_->queued_replacements, [&](const auto& entry) {
    if (required_digests.contains(entry.first)) return true;
    if (blobs_.is_unconfirmed(run_id, entry.first)) return false;
    // Without a drain such copies are few, and the repairs after a revocation could cause the next.
    should_revoke_confirmations_ |= pending_runs_.at(run_id);
    return true;
  });
}

void CopyReleaser::advance_check() {
  auto& queue = check_->queued_replacements;
  while (!queue.empty() && check_->verifications.size() < kMaxConcurrentVerificationCount) {
    const auto entry = queue.extract(queue.begin());
    const Digest& digest = entry.key();
    check_->verifications.emplace(
        digest, Verification{entry.mapped(), entry.mapped().size(), context_.runtime.get_time()});
    pb::Envelope message = make_envelope(check_->run_id);
    message.mutable_copy_request()->set_digest(digest);
    for (const auto& [name, copy] : entry.mapped()) {
      context_.messenger.call(name, message,
                              check_->guard.wrap(std::bind_front(&CopyReleaser::handle_verification,
                                                                 this, digest, copy)),
                              kRequestLifetime);
    }
  }
  if (!check_->verifications.empty()) return;
  has_pass_failed_ |= check_->should_retry;
  if (!check_->should_retry) pending_runs_.erase(check_->run_id);
  check_.reset();
}

void CopyReleaser::handle_verification(const Digest& digest, const pb::NodeReference& copy,
                                       const pb::Envelope* reply) {
  const Membership& membership = context_.membership;
  Verification& verification = check_->verifications.at(digest);
  verification.has_failed |=
      !reply || !reply->copy_result().is_stored() || reply->copy_result().is_sender_draining() ||
      !is_same_disk(reply->sender(), copy) || reply->sender().boot_id() != copy.boot_id();
  if (--verification.pending_count > 0) return;
  // After a pause, replies can be handled long after their timeout.
  const bool is_verified =
      !verification.has_failed && membership.get_self_reference().boot_id() == boot_id_ &&
      !context_.runtime.has_elapsed(verification.started_at, kRequestLifetime) &&
      has_enough_replacements(membership, std::views::values(verification.replacements));
  check_->should_retry |= !is_verified || !blobs_.release_unconfirmed_pin(check_->run_id, digest);
  check_->verifications.erase(digest);
  advance_check();
}

}  // namespace parareal
