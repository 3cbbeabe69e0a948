// What a former owner of a slice gives to the present one.
#pragma once

#include "protocol/slices/slice_links.h"

namespace parareal {

class SliceHandover {
 public:
  SliceHandover(NodeContext& context, BlobExchange& exchange, Run& run, const SliceLog& log)
      : context_(context), exchange_(exchange), run_(run), log_(log) {}

  // Level-triggered: sends the task results. The owner then fetches the outputs that it needs.
  void send_results();
  // For a node that is about to exit. Sends those of `digests` that the owner lacks. Call it once
  // per kRetryPeriod.
  void send_blobs(const std::vector<Digest>& digests);
  // Whether the owner has reported all the blobs of the latest results.
  bool is_confirmed() const { return is_confirmed_; }

 private:
  NodeContext& context_;
  BlobExchange& exchange_;
  Run& run_;
  const SliceLog& log_;
  LinkPeer owner_;
  int sent_result_count_ = 0;
  bool is_confirmed_ = false;
  // Replaced whenever the owner or the results change, which discards the pending replies.
  std::optional<CallbackGuard> guard_{std::in_place};
};

}  // namespace parareal
