#include <arpa/inet.h>
#include <netdb.h>

#include <algorithm>
#include <array>
#include <nlohmann/json.hpp>
#include <regex>
#include <sstream>

#include "cli/client/client_config.h"
#include "cli/cluster/cluster_creation.h"
#include "cli/commands/commands.h"
#include "cli/support/console.h"
#include "cli/support/local_isolation.h"
#include "cli/support/toml_file.h"
#include "common/atomic_file.h"
#include "common/file.h"
#include "common/file_copy.h"
#include "job/cluster_id_key.h"
#include "job/toml_document.h"
#include "transport/credentials.h"

namespace parareal::cli {
namespace {

namespace fs = std::filesystem;

constexpr int kMaxPort = 65535;
constexpr size_t kMaxConfigSizeBytes = size_t{64} << 10;

// A host also names its node and a directory.
Result<void> validate_hosts(const std::vector<std::string>& hosts) {
  const std::regex host_pattern("[A-Za-z0-9][A-Za-z0-9._-]{0,62}");
  for (const std::string& host : hosts) {
    if (host.size() > 63 || !std::regex_match(host, host_pattern)) {
      return make_error(
          ErrorCode::kInvalidArgument,
          "host \"{}\" is invalid; expected a host name or IPv4 address of at most 63 "
          "characters, without a port",
          host);
    }
    if (std::ranges::count(hosts, host) > 1) {
      return make_error(ErrorCode::kInvalidArgument, "host \"{}\" is listed twice", host);
    }
  }
  return {};
}

Result<std::string> resolve_ipv4_address(const std::string& host) {
  addrinfo hints{};
  hints.ai_family = AF_INET;
  addrinfo* addresses = nullptr;
  if (const int status = getaddrinfo(host.c_str(), nullptr, &hints, &addresses); status != 0) {
    return make_error(ErrorCode::kInvalidArgument,
                      "--listen-on-host needs the IPv4 address of host \"{}\": {}", host,
                      gai_strerror(status));
  }
  std::array<char, INET_ADDRSTRLEN> text{};
  inet_ntop(AF_INET, &reinterpret_cast<const sockaddr_in*>(addresses->ai_addr)->sin_addr,
            text.data(), text.size());
  freeaddrinfo(addresses);
  return std::string(text.data());
}

// Inserts the seeds from `stored_count` on, and keeps all other text. A bracket may be in a comment
// or a string, so the insertion point is the one with which the text parses as `expected_config`.
Result<void> append_seeds(const fs::path& path, const nlohmann::json& expected_config,
                          size_t stored_count) {
  const Result<std::string> text = read_file(path, kMaxConfigSizeBytes);
  RETURN_IF_ERROR(text);
  std::vector<std::string> seeds;
  for (const nlohmann::json& seed : expected_config.at("seed_addresses"))
    seeds.push_back(seed.dump());
  const std::string elements =
      fmt::to_string(fmt::join(std::span(seeds).subspan(stored_count), ", "));
  for (size_t index = text->find(']'); index != std::string::npos;
       index = text->find(']', index + 1)) {
    for (const char* separator : {"", ", "}) {
      const std::string new_text = std::string(*text).insert(index, separator + elements);
      const Result<nlohmann::json> config = parse_toml(new_text, path.string());
      if (config && *config == expected_config) return replace_file(path, new_text);
    }
  }
  // The file has no such key.
  return replace_file(path, fmt::format("{}\nseed_addresses = [{}]\n", *text, elements));
}

// An existing file keeps its values, which may be an operator's edits, such as failure_domain. Only
// its seeds grow with the cluster: a reinstalled host that is its own only seed could not
// find it.
Result<nlohmann::json> create_or_read_config(const fs::path& path, const nlohmann::json& config) {
  if (!fs::exists(path)) RETURN_IF_ERROR(replace_file(path, format_toml(config)));
  Result<nlohmann::json> stored_config = read_toml_file(path);
  RETURN_IF_ERROR(stored_config);
  const nlohmann::json& seeds = config.at("seed_addresses");
  const nlohmann::json stored_seeds =
      stored_config->value("seed_addresses", nlohmann::json::array());
  if (stored_seeds.is_array() && stored_seeds.size() < seeds.size() &&
      std::equal(stored_seeds.begin(), stored_seeds.end(), seeds.begin())) {
    (*stored_config)["seed_addresses"] = seeds;
    RETURN_IF_ERROR(append_seeds(fs::canonical(path), *stored_config, stored_seeds.size()));
  }
  for (const auto& [key, value] : config.items()) {
    const nlohmann::json stored_value = stored_config->value(key, nlohmann::json());
    if (stored_value == value) continue;
    print_warnings(path.string(),
                   {fmt::format("kept {}={} instead of {}; delete the file to generate it again",
                                key, stored_value.dump(), value.dump())});
  }
  return stored_config;
}

struct ClusterInitCommand {
  std::string directory;
  std::vector<std::string> hosts;
  std::string data_directory = "/var/lib/parareal";
  int port = 7400;
  int api_port = 7401;
  std::optional<int> solve_slot_count;
  bool allows_job_code = false;
  bool listens_on_host = false;
  std::string cluster_id;

  void add_options(Command& command) {
    command
        .add_required("HOST,--hosts", hosts,
                      "Host names or IPv4 addresses; the first five are the seeds")
        .add_required("--directory", directory,
                      "Receives the credentials, client.toml and one directory per host")
        .add_option("--data-directory", data_directory, "On each host (default: /var/lib/parareal)")
        .add_number("--port", port, 1, kMaxPort, "For traffic between nodes (default: 7400)")
        .add_number("--api-port", api_port, 1, kMaxPort, "For the HTTPS API (default: 7401)")
        .add_number("--solve-slots", solve_slot_count, 0, 1024, "Concurrent solves of each node")
        .add_flag("--allow-job-code", allows_job_code,
                  "Let every holder of the token run models of their own")
        .add_option("--cluster-id", cluster_id,
                    "Of the existing cluster that the hosts join (default: that of client.toml)")
        .add_flag("--listen-on-host", listens_on_host,
                  "Listen on each HOST's address, not on all interfaces");
  }

  Result<ExitCode> execute() {
    hosts = split_at_commas(hosts);
    RETURN_IF_ERROR(validate_hosts(hosts));
    if (port == api_port) {
      return make_error(ErrorCode::kInvalidArgument, "--port and --api-port are both {}", port);
    }
    const fs::path root = fs::absolute(directory);
    const Result<ClusterId> existing_id = find_cluster_id(root / kClientConfigFileName);
    RETURN_IF_ERROR(existing_id);
    // Existing credentials stay valid, so that a longer list of hosts extends the cluster.
    if (fs::exists(root / kCertificateFileName)) {
      print_warnings(root.string(),
                     {"kept the existing certificate, key and token; new credentials "
                      "need a new --directory"});
    } else {
      RETURN_IF_ERROR(generate_credentials(root));
    }

    nlohmann::json document{{"client_config", root / kClientConfigFileName}};
    std::vector<std::string> api_urls;
    for (const std::string& host : hosts) {
      const fs::path host_directory = root / kHostsDirectoryName / host;
      const Result<nlohmann::json> config = write_host_directory(root, host, host_directory);
      RETURN_IF_ERROR(config);
      if (!config->contains(kClusterIdKey)) {
        RETURN_IF_ERROR(
            store_configured_cluster_id(host_directory / kHostConfigFileName, *existing_id));
      }
      api_urls.push_back(config->value("api_url", get_api_url(host)));
      document["nodes"].push_back({{"name", host},
                                   {"api_url", api_urls.back()},
                                   {"config", host_directory / kHostConfigFileName}});
    }
    RETURN_IF_ERROR(write_client_config(root, api_urls));
    RETURN_IF_ERROR(store_configured_cluster_id(root / kClientConfigFileName, *existing_id));
    const std::string first_step = fmt::format(
        "For a new cluster, first run: parareal cluster create --directory {}\n"
        "For an existing one, repeat this command with --cluster-id.\n",
        root.string());
    print_result(
        document,
        fmt::format("{}Copy {}/HOST to each host, and run there: parareald --config "
                    "{}\nexport PARAREAL_CONFIG={}",
                    *existing_id == 0 ? first_step : "", (root / kHostsDirectoryName).string(),
                    kHostConfigFileName, (root / kClientConfigFileName).string()));
    return ExitCode::kSuccess;
  }

  // Returns 0 before `cluster create`.
  Result<ClusterId> find_cluster_id(const fs::path& client_config_path) const {
    Result<ClusterId> stored_id = read_configured_cluster_id(client_config_path);
    if (!stored_id || cluster_id.empty()) return stored_id;
    Result<ClusterId> given_id = parse_cluster_id(cluster_id);
    if (!given_id || *stored_id == 0 || *given_id == *stored_id) return given_id;
    return make_error(ErrorCode::kConflict, "--cluster-id={} differs from cluster_id={} in {}",
                      cluster_id, format_cluster_id(*stored_id), client_config_path.string());
  }

  static std::vector<std::string> split_at_commas(const std::vector<std::string>& lists) {
    std::vector<std::string> elements;
    for (const std::string& list : lists) {
      std::istringstream stream(list + ",");
      for (std::string element; std::getline(stream, element, ',');) elements.push_back(element);
    }
    return elements;
  }

  std::string get_api_url(const std::string& host) const {
    return fmt::format("https://{}:{}", host, api_port);
  }

  // Returns the host's configuration.
  Result<nlohmann::json> write_host_directory(const fs::path& root, const std::string& host,
                                              const fs::path& host_directory) const {
    fs::create_directories(host_directory);
    for (const char* name : {kCertificateFileName, kKeyFileName, kTokenFileName}) {
      RETURN_IF_ERROR(copy_whole_file(root / name, host_directory / name));
    }
    const std::string listen_host = listens_on_host ? host : "0.0.0.0";
    // parareald accepts only a numeric api_listen_address.
    const Result<std::string> api_listen_host = resolve_ipv4_address(listen_host);
    RETURN_IF_ERROR(api_listen_host);
    nlohmann::json config{{"name", host},
                          {"failure_domain", host},
                          {"data_directory", data_directory},
                          {"listen_address", fmt::format("{}:{}", listen_host, port)},
                          {"advertised_address", fmt::format("{}:{}", host, port)},
                          {"api_listen_address", fmt::format("{}:{}", *api_listen_host, api_port)},
                          {"api_url", get_api_url(host)},
                          {"certificate_file", kCertificateFileName},
                          {"key_file", kKeyFileName},
                          {"token_file", kTokenFileName}};
    for (size_t index = 0; index < std::min(kSeedCount, hosts.size()); ++index) {
      config["seed_addresses"].push_back(fmt::format("{}:{}", hosts[index], port));
    }
    if (solve_slot_count) config["solve_slots"] = *solve_slot_count;
    if (allows_job_code) config["allow_job_code"] = true;
    if (get_local_isolation() == pb::ISOLATION_NONE) config["isolation"] = "none";
    return create_or_read_config(host_directory / kHostConfigFileName, config);
  }
};

}  // namespace

void add_cluster_init_command(Command& parent) {
  parent.add_command<ClusterInitCommand>(
      "init", "Create the credentials and configuration for a list of hosts");
}

}  // namespace parareal::cli
