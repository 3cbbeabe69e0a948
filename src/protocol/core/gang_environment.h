// The effects with which a Node runs gangs, and the events that they cause.
//
// A member is a worker that holds one tile, and serves one gang for its whole life. An attempt is
// one fixed list of a gang's members, and a gang has one at a time. The driver, a worker on
// the gang's leader, scatters inputs and gathers outputs but holds no solve slot.
#pragma once

#include <chrono>
#include <cstdint>
#include <memory>
#include <string>
#include <vector>

#include "protocol/job.pb.h"

namespace parareal {

// Random, and unique in the cluster.
using GangMemberId = uint64_t;
// Unique on its leader.
using GangId = uint64_t;
// Unique on its leader. The attempts that use one member have increasing IDs.
using GangAttemptId = uint64_t;

struct GangMemberAddress {
  std::string node_address;  // May be the leader's own.
  GangMemberId member_id = 0;
  double speed = 1;  // Relative to the other members, until the attempt has measured it.
};

// The measurements of one task. None of them affects its result.
struct GangTiming {
  struct Member {
    double cost_share = 0;  // The tile's fraction of the state's cost; 0 if it got no tile.
    std::chrono::microseconds busy_time{};  // Computing, with artificial cost and without waits.
  };
  // From the task's start on the members to its end, without scatter and gather.
  std::chrono::microseconds solve_time{};
  std::vector<Member> members;
};

// What the members of an attempt last reported.
struct GangActivity {
  // Each member's computing time in this attempt, including its phase in progress. A member that
  // blocks or loops in the model counts as busy.
  std::vector<std::chrono::microseconds> busy_times;
  // Grows whenever any member finishes an exchange or a solve.
  int64_t exchange_count = 0;
  // Member 0 computes alone: a task that cannot be split, or the reference of a split check.
  bool is_solving_unsplit = false;
};

struct GangFailure {
  enum class Cause {
    kMember,         // A member died, was silent, or could not be reached.
    kSolve,          // The solve gave an error or an invalid value, or timed out. Rerun it unsplit.
    kLeader,         // The leader's fault, such as a full disk or a corrupt input.
    kSplitMismatch,  // Two layouts gave different outputs or work.
  };
  Cause cause = Cause::kMember;
  int member_index = -1;  // -1 if no member is known to be at fault.
  std::string message;
};

// No function blocks, and none calls back into the Node before it returns. Each ignores an unknown
// ID.
class GangEnvironment {
 public:
  virtual ~GangEnvironment() = default;

  // Starts a worker that serves any number of attempts, one at a time: a later attempt replaces an
  // earlier one. The job's inputs are in the store. Node::handle_gang_member_ready follows once its
  // model is created, and Node::handle_gang_member_failed if it dies.
  virtual void start_member(GangMemberId member_id, const std::string& run_id,
                            const std::shared_ptr<const pb::Job>& job) = 0;
  virtual void stop_member(GangMemberId member_id) = 0;

  // Every member has been started, and the job's inputs are in the store. A model that cannot be
  // split has one member. Node::handle_gang_failed ends the attempt. Until then, the driver
  // causes one Node::handle_gang_activity per heartbeat interval, unless it is stopped.
  virtual void start_attempt(GangId gang_id, GangAttemptId attempt_id, const std::string& run_id,
                             const std::shared_ptr<const pb::Job>& job,
                             const std::vector<GangMemberAddress>& members) = 0;
  // Queues a fine or coarse solve. Its input is in the store; without one, it continues from the
  // previous task's output, which the members keep. Node::handle_gang_task_finished follows for
  // each task in order, with the output in the store and the result that execute_task gives, never
  // a failed value. Unless has_proved_model, a short probe of each layout and solver must first
  // equal the unsplit one. With `must_check_split`, the whole task is also solved on two different
  // layouts, which must agree.
  virtual void submit_task(GangAttemptId attempt_id, const pb::Task& task,
                           bool must_check_split) = 0;
  // Abandons the queued tasks. No event follows.
  virtual void end_attempt(GangAttemptId attempt_id) = 0;
  // Ends the gang's attempt, if any, and frees its driver even if that process is stopped.
  // `gang_id` and the members may be used again.
  virtual void end_gang(GangId gang_id) = 0;
};

}  // namespace parareal
