// Limits the concurrent CopyRequests to each node, so that none times out behind the others.
#pragma once

#include <deque>
#include <map>
#include <string>

#include "protocol/context/node_context.h"

namespace parareal {

class CopyRequestQueue {
 public:
  explicit CopyRequestQueue(NodeContext& context) : context_(context) {}

  // As Messenger::call. The destructor drops the outstanding handlers.
  void call_node(const std::string& name, pb::Envelope message, Messenger::ReplyHandler handler);

 private:
  struct Peer {
    std::deque<std::pair<pb::Envelope, Messenger::ReplyHandler>> queued_calls;
    int pending_count = 0;
  };

  void start_calls(const std::string& name);

  NodeContext& context_;
  std::map<std::string, Peer> peers_by_name_;
  CallbackGuard guard_;
};

}  // namespace parareal
