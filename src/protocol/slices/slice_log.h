// A slice's input messages and task results: digests and scalars from which it can be replayed.
#pragma once

#include <map>
#include <string>

#include "protocol/core/task_properties.h"
#include "protocol/state.pb.h"

namespace parareal {

using TaskRecords = google::protobuf::RepeatedPtrField<pb::TaskRecord>;

// Append-only. Two different values for one key are never merged: `has_conflict` becomes true.
class SliceLog {
 public:
  explicit SliceLog(pb::StoredSlice stored);

  const pb::StoredSlice& get_stored() const { return stored_; }
  // Increases with each change.
  int get_size() const;
  bool has_conflict() const { return has_conflict_; }
  bool has_final_input() const;
  const pb::TaskResult* find_result(const std::string& task_key) const;

  // The work per slice of the chain's latest coarse solve, here or in the predecessor; 0 if none.
  double find_chain_work() const;
  int count_fine_solves() const;
  // The total size of the distinct blobs of the inputs and of the slice's own results.
  int64_t count_blob_bytes() const;

  // Ignores a message after a gap, which the sender repeats.
  void add_input(size_t index, const pb::SliceMessage& message);
  void add_segment_state(int index, const pb::SliceMessage& state);
  void add_result(const pb::TaskRecord& record);
  void add_predecessor_result(const pb::TaskRecord& record);

 private:
  using Index = std::map<std::string, int>;

  void add_record(const pb::TaskRecord& record, TaskRecords& records, Index& index);

  pb::StoredSlice stored_;
  Index result_indexes_;
  Index predecessor_result_indexes_;
  bool has_conflict_ = false;
};

}  // namespace parareal
