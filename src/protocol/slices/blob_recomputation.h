// Has a saved blob without any copy computed again. All nodes choose the same node for the solve,
// so requests that move from node to node share one solve.
#pragma once

#include <map>
#include <memory>
#include <set>
#include <string>

#include "protocol/runs/run_directory.h"

namespace parareal {

class BlobRecomputation {
 public:
  // `advance_call` is requested whenever `advance` should be called.
  BlobRecomputation(NodeContext& context, BlobExchange& exchange, std::shared_ptr<Run> run,
                    DeferredCall& advance_call)
      : context_(context), exchange_(exchange), run_(std::move(run)), advance_call_(advance_call) {}

  // Call at each tick until the blob is on this node. Returns false if the live nodes lack the
  // model, the data or the disk space to recompute it.
  bool advance(const pb::CopyRequest& request, bool is_repair);

 private:
  enum class SolverState { kIdle, kCalled, kHasBlob, kRefused };

  bool is_input_unavailable();
  void choose_solvers(int slice_index);
  void call_solver(const std::string& name, const pb::CopyRequest& request, bool is_repair);
  size_t count_refusals() const;

  NodeContext& context_;
  BlobExchange& exchange_;
  const std::shared_ptr<Run> run_;
  DeferredCall& advance_call_;
  const Instant started_at_ = context_.runtime.get_time();
  std::map<std::string, SolverState> solvers_by_name_;
  std::set<std::string> full_names_;  // The nodes that answered with lacks_space.
  Instant full_nodes_reset_at_ = kDistantPast;
  // When a solver that no longer had the blob was last called again.
  Instant rechecked_at_ = kDistantPast;
  size_t hedge_count_ = 0;
  bool is_replaying_ = false;
  CallbackGuard guard_;
};

}  // namespace parareal
