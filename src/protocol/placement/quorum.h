// Counts answers until they intersect every majority of every group that any node may have used.
#pragma once

#include <functional>
#include <set>
#include <string>
#include <vector>

#include "protocol/placement/record_group.h"

namespace parareal {

struct QuorumOptions {
  GroupLimits limits = {};
  // Also covers groups with one member per failure domain, which wire version 1 used.
  bool includes_version_1_groups = false;
};

// A node may have chosen its group from any roster that contains the stable voters and any of the
// others. Until select_voters is called, it may also have chosen the group for any run.
class Quorum {
 public:
  struct Voter {
    pb::NodeReference node;
    std::string failure_domain;
    bool is_stable = true;
    bool has_answered = false;
    // The voter has not restarted since it last caught up, so its disk is not an old one.
    bool is_caught_up = false;
    // Otherwise the voter may know of a rollback that undid another voter's answer.
    bool knows_same_starts = true;
    // Quorum sets these. No group has the voter at a lower index than `min_index`.
    bool has_stable_domain = true;
    int min_index = 0;
  };

  Quorum(const Membership& membership, std::vector<Voter> voters, QuorumOptions options = {});
  // The only group is that of `summary`'s holders.
  Quorum(const Membership& membership, const pb::RunSummary& summary);

  const std::vector<Voter>& get_voters() const { return voters_; }
  // Keeps the voters that may be in the run's group under some roster.
  void select_voters(const std::string& run_id);
  // Does nothing if `node` is no voter, or is fenced and so may have been removed.
  void add_answer(const pb::NodeReference& node, bool is_caught_up, bool knows_same_starts = true);

  // Whether every majority contains an answering voter that cannot have forgotten its vote. Of the
  // voters that have not caught up, those of any one failure domain may have, as may those whose
  // disks are known to be old. Also true once all surviving voters have answered.
  bool is_met() const { return covers_all_groups(Purpose::kCreation); }
  // As is_met, but every majority must contain two answering voters, even in a small group.
  bool tolerates_old_disk() const { return covers_all_groups(Purpose::kDenial); }
  // Whether an answering voter remembers each creation that is_met has allowed. That takes fewer
  // answers than is_met, since two such sets need not intersect each other.
  bool covers_creations() const { return covers_all_groups(Purpose::kListing); }

 private:
  enum class Purpose { kCreation, kDenial, kListing };

  // Bounds on the rosters that have a given number of domains without a stable voter.
  struct RosterBounds {
    DomainSizes min_domain_sizes;
    int min_group_size;
    int max_group_size;
  };

  bool covers_all_groups(Purpose purpose) const;
  // The sets of voters that may have forgotten their votes together, except those of one voter.
  std::vector<std::set<const Voter*>> list_old_disk_sets() const;
  // A lower bound on the size of such a group minus twice the number of its missing voters.
  int compute_margin(int unstable_domain_count, int group_size,
                     const std::function<bool(const Voter&)>& is_counted) const;

  const Membership* membership_;
  std::vector<Voter> voters_;
  // Indexed by the number of domains without a stable voter.
  std::vector<RosterBounds> bounds_;
};

}  // namespace parareal
