// The identity of a gang in the cluster.
#pragma once

#include <compare>
#include <string>

#include "protocol/gang.pb.h"

namespace parareal {

// Within a run, the chain's gang sorts first, and then the segments' in slice order.
struct GangKey {
  explicit GangKey(std::string id, const pb::GangRole& role = {})
      : run_id(std::move(id)), begin_index(role.begin_index()), end_index(role.end_index()) {}

  bool is_chain() const { return end_index == 0; }
  pb::GangRole get_role() const {
    pb::GangRole role;
    role.set_begin_index(begin_index);
    role.set_end_index(end_index);
    return role;
  }
  std::strong_ordering operator<=>(const GangKey&) const = default;

  std::string run_id;
  int begin_index;
  int end_index;
};

}  // namespace parareal
