// Brings a saved blob to this node: from a copy, else by one fine solve, else by replaying its
// slice.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "protocol/scheduling/scheduler.h"
#include "protocol/slices/copy_queue.h"

namespace parareal {

class BlobRestorer {
 public:
  using Handler = std::function<void(bool is_present)>;
  using RequestListener = std::function<void(const std::string& run_id, const pb::CopyRequest&)>;

  BlobRestorer(NodeContext& context, BlobTable& blobs, BlobExchange& exchange, RunDirectory& runs,
               Scheduler& scheduler);
  ~BlobRestorer();

  // With `must_persist`, success means verified, fsynced and pinned, and a recomputation counts as
  // a repair. Failure means that this node lacks the blob, and that no live node can supply it.
  // `handler` is dropped if there is no outcome within kRequestLifetime, so repeat the request.
  void make_copy(const std::string& run_id, const pb::CopyRequest& request, bool must_persist,
                 Handler handler);
  // `listener` is called with each request that may pin a blob or confirm its pin.
  void set_request_listener(RequestListener listener) { request_listener_ = std::move(listener); }
  void handle_tick();

 private:
  class Attempt;

  void handle_copy_request(const pb::Envelope& message);
  void release_aborted_pins();
  bool lacks_space(const std::string& run_id, const pb::CopyRequest& request) const;

  NodeContext& context_;
  BlobTable& blobs_;
  BlobExchange& exchange_;
  RunDirectory& runs_;
  Scheduler& scheduler_;
  RequestListener request_listener_;
  CopyQueue queue_{context_, blobs_, std::bind_front(&BlobRestorer::handle_copy_request, this)};
  std::map<std::pair<std::string, Digest>, std::unique_ptr<Attempt>> attempts_;
  std::map<std::pair<std::string, uint64_t>, Instant> abort_times_;  // By run and submission ID.
};

}  // namespace parareal
