#include "daemon/node_host.h"

#include <boost/asio/post.hpp>

#include "daemon/model_output.h"
#include "protocol/core/task_properties.h"
#include "protocol/core/timing.h"
#include "protocol/placement/placement.h"

namespace parareal {
namespace {

constexpr size_t kMaxTraceSpanCount = 8192;
constexpr int64_t kMaxPreparedWorkerSizeBytes = int64_t{512} << 20;
// A disk's speed does not depend on the heartbeat interval.
constexpr std::chrono::seconds kDiskTimeout{30};
constexpr int64_t kMinDiskTimeoutTickCount = 4;

}  // namespace

NodeHost::NodeHost(NodeServices services, NodeConfig config, const StoredState& stored_state)
    : services_(std::move(services)),
      trace_(kMaxTraceSpanCount),
      gang_host_(services_.gangs, trace_, [this] { return get_node(); }),
      tick_timer_(services_.event_loop),
      watchdog_(std::max(
          kMinDiskTimeoutTickCount,
          static_cast<int64_t>(kDiskTimeout / (config.heartbeat_interval * kTickPeriod.count)))) {
  add_disk_probes();
  node_.emplace(std::move(config), stored_state, static_cast<Environment&>(*this));
  services_.worker_pool.set_input_fetcher(
      [this](const Digest& problem_digest, const pb::InputDemand& demand) {
        if (!is_stopped_) node_->handle_input_needed(problem_digest, demand);
      });
  schedule_tick(Duration::zero());
}

void NodeHost::schedule_tick(Duration delay) {
  tick_timer_.expires_after(delay);
  tick_timer_.async_wait([this](boost::system::error_code error) {
    if (error || is_stopped_) return;
    schedule_tick(node_->get_tick_interval());
    check_disk();
    node_->handle_tick();
  });
}

void NodeHost::add_disk_probes() {
  watchdog_.add_probe([this] { return services_.blob_maintainer.get_step_count(); });
  watchdog_.add_probe([this] { return services_.blob_maintainer.get_large_blob_step_count(); });
  watchdog_.add_probe([this, idle_tick_count = int64_t{0}]() mutable {
    idle_tick_count += pending_batch_count_ == 0;
    return idle_tick_count + services_.metadata_committer.get_statistics().batch_total;
  });
  // A holder that can neither load nor store its records would keep the others from their work.
  watchdog_.add_probe(
      [this, intact_tick_count = int64_t{0}]() mutable {
        return intact_tick_count += !services_.metadata_committer.has_io_error();
      },
      static_cast<int64_t>(kFailureTimeout.count / kTickPeriod.count));
  watchdog_.add_probe([this, posted_count = int64_t{0},
                       executed_count = std::make_shared<std::atomic<int64_t>>()]() mutable {
    if (*executed_count == posted_count) {
      ++posted_count;
      boost::asio::post(services_.transfer_loop, [executed_count] { ++*executed_count; });
    }
    // Verifying a large blob may occupy the thread for longer than the timeout.
    return posted_count + services_.store.get_verified_chunk_count();
  });
}

void NodeHost::check_disk() {
  const bool was_hung = watchdog_.is_disk_hung();
  watchdog_.handle_tick();
  if (watchdog_.is_disk_hung() == was_hung) return;
  if (was_hung) return write_log(LogLevel::kWarning, "the disk responds again");
  if (services_.metadata_committer.has_io_error()) {
    write_log(LogLevel::kError,
              "the disk keeps failing to read or write the metadata; this node exchanges no "
              "messages until that succeeds");
  } else {
    write_log(LogLevel::kError, fmt::format("a disk operation has been blocked for {} s; this node "
                                            "exchanges no messages until it returns",
                                            kDiskTimeout.count()));
  }
  refuse_pending_requests();
}

void NodeHost::handle_message(std::string_view message) {
  if (!is_stopped_ && !watchdog_.is_disk_hung()) node_->handle_message(message);
}

void NodeHost::handle_client_request(const pb::ClientRequest& request,
                                     ResponseHandler handle_response) {
  response_handlers_.emplace(++last_request_id_, std::move(handle_response));
  if (is_stopped_ || watchdog_.is_disk_hung()) return refuse_pending_requests();
  node_->handle_client_request(last_request_id_, request);
}

void NodeHost::handle_metadata_written(const std::vector<uint64_t>& batch_ids) {
  pending_batch_count_ -= std::ssize(batch_ids);
  for (const uint64_t batch_id : batch_ids) {
    if (!is_stopped_) node_->handle_metadata_written(batch_id);
  }
}

void NodeHost::handle_blob_received(const BlobHandle& blob) {
  if (is_stopped_ || !services_.store.publish({blob})) return;
  services_.worker_pool.provide_input(blob);
  node_->handle_blob_added(blob->digest);
}

Result<void> NodeHost::handle_blob_uploaded(const BlobHandle& blob, bool is_guaranteed) {
  if (is_stopped_ || !services_.store.publish({blob})) {
    return make_error(ErrorCode::kUnavailable, "this node could not keep blob {}",
                      format_hex(blob->digest));
  }
  node_->handle_blob_uploaded(blob->digest, is_guaranteed);
  return {};
}

void NodeHost::handle_blob_synced(const SyncRequest& request) {
  if (!is_stopped_) node_->handle_blob_synced(request.blob->digest, request.id);
}

void NodeHost::handle_blob_lost(const Digest& digest, const Error& cause) {
  if (services_.store.is_unreadable(digest)) {
    write_log(LogLevel::kError, "keeping an unreadable blob: " + cause.message);
    if (!is_stopped_) node_->handle_blob_unreadable(digest);
    return;
  }
  write_log(LogLevel::kWarning, "lost a blob: " + cause.message);
  // One loss may be reported several times, the last after a new copy has arrived.
  if (!is_stopped_ && !services_.store.find(digest)) node_->handle_blob_lost(digest);
}

void NodeHost::set_models(const std::vector<std::string>& models) {
  if (!is_stopped_) node_->set_models(models);
}

void NodeHost::handle_task_finished(TaskId task_id, const pb::TaskResult& result) {
  trace_.record_end(task_id, "finished", result);
  if (!is_stopped_) node_->handle_task_finished(task_id, result);
}

void NodeHost::handle_task_failed(TaskId task_id, TaskFailure failure, const std::string& message) {
  trace_.record_end(task_id, "failed");
  if (!is_stopped_) node_->handle_task_failed(task_id, failure, message);
}

void NodeHost::handle_gang_connection(GangMemberId member_id, FileDescriptor socket) {
  gang_host_.accept_connection(member_id, std::move(socket));
}

Instant NodeHost::get_time() const {
  return std::chrono::duration_cast<Instant>(std::chrono::steady_clock::now().time_since_epoch());
}

int64_t NodeHost::get_wall_time_ms() const {
  const auto time = std::chrono::system_clock::now().time_since_epoch();
  return std::chrono::duration_cast<std::chrono::milliseconds>(time).count();
}

int64_t NodeHost::get_free_disk_bytes() const {
  // The cluster moves work away from a full disk, which also suits a broken one.
  if (services_.metadata_committer.is_failing()) return 0;
  return static_cast<int64_t>(services_.disk_share *
                              static_cast<double>(services_.store.get_free_bytes()));
}

bool NodeHost::has_blob_file(const Digest& digest) const {
  return services_.store.has_file(digest);
}

bool NodeHost::is_receiving_blob(const Digest& digest) const {
  return services_.store.get_incoming_blobs().is_progressing(digest);
}

void NodeHost::write_log(LogLevel level, std::string_view message) {
  services_.logger.write_log(level, message);
}

CostSnapshot NodeHost::get_cost_snapshot() const {
  CostSnapshot costs = node_->get_cost_snapshot();
  costs.round_trip_s = services_.transport.measure_round_trip_s().value_or(costs.round_trip_s);
  return costs;
}

void NodeHost::send_message(const std::string& address, std::string message) {
  if (!watchdog_.is_disk_hung()) services_.transport.send_message(address, message);
}

void NodeHost::send_bulk_probe(const std::string& address, std::string message) {
  if (!watchdog_.is_disk_hung()) services_.transport.send_bulk_probe(address, std::move(message));
}

void NodeHost::send_blob(const std::string& address, const Digest& digest) {
  if (const auto blob = services_.store.find_expected(digest)) {
    services_.transport.send_blob(address, *blob);
  }
}

void NodeHost::write_metadata(uint64_t batch_id, std::vector<MetadataWrite> writes) {
  ++pending_batch_count_;
  services_.metadata_committer.submit_batch(batch_id, std::move(writes));
}

void NodeHost::read_metadata(std::vector<std::string> key_prefixes,
                             std::function<void(std::optional<MetadataRows>)> handler) {
  const auto handle_rows = [this, handler = std::move(handler)](Result<MetadataRows> rows) {
    if (is_stopped_) return;
    if (rows) return handler(*std::move(rows));
    write_log(LogLevel::kError, "cannot read metadata: " + rows.error().message);
    handler(std::nullopt);
  };
  services_.metadata_committer.submit_read(
      std::move(key_prefixes),
      [&event_loop = services_.event_loop, handle_rows](Result<MetadataRows> rows) {
        boost::asio::post(event_loop, [handle_rows, rows = std::move(rows)]() mutable {
          handle_rows(std::move(rows));
        });
      });
}

void NodeHost::store_member_list(MemberList member_list) {
  services_.store_member_list(std::move(member_list));
}

void NodeHost::sync_blob(const Digest& digest, uint64_t sync_id, bool was_saved) {
  if (const auto blob = services_.store.find_expected(digest)) {
    services_.blob_maintainer.request_sync({*blob, sync_id, was_saved});
  }
}

void NodeHost::remove_blob(const Digest& digest) { services_.store.remove(digest); }

void NodeHost::hash_registered_model(const std::string& name,
                                     const std::function<void(const Digest&)>& handler) {
  services_.model_registry.hash_model(name, [this, handler](const Result<Digest>& digest) {
    if (!is_stopped_) handler(digest ? *digest : Digest());
  });
}

// Every task and gang member waits for this, so the policy holds whatever a peer asks for.
std::optional<std::vector<Digest>> NodeHost::prepare_bundle(
    const pb::ModelBundle& bundle, const std::function<void()>& handle_change) {
  if (!services_.bundle_policy.allows_bundle(bundle)) return std::vector<Digest>();
  UnpackOutcome outcome =
      services_.bundle_unpacker.poll_bundle(bundle.blobs().root().digest(), [this, handle_change] {
        if (!is_stopped_) handle_change();
      });
  // After an error, start_task fails, so that the cluster moves the work to another node.
  if (outcome.bundle || outcome.error) return std::nullopt;
  return std::move(outcome.missing_digests);
}

void NodeHost::cancel_model_preparation(const pb::Problem& problem) {
  services_.worker_pool.cancel_preparations(problem);
}

void NodeHost::prepare_model(const std::shared_ptr<const pb::Job>& job) {
  // Its chain does not wait for this node, and the preparation would delay a member's whole gang.
  if (has_split_chain(*job)) return;
  // The scheduler counts the memory of tasks alone.
  if (get_required_memory_bytes(job->problem()) <= kMaxPreparedWorkerSizeBytes &&
      !services_.worker_pool.is_at_preparation_limit())
    services_.worker_pool.prepare_worker(*job);
  services_.store.get_spare_files().expect_size(job->problem().state_size_bytes());
}

void NodeHost::start_task(TaskId task_id, const std::string& run_id,
                          const std::shared_ptr<const pb::Job>& job, const pb::Task& task) {
  trace_.record_start(task_id, run_id, task);
  if (const pb::ModelSpecification& model = job->problem().model(); model.has_bundle()) {
    const Digest& digest = model.bundle().blobs().root().digest();
    if (const auto error = services_.bundle_unpacker.poll_bundle(digest, [] {}).error) {
      return boost::asio::post(
          services_.event_loop,
          std::bind_front(&NodeHost::handle_task_failed, this, task_id, TaskFailure::kLocal,
                          "cannot unpack the model's bundle: " + error->message));
    }
  }
  services_.task_runner.start_task(
      task_id, job, task,
      make_output_sink(
          services_.event_loop.get_executor(), [this] { return get_node(); }, run_id, task,
          /*is_tile=*/false));
}

void NodeHost::suspend_task(TaskId task_id) {
  trace_.record_suspension(task_id);
  services_.task_runner.suspend_task(task_id);
}

void NodeHost::resume_task(TaskId task_id) {
  trace_.record_resumption(task_id);
  services_.task_runner.resume_task(task_id);
}

void NodeHost::cancel_task(TaskId task_id) {
  trace_.record_end(task_id, "cancelled");
  services_.task_runner.cancel_task(task_id);
}

void NodeHost::send_response(RequestId request_id, pb::ClientResponse response) {
  auto entry = response_handlers_.extract(request_id);
  if (entry.empty()) return;  // refuse_pending_requests has answered it.
  // The handler may send the next request, which must not reach the Node from within itself.
  boost::asio::post(services_.event_loop, [handle_response = std::move(entry.mapped()),
                                           response = std::move(response)]() mutable {
    handle_response(std::move(response));
  });
}

void NodeHost::stop_node(const std::string& reason) {
  is_stopped_ = true;
  refuse_pending_requests();
  services_.handle_node_stopped(reason);
}

void NodeHost::refuse_pending_requests() {
  pb::ClientResponse response;
  response.set_error_code(static_cast<int>(ErrorCode::kUnavailable));
  response.set_error_message(is_stopped_ ? "this node is stopping"
                                         : "the disk of this node does not respond");
  while (!response_handlers_.empty()) send_response(response_handlers_.begin()->first, response);
}

}  // namespace parareal
