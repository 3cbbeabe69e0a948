#include "protocol/scheduling/fair_share.h"

namespace parareal {
namespace {

// The memory is about 20 solves.
constexpr double kDecayPerSolve = 0.05;
constexpr double kForgottenDemand = 0.35;
// The margin, in solves.
constexpr double kAllowedExcess = 2.5;

}  // namespace

void FairShare::record_demand(const std::string& owner) { usages_by_owner_[owner].demand = 1; }

void FairShare::record_solve(const std::string& owner, double weight) {
  record_demand(owner);
  usages_by_owner_[owner].solve_count += weight;
  std::erase_if(usages_by_owner_,
                [](const auto& entry) { return entry.second.demand < kForgottenDemand; });
  total_solve_count_ = 0;
  const double decay = 1 - kDecayPerSolve * weight;
  for (auto& [name, usage] : usages_by_owner_) {
    usage.demand *= decay;
    usage.solve_count *= decay;
    total_solve_count_ += usage.solve_count;
  }
}

bool FairShare::is_over_share(const std::string& owner) const {
  const auto usage = usages_by_owner_.find(owner);
  return usage != usages_by_owner_.end() &&
         usage->second.solve_count > total_solve_count_ / usages_by_owner_.size() + kAllowedExcess;
}

}  // namespace parareal
