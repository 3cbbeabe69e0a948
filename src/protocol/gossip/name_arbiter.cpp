#include "protocol/gossip/name_arbiter.h"

namespace parareal {

std::string describe_duplicate_name(const std::string& name, const std::string& original_address) {
  return fmt::format(
      "this node is a copy: node {} already runs at address={}; give this one its own name, "
      "addresses and an empty data_directory, or stop the other first. To start a backup beside "
      "its "
      "original, run `parareal cluster recover` on the backup",
      name, original_address);
}

NameArbiter::NameArbiter(NodeContext& context, ClusterIdentity& identity)
    : context_(context), identity_(identity) {
  context.messenger.set_handler(pb::Envelope::kNameClaim, [this](const pb::Envelope& message) {
    context_.messenger.reply(Caller(message), make_claim());
    compare_claims(message);
  });
}

void NameArbiter::claim_name(const std::string& address) {
  if (address == context_.runtime.get_config().address) return;
  if (!called_addresses_.insert(address).second) return;
  const auto handle_reply = [this, address](const pb::Envelope* reply) {
    called_addresses_.erase(address);
    vacated_address_ = reply && compare_claims(*reply) ? std::string() : address;
  };
  pb::Envelope message = make_claim();
  message.set_call_id(context_.messenger.register_call(handle_reply, kCallTimeout));
  context_.messenger.send_to_address(address, std::move(message));
}

uint64_t NameArbiter::get_uptime_us() const {
  return identity_.is_stored() ? (context_.runtime.get_time() - started_at_).count() + 1 : 0;
}

pb::Envelope NameArbiter::make_claim() const {
  pb::Envelope message;
  *message.mutable_cluster_identity() = identity_.get_value();
  message.mutable_name_claim()->set_uptime_us(get_uptime_us());
  return message;
}

// The sender's claim has grown in transit, so both processes cannot lose.
bool NameArbiter::compare_claims(const pb::Envelope& message) {
  const std::string& name = context_.runtime.get_name();
  if (message.sender().name() != name || !identity_.check_sender(message)) return false;
  if (message.name_claim().uptime_us() > get_uptime_us() &&
      !context_.membership.is_replaced(message.sender())) {
    context_.runtime.stop(describe_duplicate_name(name, message.sender_address()));
  }
  return true;
}

}  // namespace parareal
