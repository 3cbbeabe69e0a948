// The latest roster whose members are known to have heard of all runs that were created under
// earlier ones. A run that the catalog lacks can only have been created under a later roster.
#pragma once

#include <string>
#include <vector>

#include "common/result.h"
#include "protocol/placement/creation_quorum.h"

namespace parareal {

inline constexpr const char* kSettledRosterKey = "settled_roster";

class SettledRoster {
 public:
  SettledRoster(const Membership& membership, MetadataWriter& metadata,
                const StoredState& stored_state);

  // Empty until the node has joined.
  const pb::SettledRoster& get_value() const { return value_; }
  bool is_current() const {
    return value_.has_version_2_groups() && value_.roster_hash() == membership_.get_roster_hash();
  }
  // Whether it settled after every retirement that this node knows of. A disk's retirement can
  // arrive before its successor's entry, and so before the roster's hash changes.
  bool covers_all_retirements() const;
  bool contains_self() const { return contains_self_; }

  // Takes a peer's value if it is later. That peer's roster and catalog are merged already.
  void adopt(const pb::SettledRoster& value);
  void settle_current_roster(const std::vector<pb::RunSummary>& unpublished_runs);

  // The members of the settled and of the current roster.
  std::vector<Quorum::Voter> get_voters() const;
  // Covers every run's group under every roster from the settled to the current one. `voters` are
  // those of get_voters.
  Quorum make_quorum(std::vector<Quorum::Voter> voters) const;
  // Fails with kUnavailable if too many nodes would have to be asked.
  Result<CreationQuorum> make_creation_quorum(const std::string& run_id) const;

 private:
  void set_value(pb::SettledRoster value);

  const Membership& membership_;
  MetadataWriter& metadata_;
  pb::SettledRoster value_;
  bool contains_self_ = false;
};

}  // namespace parareal
