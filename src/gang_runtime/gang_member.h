// A worker's role as a member of gangs.
#pragma once

#include "gang_runtime/member_network.h"
#include "scheme/model/model_instance.h"

namespace parareal {

using TaskListener = std::function<void(const pb::Task&)>;

class GangMember {
 public:
  // Answers its peers from now on, so the model may take any time to be created.
  GangMember(const pb::GangMemberSettings& settings, FileDescriptor session_socket,
             const GangLinkOptions& options);

  // Solves the commands of one attempt after another, until the daemon closes the session socket.
  // Fails if the model's process ends first.
  Result<void> serve_attempts(
      ModelInstance& model, const pb::Problem& problem,
      const TaskListener& handle_task_start = [](const pb::Task&) {});
  void wait_for_input(const std::function<void()>& wait_for_part) {
    meter_.wait_for_input(wait_for_part);
  }
  void exclude_duration(const std::function<void()>& hash_files) {
    meter_.exclude_duration(hash_files);
  }

 private:
  const FileDescriptor session_socket_;
  TaskMeter meter_;
  MemberNetwork network_;
};

}  // namespace parareal
