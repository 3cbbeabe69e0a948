#include "gang_runtime/driver_links.h"

#include <random>

namespace parareal {
namespace {

LinkIdentity generate_identity() {
  std::random_device device;
  return {.id = std::uniform_int_distribution<PeerId>()(device), .is_driver = true};
}

}  // namespace

DriverLinks::DriverLinks(int session_socket, const GangLinkOptions& options, SocketPoller& poller,
                         Handlers handlers)
    : handlers_(std::move(handlers)),
      links_(generate_identity(), session_socket, options.tls_context, poller,
             {std::bind_front(&DriverLinks::handle_frame, this),
              std::bind_front(&DriverLinks::handle_failure, this)}) {}

void DriverLinks::start_attempt(uint64_t attempt_id,
                                const google::protobuf::RepeatedPtrField<pb::GangPeer>& members) {
  end_attempt();
  attempt_id_ = attempt_id;
  for (const pb::GangPeer& member : members) {
    member_indexes_[member.member_id()] = static_cast<int>(member_ids_.size());
    member_ids_.push_back(member.member_id());
  }
  pb::GangControl control;
  *control.mutable_member_list()->mutable_members() = members;
  links_.start_attempt(attempt_id, control.member_list());
  send_to_members(make_control_frame({attempt_id}, control.SerializeAsString()));
}

void DriverLinks::end_attempt() {
  send_to_members({FrameKind::kCancel, {attempt_id_}});
  links_.end_attempt();
  member_ids_.clear();
  member_indexes_.clear();
}

Result<void> DriverLinks::handle_frame(PeerId member_id, const GangFrame& frame) const {
  const auto entry = member_indexes_.find(member_id);
  if (frame.tag.attempt_id != attempt_id_ || entry == member_indexes_.end()) return {};
  return handlers_.handle_frame(entry->second, frame);
}

void DriverLinks::handle_failure(PeerId member_id, const Error& error) const {
  handlers_.handle_failure(member_indexes_.at(member_id), error);
}

// The table passes the error of each failed send to `handle_failure`.
void DriverLinks::send_to_members(const GangFrame& frame) {
  for (const PeerId member_id : member_ids_) std::ignore = links_.send_frame(member_id, frame);
}

void DriverLinks::send_control(int member_index, const FrameTag& tag,
                               const pb::GangControl& control) {
  std::ignore = links_.send_frame(member_ids_.at(member_index),
                                  make_control_frame(tag, control.SerializeAsString()));
}

void DriverLinks::send_tile(int member_index, const FrameTag& tag, std::span<const double> values) {
  std::ignore = links_.send_frame(member_ids_.at(member_index),
                                  {FrameKind::kTile, tag, std::as_bytes(values)});
}

}  // namespace parareal
