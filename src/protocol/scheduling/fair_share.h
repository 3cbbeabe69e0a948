// Which owners have had more than their share of this node's recent solves.
#pragma once

#include <map>
#include <string>

namespace parareal {

// Owners within a margin of an equal share are not told apart. Strict turns would override the
// order by urgency, which is what makes a night's runs finish together.
class FairShare {
 public:
  // Counts `owner` among those who compete for this node.
  void record_demand(const std::string& owner);
  // `weight` is the cost relative to a fine solve, in [0, 1].
  void record_solve(const std::string& owner, double weight = 1);
  bool is_over_share(const std::string& owner) const;

 private:
  struct Usage {
    // Both decay with each solve.
    double solve_count = 0;
    double demand = 0;
  };

  std::map<std::string, Usage> usages_by_owner_;
  double total_solve_count_ = 0;
};

}  // namespace parareal
