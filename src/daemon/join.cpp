#include "daemon/join.h"

#include <fmt/ranges.h>

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/host_name.hpp>
#include <random>
#include <set>
#include <thread>

#include "common/cgroup.h"
#include "common/limits.h"
#include "common/parallel_loop.h"
#include "job/cluster_id_key.h"
#include "transport/credentials.h"
#include "transport/settings_channel.h"

namespace parareal {
namespace {

namespace fs = std::filesystem;
using asio::ip::tcp;
using nlohmann::json;

constexpr std::chrono::milliseconds kRetryInterval{500};
constexpr size_t kMaxHostNameLength = 48;
constexpr size_t kMaxSeedCount = 16;
// Not a key of the configuration.
constexpr const char* kMemberKey = "member";

Result<std::vector<Address>> parse_member_addresses(const std::vector<std::string>& texts) {
  std::vector<Address> addresses;
  for (const std::string& text : texts) {
    const bool has_port = text.find(':') != std::string::npos && !text.ends_with(']');
    const auto address = parse_address(has_port ? text : fmt::format("{}:{}", text, kDefaultPort));
    if (!address || address->port == 0) {
      return make_error(ErrorCode::kInvalidArgument,
                        "--join={} is invalid; expected the HOST or HOST:PORT of a member's "
                        "advertised_address",
                        text);
    }
    addresses.push_back(*address);
  }
  return addresses;
}

Result<SettingsReply> wait_for_settings(const JoinOptions& options,
                                        const std::vector<Address>& addresses) {
  const fs::path directory = options.credentials_directory;
  RETURN_IF_ERROR(read_token(directory / kTokenFileName));
  const auto tls_context =
      TlsContext::create(directory / kCertificateFileName, directory / kKeyFileName);
  RETURN_IF_ERROR(tls_context);
  const auto deadline =
      std::chrono::steady_clock::now() + std::chrono::duration<double>(options.timeout_s);
  for (;; std::this_thread::sleep_for(kRetryInterval)) {
    std::vector<std::string> failures;
    bool is_retryable = false;
    for (const Address& address : addresses) {
      Result<SettingsReply> reply = request_settings(**tls_context, address);
      if (reply) return reply;
      is_retryable |= reply.error().code == ErrorCode::kUnavailable;
      failures.push_back(fmt::format("{}: {}", format_address(address), reply.error().message));
    }
    if (!is_retryable) {
      return make_error(ErrorCode::kUnauthenticated,
                        "{}; expected a member's advertised_address, not its API, and its "
                        "cluster's certificate and key in --credentials={}",
                        fmt::join(failures, "; "), directory.string());
    }
    if (std::chrono::steady_clock::now() >= deadline) {
      return make_error(ErrorCode::kUnavailable, "no member answered in --join-timeout={} s: {}",
                        options.timeout_s, fmt::join(failures, "; "));
    }
  }
}

// Returns a numeric address of `host` with a free port.
Result<Address> reserve_port(const std::string& host, JoinResources& resources) {
  asio::io_context loop(1);
  boost::system::error_code error;
  const auto endpoints = tcp::resolver(loop).resolve(host, "0", tcp::resolver::passive, error);
  if (error) return make_error(ErrorCode::kIo, "cannot resolve {}: {}", host, error.message());
  tcp::endpoint endpoint = *endpoints.begin();
  const int descriptor = socket(endpoint.protocol().family(), SOCK_STREAM | SOCK_CLOEXEC, 0);
  resources.port_reservations.emplace_back(descriptor);
  auto size_bytes = static_cast<socklen_t>(endpoint.size());
  const int is_enabled = 1;
  // SO_REUSEADDR lets the node's listener bind too. It follows bind, so that no other reservation
  // can have this port.
  if (bind(descriptor, endpoint.data(), size_bytes) != 0 ||
      getsockname(descriptor, endpoint.data(), &size_bytes) != 0 ||
      setsockopt(descriptor, SOL_SOCKET, SO_REUSEADDR, &is_enabled, sizeof(is_enabled)) != 0) {
    return make_errno_error("bind a free port of", host);
  }
  return Address{endpoint.address().to_string(), endpoint.port()};
}

// The node uses the interface that reaches the member. Other hosts cannot reach a loopback one, so
// on the member's own host it uses the member's interface and host name instead.
Result<void> add_addresses(const asio::ip::address& local_address, const json& member, json& keys,
                           JoinResources& resources) {
  std::string listen_host = local_address.to_string();
  std::string advertised_host = listen_host;
  if (local_address.is_loopback()) {
    listen_host = member.at("listen_host");
    advertised_host = member.at("advertised_host");
  }
  if (!keys.contains("listen_address")) {
    const Result<Address> address = reserve_port(listen_host, resources);
    RETURN_IF_ERROR(address);
    keys["listen_address"] = format_address(*address);
    keys["advertised_address"] = format_address({advertised_host, address->port});
  } else if (const auto address = parse_address(keys["listen_address"].get<std::string>())) {
    listen_host = address->host;
    if (is_wildcard(*address))
      keys.emplace("advertised_address", format_address({advertised_host, address->port}));
  }
  if (keys.contains("api_listen_address")) return {};
  const Result<Address> api_address = reserve_port(listen_host, resources);
  RETURN_IF_ERROR(api_address);
  keys["api_listen_address"] = format_address(*api_address);
  return {};
}

// A slot with a fraction of a core would slow its whole gang.
int count_usable_cores() {
  const double count = std::min<double>(get_core_count(), read_cgroup_limits().core_count);
  return std::clamp(static_cast<int>(count), 1, kMaxSolveSlotCount);
}

json make_host_keys(const JoinOptions& options) {
  const std::string host_name = asio::ip::host_name().substr(0, kMaxHostNameLength);
  return {{"role", "compute"},
          {"name", fmt::format("{}-{:08x}", host_name.substr(0, host_name.find('.')),
                               std::random_device()())},
          {"solve_slots", count_usable_cores()},
          {"data_directory", fs::absolute(options.cache_parent_directory)}};
}

}  // namespace

std::string format_join_settings(const DaemonConfig& config) {
  std::set<std::string> seeds{config.node.address};
  for (const std::string& address : config.node.seed_addresses) {
    if (seeds.size() < kMaxSeedCount) seeds.insert(address);
  }
  return format_json(
      {{kClusterIdKey, format_cluster_id(config.node.cluster_id)},
       {"heartbeat_interval_ms", config.node.heartbeat_interval / std::chrono::milliseconds(1)},
       {"seed_addresses", seeds},
       {kMemberKey,
        {{"listen_host", config.listen_address.host},
         {"advertised_host", parse_address(config.node.address)->host}}}});
}

Result<DaemonConfig> make_join_config(const JoinOptions& options, JoinResources& resources) try {
  const Result<std::vector<Address>> addresses = parse_member_addresses(options.member_addresses);
  RETURN_IF_ERROR(addresses);
  const Result<SettingsReply> reply = wait_for_settings(options, *addresses);
  RETURN_IF_ERROR(reply);
  const json settings = json::parse(reply->settings);
  json keys = make_host_keys(options);
  for (const char* key : {kClusterIdKey, "heartbeat_interval_ms", "seed_addresses"})
    keys[key] = settings.at(key);
  keys.update(options.keys);
  RETURN_IF_ERROR(add_addresses(reply->local_address, settings.at(kMemberKey), keys, resources));
  Result<DaemonConfig> config = make_daemon_config(keys, options.credentials_directory);
  RETURN_IF_ERROR(config);
  RETURN_IF_ERROR(resources.cache_directory.create(config->data_directory, config->node.name));
  config->data_directory = resources.cache_directory.get_data_directory();
  set_config_file(*config, resources.cache_directory.get_path() / "node");
  return config;
} catch (const json::exception& exception) {
  return make_error(ErrorCode::kDataLoss, "the member's settings are malformed: {}",
                    exception.what());
}

}  // namespace parareal
