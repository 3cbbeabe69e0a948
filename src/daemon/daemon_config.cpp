#include "daemon/daemon_config.h"

#include <boost/asio/ip/address.hpp>
#include <boost/asio/ip/host_name.hpp>
#include <regex>

#include "bundle/model_directory.h"
#include "common/cpu_class.h"
#include "common/file.h"
#include "common/limits.h"
#include "daemon/logger.h"
#include "job/cluster_id_key.h"
#include "job/json_reader.h"
#include "job/toml_document.h"
#include "scheme/selection/model_id.h"
#include "transport/credentials.h"

namespace parareal {
namespace {

namespace ip = boost::asio::ip;

constexpr size_t kMaxConfigSizeBytes = size_t{64} << 10;
constexpr size_t kMaxNameLength = 64;
constexpr size_t kMaxPathLength = 4000;
constexpr size_t kMaxUrlLength = 300;
constexpr std::string_view kAddressExpectation = "HOST:PORT with 1 <= PORT <= 65535";

std::optional<Address> parse_peer_address(const nlohmann::json& value) {
  if (!value.is_string()) return std::nullopt;
  const auto address = parse_address(value.get<std::string>());
  return address && address->port != 0 ? std::optional(*address) : std::nullopt;
}

std::optional<ip::address> parse_ip_address(const std::string& host) {
  boost::system::error_code error;
  const ip::address address = ip::make_address(host, error);
  return error ? std::nullopt : std::optional(address);
}

Address read_address(JsonReader& reader, const std::string& key, const Address& default_value) {
  const nlohmann::json* value = reader.get_value(key);
  if (value == nullptr) return default_value;
  const auto address = parse_peer_address(*value);
  if (!address) reader.refuse_value(key, kAddressExpectation);
  return address.value_or(default_value);
}

std::vector<std::string> read_seed_addresses(JsonReader& reader, const std::string& own_address) {
  const nlohmann::json* values = reader.get_value("seed_addresses");
  if (values == nullptr) return {own_address};
  std::vector<std::string> addresses;
  for (const nlohmann::json& value : *values) {
    if (const auto address = parse_peer_address(value))
      addresses.push_back(format_address(*address));
  }
  if (!values->is_array() || addresses.size() != values->size() ||
      std::ssize(addresses) > kMaxNodeCount) {
    reader.refuse_value("seed_addresses", fmt::format("a list of at most {} strings, each {}",
                                                      kMaxNodeCount, kAddressExpectation));
  }
  return addresses;
}

std::string read_name(JsonReader& reader, const std::string& key) {
  const std::string name = reader.get_text(key, kMaxNameLength, ip::host_name());
  const auto is_allowed = [](unsigned char character) {
    return std::isalnum(character) != 0 || character == '-' || character == '_' || character == '.';
  };
  if (name.empty() || !std::ranges::all_of(name, is_allowed)) {
    reader.refuse_value(key,
                        fmt::format("1 to {} letters, digits, '-', '_' or '.'", kMaxNameLength));
  }
  return name;
}

void read_addresses(JsonReader& reader, DaemonConfig& config) {
  config.listen_address = read_address(reader, "listen_address", {"127.0.0.1", kDefaultPort});
  Address advertised_address = config.listen_address;
  if (is_wildcard(advertised_address)) advertised_address.host = ip::host_name();
  advertised_address = read_address(reader, "advertised_address", advertised_address);
  if (is_wildcard(advertised_address)) {
    reader.refuse_value("advertised_address", "an address at which other nodes reach this one");
  }
  config.node.address = format_address(advertised_address);
  config.node.seed_addresses = read_seed_addresses(reader, config.node.address);

  config.api_listen_address = read_address(reader, "api_listen_address", {"127.0.0.1", 7401});
  const auto api_ip_address = parse_ip_address(config.api_listen_address.host);
  if (!api_ip_address) reader.refuse_value("api_listen_address", "a numeric IP address and a port");
  Address api_address = config.api_listen_address;
  if (is_wildcard(api_address)) api_address.host = advertised_address.host;
  const char* scheme = api_ip_address && api_ip_address->is_loopback() ? "http://" : "https://";
  config.node.api_url =
      reader.get_text("api_url", kMaxUrlLength, scheme + format_address(api_address));
  if (!config.node.api_url.starts_with("http://") && !config.node.api_url.starts_with("https://")) {
    reader.refuse_value("api_url", "a URL that starts with http:// or https://");
  }
}

void read_paths(JsonReader& reader, const std::filesystem::path& directory, DaemonConfig& config) {
  const auto read_path = [&](const std::string& key, const std::optional<std::string>& fallback) {
    const std::string path = reader.get_text(key, kMaxPathLength, fallback);
    if (path.empty() && reader.get_value(key) != nullptr) reader.refuse_value(key, "a path");
    std::error_code ignored_error;
    if (is_unexpanded_path(path) && !std::filesystem::exists(directory / path, ignored_error)) {
      reader.refuse_value(key, "a path without ~ or $VARIABLE, which are not expanded");
    }
    return directory / path;
  };
  config.data_directory = read_path("data_directory", std::nullopt);
  config.certificate_file = read_path("certificate_file", kCertificateFileName);
  config.key_file = read_path("key_file", kKeyFileName);
  config.token_file = read_path("token_file", kTokenFileName);
  config.model_directory = reader.get_value("model_directory") == nullptr
                               ? get_default_model_directory()
                               : read_path("model_directory", std::nullopt);
  config.bundle_cache_directory =
      read_path("bundle_cache_directory", config.data_directory / "bundles");
}

}  // namespace

bool is_wildcard(const Address& address) {
  const auto ip_address = parse_ip_address(address.host);
  return ip_address && ip_address->is_unspecified();
}

std::string get_node_key(const std::string& name, const std::filesystem::path& data_directory) {
  return name + ":" + std::filesystem::absolute(data_directory).string();
}

bool is_unexpanded_path(const std::string& path) {
  return std::regex_search(path, std::regex(R"(^~|\$[A-Za-z_{(])"));
}

Result<DaemonConfig> make_daemon_config(const nlohmann::json& keys,
                                        const std::filesystem::path& directory) {
  JsonReader reader(keys, "the configuration");
  DaemonConfig config;
  config.node.name = read_name(reader, "name");
  config.node.role =
      static_cast<pb::NodeRole>(reader.get_choice("role", kNodeRoleNames, pb::NODE_ROLE_STORAGE));
  config.node.failure_domain = read_name(reader, "failure_domain");
  config.node.cluster_id = read_cluster_id(reader);
  read_addresses(reader, config);
  // A model may change its worker's working directory, so every path is made absolute.
  read_paths(reader, std::filesystem::absolute(directory), config);
  config.node.solve_slot_count =
      static_cast<int>(reader.get_integer("solve_slots", 0, kMaxSolveSlotCount, 1));
  config.node.max_started_run_count =
      static_cast<int>(reader.get_integer("max_started_runs", 0, kMaxUnfinishedRunCount, 0));
  config.node.max_active_run_count = static_cast<int>(
      reader.get_integer("max_active_runs", 1, kMaxUnfinishedRunCount, kMaxUnfinishedRunCount));
  config.node.input_cache_size_bytes =
      reader.get_integer("input_cache_mib", 0, int64_t{1} << 30,
                         std::max(1024, 128 * config.node.solve_slot_count))
      << 20;
  config.node.import_timeout = std::chrono::seconds(reader.get_integer(
      "import_timeout_s", 1, 30 * 86'400,
      std::chrono::duration_cast<std::chrono::seconds>(config.node.import_timeout).count()));
  config.node.heartbeat_interval =
      std::chrono::milliseconds(reader.get_integer("heartbeat_interval_ms", 10, 60'000, 1000));
  config.cost_scale = reader.get_number("cost_scale", 0, 1000, 1);
  config.disk_share = reader.get_number("disk_share", 1e-6, 1, 1);
  config.node.memory_bytes =
      static_cast<int64_t>(std::ldexp(reader.get_number("memory_gib", 0x1p-10, 0x1p20, 0), 30));
  config.node.cpu_class = reader.get_text("cpu_class", kMaxCpuClassSizeBytes, detect_cpu_class());
  if (config.node.cpu_class.empty()) reader.refuse_value("cpu_class", "a non-empty string");
  config.allows_job_code = reader.get_boolean("allow_job_code", false);
  config.has_shared_memory_links = reader.get_boolean("shared_memory_links", false);
  config.isolation = static_cast<pb::Isolation>(
      reader.get_choice("isolation", kIsolationNames, pb::ISOLATION_NAMESPACE));
  config.log_level = static_cast<LogLevel>(
      reader.get_choice("log_level", kLogLevelNames, static_cast<int>(LogLevel::kInfo)));
  config.idle_timeout_s = reader.get_number("idle_timeout_s", 0.1, 1e8, 0);
  if (config.idle_timeout_s > 0 && config.node.role != pb::NODE_ROLE_COMPUTE)
    reader.refuse_value("idle_timeout_s", "this key only with role = \"compute\"");
  Result<StoreConfigs> stores = read_store_configs(reader, std::filesystem::absolute(directory));
  RETURN_IF_ERROR(stores);
  // A compute node's configuration may be a copy of a storage node's.
  if (config.node.role == pb::NODE_ROLE_STORAGE) config.stores = *std::move(stores);
  for (const auto& [name, store] : config.stores) config.node.store_names.push_back(name);
  reader.refuse_unread_keys();
  RETURN_IF_ERROR(reader.get_result());
  return config;
}

void set_config_file(DaemonConfig& config, const std::filesystem::path& path) {
  config.config_file = std::filesystem::absolute(path);
  config.member_file = std::filesystem::absolute(path) += ".members";
  config.mount_file = std::filesystem::absolute(path) += ".mount";
}

Result<DaemonConfig> parse_daemon_config(std::string_view text, const std::filesystem::path& path) {
  const auto document = parse_toml(text, path);
  RETURN_IF_ERROR(document);
  auto config = make_daemon_config(*document, std::filesystem::absolute(path).parent_path());
  if (!config)
    return make_error(config.error().code, "{}: {}", path.string(), config.error().message);
  set_config_file(*config, path);
  return config;
}

Result<DaemonConfig> read_daemon_config(const std::filesystem::path& path) {
  const auto text = read_file(path, kMaxConfigSizeBytes);
  RETURN_IF_ERROR(text);
  return parse_daemon_config(*text, path);
}

}  // namespace parareal
