// A slice's reliable, ordered links to its predecessor and successor, whoever owns them now.
#pragma once

#include <string>
#include <vector>

#include "protocol/runs/run_directory.h"
#include "protocol/slices/record_lookup.h"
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

// An unsaved predecessor supplies its messages and their blobs itself. For a saved one, they come
// from its checkpoint, and it is replayed only for what has no reachable copy.
class PredecessorLink {
 public:
  // `advance_call` is requested when a blob has arrived or a source has refused it.
  PredecessorLink(NodeContext& context, BlobExchange& exchange, Run& run, SliceLog& log,
                  RecordLookup& lookup, DeferredCall& advance_call)
      : context_(context),
        exchange_(exchange),
        run_(run),
        log_(log),
        lookup_(lookup),
        advance_call_(advance_call) {}

  void handle_push(const pb::SlicePush& push);
  // A record holder has every earlier slice, although the known progress may be lower.
  void handle_prompt() { was_prompted_ = true; }
  // Completes the log from the predecessor's checkpoint, if there is one.
  void restore_inputs();
  // Acknowledges pushes, and asks for more until the last message is here.
  void advance(bool is_repair);
  // Level-triggered, for a blob of the predecessor's messages that is not here.
  void fetch_blob(const Digest& digest, bool is_repair);

 private:
  // Returns whether the predecessor is saved, and `lookup_` tells what the record has of it.
  bool poll_saved_predecessor();
  void report_awaited_replay();

  NodeContext& context_;
  BlobExchange& exchange_;
  Run& run_;
  SliceLog& log_;
  RecordLookup& lookup_;
  DeferredCall& advance_call_;
  const int predecessor_index_ = log_.get_stored().slice_index() - 1;
  LinkPeer peer_;
  bool was_prompted_ = false;
  bool has_renewed_answer_ = false;
  Instant pulled_at_ = kDistantPast;
  Instant reported_at_ = kDistantPast;
};

class SuccessorLink {
 public:
  SuccessorLink(NodeContext& context, Run& run, const SliceLog& log)
      : context_(context), run_(run), log_(log) {}

  void handle_pull(const pb::SlicePull& pull);
  // Sends new messages, and repeats unacknowledged ones. Announces those that a new input causes.
  // The slice can know that it `is_saved` although no majority confirms the run's progress.
  void advance(const SliceOutput& output, bool is_saved);

 private:
  NodeContext& context_;
  Run& run_;
  const SliceLog& log_;
  LinkPeer peer_;
  size_t sent_count_ = 0;
  size_t acknowledged_count_ = 0;
  size_t sent_state_count_ = 0;
  size_t acknowledged_state_count_ = 0;
  int sent_result_count_ = 0;
  int observed_input_count_ = 0;
  int peer_count_ = 0;
  Instant pushed_at_ = kDistantPast;
};

// Sends `records` to the owner of `slice_index`.
void send_backup(NodeContext& context, Run& run, int slice_index, const TaskRecords& records);

}  // namespace parareal
