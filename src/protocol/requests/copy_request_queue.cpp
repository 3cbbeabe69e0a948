#include "protocol/requests/copy_request_queue.h"

namespace parareal {
namespace {

constexpr int kMaxPendingCallCount = 4;

}  // namespace

void CopyRequestQueue::call_node(const std::string& name, pb::Envelope message,
                                 Messenger::ReplyHandler handler) {
  peers_by_name_[name].queued_calls.emplace_back(std::move(message), std::move(handler));
  start_calls(name);
}

void CopyRequestQueue::start_calls(const std::string& name) {
  Peer& peer = peers_by_name_.at(name);
  for (; !peer.queued_calls.empty() && peer.pending_count < kMaxPendingCallCount;
       peer.queued_calls.pop_front()) {
    auto& [message, handler] = peer.queued_calls.front();
    const auto end_call =
        guard_.wrap([this, name, &peer, handler = std::move(handler)](const pb::Envelope* reply) {
          --peer.pending_count;
          start_calls(name);
          handler(reply);
        });
    ++peer.pending_count;
    if (context_.membership.is_alive(name)) {
      context_.messenger.call(name, std::move(message), end_call, kRequestLifetime);
    } else {
      context_.runtime.defer([end_call] { end_call(nullptr); });
    }
  }
}

}  // namespace parareal
