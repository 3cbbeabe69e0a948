#include "cli/cluster/node_recovery.h"

#include <sys/stat.h>
#include <unistd.h>

#include <set>

#include "cli/support/parallel.h"
#include "common/atomic_file.h"
#include "common/file_copy.h"
#include "daemon/cluster_binding.h"
#include "daemon/mount_record.h"
#include "job/cluster_id_key.h"
#include "protocol/blobs/blob_table.h"
#include "protocol/gossip/cluster_identity.h"
#include "storage/blob_file.h"
#include "storage/data_directory.h"
#include "storage/offline_metadata.h"

namespace parareal::cli {
namespace {

namespace fs = std::filesystem;

constexpr const char* kInventoryIdFileName = "inventory_id";
constexpr size_t kMaxInventorySizeBytes = INT32_MAX;  // The limit of a protobuf message.
constexpr std::chrono::seconds kLockTimeout{1};
constexpr int kMaxFileThreadCount = 8;

std::string format_inventory_header(std::string_view content) {
  return fmt::format("parareal-inventory/{}:{}\n", kDiskFormatVersion,
                     format_hex(compute_digest(content)));
}

Result<void> process_files(size_t file_count, const std::function<Result<void>(int)>& function) {
  return run_in_parallel(static_cast<int>(file_count),
                         std::min(get_core_count(), kMaxFileThreadCount), function);
}

std::vector<BlobFile> list_blob_files(const fs::path& data_directory) {
  std::vector<BlobFile> files;
  if (!fs::exists(data_directory / kBlobDirectoryName)) return files;
  for (const auto& entry : fs::directory_iterator(data_directory / kBlobDirectoryName)) {
    if (std::optional<BlobFile> file = describe_blob_file(entry.path()))
      files.push_back(*std::move(file));
  }
  return files;
}

// A damaged file of the same name is kept in `backup_directory`.
Result<void> copy_blobs(const fs::path& source_directory, const std::vector<Digest>& digests,
                        const fs::path& data_directory, const fs::path& backup_directory) {
  const fs::path blob_directory = data_directory / kBlobDirectoryName;
  RETURN_IF_ERROR(create_directories_durably(blob_directory));
  RETURN_IF_ERROR(create_directories_durably(backup_directory));
  RETURN_IF_ERROR(process_files(digests.size(), [&](int index) -> Result<void> {
    const std::string name = format_hex(digests[index]);
    const fs::path source_path = source_directory / kBlobDirectoryName / name;
    const fs::path temporary_path = blob_directory / ("tmp-" + name);
    RETURN_IF_ERROR(copy_whole_file(source_path, temporary_path));
    RETURN_IF_ERROR(sync_path(temporary_path));
    std::error_code error;
    fs::rename(blob_directory / name, backup_directory / name, error);
    if (std::rename(temporary_path.c_str(), (blob_directory / name).c_str()) == 0) return {};
    return make_errno_error("rename", temporary_path);
  }));
  return sync_path(blob_directory);
}

Result<void> add_pins(const fs::path& source_directory, MetadataValues& values) {
  const Result<MetadataSnapshot> source = read_metadata_snapshot(source_directory);
  RETURN_IF_ERROR(source);
  for (const auto& row : source->values) {
    if (row.first.starts_with(kPinKeyPrefix)) values.insert(row);
  }
  return {};
}

}  // namespace

Result<pb::DirectoryInventory> scan_data_directory(const fs::path& directory) {
  Result<MetadataSnapshot> snapshot = read_metadata_snapshot(directory);
  RETURN_IF_ERROR(snapshot);
  const std::vector<BlobFile> files = list_blob_files(directory);
  StoredState state{std::move(snapshot->values), std::vector<Digest>(files.size())};
  RETURN_IF_ERROR(process_files(files.size(), [&](int index) -> Result<void> {
    const BlobFile& file = files[index];
    if (access(file.path.c_str(), R_OK) != 0 && errno == EACCES)
      return make_errno_error("read", file.path);
    const Result<Checksum> checksum = verify_blob_file(file);
    if (checksum) state.blob_digests[index] = file.digest;
    // A lack of memory or descriptors says nothing about the file.
    if (!checksum && checksum.error().code == ErrorCode::kResourceExhausted)
      return checksum.error();
    return {};
  }));
  const size_t damaged_count = std::erase(state.blob_digests, Digest());
  pb::DirectoryInventory inventory = make_directory_inventory(state);
  inventory.set_path(fs::absolute(directory).lexically_normal());
  inventory.set_damaged_blob_count(static_cast<int64_t>(damaged_count));
  inventory.set_is_backup(fs::exists(directory / kRecoveryMarkerFileName));
  inventory.set_has_damaged_metadata(snapshot->is_damaged);
  if (const auto ids = list_stored_cluster_ids(directory, state); !ids.empty()) {
    inventory.mutable_cluster()->set_id(ids.front());
  }
  return inventory;
}

Result<pb::NodeInventory> read_inventory_file(const fs::path& path) {
  const Result<std::string> text = read_file(path, kMaxInventorySizeBytes);
  RETURN_IF_ERROR(text);
  const std::string_view content = std::string_view(*text).substr(text->find('\n') + 1);
  pb::NodeInventory inventory;
  if (text->starts_with(format_inventory_header(content)) &&
      inventory.ParseFromArray(content.data(), static_cast<int>(content.size())) &&
      !inventory.directories().empty()) {
    return inventory;
  }
  return make_error(ErrorCode::kInvalidArgument,
                    "{} is damaged, or is no file of this release's `parareal cluster recover "
                    "--export`",
                    path.string());
}

Result<StoppedNode> StoppedNode::open(DaemonConfig config) {
  if (const Result<void> outcome = check_mount_point(config); !outcome) {
    return Error{ErrorCode::kConflict, outcome.error().message};
  }
  StoppedNode node(std::move(config));
  const fs::path& directory = node.config_.data_directory;
  struct stat status{};
  if (stat((directory / kMetadataFileName).c_str(), &status) == 0 && status.st_uid != geteuid()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the files in data_directory={} belong to uid={}; run the command as that "
                      "user, so that the node can use the new ones",
                      directory.string(), status.st_uid);
  }
  if (fs::exists(directory)) RETURN_IF_ERROR(node.acquire_lock());
  return node;
}

Result<void> StoppedNode::acquire_lock() {
  if (lock_) return {};
  Result<FileDescriptor> lock = lock_data_directory(config_.data_directory, kLockTimeout);
  if (!lock && lock.error().code == ErrorCode::kConflict) {
    return make_error(ErrorCode::kConflict, "{}; stop node {} first", lock.error().message,
                      get_name());
  }
  RETURN_IF_ERROR(lock);
  lock_ = *std::move(lock);
  return {};
}

Result<pb::NodeInventory> StoppedNode::make_inventory() const {
  Result<pb::DirectoryInventory> directory = scan_data_directory(config_.data_directory);
  RETURN_IF_ERROR(directory);
  pb::NodeInventory inventory;
  *inventory.add_directories() = *std::move(directory);
  inventory.set_name(get_name());
  inventory.set_inventory_id(generate_cluster_id());
  inventory.set_created_at_ms(std::chrono::system_clock::now().time_since_epoch() /
                              std::chrono::milliseconds(1));
  pb::Member::Process& process = *inventory.mutable_process();
  process.set_address(config_.node.address);
  process.set_api_url(config_.node.api_url);
  process.set_failure_domain(config_.node.failure_domain);
  process.set_solve_slot_count(config_.node.solve_slot_count);
  return inventory;
}

Result<void> StoppedNode::export_inventory(const pb::NodeInventory& inventory,
                                           const fs::path& path) {
  const size_t max_size_bytes = kMaxInventorySizeBytes - format_inventory_header("").size();
  if (inventory.ByteSizeLong() > max_size_bytes) {
    return make_error(ErrorCode::kResourceExhausted,
                      "the inventory of node {} has size_bytes={}; expected at most {}", get_name(),
                      inventory.ByteSizeLong(), max_size_bytes);
  }
  RETURN_IF_ERROR(acquire_lock());
  const std::string content = inventory.SerializeAsString();
  RETURN_IF_ERROR(replace_file(fs::absolute(path), format_inventory_header(content) + content));
  return replace_file(config_.data_directory / kInventoryIdFileName,
                      std::to_string(inventory.inventory_id()));
}

Result<void> StoppedNode::check_export(const pb::NodeInventory& inventory) const {
  const std::string expected_id = std::to_string(inventory.inventory_id());
  const auto id = read_file(config_.data_directory / kInventoryIdFileName, expected_id.size());
  if (id && *id == expected_id) return {};
  return make_error(
      ErrorCode::kConflict,
      "the inventory of node {} is not the latest export of data_directory={}; repeat "
      "--export on every host",
      get_name(), config_.data_directory.string());
}

Result<void> StoppedNode::apply_plan(const RecoveryPlan& plan, const pb::NodeInventory& inventory) {
  RETURN_IF_ERROR(acquire_lock());
  RETURN_IF_ERROR(rewrite_directory(plan, inventory));
  fs::remove(config_.data_directory / kRecoveryMarkerFileName);
  RETURN_IF_ERROR(write_cluster_id_file(config_.data_directory, plan.identity.id()));
  return store_configured_cluster_id(config_.config_file, plan.identity.id());
}

Result<void> StoppedNode::rewrite_directory(const RecoveryPlan& plan,
                                            const pb::NodeInventory& inventory) const {
  const fs::path& directory = config_.data_directory;
  Result<MetadataSnapshot> snapshot = read_metadata_snapshot(directory);
  RETURN_IF_ERROR(snapshot);
  StoredState state{std::move(snapshot->values), {}};
  if (load_cluster_identity(state).id() == plan.identity.id()) return {};
  const pb::DirectoryInventory& own = inventory.directories(0);
  if (make_directory_inventory(state).metadata_digest() != own.metadata_digest()) {
    return make_error(ErrorCode::kConflict,
                      "node {} has run since its inventory was made; stop all nodes, and repeat "
                      "--export on every host",
                      get_name());
  }
  const fs::path backup_directory = directory / ("before-" + format_cluster_id(plan.identity.id()));
  RETURN_IF_ERROR(copy_metadata_files(directory, backup_directory));
  std::set<Digest> present_digests(own.blob_digests().begin(), own.blob_digests().end());
  for (int index = 1; index < inventory.directories_size(); ++index) {
    const pb::DirectoryInventory& source = inventory.directories(index);
    std::vector<Digest> digests;
    for (const Digest& digest : source.blob_digests()) {
      if (present_digests.insert(digest).second) digests.push_back(digest);
    }
    RETURN_IF_ERROR(copy_blobs(source.path(), digests, directory, backup_directory));
    RETURN_IF_ERROR(add_pins(source.path(), state.metadata));
  }
  return replace_metadata(directory,
                          make_recovered_rows(plan, inventory, std::move(state.metadata)));
}

}  // namespace parareal::cli
