// Nodes that are about to be stopped or removed, and what that requires of the other nodes.
#pragma once

#include <set>
#include <string>

#include "protocol/membership/membership.h"

namespace parareal {

struct Departure {
  std::set<std::string> names;
  bool is_removal;
  // A running node checks its own departure, since it knows its blobs. A silent one may have any.
  bool are_silent;

  // Lost nodes may block the repair of their records. Their removal therefore needs only one other
  // copy of each blob, whereas any other departure needs their replacement in two failure domains.
  bool are_lost() const { return is_removal && are_silent; }
  auto operator<=>(const Departure&) const = default;
};

// Whether the run is not deleted, and the current disk of one of `names` holds its record.
bool has_leaving_holder(const Membership& membership, const pb::RunSummary& summary,
                        const std::set<std::string>& names);

// Returns "run A" or "the runs A B", with at most 100 IDs and the number of the others.
std::string format_run_ids(const std::set<std::string>& run_ids);

}  // namespace parareal
