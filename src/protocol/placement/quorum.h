// Counts answers until they intersect every majority of voters that any node may have used.
#pragma once

#include <string>
#include <vector>

#include "protocol/membership/membership.h"

namespace parareal {

// The nodes that decide a run's creation. Unlike the holders of its record, they cannot be replaced
// when they fail, so there are enough to tolerate seven lost failure domains and an old disk.
inline constexpr int kMaxCreationVoterCount = 16;

// A node may have chosen a group of up to `max_group_size` voters from any roster that contains the
// stable voters and any of the others. A group has one voter per failure domain, so missing answers
// are counted by domain.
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

  Quorum(const Membership& membership, std::vector<Voter> voters, int max_group_size)
      : membership_(&membership), voters_(std::move(voters)), max_group_size_(max_group_size) {}
  // The only group is that of `summary`'s holders.
  Quorum(const Membership& membership, const pb::RunSummary& summary);

  const std::vector<Voter>& get_voters() const { return voters_; }
  // Keeps the voters that are in the run's group under some roster. That group has the first node
  // of each failure domain, in the run's rendezvous order.
  void select_voters(const std::string& run_id);
  // Does nothing if `node` is no voter.
  void add_answer(const pb::NodeReference& node, bool is_caught_up);

  // Whether every majority contains an answering voter that cannot have forgotten its vote.
  bool is_met() const;
  // Whether every majority contains two answering voters, or all surviving voters have answered.
  bool tolerates_old_disk() const;

 private:
  struct Group {
    int size;
    // The size, minus twice the number of voters that are missing.
    int margin;
  };

  Group find_worst_group(bool Voter::* is_counted) const;

  const Membership* membership_;
  std::vector<Voter> voters_;
  int max_group_size_;
};

}  // namespace parareal
