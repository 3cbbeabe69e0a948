// Unpins the states that the records of thinned runs have released.
//
// The catalog only says which runs to read. A pin is released on a majority's answer, and belongs
// to one run, so a blob that another run or an upload needs stays.
#pragma once

#include <set>
#include <string>

#include "protocol/blobs/blob_table.h"

namespace parareal {

class ThinnedPinReleaser {
 public:
  ThinnedPinReleaser(NodeContext& context, BlobTable& blobs);

  void handle_tick();

 private:
  void read_record(const std::string& run_id);

  NodeContext& context_;
  BlobTable& blobs_;
  // The runs that were thinned, or got a pin, while this process ran.
  std::set<std::string> pending_run_ids_;
  // Those that were thinned before its start, or whose read has failed. They are read in turn.
  std::set<std::string> background_run_ids_;
  std::string last_background_run_id_;
  Instant background_read_at_ = kDistantPast;
  // Every thinned run that has been in one of those sets.
  std::set<std::string> known_run_ids_;
  int read_count_ = 0;
  CallbackGuard guard_;
};

}  // namespace parareal
