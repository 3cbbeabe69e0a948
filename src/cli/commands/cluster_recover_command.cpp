#include <boost/algorithm/string.hpp>
#include <map>
#include <nlohmann/json.hpp>

#include "cli/client/client_config.h"
#include "cli/cluster/cluster_creation.h"
#include "cli/cluster/node_recovery.h"
#include "cli/cluster/recovery_report.h"
#include "cli/commands/commands.h"
#include "cli/support/console.h"
#include "daemon/process_settings.h"
#include "job/cluster_id_key.h"
#include "storage/data_directory.h"

namespace parareal::cli {
namespace {

namespace fs = std::filesystem;

class ClusterRecoverCommand {
 public:
  void add_options(Command& command) {
    command
        .add_option("CONFIG", config_files_,
                    "Configurations of stopped nodes on this host (default: those of --directory)")
        .add_option("--directory", directory_,
                    "A local cluster, or the directory of `cluster init`; gets the new cluster_id")
        .add_option("--without", excluded_lists_,
                    "Nodes of --directory to leave out and unchanged, comma-separated")
        .add_option("--merge", merged_directories_,
                    "Further data directories, such as retired ones, which are only read")
        .add_option("--export", export_file_,
                    "Step 1 on each of several hosts: describe the node's data in this file")
        .add_option("--inventory", inventory_files_,
                    "Step 2 on each of several hosts: the files of --export of all new members")
        .add_flag("--dry-run", is_dry_run_, "Report what would be kept and lost; change nothing");
  }

  Result<ExitCode> execute() {
    if (config_files_.empty() && directory_.empty() && (inventory_files_.empty() || !is_dry_run_)) {
      return Error{ErrorCode::kInvalidArgument, "expected --directory or CONFIG files"};
    }
    if (!export_file_.empty() && (config_files_.size() != 1 || !directory_.empty() ||
                                  !inventory_files_.empty() || is_dry_run_)) {
      return Error{
          ErrorCode::kInvalidArgument,
          "--export needs exactly one CONFIG, and excludes --directory, --inventory and --dry-run"};
    }
    if (!inventory_files_.empty() && !merged_directories_.empty()) {
      return Error{ErrorCode::kInvalidArgument, "pass --merge with --export, not with --inventory"};
    }
    raise_open_file_limit();  // Each node has a lock.
    RETURN_IF_ERROR(open_nodes());
    RETURN_IF_ERROR(inventory_files_.empty() ? scan_nodes() : read_inventories());
    RETURN_IF_ERROR(export_file_.empty() ? recover_cluster() : export_inventory());
    return ExitCode::kSuccess;
  }

 private:
  Result<std::vector<fs::path>> list_directory_configs() {
    if (directory_.empty()) return std::vector<fs::path>();
    if (!is_cluster_directory(directory_)) {
      RETURN_IF_ERROR(read_client_config(fs::path(directory_) / kClientConfigFileName));
      return list_host_configs(directory_);
    }
    Result<ClusterDirectory> cluster = ClusterDirectory::open(directory_);
    RETURN_IF_ERROR(cluster);
    local_cluster_.emplace(*std::move(cluster));
    std::vector<fs::path> paths;
    for (const LocalNode& node : local_cluster_->get_nodes())
      paths.push_back(node.get_config_path());
    return paths;
  }

  Result<void> select_directory_configs() {
    const Result<std::vector<fs::path>> paths = list_directory_configs();
    RETURN_IF_ERROR(paths);
    if (!excluded_lists_.empty()) {
      boost::split(excluded_names_, boost::join(excluded_lists_, ","), boost::is_any_of(","));
    }
    std::set<std::string> unknown_names = excluded_names_;
    for (const fs::path& path : *paths) {
      // `cluster up` gives a node whose whole directory is gone a new one.
      if (unknown_names.erase(path.parent_path().filename()) == 0 && fs::exists(path)) {
        directory_configs_.push_back(path);
      }
    }
    if (unknown_names.empty()) return {};
    return make_error(ErrorCode::kInvalidArgument, "--without={:?} is no node of --directory={:?}",
                      *unknown_names.begin(), directory_);
  }

  Result<void> open_nodes() {
    RETURN_IF_ERROR(select_directory_configs());
    std::vector<fs::path> paths(config_files_.begin(), config_files_.end());
    // With --inventory, the directory of `cluster init` has only copies of the configurations.
    if (local_cluster_ || (paths.empty() && inventory_files_.empty())) {
      paths.insert(paths.end(), directory_configs_.begin(), directory_configs_.end());
    }
    std::map<fs::path, DaemonConfig> configs_by_data_directory;
    for (const fs::path& path : paths) {
      const Result<DaemonConfig> config = read_daemon_config(path);
      RETURN_IF_ERROR(config);
      if (config->node.role == pb::NODE_ROLE_COMPUTE) {
        print_note(fmt::format(
            "skipping the compute node {}; restart it with the new cluster_id, or without that key",
            config->node.name));
        continue;
      }
      const auto& [data_directory, first_config] =
          *configs_by_data_directory.emplace(fs::weakly_canonical(config->data_directory), *config)
               .first;
      if (first_config.node.name == config->node.name) continue;
      return make_error(ErrorCode::kInvalidArgument,
                        "nodes {} and {} both have data_directory={}; for nodes on several hosts, "
                        "use --export and then --inventory on each",
                        first_config.node.name, config->node.name, data_directory.string());
    }
    for (auto& [data_directory, config] : configs_by_data_directory) {
      Result<StoppedNode> node = StoppedNode::open(std::move(config));
      RETURN_IF_ERROR(node);
      nodes_.push_back(*std::move(node));
    }
    return {};
  }

  pb::NodeInventory* find_inventory(const std::string& name) {
    const auto inventory = std::ranges::find(inventories_, name, &pb::NodeInventory::name);
    return inventory == inventories_.end() ? nullptr : &*inventory;
  }

  Result<void> scan_nodes() {
    if (nodes_.empty()) return Error{ErrorCode::kInvalidArgument, "no node is left to recover"};
    for (const StoppedNode& node : nodes_) {
      Result<pb::NodeInventory> inventory = node.make_inventory();
      RETURN_IF_ERROR(inventory);
      inventories_.push_back(*std::move(inventory));
    }
    for (const std::string& directory : merged_directories_) {
      const fs::path path = directory;
      const bool has_data =
          fs::exists(path / kMetadataFileName) || fs::exists(path / kBlobDirectoryName);
      if (!has_data || is_data_directory_locked(path)) {
        return make_error(ErrorCode::kInvalidArgument,
                          "--merge={} {}; expected a data directory that no node uses", directory,
                          has_data ? "is in use" : "has neither metadata nor blobs");
      }
      Result<pb::DirectoryInventory> source = scan_data_directory(path);
      RETURN_IF_ERROR(source);
      pb::NodeInventory* target = find_inventory(source->node_name());
      *(target ? *target : inventories_.front()).add_directories() = *std::move(source);
    }
    return {};
  }

  Result<void> read_inventories() {
    for (const std::string& path : inventory_files_) {
      Result<pb::NodeInventory> inventory = read_inventory_file(path);
      RETURN_IF_ERROR(inventory);
      inventories_.push_back(*std::move(inventory));
    }
    for (const StoppedNode& node : nodes_) {
      const pb::NodeInventory* inventory = find_inventory(node.get_name());
      if (!inventory) {
        return make_error(ErrorCode::kInvalidArgument, "--inventory has no file of node {}",
                          node.get_name());
      }
      RETURN_IF_ERROR(node.check_export(*inventory));
    }
    return {};
  }

  Result<void> export_inventory() {
    RETURN_IF_ERROR(nodes_.front().export_inventory(inventories_.front(), export_file_));
    const auto nodes = nlohmann::json::array({make_node_report(inventories_.front())});
    print_result({{"inventory", export_file_}, {"nodes", nodes}}, format_directory_table(nodes));
    return {};
  }

  Result<void> apply_plan(const RecoveryPlan& plan) {
    for (StoppedNode& node : nodes_) {
      RETURN_IF_ERROR(node.apply_plan(plan, *find_inventory(node.get_name())));
    }
    if (directory_.empty()) return {};
    for (const fs::path& path : directory_configs_) {
      RETURN_IF_ERROR(store_configured_cluster_id(path, plan.identity.id()));
    }
    if (local_cluster_) RETURN_IF_ERROR(local_cluster_->set_excluded_nodes(excluded_names_));
    return store_configured_cluster_id(fs::path(directory_) / kClientConfigFileName,
                                       plan.identity.id());
  }

  Result<void> recover_cluster() {
    const Result<RecoveryPlan> plan = plan_recovery(inventories_);
    RETURN_IF_ERROR(plan);
    nlohmann::json report = make_recovery_report(*plan, inventories_);
    std::string conclusion = "Nothing was changed.";
    if (is_dry_run_) {
      report["cluster_id"] = nullptr;
    } else {
      RETURN_IF_ERROR(apply_plan(*plan));
      conclusion = fmt::format("The new cluster has cluster_id={}, which its clients need too.",
                               format_cluster_id(plan->identity.id()));
    }
    print_result(report, format_recovery_report(report) + "\n" + conclusion);
    return {};
  }

  std::vector<std::string> config_files_;
  std::string directory_;
  std::vector<std::string> excluded_lists_;
  std::vector<std::string> merged_directories_;
  std::string export_file_;
  std::vector<std::string> inventory_files_;
  bool is_dry_run_ = false;

  std::optional<ClusterDirectory> local_cluster_;
  std::set<std::string> excluded_names_;
  std::vector<fs::path> directory_configs_;  // Without those of the excluded nodes.
  std::vector<StoppedNode> nodes_;
  std::vector<pb::NodeInventory> inventories_;
};

}  // namespace

void add_cluster_recover_command(Command& parent) {
  parent.add_command<ClusterRecoverCommand>(
      "recover", "Make a new cluster from the surviving or restored disks of stopped nodes");
}

}  // namespace parareal::cli
