// Unpins the states that the records of thinned runs have released.
//
// The catalog only says which runs to read. A pin is released on a majority's answer, and belongs
// to one run, so a blob that another run or an upload needs stays. A slice that the answer lacks
// may have the bytes of a released state, so a pin that such a slice has requested stays too.
#pragma once

#include <climits>
#include <map>
#include <set>
#include <string>

#include "protocol/blobs/blob_table.h"
#include "protocol/slices/blob_restorer.h"

namespace parareal {

class ThinnedPinReleaser {
 public:
  // Of a pin that any slice may have requested. It is released only once its run is complete.
  static constexpr int kUnknownSliceIndex = INT_MAX;

  ThinnedPinReleaser(NodeContext& context, BlobTable& blobs, BlobRestorer& copies);

  void handle_tick();

 private:
  void handle_request(const std::string& run_id, const pb::CopyRequest& request);
  void handle_summary(const pb::RunSummary& summary);
  bool is_thinned_and_complete(const std::string& run_id) const;
  void read_record(const std::string& run_id);
  void release_pins(const pb::RunStatus& run);

  NodeContext& context_;
  BlobTable& blobs_;
  // By run ID and digest: the last slice that has requested the pin while the run was active. An
  // entry stays until a read of the record has shown that slice as thinned, or the run has ended.
  std::map<std::string, std::map<Digest, int>> last_slice_indexes_;
  // The runs that were thinned, or got a pin, while this process ran.
  std::set<std::string> pending_run_ids_;
  // Those that were thinned before its start, or whose read has failed. They are read in turn.
  std::set<std::string> background_run_ids_;
  std::string last_background_run_id_;
  Instant background_read_at_ = kDistantPast;
  // By run ID: the thinned_slice_count for which a complete run was last put in one of those sets.
  std::map<std::string, int> enqueued_counts_;
  int read_count_ = 0;
  CallbackGuard guard_;
};

}  // namespace parareal
