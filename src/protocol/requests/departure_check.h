// Decides whether every run can do without the nodes of a Departure. It checks a bounded number of
// runs at a time, and repeats those that have not passed.
#pragma once

#include <deque>
#include <map>
#include <set>
#include <string>

#include "protocol/requests/run_copy_check.h"

namespace parareal {

class DepartureCheck {
 public:
  // `pass_call` is requested whenever has_passed may have become true.
  DepartureCheck(NodeContext& context, const BlobTable& blobs, Departure departure,
                 DeferredCall& pass_call);

  // Checks the run again, or for the first time.
  void invalidate_run(const std::string& run_id);
  void handle_tick();
  // Both first discard the results whose witnesses no longer count.
  bool has_passed();
  pb::DepartureStatus get_status();

 private:
  struct Run {
    std::unique_ptr<RunCopyCheck> check;
    bool is_queued = false;
    bool is_invalidated = false;  // Since the start of its last attempt.
    // Only the runs that preceded the check count in its progress, which new ones would obscure.
    bool is_initial = false;
  };

  void enqueue_run(const std::string& run_id);
  void start_attempts();
  void handle_attempt_end(const std::string& run_id);
  void check_witnesses();
  std::string describe_obstacle(DepartureObstacle obstacle,
                                const std::set<std::string>& run_ids) const;

  NodeContext& context_;
  const BlobTable& blobs_;
  const Departure departure_;
  DeferredCall& pass_call_;
  CopyRequestQueue requests_{context_};
  std::map<std::string, Run> runs_by_id_;
  std::set<std::string> pending_run_ids_;  // Those that have not passed.
  std::deque<std::string> queued_run_ids_;
  int attempt_count_ = 0;  // In progress.
  Instant attempt_started_at_ = context_.runtime.get_time();
  uint64_t view_version_ = context_.membership.get_view_version();
};

}  // namespace parareal
