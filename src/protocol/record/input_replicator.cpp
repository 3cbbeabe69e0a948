#include "protocol/record/input_replicator.h"

#include <algorithm>
#include <utility>

#include "protocol/core/failure.h"
#include "protocol/placement/placement.h"
#include "protocol/record/reconfiguration.h"
#include "protocol/slices/slice_replicator.h"

namespace parareal {
namespace {

bool is_own_disk_full(const Membership& membership) {
  return membership.get_self().process().is_disk_full();
}

// Makes this node's roster entry show whether `size_bytes` fit.
void publish_free_space(NodeContext& context, int64_t size_bytes) {
  const int64_t published_bytes = context.membership.get_self().process().initial_free_disk_bytes();
  const int64_t free_bytes = context.runtime.get_environment().get_free_disk_bytes();
  if ((published_bytes < size_bytes) != (free_bytes < size_bytes)) {
    context.membership.update_own_process([](pb::Member::Process&) {});
  }
}

}  // namespace

InputReplicator::InputReplicator(NodeContext& context, BlobRestorer& copies,
                                 const RecordState& state, const RecordSync& sync,
                                 BlobRestorer::Handler result_listener)
    : context_(context),
      copies_(copies),
      state_(state),
      sync_(sync),
      result_listener_(std::move(result_listener)) {}

void InputReplicator::request_missing_inputs() {
  const Membership& membership = context_.membership;
  requested_digests_.clear();
  if (!needs_inputs()) return refusals_.clear();
  if (!std::ranges::all_of(state_.get_summary().holders(), [&](const auto& holder) {
        return membership.is_alive(holder) || membership.is_retired(holder);
      })) {
    refusals_.clear();
  }
  for (const int input_index : sync_.list_missing_inputs()) {
    const Digest& digest = get_input(input_index).blob.digest();
    publish_free_space(context_, get_input(input_index).blob.size_bytes());
    // A transfer that cannot be stored never ends, and would keep the record's admission.
    if (!sync_.can_store_input(input_index)) {
      refusals_.erase(digest);
      continue;
    }
    requested_digests_.insert(digest);
    copies_.make_copy(state_.get_run_id(), make_request(digest), /*must_persist=*/true,
                      guard_.wrap(std::bind_front(&InputReplicator::handle_result, this, digest)));
  }
}

void InputReplicator::request_spare_copies() {
  if (!is_blocked_by_full_holder()) return;
  for (int index = 0; index < std::ssize(state_.get_job_blobs()); ++index) {
    if (needs_spare_copy(index)) request_spare_copy(index);
  }
}

bool InputReplicator::needs_spare_copy(int input_index) const {
  const Membership& membership = context_.membership;
  bool has_source = false;
  int expected_copy_count = 0;
  for (const pb::NodeReference& holder : state_.get_summary().holders()) {
    const pb::Member* member = membership.find(holder.name());
    const bool may_have_copy = !sync_.was_input_missing(holder, input_index);
    has_source |= may_have_copy && membership.is_alive(holder);
    expected_copy_count += member && !membership.needs_replacement(holder) &&
                           (may_have_copy || !is_full_for_inputs(*member, state_.get_job()));
  }
  return has_source && std::cmp_less(expected_copy_count, kRequiredCopyCount);
}

void InputReplicator::request_spare_copy(int input_index) {
  const Membership& membership = context_.membership;
  const auto& blob = get_input(input_index).blob;
  SpareCopy& copy = spare_copies_[blob.digest()];
  if (copy.is_calling || (!copy.node.name().empty() && !membership.needs_replacement(copy.node) &&
                          membership.get_boot_id(copy.node.name()) == copy.node.boot_id())) {
    return;
  }
  const uint64_t view_version = membership.get_view_version();
  if (std::exchange(copy.view_version, view_version) != view_version) copy.refusing_names.clear();
  for (const std::string& name : rank_storage_nodes(membership, state_.get_run_id(), {})) {
    const pb::Member& member = *membership.find(name);
    if (is_holder(state_.get_summary(), make_reference(member)) ||
        copy.refusing_names.contains(name) ||
        (name != copy.node.name() && is_full_for_inputs(member, state_.get_job()))) {
      continue;
    }
    pb::Envelope message = make_envelope(state_.get_run_id());
    *message.mutable_copy_request() = make_request(blob.digest());
    message.mutable_copy_request()->set_size_bytes(blob.size_bytes());
    copy.is_calling = true;
    ++spare_call_count_;
    pb::NodeReference node = make_reference(member);
    node.set_boot_id(membership.get_boot_id(name));
    const auto handle_reply = [this, &copy, node](const pb::Envelope* reply) {
      copy.is_calling = false;
      --spare_call_count_;
      if (!reply) return;  // A later tick repeats the request.
      const bool is_stored = reply->copy_result().is_stored();
      if (is_stored) {
        copy.node = node;
      } else {
        copy.refusing_names.insert(node.name());
      }
      result_listener_(is_stored);
    };
    return context_.messenger.call(name, std::move(message), guard_.wrap(handle_reply),
                                   kRequestLifetime);
  }
}

bool InputReplicator::needs_inputs() const {
  return !is_own_disk_full(context_.membership) && !sync_.list_missing_inputs().empty();
}

int InputReplicator::count_degraded_inputs() const {
  int degraded_count = 0;
  for (int index = 0; index < std::ssize(state_.get_job_blobs()); ++index) {
    std::set<std::string> failure_domains;
    for (const pb::NodeReference& holder : state_.get_summary().holders()) {
      if (sync_.has_answered(holder) && may_have_live_copy(holder, index))
        failure_domains.insert(context_.membership.get_failure_domain(holder.name()));
    }
    degraded_count += std::cmp_less(failure_domains.size(), kRequiredCopyCount);
  }
  return degraded_count;
}

bool InputReplicator::is_blocked_by_full_holder() const {
  const auto is_full = [&](const pb::NodeReference& holder) {
    const pb::Member* member = context_.membership.find(holder.name());
    return member && is_full_for_inputs(*member, state_.get_job());
  };
  if (std::ranges::none_of(state_.get_summary().holders(), is_full)) return false;
  pb::RunSummary retained;
  for (const pb::NodeReference& holder : state_.get_summary().holders()) {
    if (!context_.membership.needs_replacement(holder)) add_holder(retained, holder);
  }
  return needs_new_copies(retained) || needs_new_domain(retained);
}

bool InputReplicator::needs_new_copies(const pb::RunSummary& next) const {
  for (int index = 0; index < std::ssize(state_.get_job_blobs()); ++index) {
    if (is_degraded(index, next)) return true;
  }
  return false;
}

bool InputReplicator::needs_new_domain(const pb::RunSummary& next) const {
  for (int index = 0; index < std::ssize(state_.get_job_blobs()); ++index) {
    const auto may_have_copy = [&](const pb::NodeReference& holder) {
      return may_have_live_copy(holder, index);
    };
    for (const pb::NodeReference& holder : state_.get_summary().holders()) {
      if (is_holder(next, holder) || !may_have_copy(holder)) continue;
      if (needs_draining_holder(holder, may_have_copy)) return true;
    }
  }
  return false;
}

bool InputReplicator::may_have_live_copy(const pb::NodeReference& holder, int input_index) const {
  return context_.membership.is_alive(holder) && !sync_.was_input_missing(holder, input_index);
}

bool InputReplicator::is_degraded(int input_index, const pb::RunSummary& summary) const {
  const auto may_have_copy = [&](const pb::NodeReference& holder) {
    return is_holder(summary, holder) && may_have_live_copy(holder, input_index);
  };
  return std::cmp_less(std::ranges::count_if(state_.get_summary().holders(), may_have_copy),
                       kRequiredCopyCount);
}

void InputReplicator::set_awaited_input_name(const std::string& name) {
  awaited_input_name_ = name;
  input_awaited_at_ = context_.runtime.get_time();
}

std::string InputReplicator::get_awaited_input_name() const {
  const Runtime& runtime = context_.runtime;
  // Only the reports show whether a part of a data set is still missing.
  const bool is_missing = !sync_.list_missing_inputs().empty() ||
                          (!state_.get_job().data_set_ids().empty() &&
                           !runtime.has_elapsed(input_awaited_at_, kRequestLifetime));
  return is_missing && !runtime.has_elapsed(input_awaited_at_, kInputLossTimeout)
             ? awaited_input_name_
             : "";
}

bool InputReplicator::has_overdue_input() const {
  return !refusals_.empty() &&
         std::ranges::any_of(sync_.list_missing_inputs(),
                             std::bind_front(&InputReplicator::is_overdue, this));
}

std::optional<pb::Failure> InputReplicator::find_loss() const {
  for (const int input_index : sync_.list_missing_inputs()) {
    const auto lacks_input = [&](const pb::NodeReference& holder) {
      return context_.membership.is_retired(holder) ||
             sync_.get_input_presence(holder, input_index) == InputPresence::kMissing;
    };
    if (is_overdue(input_index) &&
        std::ranges::all_of(state_.get_summary().holders(), lacks_input)) {
      return make_failure("input_lost", fmt::format("every copy of {} is lost; submit again",
                                                    get_input(input_index).description));
    }
  }
  return std::nullopt;
}

bool InputReplicator::allows_holder_change(const pb::RunSummary& next) const {
  const auto& holders = state_.get_summary().holders();
  for (const pb::NodeReference& holder : holders) {
    if (is_holder(next, holder) || context_.membership.is_retired(holder)) continue;
    for (int index = 0; index < std::ssize(state_.get_job_blobs()); ++index) {
      if (!can_release_input(index, holder, next.holders_size() == holders.size())) return false;
    }
  }
  return true;
}

const JobBlob& InputReplicator::get_input(int input_index) const {
  return state_.get_job_blobs()[input_index];
}

pb::CopyRequest InputReplicator::make_request(const Digest& digest) const {
  pb::CopyRequest request;
  request.set_digest(digest);
  for (const pb::NodeReference& holder : state_.get_summary().holders()) {
    request.add_source_names(holder.name());
  }
  // Holders that start together ask different sources.
  auto& names = *request.mutable_source_names();
  std::rotate(names.begin(),
              names.begin() + compute_hash(context_.runtime.get_name()) % names.size(),
              names.end());
  if (!refusals_.contains(digest)) return request;
  // A former holder may have the last copy. Each attempt asks a bounded part of the roster.
  const Members roster = context_.membership.get_roster();
  const size_t first_index = context_.runtime.pick_index(roster.size());
  for (size_t offset = 0; offset < std::min(roster.size(), kMaxFullMeshSize); ++offset) {
    const pb::Member& member = *roster[(first_index + offset) % roster.size()];
    if (!is_holder(state_.get_summary(), make_reference(member))) {
      request.add_source_names(member.name());
    }
  }
  return request;
}

void InputReplicator::handle_result(const Digest& digest, bool is_present) {
  requested_digests_.erase(digest);
  if (is_present) {
    refusals_.erase(digest);
  } else {
    const Instant now = context_.runtime.get_time();
    refusals_.try_emplace(digest, Refusals{now, now}).first->second.last_time = now;
  }
  result_listener_(is_present);
}

bool InputReplicator::is_overdue(int input_index) const {
  const auto refusals = refusals_.find(get_input(input_index).blob.digest());
  return refusals != refusals_.end() && refusals->second.last_time - refusals->second.first_time >=
                                            context_.runtime.get_duration(kInputLossTimeout);
}

bool InputReplicator::needs_draining_holder(
    const pb::NodeReference& leaving_holder,
    const std::function<bool(const pb::NodeReference&)>& has_copy) const {
  const Membership& membership = context_.membership;
  if (!membership.is_alive(leaving_holder) ||
      membership.find(leaving_holder.name())->mode() != pb::NODE_MODE_DRAINING) {
    return false;
  }
  std::set<std::string> failure_domains;
  for (const pb::NodeReference& holder : state_.get_summary().holders()) {
    if (!is_same_disk(holder, leaving_holder) && membership.is_alive(holder) && has_copy(holder))
      failure_domains.insert(membership.get_failure_domain(holder.name()));
  }
  return std::cmp_less(failure_domains.size(), kRequiredCopyCount) &&
         !failure_domains.contains(membership.get_failure_domain(leaving_holder.name()));
}

bool InputReplicator::can_release_input(int input_index, const pb::NodeReference& leaving_holder,
                                        bool is_replaced) const {
  const Membership& membership = context_.membership;
  const InputPresence leaving_presence = sync_.get_input_presence(leaving_holder, input_index);
  if (leaving_presence == InputPresence::kMissing) return true;
  const auto has_copy = [&](const pb::NodeReference& holder) {
    return sync_.get_input_presence(holder, input_index) == InputPresence::kStored;
  };
  if (needs_draining_holder(leaving_holder, has_copy)) return false;
  int remaining_count = 0;
  bool is_copy_pending = false;
  for (const pb::NodeReference& holder : state_.get_summary().holders()) {
    if (is_same_disk(holder, leaving_holder) || membership.is_retired(holder)) continue;
    if (has_copy(holder)) {
      ++remaining_count;
    } else {
      is_copy_pending |= membership.is_alive(holder) && membership.is_eligible(holder.name()) &&
                         membership.find(holder.name())->process().initial_free_disk_bytes() >=
                             get_input(input_index).blob.size_bytes();
    }
  }
  // A full or dead holder makes no copy, so waiting for it would only block the new holder's.
  const int copy_count = remaining_count + (leaving_presence == InputPresence::kStored);
  // A live holder stays until its replacement has the copy, since an operator may then erase it.
  const bool counts_replacement = is_replaced && !membership.is_alive(leaving_holder);
  return std::cmp_greater_equal(remaining_count + counts_replacement, kRequiredCopyCount) &&
         (2 * copy_count > state_.get_summary().holders_size() || !is_copy_pending);
}

}  // namespace parareal
