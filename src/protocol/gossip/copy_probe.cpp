#include "protocol/gossip/copy_probe.h"

#include <algorithm>

#include "protocol/membership/messenger.h"

namespace parareal {
namespace {

// Bounds the connections that one probe opens.
constexpr size_t kMaxProbedMemberCount = 64;

}  // namespace

CopyProbe::CopyProbe(const NodeConfig& config, const StoredState& stored_state) : config_(config) {
  std::set<uint64_t> disk_ids;
  std::set<std::string> addresses;
  for (const auto& member : load_messages<pb::Member>(stored_state, kMemberKeyPrefix)) {
    disk_ids.insert(member.known_disk_ids().begin(), member.known_disk_ids().end());
    const std::string& address = member.process().address();
    start_numbers_by_name_[member.name()] = member.highest_start_number();
    if (member.name() == config.name) {
      former_address_ = address;
    } else if (member.mode() != pb::NODE_MODE_REMOVED && address != config.address) {
      has_member_seed_ |= std::ranges::count(config.seed_addresses, address) > 0;
      if (addresses.size() < kMaxProbedMemberCount) addresses.insert(address);
    }
  }
  if (former_address_.empty() || former_address_ == config.address) return;
  identity_.mutable_former_disk_ids()->Assign(disk_ids.begin(), disk_ids.end());
  unanswered_addresses_ = std::move(addresses);
  unanswered_addresses_.insert(former_address_);
  unanswered_addresses_.insert(config.seed_addresses.begin(), config.seed_addresses.end());
  unanswered_addresses_.erase(config.address);
}

// A TableRequest without a sender's entry changes no table. The reply has the whole roster.
std::string CopyProbe::make_request(const std::string& address) const {
  pb::Envelope request;
  request.set_protocol_version(kProtocolVersion);
  request.set_sender_address(config_.address);
  request.set_call_id(compute_hash(address));
  *request.mutable_cluster_identity() = identity_;
  request.mutable_table_request()->mutable_member_bucket_hashes()->Resize(
      GossipTable<pb::Member>::kBucketCount, 0);
  return request.SerializeAsString();
}

void CopyProbe::handle_message(std::string_view bytes) {
  pb::Envelope reply;
  if (!reply.ParseFromArray(bytes.data(), bytes.size()) || !reply.is_reply()) return;
  const auto address = std::ranges::find_if(unanswered_addresses_, [&](const auto& candidate) {
    return compute_hash(candidate) == reply.call_id();
  });
  if (address == unanswered_addresses_.end()) return;
  if (reply.rumors().is_callers_former_cluster()) {
    // Seeds alone prove nothing: during a rolling change of addresses, none of them runs yet.
    // A backup is made while all nodes are stopped, so it lacks the start of each that answers.
    const auto is_later_start = [&](const pb::Member& member) {
      return member.highest_start_number() > start_numbers_by_name_[member.name()];
    };
    has_original_answered_ = reply.sender().name() == config_.name;
    if (has_original_answered_ || std::ranges::any_of(reply.rumors().members(), is_later_start)) {
      member_address_ = *address;
    }
    has_member_seed_ |= std::ranges::count(config_.seed_addresses, *address) > 0;
  }
  unanswered_addresses_.erase(address);
  if (has_original_answered_) unanswered_addresses_.clear();
}

Result<void> CopyProbe::check_answers() const {
  if (has_original_answered_) {
    return make_error(ErrorCode::kConflict,
                      "the data directory is a copy: node {} still runs at address={}; stop every "
                      "node of the original cluster before you start a backup",
                      config_.name, member_address_);
  }
  if (member_address_.empty() || has_member_seed_) return {};
  return make_error(
      ErrorCode::kConflict,
      "the data directory may be a copy: members have started since node {} last used it at "
      "address={}. "
      "Its cluster runs at address={}, but at none of seed_addresses. For a backup, stop "
      "the original cluster first; to rejoin that cluster, add {} to seed_addresses",
      config_.name, former_address_, member_address_, member_address_);
}

}  // namespace parareal
