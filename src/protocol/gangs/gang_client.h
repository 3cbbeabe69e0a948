// The slice owner's side of a gang: asks its leader for the result of a task.
#pragma once

#include <map>
#include <memory>
#include <optional>
#include <string>

#include "protocol/gangs/leader_table.h"

namespace parareal {

struct GangAnswer {
  // Its outputs are in this node's store, so the loss of the leader loses no logged value.
  std::optional<pb::TaskResult> result;
  // Absent until the leader has answered, and while the outputs are fetched.
  std::optional<pb::SweepReply::State> state;
  int gang_size = 0;
  bool has_recent_progress = false;
  // The task has ended, but an output does not fit this node's disk.
  bool lacks_space_for_output = false;
};

class GangClient {
 public:
  GangClient(NodeContext& context, BlobExchange& exchange, LeaderTable& leaders);

  // Level-triggered, like BlobExchange::fetch. The gang is not obsolete.
  GangAnswer request_task(const std::shared_ptr<Run>& run, const pb::SweepRequest& request,
                          DeferredCall& call);
  void remove_abandoned_requests();

 private:
  struct Request {
    Callback notify;
    std::string leader_name;
    bool has_input = false;
    Instant needed_at{};
    Instant sent_at = kDistantPast;
    int unanswered_count = 0;
    GangAnswer answer;
  };

  void handle_reply(const pb::Envelope& message);

  NodeContext& context_;
  BlobExchange& exchange_;
  LeaderTable& leaders_;
  std::map<std::pair<std::string, std::string>, Request> requests_;  // By run ID and task.
};

}  // namespace parareal
