// Formats protocol messages as single lines for the event log.
#pragma once

#include <google/protobuf/message_lite.h>

#include <string>

namespace parareal::simulator {

std::string format_message(const google::protobuf::MessageLite& message);
// `bytes` is an argument of Environment::send_message.
std::string format_peer_message(const std::string& bytes);
// The name of a field of pb::Envelope, or "empty" if it has none with `field_number`.
std::string get_body_name(int field_number);

}  // namespace parareal::simulator
