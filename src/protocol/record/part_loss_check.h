// Finds out whether a part of a data set, for which a run's task waits, is lost.
#pragma once

#include <map>
#include <optional>

#include "protocol/context/node_context.h"

namespace parareal {

class PartLossCheck {
 public:
  explicit PartLossCheck(NodeContext& context) : context_(context) {}

  // Asks every storage node for the report's awaited_part_digest, if it has one.
  void handle_report(const std::string& run_id, const pb::RecordReport& report);
  // The failure "input_lost", if all storage nodes have denied a part for import_timeout, and
  // have just done so again.
  std::optional<pb::Failure> find_loss() const;
  // Whether all storage nodes have denied an awaited part within kRequestLifetime.
  bool is_waiting() const;
  // The stall cause of a run that awaits a part without a copy, or the empty string.
  std::string describe_wait() const;

 private:
  struct Denials {
    std::string input_name;
    Instant first_time;
    Instant last_time;
  };

  NodeContext& context_;
  std::map<Digest, Denials> denials_;
  std::set<Digest> searched_digests_;
  CallbackGuard guard_;
};

}  // namespace parareal
