#include "daemon/copy_check.h"

#include "protocol/core/timing.h"
#include "protocol/gossip/copy_probe.h"
#include "transport/transport.h"

namespace parareal {
namespace {

// The duration of a handshake does not depend on the heartbeat interval.
constexpr Duration kMinRetryPeriod = std::chrono::seconds(1);

}  // namespace

Result<std::string> find_running_original(const DaemonConfig& config,
                                          const StoredState& stored_state,
                                          const TlsContext& tls_context, BlobStore& store) {
  CopyProbe probe(config.node, stored_state);
  const std::set<std::string>& addresses = probe.get_unanswered_addresses();
  if (addresses.empty()) return std::string();
  LinkContext link_context{tls_context,
                           store,
                           {.advertised_address = config.node.address},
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
  const Result<void> outcome = probe.check_answers();
  return outcome ? std::string() : outcome.error().message;
}

}  // namespace parareal
