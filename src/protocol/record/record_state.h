// One holder's stored replica of a run's record: the register, Paxos state and saved slices.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "protocol/blobs/job_blobs.h"
#include "protocol/context/node_context.h"

namespace parareal {

inline constexpr const char* kRecordKeyPrefix = "record/";
inline constexpr const char* kSavedSliceKeyPrefix = "saved/";

// A saved slice's metadata key is this, followed by its index.
std::string get_saved_slice_key_prefix(const std::string& run_id);

// Erases the stored slices of each record whose register was lost with damaged metadata.
void erase_orphaned_slices(MetadataWriter& metadata, const StoredState& stored_state);

// Until its creation is decided, a run's register has version 0, no definition, and as its holders
// the nodes that vote on the creation.
inline bool is_created(const pb::RunSummary& summary) { return summary.version() > 0; }

// Whether `value` can be a run's register.
bool is_valid_register(const pb::Register& value, const std::string& run_id);
bool is_lower_ballot(const pb::Ballot& first, const pb::Ballot& second);

// The size of a quorum of `summary`'s holders: a majority, or all survivors once the disks of a
// majority are retired and the roster has settled. Until then, `summary` may have been superseded
// before those disks were retired, without this node knowing.
int get_quorum_size(const NodeContext& context, const pb::RunSummary& summary);
// Whether the run is running, but its retired holders alone could have decided an outcome.
bool may_have_lost_outcome(const Membership& membership, const pb::RunSummary& summary);
int count_surviving_holders(const Membership& membership, const pb::RunSummary& summary);

// Every change is written to the metadata. All changes are monotonic merges. Each holder
// releases expired checkpoints and thinned states by itself, which changes no revision.
class RecordState {
 public:
  // Starts an empty replica.
  RecordState(MetadataWriter& metadata, pb::Register decided);
  RecordState(MetadataWriter& metadata, pb::StoredRecord stored, const StoredState& stored_state);

  const std::string& get_run_id() const { return get_summary().run_id(); }
  const pb::StoredRecord& get_stored_record() const { return stored_; }
  const pb::Register& get_register() const { return stored_.decided(); }
  const pb::RunSummary& get_summary() const { return get_register().summary(); }
  const pb::Job& get_job() const { return get_register().definition().job(); }
  const std::vector<JobBlob>& get_job_blobs() const { return job_blobs_; }
  // 0 at version 0.
  uint64_t get_definition_hash() const { return definition_hash_; }
  const pb::AcceptorState& get_acceptor() const { return stored_.acceptor(); }
  // One entry per slice; the revision is 0 where the slice is not saved.
  const std::vector<pb::SavedSlice>& get_slices() const { return slices_; }
  // How many slices from the first on are saved and form one chain of certificates, up to the
  // register's final_saved_count.
  int get_saved_count() const;
  // The slice whose certificate contradicts another, if any.
  std::optional<int> get_conflict_index() const { return conflict_index_; }
  // The metadata position of the last change.
  uint64_t get_write_position() const { return write_position_; }
  // Increases with each change.
  uint64_t get_change_count() const { return change_count_; }

  // Does nothing unless `decided` is newer.
  void adopt_register(const pb::Register& decided);
  // Takes the higher promise and the higher accepted ballot.
  void merge_acceptor(const pb::AcceptorState& acceptor);
  // Does nothing unless the revision is higher.
  void merge_slice(const pb::SavedSlice& slice);
  void erase();

 private:
  void update_definition();
  void erase_slices();
  bool has_expired(const pb::Checkpoint& checkpoint) const;
  void release_expired_checkpoints();
  void store_slice(const pb::SavedSlice& slice);
  bool set_slice(const pb::SavedSlice& slice);
  void store(const std::string& key, const google::protobuf::MessageLite& value);

  MetadataWriter& metadata_;
  pb::StoredRecord stored_;
  std::vector<JobBlob> job_blobs_;
  std::vector<pb::SavedSlice> slices_;
  uint64_t definition_hash_ = 0;
  int saved_count_ = 0;
  std::optional<int> conflict_index_;
  uint64_t write_position_ = 0;
  uint64_t change_count_ = 0;
};

}  // namespace parareal
