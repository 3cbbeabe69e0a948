#include "gang/collector_links.h"

namespace parareal {

CollectorLinks::CollectorLinks(const pb::GangCollectorSettings& settings, int session_socket,
                               GangLinkOptions options, Handlers handlers)
    : attempt_id_(settings.attempt_id()),
      options_(options),
      handlers_(std::move(handlers)),
      links_(settings.members_size()) {
  *roster_.mutable_roster()->mutable_members() = settings.members();
  for (int index = 0; index < settings.members_size(); ++index) {
    request_connection(session_socket, attempt_id_, kCollectorIndex, index,
                       settings.members(index));
  }
}

void CollectorLinks::add_connection(SessionPacket packet) {
  const int member_index = packet.message.connection().request().peer_index();
  auto link = GangLink::open(std::move(packet), options_);
  if (!link) return check_status(member_index, link.error());
  links_.at(member_index) = *std::move(link);
  roster_.mutable_roster()->set_receiver_index(member_index);
  send_control(member_index, {attempt_id_}, roster_);
}

void CollectorLinks::watch_links(SocketPoller& poller) {
  for (int index = 0; index < std::ssize(links_); ++index) {
    if (!links_[index]) continue;
    poller.watch_link(*links_[index], [this, index] {
      check_status(index, links_[index]->process_frames([this, index](const GangFrame& frame) {
        return handlers_.handle_frame(index, frame);
      }));
    });
  }
}

void CollectorLinks::handle_tick() {
  for (int index = 0; index < std::ssize(links_); ++index) {
    if (links_[index]) check_status(index, links_[index]->count_silent_interval());
  }
}

void CollectorLinks::send_control(int member_index, const FrameTag& tag,
                                  const pb::GangControl& control) {
  check_status(member_index, links_[member_index]->send_control(tag, control));
}

void CollectorLinks::send_tile(int member_index, const FrameTag& tag,
                               std::span<const double> values) {
  check_status(member_index,
               links_[member_index]->send_frame({FrameKind::kTile, tag, std::as_bytes(values)}));
}

void CollectorLinks::check_status(int member_index, const Result<void>& status) const {
  if (!status) handlers_.handle_failure(member_index, status.error());
}

}  // namespace parareal
