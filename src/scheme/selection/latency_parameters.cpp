#include "scheme/selection/latency_parameters.h"

#include <algorithm>
#include <string>
#include <vector>

namespace parareal {
namespace {

// The indexes of the solvers with a reduced state, or of those without.
std::vector<int> list_solvers(const PararealModelInfo& info, bool has_reduced_state) {
  std::vector<int> indexes;
  for (int index = 0; index < info.coarse_solver_count; ++index) {
    const bool is_reduced = info.coarse_solvers[index].reduced_value_count > 0;
    if (is_reduced == has_reduced_state) indexes.push_back(index);
  }
  return indexes;
}

// The default is the first of `indexes`.
int read_solver(const PararealModelInfo& info, ParameterReader& reader, const std::string& key,
                const std::vector<int>& indexes) {
  std::vector<std::string> names;
  names.reserve(indexes.size());
  for (const int index : indexes) names.emplace_back(info.coarse_solvers[index].name);
  return indexes[reader.get_choice(key, 0, names)];
}

}  // namespace

void read_latency_parameters(const PararealModelInfo& info, ParameterReader& reader,
                             pb::SchemeParameters& scheme) {
  std::vector<int> reduced_indexes = list_solvers(info, /*has_reduced_state=*/true);
  std::vector<int> full_indexes = list_solvers(info, /*has_reduced_state=*/false);
  if (reduced_indexes.empty() || full_indexes.empty()) return;
  std::ranges::stable_sort(reduced_indexes, {},
                           [&](int index) { return info.coarse_solvers[index].relative_cost; });
  std::ranges::stable_partition(full_indexes,
                                [&](int index) { return index == info.relaxation_solver_index; });
  pb::LatencyParameters& latency = *scheme.mutable_latency();
  latency.set_reduced_solver_index(read_solver(info, reader, "reduced_solver", reduced_indexes));
  latency.set_relaxation_solver_index(read_solver(info, reader, "relaxation_solver", full_indexes));
  if (reader.get_boolean("middle_cycle", true) && info.middle_solver_index > 0) {
    latency.set_middle_solver_index(info.middle_solver_index);
  }
  latency.set_first_settling_factor(reader.get_number("first_settling_factor", 10, 0, 1e9));
  latency.set_settling_factor(reader.get_number("settling_factor", 1.5, 0, 1e9));
}

}  // namespace parareal
