// Keeps a run's inputs on this holder, and judges their copies on the other holders.
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <set>

#include "protocol/record/record_sync.h"
#include "protocol/slices/blob_restorer.h"

namespace parareal {

inline constexpr Intervals kInputLossTimeout{30};

class InputReplicator {
 public:
  // `result_listener` is called after an input was stored or refused.
  InputReplicator(NodeContext& context, BlobRestorer& copies, const RecordState& state,
                  const RecordSync& sync, BlobRestorer::Handler result_listener);

  // Level-triggered: call it once per kRetryPeriod, at least while is_copying.
  void request_missing_inputs();
  // Level-triggered, for the first live holder: asks a node that is no holder to store each input
  // for whose second copy the holders lack space.
  void request_spare_copies();
  bool is_copying() const { return !requested_digests_.empty() || spare_call_count_ > 0; }
  // Whether this node lacks an input for which it may have disk space.
  bool needs_inputs() const;
  // The inputs on live holders of fewer than two failure domains, by their latest answers.
  int count_degraded_inputs() const;
  // As RecordReport.awaited_input_name. The name is empty once the reports have ceased.
  void set_awaited_input_name(const std::string& name);
  std::string get_awaited_input_name() const;

  // Whether the sources have refused an input for so long that it may be lost.
  bool has_overdue_input() const;
  // The failure "input_lost", if each surviving holder has just answered that it lacks such an
  // input.
  std::optional<pb::Failure> find_loss() const;
  // Whether the inputs stay safe if `next`, which omits at most one holder, replaces the summary.
  bool allows_holder_change(const pb::RunSummary& next) const;
  // Whether an input has fewer than two copies on holders that may stay, while a holder is full.
  bool is_blocked_by_full_holder() const;
  // Whether the holders that `next` retains have fewer than two copies of an input.
  bool needs_new_copies(const pb::RunSummary& next) const;
  // Whether `next` omits a live draining holder without which an input is in one failure domain.
  bool needs_new_domain(const pb::RunSummary& next) const;

 private:
  // A series of refusals during which every surviving holder was alive.
  struct Refusals {
    Instant first_time;
    Instant last_time;
  };

  // An input's copy on a node that is no holder.
  struct SpareCopy {
    pb::NodeReference node;  // Valid only while the node keeps this boot ID.
    bool is_calling = false;
    std::set<std::string> refusing_names;  // Asked again once `view_version` is outdated.
    uint64_t view_version = 0;
  };

  bool needs_spare_copy(int input_index) const;
  void request_spare_copy(int input_index);
  const JobBlob& get_input(int input_index) const;
  pb::CopyRequest make_request(const Digest& digest) const;
  void handle_result(const Digest& digest, bool is_present);
  bool may_have_live_copy(const pb::NodeReference& holder, int input_index) const;
  // Whether fewer than two of the live holders that `summary` also names may have the input.
  bool is_degraded(int input_index, const pb::RunSummary& summary) const;
  bool is_overdue(int input_index) const;
  // Whether `leaving_holder` is alive and draining, and the other live holders that satisfy
  // `has_copy` are neither in its failure domain nor in two others.
  bool needs_draining_holder(const pb::NodeReference& leaving_holder,
                             const std::function<bool(const pb::NodeReference&)>& has_copy) const;
  bool can_release_input(int input_index, const pb::NodeReference& leaving_holder,
                         bool is_replaced) const;

  NodeContext& context_;
  BlobRestorer& copies_;
  const RecordState& state_;
  const RecordSync& sync_;
  BlobRestorer::Handler result_listener_;
  std::set<Digest> requested_digests_;
  std::map<Digest, Refusals> refusals_;
  std::map<Digest, SpareCopy> spare_copies_;
  int spare_call_count_ = 0;
  std::string awaited_input_name_;
  Instant input_awaited_at_ = kDistantPast;
  CallbackGuard guard_;
};

}  // namespace parareal
