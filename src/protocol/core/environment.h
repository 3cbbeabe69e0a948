// The effects of a Node, which the daemon and the simulator each execute.
#pragma once

#include <chrono>
#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "common/digest.h"
#include "protocol/client.pb.h"
#include "protocol/core/gang_environment.h"
#include "protocol/core/log_store.h"

namespace parareal {

using Duration = std::chrono::microseconds;
// Monotonic time since an arbitrary origin. It advances while the process is paused.
using Instant = std::chrono::microseconds;

// What a node keeps of its cluster outside its data directory.
struct MemberList {
  std::vector<std::string> addresses;  // Of other members.
  // The cluster's ID and its aliases. Empty if format 3 or an earlier one wrote the list.
  std::vector<uint64_t> cluster_ids = {};

  bool operator==(const MemberList&) const = default;
};
using TaskId = uint64_t;
using RequestId = uint64_t;

// No serialized message between nodes, and no metadata value, is larger.
inline constexpr size_t kMaxMessageSizeBytes = size_t{16} << 20;

struct MetadataWrite {
  std::string key;
  std::optional<std::string> value;  // Absent to erase the key.
};

using MetadataRows = std::map<std::string, std::string>;

enum class LogLevel { kDebug, kInfo, kWarning, kError };

enum class TaskFailure {
  kWorkerDied,  // The model crashed, timed out or could not be created. Repeats fail the run.
  kLocal,       // This node's fault, such as a full disk or a corrupt input. Always retried.
};

// No function blocks, and none calls back into the Node before it returns.
class Environment {
 public:
  virtual ~Environment() = default;

  virtual Instant get_time() const = 0;
  // Unix time. It may be wrong by any amount, so it never causes a deletion.
  virtual int64_t get_wall_time_ms() const = 0;
  virtual int64_t get_free_disk_bytes() const = 0;
  // Whether the blob has a file, possibly of a transfer in progress, and so needs no further space.
  virtual bool has_blob_file(const Digest& digest) const = 0;
  // Whether a transfer of the blob to this node is making progress.
  virtual bool is_receiving_blob(const Digest& /*digest*/) const { return false; }
  virtual void write_log(LogLevel level, std::string_view message) = 0;

  // Causes Node::handle_message on the node at `address`, which is never this node. Messages may be
  // lost, duplicated, delayed and reordered, but not altered. They do not queue behind blobs.
  virtual void send_message(const std::string& address, std::string message) = 0;
  // As send_message, but over a new connection and behind padding, so that the message is as late
  // as a small blob would be.
  virtual void send_bulk_probe(const std::string& address, std::string message) = 0;
  // Copies a blob into the store of the node at `address`, which verifies it and gets
  // Node::handle_blob_added. May fail silently. Ignored while the same transfer is in progress.
  virtual void send_blob(const std::string& address, const Digest& digest) = 0;

  // Applies `writes` atomically, after all earlier ones. Node::handle_metadata_written(batch_id)
  // follows once they are fsynced. A failed write is retried and never acknowledged.
  virtual void write_metadata(uint64_t batch_id, std::vector<MetadataWrite> writes) = 0;
  // Reads the rows with any of these key prefixes, including all acknowledged writes. Calls
  // `handler` later, as an event of its own, with nothing after an I/O error. Damaged rows are
  // absent.
  virtual void read_metadata(std::vector<std::string> key_prefixes,
                             std::function<void(std::optional<MetadataRows>)> handler) = 0;
  // Replaces StoredState::member_list, which outlives the disk. May fail silently.
  virtual void store_member_list(MemberList member_list) = 0;
  // Verifies a blob and fsyncs it and its directory entry; then Node::handle_blob_synced with
  // `sync_id`. If either fails, removes the blob; then Node::handle_blob_lost. A blob that
  // `was_saved` has been fsynced before, so it outlives a failed fsync, which is repeated.
  virtual void sync_blob(const Digest& digest, uint64_t sync_id, bool was_saved) = 0;
  // Takes effect before any later operation on the same digest.
  virtual void remove_blob(const Digest& digest) = 0;

  // May call `handler` later, as an event of its own, with RegisteredModel.source_digest.
  virtual void hash_registered_model(const std::string& /*name*/,
                                     const std::function<void(const Digest&)>& /*handler*/) {}
  // Starts to unpack the bundle if necessary. Returns nothing once its tasks may start. Until then,
  // returns the blobs that the store must get first, and if there is none, calls `handle_change`
  // later, as an event of its own.
  virtual std::optional<std::vector<Digest>> prepare_bundle(
      const pb::ModelBundle& /*bundle*/, const std::function<void()>& /*handle_change*/) {
    return std::nullopt;
  }
  // Here and in GangEnvironment, a job's inputs exclude the parts that InputDemand asks for.
  //
  // A hint that tasks of `job` will follow. Its input blobs are in the store.
  virtual void prepare_model(const std::shared_ptr<const pb::Job>& job) = 0;
  // Withdraws that hint, because the run has ended.
  virtual void cancel_model_preparation(const pb::Problem& /*problem*/) {}
  // Starts at once, in a worker of its own. The inputs of the task and of the job are in the store
  // and are verified before use. Ends with Node::handle_task_finished or handle_task_failed.
  virtual void start_task(TaskId task_id, const std::string& run_id,
                          const std::shared_ptr<const pb::Job>& job, const pb::Task& task) = 0;
  // A suspended task uses no CPU, and neither its artificial cost nor its timeout elapses. The Node
  // tolerates the end of a task that it has suspended or cancelled.
  virtual void suspend_task(TaskId task_id) = 0;
  virtual void resume_task(TaskId task_id) = 0;
  virtual void cancel_task(TaskId task_id) = 0;
  // Null if this node runs no gangs.
  virtual GangEnvironment* get_gang_environment() { return nullptr; }
  // Null if this node stores no output of models.
  virtual LogStore* get_log_store() { return nullptr; }

  // Called exactly once for each Node::handle_client_request.
  virtual void send_response(RequestId request_id, pb::ClientResponse response) = 0;
  // The disk was retired or the node removed, or another node took its name. The Node does nothing
  // further, and the process should exit with `reason`.
  virtual void stop_node(const std::string& reason) = 0;
};

}  // namespace parareal
