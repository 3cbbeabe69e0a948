#include "protocol/requests/run_copy_check.h"

#include <algorithm>

#include "common/large_blob.h"
#include "protocol/placement/part_placement.h"
#include "protocol/placement/placement.h"
#include "protocol/requests/thinned_pin_releaser.h"
#include "protocol/slices/slice_replicator.h"

namespace parareal {
namespace {

constexpr int kMaxConcurrentVerificationCount = 32;

// A copy that expires is no witness for one that must last longer.
std::pair<Digest, int> get_copy_key(const pb::CopyRequest& request) {
  return {request.digest(), request.expiry_saved_count()};
}

}  // namespace

RunCopyCheck::RunCopyCheck(NodeContext& context, const BlobTable& blobs, CopyRequestQueue& requests,
                           const Departure& departure, std::string run_id)
    : context_(context),
      blobs_(blobs),
      requests_(requests),
      departure_(departure),
      run_id_(std::move(run_id)) {}

void RunCopyCheck::start_attempt(Callback handler) {
  CHECK(!is_running(), "run_id={} is checked twice at once", run_id_);
  handler_ = std::move(handler);
  context_.runtime.defer(guard_.wrap([this] { read_record(); }));
}

int64_t RunCopyCheck::count_remaining_items() const {
  return std::ssize(queued_blobs_) + verification_count_ + failure_count_ + reference_count_;
}

bool RunCopyCheck::are_witnesses_valid() const {
  return std::ranges::all_of(witnesses_, std::bind_front(&RunCopyCheck::is_valid_witness, this));
}

void RunCopyCheck::read_record() {
  const pb::RunSummary* summary = context_.catalog.find(run_id_);
  if (!summary || summary->is_deleted()) return handle_record(RecordSnapshot());
  read_record_snapshot(context_, *summary, /*requires_catch_up=*/!departure_.are_lost(),
                       guard_.wrap(std::bind_front(&RunCopyCheck::handle_record, this)));
}

void RunCopyCheck::handle_record(const std::optional<RecordSnapshot>& record) {
  if (!record) return end_attempt(DepartureObstacle::kUnavailableRecord);
  if (record->has_advancing_copy) advanced_at_ = context_.runtime.get_time();
  queued_blobs_.clear();
  failure_count_ = 0;
  reference_count_ =
      !departure_.are_lost() &&
      has_leaving_holder(context_.membership, record->value.summary(), departure_.names);
  const pb::RunDefinition& definition = record->value.definition();
  select_blobs(list_required_blobs(record->value, record->slices),
               /*is_importing=*/definition.has_data_set() && !definition.data_set().has_content());
  // Only the selected blobs' witnesses decide whether the result stays valid.
  auto earlier_witnesses = std::exchange(witnesses_by_copy_key_, {});
  for (const RequiredBlob& blob : queued_blobs_) {
    witnesses_by_copy_key_.insert(earlier_witnesses.extract(get_copy_key(blob.request)));
  }
  start_verifications();
}

void RunCopyCheck::select_blobs(std::vector<RequiredBlob> blobs, bool is_importing) {
  // A submission, an import or a slice may rely on a pin before the record names its blob.
  std::set<Digest> unlisted_digests;
  if (!departure_.are_silent && (is_importing || !context_.catalog.has_ended(run_id_))) {
    unlisted_digests = blobs_.list_pinned_digests(run_id_);
  }
  const auto is_leaving = [&](const std::string& name) { return departure_.names.contains(name); };
  for (RequiredBlob& blob : blobs) {
    const Digest& digest = blob.request.digest();
    if (blob.request.expiry_saved_count() == 0 || !blobs_.is_pinned(run_id_, digest))
      unlisted_digests.erase(digest);
    const bool may_have_file =
        departure_.are_silent || blobs_.contains(digest) || blobs_.is_unreadable(digest);
    if (!departure_.are_lost() && blob.has_listed_copies &&
        std::ranges::any_of(blob.request.source_names(), is_leaving)) {
      ++reference_count_;
      // The reference may last until the blob is recomputed.
      if (!may_have_file) queued_blobs_.push_back(std::move(blob));
    } else if (may_have_file || (departure_.is_removal && blob.request.source_names().empty())) {
      // Only its recomputation proves that the remaining nodes can restore a blob without copies.
      queued_blobs_.push_back(std::move(blob));
    }
  }
  for (const Digest& digest : unlisted_digests) {
    RequiredBlob& blob = queued_blobs_.emplace_back();
    blob.description = "the blob sha256=" + format_hex(digest);
    blob.is_part = is_importing;
    blob.request.set_digest(digest);
    blob.request.set_slice_index(ThinnedPinReleaser::kUnknownSliceIndex);
    blob.request.set_expiry_saved_count(blobs_.get_expiry_saved_count(run_id_, digest));
  }
  // The queue is taken from its end.
  std::ranges::reverse(queued_blobs_);
}

void RunCopyCheck::start_verifications() {
  while (!queued_blobs_.empty() && failure_count_ == 0 &&
         verification_count_ < kMaxConcurrentVerificationCount) {
    const auto verification = std::make_shared<Verification>();
    verification->blob = std::move(queued_blobs_.back());
    queued_blobs_.pop_back();
    if (pb::CopyRequest& request = verification->blob.request; verification->blob.is_part) {
      for (const std::string& name : rank_part_nodes(context_.membership, request.digest()))
        request.add_source_names(name);
    }
    ++verification_count_;
    advance_verification(verification);
  }
  if (verification_count_ > 0) return;
  if (failure_count_ > 0) return end_attempt(DepartureObstacle::kMissingCopy);
  end_attempt(reference_count_ > 0 ? DepartureObstacle::kReference : DepartureObstacle::kNone);
}

void RunCopyCheck::advance_verification(const std::shared_ptr<Verification>& verification) {
  const RequiredBlob& blob = verification->blob;
  Witnesses& witnesses = witnesses_by_copy_key_[get_copy_key(blob.request)];
  std::erase_if(witnesses, [&](const auto& witness) { return !is_valid_witness(witness); });
  std::set<std::string> domains;
  for (const auto& [name, boot_id] : witnesses) {
    domains.insert(context_.membership.get_failure_domain(name));
  }
  const bool is_verified = domains.size() >= (departure_.are_lost() ? 1 : kRequiredCopyCount);
  const std::string name = is_verified ? "" : find_candidate(*verification, domains);
  if (name.empty()) {
    --verification_count_;
    if (!is_verified && (failure_count_++ == 0 || !blob.has_listed_copies)) {
      missing_blob_description_ = blob.description;
    }
    return;
  }
  verification->called_names.insert(name);
  pb::Envelope message = make_envelope(run_id_);
  *message.mutable_copy_request() = make_request(*verification, witnesses, name);
  if (is_large_blob(blob.request.size_bytes()))
    message.mutable_copy_request()->set_accepts_progress(true);
  const auto handle_reply = [this, verification, &witnesses, name](const pb::Envelope* reply) {
    if (reply && reply->copy_result().is_in_progress()) {
      if (verification->phase != Phase::kRecomputation) advanced_at_ = context_.runtime.get_time();
      verification->called_names.erase(name);
      return advance_verification(verification);
    }
    if (reply && reply->copy_result().is_stored() &&
        (departure_.are_lost() || !reply->copy_result().is_sender_draining())) {
      witnesses.emplace(reply->sender().name(), reply->sender().boot_id());
    }
    // A recomputation outlasts its request, so the next attempt asks the same node again.
    if (verification->phase == Phase::kRecomputation &&
        !(reply && reply->copy_result().lacks_space())) {
      verification->phase = Phase::kExhausted;
    }
    advance_verification(verification);
    start_verifications();
  };
  requests_.call_node(name, std::move(message), guard_.wrap(handle_reply));
}

pb::CopyRequest RunCopyCheck::make_request(const Verification& verification,
                                           const Witnesses& witnesses,
                                           const std::string& recipient_name) const {
  pb::CopyRequest request = verification.blob.request;
  if (verification.phase == Phase::kRecomputation) {
    // A node that is listed as a source only verifies its copy.
    auto& names = *request.mutable_source_names();
    names.erase(std::remove(names.begin(), names.end(), recipient_name), names.end());
    request.set_is_awaited(true);
    return request;
  }
  request.clear_start_state();
  request.set_may_replay(false);
  if (!departure_.are_silent) request.add_source_names(context_.runtime.get_name());
  for (const auto& [name, boot_id] : witnesses) request.add_source_names(name);
  return request;
}

bool RunCopyCheck::may_be_witness(const std::string& name) const {
  if (departure_.names.contains(name) || !context_.membership.is_alive(name)) return false;
  const pb::Member& member = *context_.membership.find(name);
  return departure_.are_lost() ? !member.is_fenced() : member.mode() == pb::NODE_MODE_ACTIVE;
}

bool RunCopyCheck::is_valid_witness(const Witnesses::value_type& witness) const {
  const auto& [name, boot_id] = witness;
  return may_be_witness(name) && context_.membership.get_boot_id(name) == boot_id;
}

std::string RunCopyCheck::find_candidate(Verification& verification,
                                         const std::set<std::string>& excluded_domains) {
  const auto find_first = [&](const auto& names) {
    const auto candidate = std::ranges::find_if(names, [&](const std::string& name) {
      return may_be_witness(name) && !verification.called_names.contains(name) &&
             !excluded_domains.contains(context_.membership.get_failure_domain(name));
    });
    return candidate == names.end() ? std::string() : *candidate;
  };
  if (verification.phase == Phase::kSources) {
    std::string name = find_first(verification.blob.request.source_names());
    if (!name.empty()) return name;
    // The record's repair places a slice's copies, but lost nodes can block that until their
    // removal, and it recomputes a blob without a witness only in the background.
    if (!verification.blob.has_listed_copies) {
      verification.phase = Phase::kSpareNodes;
    } else if (departure_.are_lost() || excluded_domains.empty()) {
      verification.phase = Phase::kRecomputation;
      verification.called_names.clear();
      obstacle_ = DepartureObstacle::kMissingCopy;
      if (missing_blob_description_.empty())
        missing_blob_description_ = verification.blob.description;
    } else {
      verification.phase = Phase::kExhausted;
    }
  }
  if (verification.phase == Phase::kExhausted) return "";
  return find_first(rank_storage_nodes(context_.membership, run_id_, excluded_domains));
}

void RunCopyCheck::end_attempt(DepartureObstacle obstacle) {
  obstacle_ = obstacle;
  if (obstacle == DepartureObstacle::kNone) {
    witnesses_.clear();
    for (const auto& [key, witnesses] : witnesses_by_copy_key_) {
      witnesses_.insert(witnesses.begin(), witnesses.end());
    }
    // An ended run gets no new blobs, and there may be very many.
    if (context_.catalog.has_ended(run_id_)) witnesses_by_copy_key_.clear();
    queued_blobs_.shrink_to_fit();
  }
  std::exchange(handler_, nullptr)();
}

}  // namespace parareal
