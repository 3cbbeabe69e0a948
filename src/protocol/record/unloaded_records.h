// The records that this node holds on its disk only. Each is that of an ended or queued run, and
// has no request or background work in progress.
#pragma once

#include <functional>
#include <string>
#include <unordered_map>
#include <vector>

#include "protocol/record/record_replica.h"

namespace parareal {

// Whether a replica with this register needs no memory while it is idle.
bool can_unload_record(const pb::StoredRecord& stored, const pb::RunSummary* published);

// Whether a starting node can do without the row `key`, given all rows with lower keys. It adds
// pins to those with pack_pin.
class DeferredRowFilter {
 public:
  bool operator()(const std::string& key, const std::string& value, MetadataRows& earlier_rows);

 private:
  std::string run_id_;
  bool is_deferred_ = false;
};

class UnloadedRecords {
 public:
  struct Entry {
    bool is_caught_up = false;
    bool is_outdated = false;  // The catalog has a later version.
    int confirmed_count = 0;
    uint64_t content_hash = 0;  // Of the replica that was unloaded; 0 after a start.
  };
  // `state` is absent if the rows are lost. `is_intact` is false if any differs from what was
  // stored.
  using LoadHandler = std::function<void(const std::string& run_id, const Entry& entry,
                                         std::optional<RecordState> state, bool is_intact)>;

  UnloadedRecords(NodeContext& context, LoadHandler handler)
      : context_(context), handler_(std::move(handler)) {}

  const std::unordered_map<std::string, Entry>& get_entries() const { return entries_; }
  const Entry* find(const std::string& run_id) const;
  void add_stored_record(const std::string& run_id) { entries_[run_id] = {}; }
  void add_replica(const RecordReplica& replica);
  // Returns whether the record is unloaded.
  bool mark_outdated(const std::string& run_id);

  // Calls `callback` at once unless the record is unloaded, and otherwise just after the
  // LoadHandler. After an I/O error, the call is dropped like a lost message.
  void run_when_loaded(const std::string& run_id, Callback callback);

 private:
  void handle_rows(const std::string& run_id, std::optional<MetadataRows> rows);

  NodeContext& context_;
  LoadHandler handler_;
  std::unordered_map<std::string, Entry> entries_;
  std::unordered_map<std::string, std::vector<Callback>> waiters_by_run_id_;
};

}  // namespace parareal
