// Checks what clients see of one run's priority, deadline, retention and hold.
#pragma once

#include <algorithm>
#include <map>
#include <string>
#include <vector>

#include "protocol/client.pb.h"

namespace parareal::simulator {

class ControlHistory {
 public:
  void record_request(const pb::RunControl& change) { changes_.push_back(change); }
  bool has_hold_request() const { return std::ranges::any_of(changes_, &pb::RunControl::is_held); }
  // Whether a request that can apply to `version` or a later one sets a retention below `days`.
  bool may_shorten_retention(uint64_t version, double days) const;

  // These return a violation, or an empty string.
  // `earlier_version` is the highest that any client had seen when the request was sent.
  std::string check_status(const pb::RunStatus& status, uint64_t earlier_version);
  std::string check_acknowledgement(const pb::RunControl& change,
                                    const pb::RunStatus& status) const;
  std::string check_conflict(const pb::RunControl& change) const;

 private:
  std::vector<pb::RunControl> changes_;
  std::map<uint64_t, pb::RunControl> controls_;  // By version, while the run was running.
};

}  // namespace parareal::simulator
