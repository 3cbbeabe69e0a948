// The slices on this node: creates one when a message addresses it, stores its log, and drops it.
#pragma once

#include <map>
#include <memory>
#include <string>

#include "protocol/slices/slice.h"

namespace parareal {

class SliceHost {
 public:
  SliceHost(const SliceServices& services, RunDirectory& runs, const StoredState& stored_state);

  size_t get_slice_count() const { return slices_.size(); }
  // Whether Slice::has_handed_over holds for every slice.
  bool has_handed_over() const;
  void handle_tick();

 private:
  using SliceKey = std::pair<std::string, int>;

  void update_space_backoffs();
  void handle_slice_message(const pb::Envelope& message);
  void handle_activity_query(const pb::Envelope& message);

  SliceServices services_;
  NodeContext& context_;
  RunDirectory& runs_;
  std::map<SliceKey, std::unique_ptr<Slice>> slices_;
  uint64_t routing_version_ = 0;
  Instant last_retry_time_ = kDistantPast;
};

}  // namespace parareal
