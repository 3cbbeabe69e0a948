// The background work of the data sets whose first live holder this node is, one at a time: it
// repairs their copies, and deletes a temporary one after its runs. It is safe if several nodes do
// that at once.
#pragma once

#include <map>
#include <string>

#include "protocol/record/record_service.h"
#include "protocol/requests/part_copier.h"
#include "protocol/requests/run_listing.h"

namespace parareal {

class DataSetMaintainer {
 public:
  DataSetMaintainer(NodeContext& context, const RecordService& records, RunLister& lister);

  void handle_tick();

 private:
  struct Entry {
    // Of the storage nodes and the data set's requirements, when the latest check started.
    uint64_t checked_hash = 0;
    std::optional<Instant> check_time;
  };

  // Returns whether it has started anything.
  bool maintain_data_set(const pb::Register& value, uint64_t view_hash, Entry& entry);
  bool is_unreferenced(const pb::Register& value) const;
  void check_copies(const std::string& data_set_id, const pb::DataSet& data_set);
  void release_foreign_pins(const std::string& data_set_id, const pb::DataSet& data_set,
                            BlobLocations pins);
  void repair_copies(const std::string& data_set_id, int copy_count, std::vector<PartCopy> parts);
  void schedule_retry(const std::string& data_set_id);
  void end_work(const std::string& data_set_id, bool should_retry);

  NodeContext& context_;
  const RecordService& records_;
  RunLister& lister_;
  PartCopier copier_{context_, /*awaits_slow_copies=*/true};
  std::map<std::string, Entry> entries_by_id_;
  Instant scanned_at_ = kDistantPast;
  bool is_working_ = false;
};

}  // namespace parareal
