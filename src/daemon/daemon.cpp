#include "daemon/daemon.h"

#include <malloc.h>
#include <unistd.h>

#include <algorithm>
#include <boost/asio/executor_work_guard.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/signal_set.hpp>
#include <boost/asio/thread_pool.hpp>
#include <cstdlib>
#include <random>
#include <thread>
#include <utility>

#include "api/server.h"
#include "common/memory_limit.h"
#include "common/version.h"
#include "daemon/api_backend.h"
#include "daemon/cluster_binding.h"
#include "daemon/continuation_starter.h"
#include "daemon/copy_check.h"
#include "daemon/delivery_service.h"
#include "daemon/file_watcher.h"
#include "daemon/idle_monitor.h"
#include "daemon/join.h"
#include "daemon/member_file.h"
#include "daemon/metrics.h"
#include "daemon/mount_record.h"
#include "daemon/process_settings.h"
#include "daemon/threaded_log_store.h"
#include "host/scratch_directory.h"
#include "job/cluster_id_key.h"
#include "protocol/core/metadata_writer.h"
#include "protocol/core/timing.h"
#include "protocol/gossip/cluster_identity.h"
#include "protocol/placement/placement.h"
#include "protocol/record/unloaded_records.h"
#include "scheme/selection/model_id.h"
#include "storage/data_directory.h"
#include "transport/credentials.h"
#include "transport/tls_context.h"
#include "worker/loader/built_in_model.h"
#include "worker/process/nice_values.h"

namespace parareal {
namespace {

constexpr size_t kLargeBlobThreadCount = 2;
namespace asio = boost::asio;

constexpr std::chrono::seconds kLockTimeout{3};
// Lets the last messages and responses of a retired node leave.
constexpr std::chrono::milliseconds kRetirementDelay{500};
constexpr std::chrono::milliseconds kHandoverPollPeriod{50};
// Lets the exit notice of a compute node leave.
constexpr std::chrono::milliseconds kExitNoticeDelay{200};
// Blobs leave this much of the file system to metadata and logs.
constexpr int64_t kMinFreeBytes = int64_t{64} << 20;
// The reserve is this node's share of kMinFreeBytes, and at least this.
constexpr int64_t kMinReserveSizeBytes = int64_t{2} << 20;
// The heartbeat intervals between two reads of a compute node's credentials.
constexpr int kCredentialPollCount = 2;

// Moves the value of a successful `result` into `target`.
template <typename Value>
Result<void> store_result(Result<Value> result, Value& target) {
  RETURN_IF_ERROR(result);
  target = *std::move(result);
  return {};
}

uint64_t generate_random_seed() {
  std::random_device device;
  return std::uniform_int_distribution<uint64_t>()(device);
}

struct ExitStatus {
  DaemonExitCode code = DaemonExitCode::kTerminated;
  std::string reason;
};

// Has four main threads: the event loop (Node, messages, API, workers' channels), the transfer loop
// (blob transfers and file operations), the blob maintainer and the metadata committer. Others read
// large blobs, pack and unpack bundles, and store the runs' logs.
class Daemon {
 public:
  Daemon(DaemonConfig config, Logger& logger) : config_(std::move(config)), logger_(logger) {}

  Result<void> start() {
    if (config_.node.role == pb::NODE_ROLE_COMPUTE) {
      credential_watcher_.emplace(
          std::vector{config_.certificate_file, config_.key_file, config_.token_file});
    }
    std::string token;
    RETURN_IF_ERROR(store_result(read_token(config_.token_file), token));
    RETURN_IF_ERROR(
        store_result(TlsContext::create(config_.certificate_file, config_.key_file), tls_context_));
    if (const Result<void> marker = check_recovery_marker(config_.data_directory); !marker) {
      retire_node(marker.error().message);
      return {};
    }
    StoredState stored_state;
    RETURN_IF_ERROR(open_storage(stored_state));
    RETURN_IF_ERROR(load_member_list(stored_state));
    const Result<ClusterId> cluster_id = resolve_cluster_id(config_, stored_state);
    if (!cluster_id && cluster_id.error().code == ErrorCode::kConflict) {
      retire_node(cluster_id.error().message);
      return {};
    }
    RETURN_IF_ERROR(cluster_id);
    adopt_cluster_id(*cluster_id);
    cluster_ids_ = list_stored_cluster_ids(config_.data_directory, stored_state);
    cluster_ids_.push_back(*cluster_id);
    config_.node.random_seed = generate_random_seed();
    const auto refusal = find_running_original(config_, stored_state, *tls_context_, *store_);
    RETURN_IF_ERROR(refusal);
    if (!refusal->empty()) {
      retire_node(*refusal);
      return {};
    }
    NodeConfig node_config = config_.node;
    if (node_config.memory_bytes == 0 || node_config.memory_bytes > get_memory_limit_bytes())
      node_config.memory_bytes = get_memory_limit_bytes();
    start_workers(node_config.memory_bytes);
    start_bundle_services();
    node_config.models = list_models();
    node_config.bundle_runtimes = bundle_policy_->list_runtimes();
    RETURN_IF_ERROR(start_transport());
    RETURN_IF_ERROR(start_node_and_api(node_config, stored_state, token));
    if (config_.idle_timeout_s > 0) start_idle_monitor();
    if (credential_watcher_) watch_credentials();
    logger_.write_log(
        LogLevel::kInfo,
        fmt::format("parareald {} started: address={} api_url={} blob_count={} models={}",
                    kReleaseVersion, node_config.address, node_config.api_url,
                    stored_state.blob_digests.size(), fmt::join(node_config.models, ",")));
    return {};
  }

  ExitStatus run() {
    await_signal();
    malloc_trim(0);  // Returns the memory of the stored state.
    const auto work_guard = asio::make_work_guard(transfer_loop_);
    const std::jthread transfer_thread([this] {
      std::ignore = nice(kBulkNiceIncrement);  // On Linux, it affects this thread only.
      transfer_loop_.run();
    });
    event_loop_.run();
    // File operations that are already queued still run.
    large_blob_pool_.join();
    asio::post(transfer_loop_, [this] { transfer_loop_.stop(); });
    return exit_status_;
  }

 private:
  // Returns a function that any thread may call, and that calls `method` on the event loop.
  template <typename... Parameters>
  auto post_to_host(void (NodeHost::*method)(const Parameters&...)) {
    return [this, method](const Parameters&... arguments) {
      asio::post(event_loop_, [this, method, arguments...] { (*host_.*method)(arguments...); });
    };
  }

  Result<void> open_storage(StoredState& stored_state) {
    const std::filesystem::path& directory = config_.data_directory;
    RETURN_IF_ERROR(check_mount_point(config_));
    RETURN_IF_ERROR(store_result(lock_data_directory(directory, kLockTimeout), directory_lock_));
    // The database comes first, since it holds the format version.
    const std::filesystem::path database_path = directory / kMetadataFileName;
    auto database = MetadataDatabase::open(database_path, DeferredRowFilter());
    const auto is_disk_full = [&] {
      return !database && database.error().code == ErrorCode::kResourceExhausted;
    };
    if (!is_disk_full()) RETURN_IF_ERROR(database);
    const auto share_bytes = static_cast<int64_t>(config_.disk_share * kMinFreeBytes);
    auto reserve =
        SpaceReserve::open(directory / "reserve", std::max(kMinReserveSizeBytes, share_bytes));
    RETURN_IF_ERROR(reserve);
    // A migration or a repair rewrites every row.
    while (is_disk_full() && reserve->release_space()) {
      database = MetadataDatabase::open(database_path, DeferredRowFilter());
    }
    RETURN_IF_ERROR(database);
    Result<void> outcome = record_mount_point(config_);
    if (!outcome && outcome.error().code == ErrorCode::kResourceExhausted &&
        reserve->release_space()) {
      outcome = record_mount_point(config_);
    }
    if (!outcome) {
      logger_.write_log(LogLevel::kWarning,
                        "cannot record the mount of data_directory: " + outcome.error().message);
    }
    if (const std::optional<Error>& damage = (*database)->get_initial_damage()) {
      logger_.write_log(LogLevel::kError, damage->message);
    }
    stored_state.metadata = (*database)->take_initial_values();
    const auto log_failure = [this](const Error& error) {
      logger_.write_log(LogLevel::kWarning, "retrying a metadata commit: " + error.message);
    };
    metadata_committer_.emplace(
        *std::move(database), *std::move(reserve),
        MetadataCommitter::Handlers{post_to_host(&NodeHost::handle_metadata_written), log_failure});

    RETURN_IF_ERROR(store_result(BlobStore::open(directory / kBlobDirectoryName, kMinFreeBytes,
                                                 post_to_host(&NodeHost::handle_blob_lost)),
                                 store_));
    log_store_.emplace(event_loop_, logger_, directory / kLogFileName);
    stored_state.blob_digests = store_->list_digests();
    blob_maintainer_.emplace(*store_, MaintenanceOptions{},
                             post_to_host(&NodeHost::handle_blob_synced),
                             post_to_host(&NodeHost::handle_blob_received));
    return {};
  }

  FileExecutors get_file_executors() {
    return {transfer_loop_.get_executor(), large_blob_pool_.get_executor()};
  }

  void start_workers(int64_t memory_bytes) {
    worker_directories_.emplace(get_temporary_root(),
                                get_node_key(config_.node.name, config_.data_directory),
                                transfer_loop_.get_executor());
    WorkerPoolOptions options{
        .command = {.directories = &*worker_directories_,
                    .heartbeat_interval = config_.node.heartbeat_interval,
                    .bundle_cache_directory = config_.bundle_cache_directory}};
    options.cpu_class = config_.node.cpu_class;
    const int slot_count = std::max(config_.node.solve_slot_count, 1);
    options.max_idle_count *= slot_count;
    options.max_preparing_count *= slot_count;
    // The scheduler does not count the memory of idle workers.
    options.max_resident_size_bytes =
        std::min<int64_t>(options.max_resident_size_bytes * slot_count, memory_bytes / 4);
    worker_pool_.emplace(event_loop_.get_executor(), *store_, options);
    problem_completer_.emplace(event_loop_.get_executor(), *store_, options.command);
    task_runner_.emplace(
        event_loop_.get_executor(), get_file_executors(), *store_, *worker_pool_,
        config_.cost_scale,
        TaskRunner::Handlers{
            [this](const auto&... arguments) { host_->handle_task_finished(arguments...); },
            [this](const auto&... arguments) { host_->handle_task_failed(arguments...); }});
  }

  void start_bundle_services() {
    bundle_policy_.emplace(config_);
    if (const Result<void> checked = bundle_policy_->check_origin(/*is_registered=*/true); !checked)
      logger_.write_log(LogLevel::kWarning, checked.error().message);
    bundle_unpacker_.emplace(event_loop_, *store_, config_.bundle_cache_directory,
                             [this] { worker_pool_->end_all_idle_workers(); });
    model_registry_.emplace(event_loop_, *store_, config_,
                            [this] { host_->set_models(list_models()); });
  }

  std::vector<std::string> list_models() const {
    std::vector<std::string> models = model_registry_->get_names();
    models.insert(models.begin(), get_model_id(get_built_in_model()));
    return models;
  }

  Result<void> load_member_list(StoredState& stored_state) {
    Result<void> outcome =
        store_result(read_member_file(config_.member_file), stored_state.member_list);
    if (outcome || outcome.error().code != ErrorCode::kDataLoss) return outcome;
    logger_.write_log(LogLevel::kWarning,
                      outcome.error().message + "; rewriting it from the roster");
    return {};
  }

  void adopt_cluster_id(ClusterId cluster_id) {
    if (std::exchange(config_.node.cluster_id, cluster_id) == cluster_id) return;
    const Result<void> outcome = store_configured_cluster_id(config_.config_file, cluster_id);
    logger_.write_log(
        outcome ? LogLevel::kInfo : LogLevel::kWarning,
        fmt::format("the upgraded cluster has cluster_id={}; {}", format_cluster_id(cluster_id),
                    outcome ? "added that key to the configuration"
                            : "a new node needs that key, which cannot be added to "
                              "this configuration: " +
                                  outcome.error().message));
  }

  Result<void> check_requested_cluster(ClusterId cluster_id) const {
    if (has_common_id(cluster_ids_, {cluster_id})) return {};
    return make_error(
        ErrorCode::kUnavailable,
        "node {} has cluster_id={}, but the client's configuration has cluster_id={}; "
        "after `parareal cluster recover`, clients need the new client.toml",
        config_.node.name, format_cluster_id(cluster_ids_.front()), format_cluster_id(cluster_id));
  }

  Result<void> start_transport() {
    TransportOptions options{.advertised_address = config_.node.address,
                             .join_settings = format_join_settings(config_),
                             .has_shared_memory_links = config_.has_shared_memory_links};
    // A long heartbeat interval declares a slow network or an overloaded host.
    const auto scale =
        std::max(1.0, config_.node.heartbeat_interval / std::chrono::duration<double>(1));
    options.link_timeout *= static_cast<int>(scale);
    options.handshake_timeout *= static_cast<int>(scale);
    link_context_.emplace(
        *tls_context_, *store_, options,
        TransportHandlers{[this](std::string_view message) { host_->handle_message(message); },
                          post_to_host(&NodeHost::handle_blob_received),
                          std::bind_front(&Logger::write_log, &logger_),
                          [this](GangMemberId member_id, FileDescriptor socket) {
                            host_->handle_gang_connection(member_id, std::move(socket));
                          }});
    return store_result(
        Transport::create(event_loop_, transfer_loop_, config_.listen_address, *link_context_),
        transport_);
  }

  GangServices make_gang_services() {
    pb::GangLinkSettings link_settings;
    // A model may change its worker's directory.
    link_settings.set_certificate_file(std::filesystem::absolute(config_.certificate_file));
    link_settings.set_key_file(std::filesystem::absolute(config_.key_file));
    link_settings.set_heartbeat_interval_us(config_.node.heartbeat_interval /
                                            std::chrono::microseconds(1));
    return {event_loop_.get_executor(),
            transfer_loop_.get_executor(),
            *store_,
            *worker_pool_,
            *transport_,
            config_.node.address,
            link_settings,
            config_.cost_scale};
  }

  Result<void> start_node_and_api(const NodeConfig& node_config, const StoredState& stored_state,
                                  const std::string& token) {
    const NodeServices services{event_loop_,
                                transfer_loop_,
                                logger_,
                                *store_,
                                *blob_maintainer_,
                                *metadata_committer_,
                                *log_store_,
                                *transport_,
                                *worker_pool_,
                                *task_runner_,
                                *bundle_policy_,
                                *bundle_unpacker_,
                                *model_registry_,
                                make_gang_services(),
                                config_.disk_share,
                                std::bind_front(&Daemon::retire_node, this),
                                std::bind_front(&Daemon::store_member_list, this)};
    host_.emplace(services, node_config, stored_state);
    bundle_resolver_.emplace(*bundle_policy_, *model_registry_, *bundle_unpacker_, *store_, *host_);
    backend_.emplace(BackendServices{
        event_loop_, get_file_executors(), *store_, *host_, *problem_completer_, *bundle_resolver_,
        *worker_pool_,
        [this, services] {
          auto metrics = collect_metrics(config_.node, services, link_context_->statistics, *host_);
          std::ranges::move(delivery_service_->get_metrics(), std::back_inserter(metrics));
          return metrics;
        },
        std::bind_front(&Daemon::sample_job_in_free_memory, this), config_.cost_scale});
    // On a storage node, a client may have uploaded the same blob.
    continuation_starter_.emplace(event_loop_, *backend_, [this](const Digest& digest) {
      if (config_.node.role == pb::NODE_ROLE_COMPUTE) host_->release_upload(digest);
    });
    delivery_service_.emplace(event_loop_, *backend_, logger_, config_.node);
    RETURN_IF_ERROR(delivery_service_->start(config_.stores));
    const api::ServerConfig server_config{
        .node_name = node_config.name,
        .listen_host = config_.api_listen_address.host,
        .listen_port = config_.api_listen_address.port,
        .token = token,
        .certificate_file = config_.certificate_file,
        .key_file = config_.key_file,
        .requires_tls = config_.node.api_url.starts_with("https://"),
        .check_cluster_id = std::bind_front(&Daemon::check_requested_cluster, this)};
    return store_result(api::Server::start(event_loop_, server_config, *backend_), server_);
  }

  void sample_job_in_free_memory(const pb::Job& job, const api::Callback<SolverSample>& callback) {
    const int64_t size_bytes = get_required_memory_bytes(job.problem());
    if (!host_->reserve_memory(size_bytes)) {
      const Error error = make_error(
          ErrorCode::kResourceExhausted,
          "a solve needs {} bytes of memory, which this node lacks beside its running solves",
          size_bytes);
      return asio::post(event_loop_, std::bind_front(callback, error));
    }
    const auto handle_sample = [this, size_bytes, callback](Result<SolverSample> sample) {
      host_->release_memory(size_bytes);
      callback(std::move(sample));
    };
    sample_job(event_loop_.get_executor(), *store_, *worker_pool_,
               problem_completer_->get_command(), job, handle_sample);
  }

  // A fleet cannot be restarted in each step of a rotation without losing its running solves.
  void watch_credentials() {
    const auto reload_credentials = [this]() -> Result<void> {
      RETURN_IF_ERROR(tls_context_->reload(config_.certificate_file, config_.key_file));
      const Result<std::string> token = read_token(config_.token_file);
      RETURN_IF_ERROR(token);
      return server_->reload_credentials(*token);
    };
    const auto handle_change = [this, reload_credentials] {
      const Result<void> outcome = reload_credentials();
      logger_.write_log(outcome ? LogLevel::kInfo : LogLevel::kWarning,
                        outcome ? "reloaded the changed credentials"
                                : "cannot reload the credentials: " + outcome.error().message);
    };
    credential_watcher_->start(kCredentialPollCount * config_.node.heartbeat_interval,
                               [this, handle_change] { asio::post(event_loop_, handle_change); });
  }

  void start_idle_monitor() {
    // A machine that cannot do its only work must leave, so that an autoscaler replaces it.
    const auto get_slot_time_s = [this] {
      if (host_->repeats_local_failures()) return 0.0;
      return host_->get_trace().get_busy_seconds() +
             host_->get_gang_statistics().reserved_seconds_total;
    };
    auto poll_other_work = [this, event_count = int64_t{0}]() mutable {
      const int64_t count = link_context_->statistics.written_chunk_total +
                            continuation_starter_->get_refusal_count();
      return std::exchange(event_count, count) != count ||
             continuation_starter_->is_starting_model();
    };
    idle_monitor_.emplace(event_loop_,
                          std::chrono::milliseconds(std::llround(1e3 * config_.idle_timeout_s)),
                          get_slot_time_s, poll_other_work, [this] {
                            begin_handover(fmt::format("stopping: no work for idle_timeout_s={}",
                                                       config_.idle_timeout_s));
                          });
  }

  // The file is fsynced before the roster rows of the same event.
  void store_member_list(MemberList member_list) {
    cluster_ids_ = member_list.cluster_ids;
    if (config_.node.role == pb::NODE_ROLE_COMPUTE) return;
    metadata_committer_->submit_file_write([this, member_list = std::move(member_list)] {
      for (const Result<void>& outcome :
           {write_member_file(config_.member_file, member_list),
            write_cluster_id_file(config_.data_directory, config_.node.cluster_id)}) {
        if (outcome) continue;
        logger_.write_log(LogLevel::kWarning,
                          "cannot record the node's cluster: " + outcome.error().message);
      }
    });
  }

  void await_signal() {
    signals_.async_wait([this](boost::system::error_code, int signal_number) {
      begin_handover(fmt::format("stopping on signal {}", signal_number));
      if (signal_number != SIGTERM) return event_loop_.stop();
      await_signal();
    });
  }

  // Ends the daemon: a compute node once it has handed over its work, and any other at once.
  void begin_handover(const std::string& reason) {
    if (exit_status_.reason.empty()) exit_status_.reason = reason;
    if (config_.node.role != pb::NODE_ROLE_COMPUTE || !host_) return event_loop_.stop();
    if (std::exchange(is_leaving_, true)) return;
    logger_.write_log(LogLevel::kInfo, "handing over this node's work; SIGINT stops it at once");
    host_->begin_handover();
    poll_handover(std::chrono::steady_clock::now() + kHandoverTimeout);
  }

  void poll_handover(std::chrono::steady_clock::time_point deadline) {
    if (host_->has_handed_over() || std::chrono::steady_clock::now() >= deadline) {
      host_->announce_exit();
      handover_timer_.expires_after(kExitNoticeDelay);
      handover_timer_.async_wait([this](boost::system::error_code) { event_loop_.stop(); });
      return;
    }
    handover_timer_.expires_after(kHandoverPollPeriod);
    handover_timer_.async_wait(
        [this, deadline](boost::system::error_code) { poll_handover(deadline); });
  }

  void retire_node(const std::string& reason) {
    exit_status_ = {DaemonExitCode::kRetired, "stopping: " + reason};
    retirement_timer_.expires_after(kRetirementDelay);
    retirement_timer_.async_wait([this](boost::system::error_code) { event_loop_.stop(); });
  }

  DaemonConfig config_;
  std::vector<ClusterId> cluster_ids_;  // Any of them names the cluster in a client's request.
  Logger& logger_;
  ExitStatus exit_status_;
  bool is_leaving_ = false;

  // The loops' pending handlers own sockets, files and workers, which need these until the end.
  FileDescriptor directory_lock_;
  std::optional<WorkerDirectories> worker_directories_;
  std::unique_ptr<TlsContext> tls_context_;
  std::unique_ptr<BlobStore> store_;
  std::optional<LinkContext> link_context_;
  asio::io_context event_loop_{1};
  asio::io_context transfer_loop_{1};
  asio::thread_pool large_blob_pool_{kLargeBlobThreadCount};

  asio::signal_set signals_{event_loop_, SIGTERM, SIGINT};
  asio::steady_timer retirement_timer_{event_loop_};
  asio::steady_timer handover_timer_{event_loop_};
  std::optional<MetadataCommitter> metadata_committer_;
  std::optional<BlobMaintainer> blob_maintainer_;
  std::optional<ThreadedLogStore> log_store_;
  std::optional<WorkerPool> worker_pool_;
  std::optional<ProblemCompleter> problem_completer_;
  std::optional<TaskRunner> task_runner_;
  std::optional<BundlePolicy> bundle_policy_;
  std::optional<BundleUnpacker> bundle_unpacker_;
  std::optional<ModelRegistry> model_registry_;
  std::unique_ptr<Transport> transport_;
  std::optional<NodeHost> host_;
  std::optional<BundleResolver> bundle_resolver_;
  std::optional<ApiBackend> backend_;
  std::optional<ContinuationStarter> continuation_starter_;
  std::optional<DeliveryService> delivery_service_;
  std::unique_ptr<api::Server> server_;
  std::optional<IdleMonitor> idle_monitor_;
  std::optional<FileWatcher> credential_watcher_;
};

ExitStatus start_and_run(const DaemonConfig& config, Logger& logger) {
  Daemon daemon(config, logger);
  if (const auto outcome = daemon.start(); !outcome) {
    return {outcome.error().code == ErrorCode::kInvalidArgument
                ? DaemonExitCode::kInvalidConfiguration
                : DaemonExitCode::kStartFailed,
            outcome.error().message};
  }
  return daemon.run();
}

}  // namespace

DaemonExitCode run_daemon(const DaemonConfig& config) {
  Logger logger(stderr, config.node.name, config.log_level);
  const ExitStatus status = start_and_run(config, logger);
  // The daemon's threads have ended by now, so the reason is the last line of the log.
  logger.write_log(status.code == DaemonExitCode::kTerminated ? LogLevel::kInfo : LogLevel::kError,
                   status.reason);
  return status.code;
}

}  // namespace parareal
