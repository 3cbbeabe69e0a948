// One machine: the production Node with a simulated clock, disk, processor and network link.
#pragma once

#include <deque>
#include <memory>
#include <set>

#include "protocol/node.h"
#include "simulator/history_checker.h"
#include "simulator/model_costs.h"
#include "simulator/simulated_disk.h"
#include "simulator/simulated_gangs.h"
#include "simulator/simulated_network.h"
#include "simulator/simulated_processor.h"

namespace parareal::simulator {

using ResponseHandler = std::function<void(const pb::ClientResponse&)>;

struct TaskStart {
  int node_index;
  const std::string& run_id;
  const pb::Task& task;
  double work_s;
  TaskId task_id = 0;  // 0 for a gang's tile.
};

using SplitFaultInjector = std::function<std::optional<GangFailure>(
    int leader_index, const pb::Task& task, bool must_check_split)>;

// What the nodes of one cluster share.
struct SimulationContext {
  EventLoop& loop;
  SimulatedNetwork& network;
  const ReferenceSet& references;
  HistoryChecker& checker;
  // If set, is called when a task starts.
  std::function<void(const TaskStart&)> task_observer;
  // The same, for the RepeatedWorkChecker.
  std::function<void(const TaskStart&)> task_checker{};
  // If set, is called for each hint to prepare a model.
  std::function<void(int node_index)> preparation_observer{};
  // If set, decides whether a task of several members fails.
  SplitFaultInjector split_fault_injector{};
  // By address, the nodes that have ever had a gang member.
  std::map<std::string, SimulatedGangs*> gang_hosts{};
  std::map<std::string, ModelCosts> model_costs{};  // By job name.

  void report_task_start(const TaskStart& start) const {
    task_checker(start);
    if (task_observer) task_observer(start);
  }
};

// Beyond the network's latency and bandwidth.
struct GangCosts {
  Duration exchange_duration{};
  // The share of the slowest tile's time that the members also wait, because their speeds jitter.
  double wait_share = 0;
  Duration link_duration{};  // A driver opens its links to other nodes one by one.
  double coarse_factor = 1;  // Multiplies the first two for a coarse solve.
};

struct MachineProperties {
  double speed = 1;
  // An fsync takes between half of this and all of it.
  Duration sync_duration = std::chrono::milliseconds(4);
  // The processor time for one byte of a blob that is sent, received or written by a task.
  double blob_byte_cost_s = 0;
  GangCosts gang_costs{};
};

// The faults of a running machine. The default is a healthy one.
struct MachineFaults {
  double worker_death_probability = 0;
  double sync_failure_probability = 0;
  Duration sync_stall{0};  // Each fsync takes up to this much longer.
  int64_t wall_clock_offset_ms = 0;
};

// Unlike MachineFaults, a defect never ends.
enum class WorkerDefect {
  kNone,
  kDies,         // A broken model library.
  kOutOfMemory,  // Only fine solves die.
  kCannotStart,
  kHangs,
  kSlow,
};

enum class CrashKind { kProcess, kPowerLoss };

class SimulatedNode final : public Environment, public NetworkEndpoint {
 public:
  SimulatedNode(SimulationContext& context, int index, NodeConfig config,
                MachineProperties properties);

  int get_index() const { return index_; }
  const NodeConfig& get_config() const { return config_; }
  const std::string& get_name() const { return config_.name; }
  void set_cluster_id(uint64_t cluster_id) { config_.cluster_id = cluster_id; }
  SimulatedDisk& get_disk() { return disk_; }
  MachineFaults& get_faults() { return faults_; }
  void set_worker_defect(WorkerDefect defect) { worker_defect_ = defect; }
  const SimulatedProcessor& get_processor() const { return processor_; }
  bool is_compute_node() const { return config_.role == pb::NODE_ROLE_COMPUTE; }
  bool is_running() const { return node_ != nullptr; }
  bool is_paused() const { return is_paused_; }
  bool is_ready() const { return is_running() && !is_paused_ && node_->is_ready(); }
  // Why the Node last asked to exit; empty if it has not since it was started.
  const std::string& get_stop_reason() const { return stop_reason_; }
  // The node is running.
  NodeStatistics get_statistics() const { return node_->get_statistics(); }
  CostSnapshot get_cost_snapshot() const { return node_->get_cost_snapshot(); }
  // Returns the time at which the oldest unanswered client request arrived.
  std::optional<Instant> get_oldest_request_time() const;

  // Takes effect at the next start.
  void add_seed_address(const std::string& address);

  // Each of these does nothing if the machine is already in the requested state.
  void start();
  void crash(CrashKind kind);
  // SIGTERM for a compute node: it hands over its work, and exits within kHandoverTimeout.
  void terminate();
  // Freezes the Node and its workers. Its events queue up, and its clock runs on.
  void pause();
  void resume();
  // The monotonic clock runs at `rate` times simulated time from now on.
  void set_clock_rate(double rate);
  // Reads every blob, as the daemon's background scrub does.
  void scrub_blobs();

  // Uploads the inputs of a submission first, and reads the blob of a fetch afterwards. Calls
  // `on_response` once, with kUnavailable if the process is down or dies.
  void send_request(const pb::ClientRequest& request, ResponseHandler on_response);

  // Both require a running node. The first returns false if the disk is full.
  bool upload_blob(const pb::Blob& blob);
  void demand_inputs(const Digest& problem_digest, const pb::InputDemand& demand) {
    node_->handle_input_needed(problem_digest, demand);
  }
  int64_t get_sent_blob_bytes() const { return sent_blob_bytes_; }

  void receive_message(std::string message) override;
  void receive_blob(const pb::Blob& blob) override;

  Instant get_time() const override;
  int64_t get_wall_time_ms() const override;
  int64_t get_free_disk_bytes() const override;
  // A simulated transfer occupies no space until it is complete.
  bool has_blob_file(const Digest& digest) const override {
    return disk_.get_image().blobs.contains(digest);
  }
  void write_log(LogLevel level, std::string_view message) override;
  void send_message(const std::string& address, std::string message) override;
  void send_bulk_probe(const std::string& address, std::string message) override;
  void send_blob(const std::string& address, const Digest& digest) override;
  void write_metadata(uint64_t batch_id, std::vector<MetadataWrite> writes) override;
  void read_metadata(std::vector<std::string> key_prefixes,
                     std::function<void(std::optional<MetadataRows>)> handler) override;
  void store_member_list(MemberList member_list) override { member_list_ = std::move(member_list); }
  void sync_blob(const Digest& digest, uint64_t sync_id, bool was_saved) override;
  void remove_blob(const Digest& digest) override;
  void prepare_model(const std::shared_ptr<const pb::Job>& job) override;
  void start_task(TaskId task_id, const std::string& run_id,
                  const std::shared_ptr<const pb::Job>& job, const pb::Task& task) override;
  void suspend_task(TaskId task_id) override;
  void resume_task(TaskId task_id) override;
  void cancel_task(TaskId task_id) override;
  GangEnvironment* get_gang_environment() override { return &gangs_; }
  void send_response(RequestId request_id, pb::ClientResponse response) override;
  void stop_node(const std::string& reason) override;

 private:
  friend class SimulatedAttempt;
  friend class SimulatedGangs;

  struct PendingRequest {
    Instant arrival_time;
    Digest fetched_digest;
    ResponseHandler on_response;
  };

  // Runs `action` after `delay` unless the process has died, and not before a pause has ended.
  void post(Duration delay, Action action);
  void dispatch(Action action);
  void schedule_tick();
  void poll_handover(Instant deadline);
  Duration draw_sync_duration();
  Duration draw_notification_delay();
  void schedule_metadata_commit();
  // Verifies a blob. If it is missing or corrupt, discards it and returns nullptr.
  const StoredBlob* read_blob(const Digest& digest);
  void discard_blob(const Digest& digest);
  bool read_task_inputs(const pb::Job& job, const pb::Task& task);
  const ModelCosts& get_model_costs(const pb::Job& job) const {
    return context_.model_costs[job.name()];
  }
  // Starts the creation unless it has started, and returns the time that it still needs.
  Duration create_model(const pb::Job& job);
  bool draw_worker_death(const pb::Task& task);
  double get_worker_slowdown() const;
  void finish_task(TaskId task_id, const pb::TaskResult& result);
  void fail_task(TaskId task_id, TaskFailure failure, const std::string& message);
  bool upload_inputs(const pb::Job& job);

  SimulationContext& context_;
  EventLoop& loop_;
  int64_t sent_blob_bytes_ = 0;
  int index_;
  NodeConfig config_;
  MachineProperties properties_;
  MachineFaults faults_;
  WorkerDefect worker_defect_ = WorkerDefect::kNone;
  SimulatedDisk disk_;
  MemberList member_list_;
  SimulatedProcessor processor_;
  SimulatedGangs gangs_{*this};
  std::map<std::string, Instant> model_ready_times_;  // By job name.

  // The monotonic clock read `clock_value_` at the simulated time `clock_set_time_`.
  Instant clock_value_{0};
  Instant clock_set_time_{0};
  double clock_rate_ = 1;

  uint64_t crash_count_ = 0;
  bool is_paused_ = false;
  std::string stop_reason_;
  std::deque<Action> deferred_actions_;
  std::deque<uint64_t> queued_batch_ids_;
  std::set<std::pair<std::string, Digest>> active_transfers_;
  std::map<RequestId, PendingRequest> pending_requests_;
  RequestId next_request_id_ = 1;
  std::unique_ptr<Node> node_;
};

}  // namespace parareal::simulator
