// One slice on one node. Any number of nodes may run a slice, since all produce the same bytes.
//
// A slice that is known to be saved computes only on a demand: for a blob without a reachable copy,
// for messages without a checkpoint, or for a certificate that the record has lost.
#pragma once

#include <map>
#include <memory>
#include <optional>
#include <string>

#include "protocol/slices/slice_computation.h"
#include "protocol/slices/slice_handover.h"
#include "protocol/slices/slice_links.h"
#include "protocol/slices/slice_replicator.h"
#include "protocol/slices/slice_supervisor.h"

namespace parareal {

inline constexpr const char* kSliceKeyPrefix = "slice/";

// The metadata key of a slice's log.
std::string get_slice_log_key(const std::string& run_id, int slice_index);

// Whether `message` may need its slice to run even if the slice is saved.
bool is_demand(const pb::Envelope& message);

class Slice {
 public:
  Slice(const SliceServices& services, std::shared_ptr<Run> run, pb::StoredSlice stored);

  // A SlicePush, SlicePull, SliceBackup, ResumeSliceRequest or BlobRequest.
  void handle_message(const pb::Envelope& message);
  // Retries whatever is outstanding, and keeps the log and the blobs that recovery may need.
  void handle_tick();

  // Whether the slice can be dropped, with its stored log.
  bool has_expired() const;
  // On a leaving node: whether its exit loses nothing of this slice that another node could keep.
  bool has_handed_over() const;
  // Whether this is its run's first unsaved slice, and has filled this node's disk.
  bool has_exhausted_disk() const;
  // The size of the blobs that the slice has here or is about to have. 0 while its run backs off.
  int64_t estimate_used_bytes() const;
  // `size_bytes` is the total of estimate_used_bytes over the other runs. Needs has_exhausted_disk.
  void record_other_runs_bytes(int64_t size_bytes);
  pb::SliceActivity get_activity() const;
  bool has_sent_message() const {
    return computation_ && !(computation_->get_output().messages.empty() &&
                             computation_->get_output().segment_states.empty());
  }

 private:
  void record_demand(const pb::Envelope& message);
  void handle_prompt();
  void advance();
  void begin_ownership();
  // Whether the slice must run to its end, instead of only supplying blobs that its log names.
  bool needs_all_tasks() const;
  bool lacks_requested_blob() const;
  bool is_obsolete() const;
  bool is_prompted() const;
  bool is_demanded() const;
  // Whether a client or the run's progress waits for this slice.
  bool is_awaited() const;
  bool is_saved() const;
  // After a restart, only a majority of the holders can tell whether this slice is saved: the
  // progress in another node's message may be arbitrarily old.
  bool is_progress_unknown() const;
  // Whether the node that has this slice's log will probably own the slice again soon.
  bool should_await_placed_node() const;
  // Whether this node lacks the disk space for a blob that it needs to solve or to save the slice.
  bool lacks_disk_space() const;
  // Whether this node is no owner in the run for lack of disk space.
  bool is_excluded_for_space() const;
  // Whether a new transfer or task would take disk space that the first unsaved slice needs, or
  // that other slices have claimed.
  void track_disk_space(bool is_owner);
  void claim_disk_space(bool may_work, bool has_job);
  // Whether the slice has repeatedly filled this node's disk, which it now leaves to other runs.
  bool is_backing_off() const { return !is_saved() && has_backoff(slice_index_); }
  bool has_backoff(int slice_index) const;
  bool must_wait_for_space() const;
  bool awaits_unreserved_space() const;
  // 0 unless this is a compute node, and all earlier slices have accepted.
  int count_unsaved_predecessors() const;
  bool is_beyond_backlog() const;
  bool is_paused() const;
  void detect_stall();
  void renew_former_owners();
  void serve_blob_requests();
  void retain_blobs();
  void store_log();
  // Those that the slice has produced or still needs, and that are on this node.
  std::vector<Digest> list_handover_blobs() const;
  // Returns whether the save needs nothing more than the answers of other nodes.
  bool save();
  std::optional<pb::Failure> find_failure() const;
  void send_report(const pb::RecordReport& report);

  SliceServices services_;
  NodeContext& context_;
  std::shared_ptr<Run> run_;
  const int slice_index_;
  SliceLog log_;
  int stored_log_size_;
  DeferredCall advance_call_;
  RecordLookup lookup_;
  PredecessorLink predecessor_link_;
  SuccessorLink successor_link_;
  // Absent until the run's definition is here.
  std::optional<SliceComputation> computation_;
  // Once it has accepted, without copies.
  std::optional<pb::SavedSlice> accepted_slice_;
  std::optional<SliceReplicator> replicator_;
  SliceSupervisor supervisor_;
  SpaceClaim space_claim_{services_.claimed_states};
  bool has_frontier_claim_ = false;
  int supervised_log_size_ = 0;

  std::string job_source_name_;
  std::vector<std::string> backup_source_names_;
  // By digest and requester's address.
  std::map<std::pair<Digest, std::string>, Instant> blob_request_times_;
  bool must_prepare_model_ = true;
  bool has_been_owner_ = false;
  bool was_owner_ = false;  // In the latest advance.
  // When the slice last belonged here or had a task here.
  Instant owned_at_;
  // On a compute node: the latest time at which the slice can have left a former owner.
  Instant moved_at_ = kDistantPast;
  // Until the record has been read, or the predecessor has ruled it out.
  bool may_be_saved_elsewhere_ = true;
  // The latest demands: for something lost that is awaited, for a repair, and for either of them
  // that needs all messages.
  Instant regeneration_demanded_at_ = kDistantPast;
  Instant repair_demanded_at_ = kDistantPast;
  Instant messages_demanded_at_ = kDistantPast;
  // The latest prompt that arrived although the slice counts as saved.
  Instant prompted_at_ = kDistantPast;
  bool is_missing_from_record_ = false;  // Confirmed after such a prompt.
  SliceHandover handover_{context_, services_.exchange, *run_, log_};
  bool is_reporting_ = false;
  Instant reported_at_ = kDistantPast;
  Instant recorded_at_ = kDistantPast;
  CallbackGuard guard_;
};

}  // namespace parareal
