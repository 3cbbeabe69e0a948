// The runs for which this node works: their definitions, inputs and progress.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "protocol/blobs/blob_exchange.h"
#include "protocol/blobs/job_blobs.h"
#include "protocol/blobs/part_fetcher.h"
#include "protocol/core/precedence.h"
#include "protocol/runs/space_backoff.h"

namespace parareal {

bool is_valid_definition(const pb::RunDefinition& definition);
// Covers only the job: no value depends on the placement, the submission time or an attached
// bundle. It is 0, which means unknown, while the job awaits its predecessor.
uint64_t compute_definition_hash(const pb::RunDefinition& definition);
// Whether both hashes are known and differ: the run was created for two jobs, whose values
// must never be mixed.
inline bool are_different_definitions(uint64_t first_hash, uint64_t second_hash) {
  return first_hash != 0 && second_hash != 0 && first_hash != second_hash;
}

// The names of a run's live holders, in the order in which they should be asked.
std::vector<std::string> get_live_holder_names(
    const Membership& membership,
    const google::protobuf::RepeatedPtrField<pb::NodeReference>& holders,
    size_t max_count = SIZE_MAX);

class Run {
 public:
  Run(NodeContext& context, const BlobTable& blobs, BlobExchange& exchange,
      const PartFetcher& parts, std::string run_id);

  const std::string& get_id() const { return run_id_; }
  // The next functions, up to should_bypass, need has_definition.
  bool has_definition() const { return definition_ != nullptr; }
  std::shared_ptr<const pb::Job> get_job() const { return {definition_, &definition_->job()}; }
  const pb::Problem& get_problem() const { return definition_->job().problem(); }
  // The current one, which may differ from the job's.
  Precedence get_precedence() const;
  std::string get_owner_name(int slice_index);
  std::string get_placed_name(int slice_index);
  int get_placed_node_count() const { return definition_->placement_size(); }
  // Whether the slice's owner stands in for its placed node.
  bool is_substitute(int slice_index) {
    return get_owner_name(slice_index) != get_placed_name(slice_index);
  }
  double get_steps_per_slice() const;
  // The largest that this node has seen. A command model's problem does not know it.
  int64_t get_state_size_bytes() const {
    return std::max(get_problem().state_size_bytes(), seen_state_size_bytes_);
  }
  void record_state_size(int64_t size_bytes) {
    seen_state_size_bytes_ = std::max(seen_state_size_bytes_, size_bytes);
  }
  // Whether this node has left the run for lack of disk space since the latest slice was saved.
  bool has_lacked_space() const { return space_shortage_saved_count_ == progress_.saved_count(); }
  void record_space_shortage() { space_shortage_saved_count_ = progress_.saved_count(); }
  SpaceBackoff& get_space_backoff() { return space_backoff_; }
  // `task` did `work` fine steps in `slot_time`, summed over its slots.
  void record_task_time(const pb::Task& task, double work, Duration slot_time, bool is_split);
  // The expected duration of a fine solve on a fast node; 0 if it is not known yet.
  double estimate_fine_solve_us() const;
  // Whether the node is late, and repeating its solves costs less than waiting for its death.
  bool should_bypass(const std::string& name) const;

  // Level-triggered, like BlobExchange::fetch. Returns whether the definition and the job's inputs
  // are here, and its bundle is unpacked. `source_name`, if not empty, is a node that probably has
  // them. A part of an input counts only once a worker has waited for it in vain.
  bool fetch_job(const std::string& source_name, DeferredCall& call);
  // As fetch_job, but without the inputs.
  bool fetch_definition(const std::string& source_name, DeferredCall& call);
  // The size of those that fetch_job has yet to store here, without the bundle.
  int64_t count_missing_input_bytes() const;
  // While disk space is short, the inputs stay only if this or fetch_job is called regularly.
  void record_input_use() { inputs_used_at_ = context_.runtime.get_time(); }
  // Whether `blob` is missing here, has no transfer in progress, and exceeds the free disk space.
  bool lacks_space_for_blob(const pb::Blob& blob) const;
  // The same for any input that fetch_job requires. Needs has_definition.
  bool lacks_space_for_input() const;
  // The blobs of the job, except parts, that its tasks on this node have needed so far. Needs
  // has_definition.
  std::vector<JobBlob> list_needed_blobs() const;
  // While this holds, a failed or late task is no evidence against this node.
  bool awaits_part() const { return !list_awaited_parts().empty(); }
  // The missing parts of inputs for which a worker on this node waits or has waited.
  std::vector<PartFetcher::AwaitedPart> list_awaited_parts() const {
    return parts_.list_awaited_parts(problem_digest_);
  }

  const pb::RunProgress& get_progress() const { return progress_; }
  void merge_progress(const pb::RunProgress& progress);
  // Whether some node works with another definition of this run.
  bool is_duplicate() const { return is_duplicate_; }
  // An envelope that carries the run's ID and progress.
  pb::Envelope make_envelope(int slice_index) const;
  // Also true once the run has ended.
  bool is_slice_saved(int slice_index) const;
  // Whether the slice is computed only as a replay. So is an unsaved one of a held run, which the
  // replay of a later, recorded slice may need.
  bool is_slice_on_demand(int slice_index) const;
  // Whether the slice's successor is saved too, and so needs neither its messages nor its blobs.
  bool is_slice_obsolete(int slice_index) const;

  const google::protobuf::RepeatedPtrField<pb::NodeReference>& get_holders() const;
  // Of the live ones.
  std::vector<std::string> get_holder_names(size_t max_count = SIZE_MAX) const;
  // Asks a holder for the progress, at most once per `period`.
  void poll_progress(Intervals period);
  // Whether the progress includes what a majority of the holders had after this node's start.
  bool has_confirmed_progress() const { return has_confirmed_progress_; }
  // Level-triggered: requests `call` once has_confirmed_progress.
  void confirm_progress(DeferredCall& call);
  // Calls a holder, and after a failure the next one. `handler` learns whether a majority has it.
  void report(const pb::RecordReport& report, std::function<void(bool is_recorded)> handler,
              int slice_index = 0);

 private:
  friend class RunDirectory;

  struct SliceNodes {
    std::string placed_name;
    std::string owner_name;
  };

  const SliceNodes& get_slice_nodes(int slice_index);
  bool prepare_bundle(DeferredCall& call);
  // In an order that differs between nodes.
  std::vector<std::string> list_job_blob_sources(const Digest& digest) const;
  FetchState fetch_bundle_blob(const Digest& digest, DeferredCall& call);
  bool has_job_blob(const Digest& digest) const;
  // Tells the live holders of a needed blob that no node can supply.
  void report_unavailable_blob(DeferredCall& call);
  std::vector<std::string> get_source_names() const;
  void query(const std::string& name);
  void merge_definition_hash(uint64_t hash);
  void adopt_information(const pb::RunInformation& information);
  void adopt_attached_bundle(const pb::RunDefinition& definition);
  // Follows the record, if one job was created twice with different placements.
  void adopt_placement(const pb::RunDefinition& definition);

  NodeContext& context_;
  const BlobTable& blobs_;
  BlobExchange& exchange_;
  const PartFetcher& parts_;
  std::string run_id_;
  std::shared_ptr<pb::RunDefinition> definition_;
  std::vector<JobBlob> job_blobs_;  // Of `definition_`.
  Digest problem_digest_;           // Likewise.
  pb::RunProgress progress_;
  // For the time until the catalog has the run.
  google::protobuf::RepeatedPtrField<pb::NodeReference> holders_;
  std::vector<Callback> definition_waiters_;
  std::vector<Callback> progress_waiters_;
  std::string source_name_;
  std::map<int, SliceNodes> slice_nodes_;  // By slice index.
  std::set<Digest> needed_bundle_digests_;
  uint64_t owner_routing_version_ = 0;
  size_t failed_call_count_ = 0;
  bool is_querying_ = false;
  bool is_duplicate_ = false;
  int64_t seen_state_size_bytes_ = 0;
  int space_shortage_saved_count_ = -1;
  SpaceBackoff space_backoff_;
  Instant inputs_used_at_ = kDistantPast;
  bool has_confirmed_progress_ = false;
  Instant confirmation_requested_at_ = kDistantPast;
  Instant queried_at_ = kDistantPast;
  Instant used_at_ = kDistantPast;
  CallbackGuard guard_;
};

class RunDirectory {
 public:
  // Fills a reply from this node's replica of the run's record. Returns whether there is one.
  using RecordReader = std::function<bool(const pb::Envelope& query, pb::Envelope& reply)>;

  RunDirectory(NodeContext& context, BlobTable& blobs, BlobExchange& exchange);

  // The run is cached while the pointer is held, and for a while after.
  std::shared_ptr<Run> get_run(const std::string& run_id);
  // Calls the callback once the reader can add everything that the run's record has.
  using RecordLoader = std::function<void(const std::string& run_id, Callback callback)>;
  void set_record_reader(RecordReader reader, RecordLoader loader) {
    record_reader_ = std::move(reader);
    record_loader_ = std::move(loader);
  }
  // Whether this node has a decided version of the run's record.
  bool has_record(const std::string& run_id) const;
  // Of the cached runs, in bytes.
  std::set<int64_t> get_state_sizes() const;

  PartFetcher& get_part_fetcher() { return parts_; }
  // Keeps the inputs of the cached runs, and forgets unused runs.
  void maintain();

 private:
  std::vector<std::string> locate_part_copies(const Digest& problem_digest,
                                              const Digest& digest) const;
  void handle_query(const pb::Envelope& message);

  NodeContext& context_;
  BlobTable& blobs_;
  BlobExchange& exchange_;
  PartFetcher parts_;
  std::map<std::string, std::shared_ptr<Run>> runs_;
  RecordReader record_reader_;
  RecordLoader record_loader_;
  DeferredCall unused_call_;  // `maintain` polls instead.
};

}  // namespace parareal
