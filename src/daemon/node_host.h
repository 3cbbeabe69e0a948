// The Environment of a real node: passes a Node's effects to the I/O layer, and events back.
#pragma once

#include <boost/asio/io_context.hpp>
#include <boost/asio/steady_timer.hpp>
#include <functional>
#include <map>
#include <optional>

#include "daemon/bundle_policy.h"
#include "daemon/bundle_unpacker.h"
#include "daemon/disk_watchdog.h"
#include "daemon/gang_host.h"
#include "daemon/logger.h"
#include "daemon/model_registry.h"
#include "daemon/task_trace.h"
#include "protocol/node.h"
#include "storage/blob_maintainer.h"
#include "storage/metadata_committer.h"
#include "transport/transport.h"
#include "worker/task_runner.h"

namespace parareal {

struct NodeServices {
  boost::asio::io_context& event_loop;
  boost::asio::io_context& transfer_loop;
  Logger& logger;
  BlobStore& store;
  BlobMaintainer& blob_maintainer;
  MetadataCommitter& metadata_committer;
  LogStore& log_store;
  Transport& transport;
  WorkerPool& worker_pool;
  TaskRunner& task_runner;
  const BundlePolicy& bundle_policy;
  BundleUnpacker& bundle_unpacker;
  ModelRegistry& model_registry;
  GangServices gangs;
  double disk_share;
  std::function<void(const std::string& reason)> handle_node_stopped;
  std::function<void(MemberList member_list)> store_member_list;
};

// Use it on the event loop only.
class NodeHost final : private Environment {
 public:
  using ResponseHandler = std::function<void(pb::ClientResponse)>;

  NodeHost(NodeServices services, NodeConfig config, const StoredState& stored_state);

  // Each event is dropped once the Node has stopped.
  void handle_message(std::string_view message);
  void handle_client_request(const pb::ClientRequest& request, ResponseHandler handle_response);
  void handle_metadata_written(const std::vector<uint64_t>& batch_ids);
  void handle_blob_received(const BlobHandle& blob);
  Result<void> handle_blob_uploaded(const BlobHandle& blob, bool is_guaranteed = false);
  void handle_blob_synced(const SyncRequest& request);
  void handle_blob_lost(const Digest& digest, const Error& cause);
  void set_models(const std::vector<std::string>& models);
  void handle_task_finished(TaskId task_id, const pb::TaskResult& result);
  void handle_task_failed(TaskId task_id, TaskFailure failure, const std::string& message);
  void handle_gang_connection(GangMemberId member_id, FileDescriptor socket);

  void begin_handover() { node_->begin_handover(); }
  bool reserve_memory(int64_t size_bytes) {
    return !is_stopped_ && node_->reserve_memory(size_bytes);
  }
  void release_memory(int64_t size_bytes) {
    if (!is_stopped_) node_->release_memory(size_bytes);
  }
  bool repeats_local_failures() const { return !is_stopped_ && node_->repeats_local_failures(); }
  void release_upload(const Digest& digest) {
    if (!is_stopped_) node_->release_upload(digest);
  }
  void announce_exit() { node_->announce_exit(); }
  bool has_handed_over() const { return is_stopped_ || node_->has_handed_over(); }
  bool is_ready() const { return !is_stopped_ && !watchdog_.is_disk_hung() && node_->is_ready(); }
  NodeStatistics get_statistics() const { return node_->get_statistics(); }
  CostSnapshot get_cost_snapshot() const;
  GangMemberStatistics get_gang_statistics() const { return gang_host_.get_statistics(); }
  const TaskTrace& get_trace() const { return trace_; }

 private:
  Instant get_time() const override;
  int64_t get_wall_time_ms() const override;
  int64_t get_free_disk_bytes() const override;
  bool has_blob_file(const Digest& digest) const override;
  bool is_receiving_blob(const Digest& digest) const override;
  void write_log(LogLevel level, std::string_view message) override;
  void send_message(const std::string& address, std::string message) override;
  void send_bulk_probe(const std::string& address, std::string message) override;
  void send_blob(const std::string& address, const Digest& digest) override;
  void write_metadata(uint64_t batch_id, std::vector<MetadataWrite> writes) override;
  void read_metadata(std::vector<std::string> key_prefixes,
                     std::function<void(std::optional<MetadataRows>)> handler) override;
  void store_member_list(MemberList member_list) override;
  void sync_blob(const Digest& digest, uint64_t sync_id, bool was_saved) override;
  void remove_blob(const Digest& digest) override;
  void hash_registered_model(const std::string& name,
                             const std::function<void(const Digest&)>& handler) override;
  std::optional<std::vector<Digest>> prepare_bundle(
      const pb::ModelBundle& bundle, const std::function<void()>& handle_change) override;
  void prepare_model(const std::shared_ptr<const pb::Job>& job) override;
  void cancel_model_preparation(const pb::Problem& problem) override;
  void start_task(TaskId task_id, const std::string& run_id,
                  const std::shared_ptr<const pb::Job>& job, const pb::Task& task) override;
  void suspend_task(TaskId task_id) override;
  void resume_task(TaskId task_id) override;
  void cancel_task(TaskId task_id) override;
  GangEnvironment* get_gang_environment() override { return &gang_host_; }
  LogStore* get_log_store() override { return &services_.log_store; }
  void send_response(RequestId request_id, pb::ClientResponse response) override;
  void stop_node(const std::string& reason) override;

  // Null once it has stopped.
  Node* get_node() { return is_stopped_ ? nullptr : &*node_; }
  void schedule_tick(Duration delay);
  void add_disk_probes();
  // While its disk is hung, the node exchanges no messages, so that the cluster treats it as dead.
  void check_disk();
  void refuse_pending_requests();

  const NodeServices services_;
  TaskTrace trace_;
  GangHost gang_host_;
  boost::asio::steady_timer tick_timer_;
  DiskWatchdog watchdog_;
  int64_t pending_batch_count_ = 0;
  RequestId last_request_id_ = 0;
  std::map<RequestId, ResponseHandler> response_handlers_;
  bool is_stopped_ = false;
  std::optional<Node> node_;  // Last, since its constructor calls this object.
};

}  // namespace parareal
