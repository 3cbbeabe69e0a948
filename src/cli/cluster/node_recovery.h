// The file operations of `cluster recover` on one stopped node.
#pragma once

#include <filesystem>
#include <optional>

#include "common/file.h"
#include "daemon/daemon_config.h"
#include "protocol/recovery/recovery_plan.h"

namespace parareal::cli {

// Reads the metadata and hashes every blob. Changes nothing. A missing directory is empty.
Result<pb::DirectoryInventory> scan_data_directory(const std::filesystem::path& directory);

Result<pb::NodeInventory> read_inventory_file(const std::filesystem::path& path);

// Holds the lock of the data directory, once that exists.
class StoppedNode {
 public:
  // Fails if the node runs, or its file system is not mounted.
  static Result<StoppedNode> open(DaemonConfig config);

  const std::string& get_name() const { return config_.node.name; }
  Result<pb::NodeInventory> make_inventory() const;
  // Also marks the data directory, for check_export.
  Result<void> export_inventory(const pb::NodeInventory& inventory,
                                const std::filesystem::path& path);

  // Fails unless `inventory` is the directory's latest export. A plan that is applied to a restored
  // backup a second time would roll a cluster back under its own ID.
  Result<void> check_export(const pb::NodeInventory& inventory) const;
  // Moves the data directory, in one transaction, and then the configuration to the new cluster.
  // Fails if the node has run since `inventory`, unless that was in the new cluster.
  Result<void> apply_plan(const RecoveryPlan& plan, const pb::NodeInventory& inventory);

 private:
  explicit StoppedNode(DaemonConfig config) : config_(std::move(config)) {}

  Result<void> acquire_lock();
  Result<void> rewrite_directory(const RecoveryPlan& plan,
                                 const pb::NodeInventory& inventory) const;

  DaemonConfig config_;
  std::optional<FileDescriptor> lock_;
};

}  // namespace parareal::cli
