// One run's part of a DepartureCheck: reads its record, and has other nodes hash its blobs.
//
// A witness of a blob is a process that has read, fsynced and pinned it, in reply to a request of
// this check. It counts only while it is alive under the same boot ID, and is not itself leaving.
#pragma once

#include <map>
#include <memory>
#include <set>
#include <string>

#include "protocol/blobs/blob_table.h"
#include "protocol/requests/copy_request_queue.h"
#include "protocol/requests/departure.h"
#include "protocol/requests/record_snapshot.h"
#include "protocol/slices/required_blobs.h"

namespace parareal {

// In the order in which they are reported.
enum class DepartureObstacle { kMissingCopy, kUnavailableRecord, kReference, kUnchecked, kNone };

class RunCopyCheck {
 public:
  RunCopyCheck(NodeContext& context, const BlobTable& blobs, CopyRequestQueue& requests,
               const Departure& departure, std::string run_id);

  // An attempt reuses the witnesses of earlier ones. `handler` runs once, after this call returns.
  void start_attempt(Callback handler);
  bool is_running() const { return handler_ != nullptr; }

  // kNone only after an attempt has passed.
  DepartureObstacle get_obstacle() const { return obstacle_; }
  const std::string& get_missing_blob_description() const { return missing_blob_description_; }
  // The copies and records that are known to await their move or their hash.
  int64_t count_remaining_items() const;
  bool are_witnesses_valid() const;
  // Whether a slow transfer of one of the run's blobs has just made progress.
  bool has_advancing_copy() const {
    return !context_.runtime.has_elapsed(advanced_at_, kCallTimeout);
  }

 private:
  using Witnesses = std::set<std::pair<std::string, uint64_t>>;  // Node names and boot IDs.
  // Which nodes a verification asks.
  enum class Phase { kSources, kSpareNodes, kRecomputation, kExhausted };
  struct Verification {
    Phase phase = Phase::kSources;
    RequiredBlob blob;
    std::set<std::string> called_names;
  };

  void read_record();
  void handle_record(const std::optional<RecordSnapshot>& record);
  void select_blobs(std::vector<RequiredBlob> blobs, bool is_importing);
  void start_verifications();
  // Asks the next node, or ends the verification.
  void advance_verification(const std::shared_ptr<Verification>& verification);
  pb::CopyRequest make_request(const Verification& verification, const Witnesses& witnesses,
                               const std::string& recipient_name) const;
  bool may_be_witness(const std::string& name) const;
  bool is_valid_witness(const Witnesses::value_type& witness) const;
  // Returns an empty string if no node outside `excluded_domains` is left to ask.
  std::string find_candidate(Verification& verification,
                             const std::set<std::string>& excluded_domains);
  void end_attempt(DepartureObstacle obstacle);

  NodeContext& context_;
  const BlobTable& blobs_;
  CopyRequestQueue& requests_;
  const Departure& departure_;
  const std::string run_id_;
  DepartureObstacle obstacle_ = DepartureObstacle::kUnchecked;
  std::string missing_blob_description_;
  std::map<std::pair<Digest, int>, Witnesses> witnesses_by_copy_key_;
  Witnesses witnesses_;  // Of all blobs, once an attempt has passed.
  Instant advanced_at_ = kDistantPast;

  // Of the current attempt.
  Callback handler_;
  std::vector<RequiredBlob> queued_blobs_;
  int verification_count_ = 0;
  int reference_count_ = 0;
  int failure_count_ = 0;
  CallbackGuard guard_;
};

}  // namespace parareal
