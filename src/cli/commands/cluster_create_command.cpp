#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <nlohmann/json.hpp>

#include "cli/client/client_config.h"
#include "cli/cluster/cluster_creation.h"
#include "cli/commands/commands.h"
#include "cli/support/console.h"
#include "daemon/daemon_config.h"

namespace parareal::cli {
namespace {

namespace fs = std::filesystem;

bool is_local_address(const std::string& address) {
  using boost::asio::ip::tcp;
  boost::asio::io_context loop;
  boost::system::error_code error;
  for (const auto& entry : tcp::resolver(loop).resolve(parse_address(address)->host, "0", error)) {
    tcp::socket socket(loop);
    if (!socket.open(entry.endpoint().protocol(), error) && !socket.bind(entry.endpoint(), error)) {
      return true;
    }
  }
  return false;
}

struct ClusterCreateCommand {
  std::string directory;
  std::vector<std::string> config_files;
  std::string output_directory;

  void add_options(Command& command) {
    command
        .add_option("CONFIG", config_files, "Node configurations (default: those of --directory)")
        .add_option("--directory", directory, "The directory of `cluster init`")
        .add_option("--output", output_directory,
                    "Write the first seed's data directory here, to be moved to its host");
  }

  Result<ExitCode> execute() const {
    std::vector<fs::path> paths(config_files.begin(), config_files.end());
    if (paths.empty() && !directory.empty()) paths = list_host_configs(directory);
    if (paths.empty()) {
      return make_error(ErrorCode::kInvalidArgument,
                        "--directory={:?} has no hosts/*/{}; expected a directory of `parareal "
                        "cluster init`, or CONFIG files. `parareal cluster up` creates a local "
                        "cluster itself",
                        directory, kHostConfigFileName);
    }
    const Result<DaemonConfig> seed = find_first_seed(paths);
    RETURN_IF_ERROR(seed);
    // create_cluster refuses a configuration that has an ID.
    if (output_directory.empty() && seed->node.cluster_id == 0 &&
        !is_local_address(seed->node.address)) {
      return make_error(
          ErrorCode::kInvalidArgument,
          "the first seed, {} at address={}, is not this host; pass --output DIR, and "
          "move the files of DIR into that node's data_directory",
          seed->node.name, seed->node.address);
    }
    if (!directory.empty()) {
      paths.push_back(fs::path(directory) / kClientConfigFileName);
      RETURN_IF_ERROR(read_client_config(paths.back()));
    }
    const fs::path data_directory =
        output_directory.empty() ? seed->data_directory : fs::absolute(output_directory);
    const Result<ClusterId> cluster_id = create_cluster(paths, data_directory);
    RETURN_IF_ERROR(cluster_id);
    print_result(
        {{"cluster_id", format_cluster_id(*cluster_id)},
         {"first_node", seed->node.name},
         {"data_directory", data_directory}},
        fmt::format("Created cluster_id={}. It begins when {} starts with the data in {}.{}",
                    format_cluster_id(*cluster_id), seed->node.name, data_directory.string(),
                    output_directory.empty()
                        ? ""
                        : "\nMove those files into its data_directory, and keep no copy."));
    return ExitCode::kSuccess;
  }

  // The other nodes find the cluster only through a seed.
  static Result<DaemonConfig> find_first_seed(const std::vector<fs::path>& paths) {
    std::vector<DaemonConfig> configs;
    for (const fs::path& path : paths) {
      Result<DaemonConfig> config = read_daemon_config(path);
      RETURN_IF_ERROR(config);
      if (config->node.role == pb::NODE_ROLE_STORAGE) configs.push_back(*std::move(config));
    }
    if (configs.empty()) {
      return make_error(ErrorCode::kInvalidArgument,
                        "every configuration has role=compute; expected at least one storage node");
    }
    for (const std::string& address : configs.front().node.seed_addresses) {
      for (const DaemonConfig& config : configs) {
        if (config.node.address == address) return config;
      }
    }
    return configs.front();
  }
};

}  // namespace

void add_cluster_create_command(Command& parent) {
  parent.add_command<ClusterCreateCommand>(
      "create",
      "Found a cluster from the configurations of `cluster init`, before its first start");
}

}  // namespace parareal::cli
