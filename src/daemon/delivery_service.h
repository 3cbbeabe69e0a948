// Schedules the deliveries that the Node assigns to this node. Each attempt runs on a thread of its
// own, and everything else on the event loop.
#pragma once

#include <boost/asio/steady_timer.hpp>
#include <future>

#include "api/ancestor_reader.h"
#include "daemon/blocking_backend.h"
#include "daemon/daemon_config.h"
#include "daemon/logger.h"
#include "delivery/object_store.h"

namespace parareal {

class RunDelivery;

class DeliveryService {
 public:
  DeliveryService(boost::asio::io_context& event_loop, api::Backend& backend, Logger& logger,
                  const NodeConfig& config);
  // Abandons a thread that a file system keeps blocked.
  ~DeliveryService();

  Result<void> start(const StoreConfigs& configs);
  std::vector<api::Metric> get_metrics() const;

 private:
  using Clock = std::chrono::steady_clock;

  // Shared with the attempt's thread.
  struct Attempt {
    std::atomic<Clock::time_point> activity_time = Clock::now();  // Of its last read of a blob.
    std::atomic<bool> is_cancelled = false;
    std::atomic<int64_t> oversized_blob_size_bytes = 0;  // Of one that this node could not store.
    // The size of the blobs that it has opened, and when it opened the last one.
    std::atomic<int64_t> opened_size_bytes = 0;
    std::atomic<Clock::time_point> open_time = Clock::now();
  };

  struct Entry {
    bool is_assigned = true;
    bool has_ended = false;
    bool is_busy = false;  // From the read of the run's status to the end of the attempt.
    std::string store_name;
    Clock::time_point due_time;
    Clock::time_point blockage_report_time;
    int conflict_count = 0;       // Of consecutive attempts.
    int64_t reserved_bytes = 0;   // For its partial mean.
    int64_t submitted_at_ms = 0;  // Identifies the definition of `delivery`.
    pb::DeliveryProgress progress;
    std::string disproving_failure_code;  // Of the run in the last successful attempt.
    std::shared_ptr<RunDelivery> delivery;
    std::shared_ptr<Attempt> attempt;
    std::future<void> thread_end;
  };

  void schedule_poll();
  void update_entries(const pb::ClientResponse& assignments);
  void start_due_attempts();
  void handle_run(const std::string& run_id, const pb::ClientResponse& response);
  void release_entry(Entry& entry);
  void create_delivery(Entry& entry, const pb::RunStatus& run);
  void start_thread(Entry& entry, const pb::RunStatus& run);
  void finish_attempt(const pb::RunStatus& run, const Result<void>& outcome);
  void report_blocked_attempts();
  void set_error(const std::string& run_id, Entry& entry, const std::string& message);
  pb::ClientRequest make_report(const std::string& run_id, const Entry& entry) const;

  boost::asio::steady_timer timer_;
  api::Backend& backend_;
  api::AncestorReader ancestors_{backend_};
  Logger& logger_;
  const std::string node_name_;
  const bool is_storage_node_;
  const Clock::duration heartbeat_interval_;
  const std::shared_ptr<BlockingBackend> blocking_backend_;
  const StopFlag stop_flag_ = std::make_shared<std::atomic<bool>>(false);
  std::map<std::string, std::shared_ptr<ObjectStore>> stores_;
  std::map<std::string, Entry> entries_;  // By run ID.
  int unassigned_run_count_ = 0;          // Of the runs whose store no live node has.
  int64_t failure_count_ = 0;
  int64_t confirmed_run_count_ = 0;
  int64_t confirmed_size_bytes_ = 0;
};

}  // namespace parareal
