// The answers that are needed to create a run, or to call it unknown.
#pragma once

#include <algorithm>
#include <string>
#include <vector>

#include "protocol/membership/catalog.h"
#include "protocol/placement/quorum.h"

namespace parareal {

// The conjunction of some quorums. Its functions are those of Quorum.
class CreationQuorum {
 public:
  explicit CreationQuorum(const std::string& run_id) { summary_.set_run_id(run_id); }

  void add_quorum(Quorum quorum) {
    for (const Quorum::Voter& voter : quorum.get_voters()) add_holder(summary_, voter.node);
    quorums_.push_back(std::move(quorum));
  }

  bool is_empty() const { return quorums_.empty(); }
  // The run before its creation. Its holders are the nodes to ask.
  const pb::RunSummary& get_summary() const { return summary_; }

  void add_answer(const pb::NodeReference& node, bool is_caught_up, bool knows_same_starts = true) {
    for (Quorum& quorum : quorums_) quorum.add_answer(node, is_caught_up, knows_same_starts);
  }
  bool is_met() const { return std::ranges::all_of(quorums_, &Quorum::is_met); }
  bool tolerates_old_disk() const {
    return std::ranges::all_of(quorums_, &Quorum::tolerates_old_disk);
  }

 private:
  pb::RunSummary summary_;
  std::vector<Quorum> quorums_;
};

}  // namespace parareal
