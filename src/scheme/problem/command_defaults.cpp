#include "scheme/problem/command_defaults.h"

#include <algorithm>

namespace parareal {

void normalize_command_keys(pb::Problem& problem) {
  if (!problem.model().has_command()) return;
  if (problem.slots_per_solve() == 1) problem.clear_slots_per_solve();
  auto& rules = *problem.mutable_model()->mutable_command()->mutable_state();
  const auto keeps_names = [](const pb::CommandModel::StateRule& rule) {
    return rule.read().empty() || rule.read() == rule.write();
  };
  // Beside a rule that renames, an explicit `read` exempts its files from that rule.
  if (!std::ranges::all_of(rules, keeps_names)) return;
  for (pb::CommandModel::StateRule& rule : rules) rule.clear_read();
}

}  // namespace parareal
