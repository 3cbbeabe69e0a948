// Counts answers until they intersect every majority of holders that any node may have used.
#pragma once

#include <string>
#include <vector>

#include "protocol/membership.h"

namespace parareal {

// A node may have chosen holders from any roster that contains the stable voters and any of the
// others. Holders are in different failure domains, so missing answers are counted by domain.
class Quorum {
 public:
  struct Voter {
    pb::NodeReference node;
    std::string failure_domain;
    bool is_stable = true;
    bool has_answered = false;
    // The voter has not restarted since it last caught up, so its disk is not an old one.
    bool is_caught_up = false;
  };

  Quorum(const Membership& membership, std::vector<Voter> voters)
      : membership_(&membership), voters_(std::move(voters)) {}

  const std::vector<Voter>& get_voters() const { return voters_; }
  // Does nothing if `node` is no voter.
  void add_answer(const pb::NodeReference& node, bool is_caught_up);

  // Whether every majority contains an answering voter that cannot have forgotten its vote.
  bool is_met() const;
  // Whether every majority contains two answering voters, or all surviving voters have answered.
  bool tolerates_old_disk() const;

 private:
  // The size of the worst holder set, minus twice the number of its holders that are missing.
  int compute_margin(bool Voter::* is_counted) const;

  const Membership* membership_;
  std::vector<Voter> voters_;
};

}  // namespace parareal
