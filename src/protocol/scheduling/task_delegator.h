// The owner's side of work stealing: offers or pushes solves, grants them and takes them back.
#pragma once

#include <map>
#include <optional>
#include <string>

#include "protocol/gossip/load_table.h"
#include "protocol/gossip/neighbours.h"
#include "protocol/scheduling/hedging.h"
#include "protocol/scheduling/scheduler.h"

namespace parareal {

// A hedge or a pushed chain solve goes only to a node that would finish this many times sooner.
inline constexpr double kHedgeMargin = 1.25;
// A peer's solve goes before one queued here if its critical path is this many times longer. A
// smaller margin costs more transfers and gains nothing (journal/scheduling.md).
inline constexpr double kStealMargin = 1.1;

// What a solve loses by running on another node than its input's.
Duration estimate_delegation_cost(const NodeContext& context, const pb::Problem& problem);

class TaskDelegator {
 public:
  TaskDelegator(NodeContext& context, Neighbours& neighbours, const LoadTable& loads,
                const SlotLedger& ledger, Scheduler& scheduler);

  const pb::Offer& get_announced_offer() const { return announced_offer_; }
  // Tells the peers if another solve, or none, is on offer now.
  void update_offer();
  // Grants each queued chain solve to a peer that should finish it sooner, if there is one, and
  // offers each task that needs a new process to one neighbour.
  void push_chain_solves();
  // Takes back the solves of silent thieves, and pushes the hedges that no idle node has taken.
  void handle_tick();

 private:
  struct Grant {
    TaskId task_id;
    std::string thief_name;
    double solve_time_ratio;
    Instant granted_at;
    Instant renewed_at;
    Duration waiting_time{};  // For a slot on the thief.
  };
  struct Candidate {
    TaskId task_id = 0;
    pb::Offer offer;
  };

  // The neighbours that have a slot outside gangs, and other such nodes if those are few.
  std::vector<std::string> choose_peers() const;
  void push_chain_solve(TaskId task_id, const ScheduledTask& task);
  // If the node that has solved the preceding slice has gone on with this one, claims that solve,
  // unless a faster node can start it at once.
  void place_resident_solve(TaskId task_id, const ScheduledTask& task);
  // Some of the nodes to which the resident run would move with a gain.
  std::vector<std::string> list_faster_nodes(const ScheduledTask& task) const;
  // Asks the nodes in turn. The last one is that of the run.
  void push_resident_solve(TaskId task_id, std::vector<std::string> names);
  void push_repetition(TaskId task_id, const ScheduledTask& task);
  void push_task(TaskId task_id, const std::vector<std::string>& candidate_names,
                 double default_solve_time_ratio);
  pb::Offer make_offer(const ScheduledTask& task) const;
  Candidate find_surplus_solve() const;
  Candidate find_late_solve() const;
  Candidate find_candidate() const;
  TaskCopies list_copies(TaskId task_id, const ScheduledTask& task) const;
  void push_hedges();
  // Empty until that node has timed a solve.
  std::optional<double> find_solve_time_ratio(const std::string& name) const;
  double estimate_own_solve_time_ratio(const std::vector<std::string>& peer_names) const;
  pb::Envelope grant_solve(TaskId task_id, const pb::Offer& offer, const std::string& thief_name,
                           double thief_solve_time_ratio);
  void handle_push_reply(uint64_t grant_id, bool is_hedge, const pb::Envelope* reply);
  void revoke_grant(uint64_t grant_id);
  void handle_steal_request(const pb::Envelope& message);
  void finish_task(const Grant& winner, const pb::SolveReport& report);
  void handle_solve_report(const pb::Envelope& message);

  NodeContext& context_;
  Neighbours& neighbours_;
  const LoadTable& loads_;
  const SlotLedger& ledger_;
  Scheduler& scheduler_;
  std::map<uint64_t, Grant> grants_;
  TaskId announced_task_id_ = 0;
  pb::Offer announced_offer_;
  Instant announced_at_ = kDistantPast;
  Instant hedges_pushed_at_ = kDistantPast;
};

}  // namespace parareal
