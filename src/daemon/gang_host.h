// The GangEnvironment of a real node: passes its effects to the workers, and traces them.
#pragma once

#include <deque>
#include <map>

#include "daemon/task_trace.h"
#include "worker/gang/gang_attempt_host.h"

namespace parareal {

// Use it on the event loop only.
class GangHost final : public GangEnvironment {
 public:
  // `get_node` returns the receiver of the events, or null to drop them.
  GangHost(const GangServices& services, TaskTrace& trace, std::function<Node*()> get_node);

  void accept_connection(GangMemberId member_id, FileDescriptor socket) {
    member_host_.accept_connection(member_id, std::move(socket));
  }
  GangMemberStatistics get_statistics() const { return member_host_.get_statistics(); }

  void start_member(GangMemberId member_id, const std::string& run_id,
                    const std::shared_ptr<const pb::Job>& job) override;
  void stop_member(GangMemberId member_id) override;
  void start_attempt(GangId gang_id, GangAttemptId attempt_id, const std::string& run_id,
                     const std::shared_ptr<const pb::Job>& job,
                     const std::vector<GangMemberAddress>& members) override;
  void submit_task(GangAttemptId attempt_id, const pb::Task& task, bool must_check_split) override;
  void end_attempt(GangAttemptId attempt_id) override;
  void end_gang(GangId gang_id) override;

 private:
  struct TracedMember {
    TaskId trace_id;
    std::string run_id;
  };
  struct TracedAttempt {
    GangId gang_id;
    TaskId trace_id;
    std::string run_id;
    std::deque<pb::Task> tasks{};  // The first one has an open span.
  };

  void handle_member_failed(GangMemberId member_id, const std::string& message);
  void handle_tile_started(GangMemberId member_id, const pb::Task& task);
  void handle_tile_ended(GangMemberId member_id, const pb::GangSessionMessage::TileEnd& end);
  void handle_task_finished(GangAttemptId attempt_id, const pb::TaskResult& result,
                            const GangTiming& timing);
  void handle_attempt_failed(GangAttemptId attempt_id, const GangFailure& failure);
  void start_collector_span(const TracedAttempt& attempt);

  const boost::asio::any_io_executor event_loop_;
  TaskTrace& trace_;
  const std::function<Node*()> get_node_;
  // Counts down, while the Node's task IDs count up.
  TaskId next_trace_id_ = std::numeric_limits<TaskId>::max();
  std::map<GangMemberId, TracedMember> members_;
  std::map<GangAttemptId, TracedAttempt> attempts_;
  GangMemberHost member_host_;
  GangAttemptHost attempt_host_;
};

}  // namespace parareal
