#include "daemon/copy_check.h"

#include "protocol/core/timing.h"
#include "protocol/gossip/name_arbiter.h"
#include "transport/transport.h"

namespace parareal {
namespace {

// The duration of a handshake does not depend on the heartbeat interval.
constexpr Duration kMinRetryPeriod = std::chrono::seconds(1);

// Sends a NameClaim without a name, which any node answers and which changes none.
class CopyProbe {
 public:
  CopyProbe(const DaemonConfig& config, const StoredState& stored_state) : config_(config.node) {
    addresses_.insert(config_.address);
    for (const auto& member :
         load_messages<pb::Member>(stored_state, kMemberKeyPrefix + config_.name)) {
      if (member.name() == config_.name) addresses_.insert(member.process().address());
    }
    addresses_.erase(format_address(config.listen_address));
  }

  const std::set<std::string>& get_unanswered_addresses() const { return addresses_; }
  const std::string& get_sender_address() const { return sender_address_; }
  const std::string& get_refusal() const { return refusal_; }

  std::string make_request(const std::string& address) const {
    pb::Envelope request;
    request.set_protocol_version(kProtocolVersion);
    request.set_sender_address(sender_address_);
    request.set_call_id(compute_hash(sender_address_ + address));
    request.mutable_cluster_identity()->set_id(config_.cluster_id);
    request.mutable_name_claim();
    return request.SerializeAsString();
  }

  // `bytes` is the request itself if its address leads to this process.
  void handle_message(std::string_view bytes) {
    pb::Envelope message;
    if (!message.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) return;
    const auto is_answered = [&](const std::string& address) {
      return compute_hash(sender_address_ + address) == message.call_id();
    };
    if (std::erase_if(addresses_, is_answered) > 0 && message.sender().name() == config_.name &&
        has_common_id(list_cluster_ids(message.cluster_identity()), {config_.cluster_id})) {
      refusal_ = describe_duplicate_name(config_.name, message.sender_address());
      addresses_.clear();
    }
  }

 private:
  const NodeConfig& config_;
  // Replies use the request's connection. The node's own address would divert the messages that
  // the recipient sends to the original.
  const std::string sender_address_ = fmt::format("{:016x}.invalid:1", config_.random_seed);
  std::set<std::string> addresses_;
  std::string refusal_;
};

}  // namespace

Result<std::string> find_running_original(const DaemonConfig& config,
                                          const StoredState& stored_state,
                                          const TlsContext& tls_context, BlobStore& store) {
  CopyProbe probe(config, stored_state);
  const std::set<std::string>& addresses = probe.get_unanswered_addresses();
  if (addresses.empty()) return std::string();
  LinkContext link_context{tls_context,
                           store,
                           {.advertised_address = probe.get_sender_address()},
                           {std::bind_front(&CopyProbe::handle_message, &probe),
                            [](const BlobHandle&) {}, [](LogLevel, std::string_view) {}}};
  boost::asio::io_context loop(1);
  const auto transport = Transport::create(loop, loop, config.listen_address, link_context);
  RETURN_IF_ERROR(transport);
  for (int attempt_count = 0; attempt_count < kCallTimeout.count; ++attempt_count) {
    for (const std::string& address : addresses) {
      (*transport)->send_message(address, probe.make_request(address));
    }
    const auto deadline = std::chrono::steady_clock::now() +
                          std::max(config.node.heartbeat_interval, kMinRetryPeriod);
    while (!addresses.empty() && std::chrono::steady_clock::now() < deadline) {
      loop.run_one_until(deadline);
    }
  }
  return probe.get_refusal();
}

}  // namespace parareal
