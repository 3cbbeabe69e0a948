// Limits how many records of ended runs do background work at once: fetching the register, catching
// up, changing holders, repairing and expiring. A node's outstanding calls therefore do not grow
// with its history.
#pragma once

#include <deque>
#include <functional>
#include <set>
#include <string>

#include "protocol/context/node_context.h"

namespace parareal {

class MaintenanceQueue {
 public:
  // Starts the work of an admitted record, which ends with `release`.
  using Handler = std::function<void(const std::string& run_id)>;

  MaintenanceQueue(NodeContext& context, Handler handler);

  // Queues the record, unless it is admitted.
  void enqueue(const std::string& run_id);
  // As enqueue, for a record that is in memory now, but does not advance a pending retry. In a long
  // queue it goes first: its holders then work on it together, and each loads it only once.
  void request_admission(const std::string& run_id);
  bool is_admitted(const std::string& run_id) const { return admitted_ids_.contains(run_id); }
  // Does nothing unless the record is admitted. Only a few records are retried per tick.
  void release(const std::string& run_id, bool should_retry);
  // A record that calls its peers for a request counts against the limit without being admitted.
  void set_calling(const std::string& run_id, bool is_calling);
  // If no admitted record makes progress, all are released after a timeout.
  void record_progress(const std::string& run_id);
  // Recomputations are too long to keep a record admitted, so their starts are limited by rate.
  bool reserve_recomputation();

  // The records that await admission or a retry.
  size_t count_queued_records() const { return waiting_.ids.size() + retrying_.ids.size(); }
  bool is_queued(const std::string& run_id) const {
    return waiting_.ids.contains(run_id) || retrying_.ids.contains(run_id);
  }
  void handle_tick();

 private:
  // Round robin, so that a record that is inserted again does not overtake the others.
  struct RoundRobinSet {
    std::string take_next();

    std::set<std::string> ids;
    std::string last_id;
  };

  void add_waiting_record(const std::string& run_id);
  std::string take_waiting_record();
  void admit_records();

  NodeContext& context_;
  Handler handler_;
  RoundRobinSet waiting_;
  RoundRobinSet retrying_;
  std::deque<std::string> loaded_ids_;  // Of the latest request_admission calls, oldest first.
  int overtaking_count_ = 0;            // Since the last admission in round-robin order.
  std::set<std::string> admitted_ids_;
  std::set<std::string> calling_ids_;
  int remaining_admission_count_ = 0;  // Until the next tick.
  int remaining_recomputation_count_ = 0;
  Instant recomputation_period_start_ = kDistantPast;
  Instant progress_time_ = kDistantPast;
  DeferredCall admission_call_;
};

}  // namespace parareal
