// Runs the drivers of the gangs that this node leads, and publishes their outputs.
#pragma once

#include <deque>
#include <map>

#include "worker/gang/gang_member_host.h"

namespace parareal {

// Use it on the event loop only.
class GangAttemptHost {
 public:
  // Never called from within a member function, or for an attempt that has ended.
  struct Handlers {
    std::function<void(GangAttemptId attempt_id, const pb::TaskResult& result,
                       const GangTiming& timing)>
        handle_task_finished;
    std::function<void(GangAttemptId attempt_id, const GangFailure& failure)> handle_failed;
    std::function<void(GangAttemptId attempt_id, const GangActivity& activity)> handle_activity;
  };

  GangAttemptHost(GangServices services, GangMemberHost& member_host, Handlers handlers)
      : services_(std::move(services)), member_host_(member_host), handlers_(std::move(handlers)) {}
  ~GangAttemptHost();

  // See GangEnvironment.
  void start_attempt(GangId gang_id, GangAttemptId attempt_id, const pb::Job& job,
                     const std::vector<GangMemberAddress>& members);
  void submit_task(GangAttemptId attempt_id, const pb::Task& task, bool must_check_split);
  void end_attempt(GangAttemptId attempt_id);
  void end_gang(GangId gang_id);

 private:
  struct SubmittedTask {
    BlobHandle input;  // Null if it continues from the previous task.
    std::vector<std::filesystem::path> output_paths;
  };
  using TaskQueue = std::deque<SubmittedTask>;
  struct DriverProcess {
    pb::Problem problem;
    std::shared_ptr<GangSession> session;
    // Those whose output is not written yet. An attempt's entry stays until the driver has
    // confirmed its end.
    std::map<GangAttemptId, TaskQueue> tasks{};
  };
  struct Attempt {
    GangId gang_id;
    std::vector<GangMemberAddress> members;
    bool is_running = true;  // False while its failure waits for earlier outputs.
  };

  Result<void> start_driver(GangId gang_id, const pb::Problem& problem);
  void stop_driver(GangId gang_id);
  void handle_driver_failure(GangId gang_id, const Error& error);
  std::optional<GangAttemptId> find_attempt(GangId gang_id) const;
  Result<void> send_task(GangAttemptId attempt_id, const pb::Task& task, bool must_check_split);
  void handle_message(GangId gang_id, const pb::GangSessionMessage& message);
  void commit_output(GangAttemptId attempt_id, const pb::GangSessionMessage::Output& output);
  void publish_output(GangAttemptId attempt_id, const pb::GangSessionMessage::Output& output,
                      const Result<std::vector<BlobHandle>>& blobs);
  // Reports the failure after the outputs that are being committed.
  void fail_attempt(GangAttemptId attempt_id, const GangFailure& failure);
  void fail_locally(GangAttemptId attempt_id, const Error& error);
  void report_failure(GangAttemptId attempt_id, const GangFailure& failure);
  // Returns the tasks that it abandons.
  TaskQueue stop_attempt(GangAttemptId attempt_id);
  static void remove_outputs(const boost::asio::any_io_executor& file_executor, TaskQueue tasks);

  const GangServices services_;
  GangMemberHost& member_host_;
  const Handlers handlers_;
  std::map<GangId, DriverProcess> drivers_;
  std::map<GangAttemptId, Attempt> attempts_;
};

}  // namespace parareal
