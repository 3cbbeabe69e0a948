#include "protocol/membership/late_nodes.h"

namespace parareal {

LateNodes::LateNodes(Runtime& runtime, Messenger& messenger)
    : runtime_(runtime), messenger_(messenger) {
  messenger.set_handler(pb::Envelope::kLateNotice, [this](const pb::Envelope& message) {
    add(message.late_notice().node_name());
  });
}

void LateNodes::add(const std::string& name) {
  if (name == runtime_.get_name()) return;
  version_ += added_times_.insert_or_assign(name, runtime_.get_time()).second;
}

void LateNodes::send_notice(const std::string& recipient_name, const std::string& late_name) {
  if (recipient_name == runtime_.get_name()) return;
  pb::Envelope message;
  message.mutable_late_notice()->set_node_name(late_name);
  messenger_.send(recipient_name, std::move(message));
}

void LateNodes::handle_tick() {
  version_ += std::erase_if(added_times_, [&](const auto& entry) {
    return runtime_.has_elapsed(entry.second, kFailureTimeout);
  });
}

}  // namespace parareal
