// The thief's side of work stealing: takes its neighbours' best offer, or a chain solve or hedge
// that a node pushes, and reports the result.
#pragma once

#include <map>
#include <memory>
#include <string>

#include "protocol/scheduling/scheduler.h"

namespace parareal {

class TaskStealer {
 public:
  TaskStealer(NodeContext& context, BlobExchange& exchange, RunDirectory& runs,
              Scheduler& scheduler);

  void record_offer(const std::string& name, const pb::Offer& offer);
  // Steals if a slot is free or holds work of a later class than some offer.
  void request_update() { update_call_.request(); }
  // Whether a free slot should wait for a neighbour's solve that clearly outranks the queued
  // `task`. Starts stealing one if it is on offer.
  bool has_better_solve(const ScheduledTask& task);

 private:
  struct KnownOffer {
    pb::Offer offer;
    Instant received_at;
  };
  struct StolenSolve {
    std::string lender_name;
    std::shared_ptr<Run> run;
    pb::SolveGrant grant;
    TaskId task_id = 0;  // 0 while the inputs are fetched.
    pb::SolveReport report;
    Instant reported_at;
    Instant confirmed_at;
    // A delayed grant looks like one for a replay, but its lender does not confirm it.
    bool needs_confirmation = false;

    bool has_ended() const { return report.has_result() || report.is_abandoned(); }
    bool is_fetching() const { return task_id == 0 && !has_ended(); }
  };

  void update();
  // Returns whether the solve should be kept.
  bool advance_solve(StolenSolve& solve);
  // Whether the task is a hedge that must wait for a whole solve, after which it cannot win.
  bool is_behind_solve(TaskId task_id) const;
  void submit_when_fetched(StolenSolve& solve);
  void end_solve(StolenSolve& solve);
  void send_report(StolenSolve& solve);
  // The latest class of which one more task would get `slot_count` slots at once; -1 if none.
  int find_worst_acceptable_class(int slot_count) const;
  // Steals the best offer that ranks before `key_limit` or, without one, that would start at once.
  void steal_best_offer(const std::optional<PriorityKey>& key_limit);
  bool can_take_pushed_grant(const pb::SolveGrant& grant) const;
  // Whether the claimed solve has started here. If it still waits, it is cancelled.
  bool resolve_claim(const pb::Envelope& message);
  void handle_pushed_grant(const pb::Envelope& message);
  void accept_grant(const pb::Envelope& message);

  NodeContext& context_;
  BlobExchange& exchange_;
  RunDirectory& runs_;
  Scheduler& scheduler_;
  std::map<std::string, KnownOffer> offers_;
  std::map<uint64_t, StolenSolve> solves_;
  bool is_stealing_ = false;
  Instant stole_at_ = kDistantPast;
  DeferredCall update_call_;
};

}  // namespace parareal
