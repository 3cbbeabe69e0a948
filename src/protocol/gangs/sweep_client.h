// The slice owner's side of a gang: asks the run's leader for the result of a sweep task.
#pragma once

#include <map>
#include <memory>
#include <optional>
#include <string>

#include "protocol/gangs/leader_host.h"

namespace parareal {

struct SweepAnswer {
  // Its output is in this node's store, so the loss of the leader loses no logged value.
  std::optional<pb::TaskResult> result;
  int gang_size = 0;  // 0 if the caller must run the task itself.
};

class SweepClient {
 public:
  SweepClient(NodeContext& context, BlobExchange& exchange, LeaderHost& leaders);

  // Level-triggered, like BlobExchange::fetch.
  SweepAnswer request_task(const std::shared_ptr<Run>& run, pb::SweepRequest request,
                           DeferredCall& call);
  // Makes sure that some node publishes the run's demand, so that gangs leave slots for its tasks.
  void announce_run(const std::shared_ptr<Run>& run, int slice_index);
  void remove_abandoned_requests();

 private:
  struct Request {
    Callback notify;
    std::string leader_name;
    bool has_input = false;
    Instant needed_at{};
    Instant sent_at = kDistantPast;
    int unanswered_count = 0;
    SweepAnswer answer;
  };

  bool can_use_gangs(const Run& run) const;
  void handle_reply(const pb::Envelope& message);

  NodeContext& context_;
  BlobExchange& exchange_;
  LeaderHost& leaders_;
  std::map<std::pair<std::string, std::string>, Request> requests_;  // By run ID and task.
};

}  // namespace parareal
