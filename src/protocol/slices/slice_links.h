// A slice's reliable, ordered links to its predecessor and successor, whoever owns them now.
#pragma once

#include <string>
#include <vector>

#include "protocol/runs/run_directory.h"
#include "protocol/slices/slice_log.h"
#include "scheme/machines/slice_machine.h"

namespace parareal {

// The process at the other end of a link. A new one is assumed to know nothing.
class LinkPeer {
 public:
  // Returns whether the owner of `slice_index` is another process than at the last call. A new
  // substitute is told if it replaces a node that is only late.
  bool follow_owner(NodeContext& context, Run& run, int slice_index);
  const std::string& get_name() const { return name_; }

 private:
  std::string name_;
  uint64_t boot_id_ = 0;
};

class PredecessorLink {
 public:
  PredecessorLink(NodeContext& context, Run& run, SliceLog& log)
      : context_(context), run_(run), log_(log) {}

  void handle_push(const pb::SlicePush& push);
  // Acknowledges pushes, and asks for more until the last message is here.
  void advance(size_t consumed_count, bool is_repair);

 private:
  NodeContext& context_;
  Run& run_;
  SliceLog& log_;
  LinkPeer peer_;
  Instant pulled_at_ = kDistantPast;
};

class SuccessorLink {
 public:
  SuccessorLink(NodeContext& context, Run& run, const SliceLog& log)
      : context_(context), run_(run), log_(log) {}

  void handle_pull(const pb::SlicePull& pull);
  // Sends new messages, and repeats unacknowledged ones. Announces those that a new input causes.
  void advance(const SliceOutput& output);
  size_t get_consumed_count() const { return consumed_count_; }

 private:
  NodeContext& context_;
  Run& run_;
  const SliceLog& log_;
  LinkPeer peer_;
  size_t sent_count_ = 0;
  size_t acknowledged_count_ = 0;
  size_t consumed_count_ = 0;
  size_t sent_state_count_ = 0;
  size_t acknowledged_state_count_ = 0;
  int sent_result_count_ = 0;
  int observed_input_count_ = 0;
  Instant pushed_at_ = kDistantPast;
};

// Sends `records` to the owner of `slice_index`.
void send_backup(NodeContext& context, Run& run, int slice_index, const TaskRecords& records);

}  // namespace parareal
