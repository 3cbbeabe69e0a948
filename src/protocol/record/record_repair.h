// Restores the lost copies of one run's saved slices, a few slices at a time.
#pragma once

#include <map>
#include <memory>

#include "protocol/record/record_state.h"
#include "protocol/slices/slice_replicator.h"

namespace parareal {

class RecordRepair {
 public:
  // `advance_call` is requested whenever `advance` should be called.
  RecordRepair(NodeContext& context, RecordState& state, DeferredCall& advance_call)
      : context_(context), state_(state), advance_call_(advance_call) {}

  void advance();
  bool is_idle() const { return repairs_.empty(); }

 private:
  void commit(pb::SavedSlice slice);
  void start_repairs();

  NodeContext& context_;
  RecordState& state_;
  DeferredCall& advance_call_;
  std::map<int, std::unique_ptr<SliceReplicator>> repairs_;
  // Each slice's revision when it last needed no repair, in the view `checked_view_version_`.
  std::vector<uint32_t> checked_revisions_;
  uint64_t checked_view_version_ = 0;
};

}  // namespace parareal
