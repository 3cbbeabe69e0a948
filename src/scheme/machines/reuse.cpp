#include "scheme/machines/reuse.h"

#include <algorithm>

#include "scheme/certificate/certificate.h"

namespace parareal {
namespace {

// A reuse within the budget must leave this fraction of the tolerance for the slices that follow.
// The first reuse after corrections pays for their accumulated change, so it must be worth many
// slices. Later ones only need a margin for the jumps of the corrected slices.
constexpr double kFirstReuseReserve = 0.1;
constexpr double kLaterReuseReserve = 0.01;

}  // namespace

bool can_reuse(const pb::Problem& problem, int slice_index, const pb::SliceMessage& message,
               double jump) {
  if (jump <= problem.scheme().reuse_distance()) return true;
  if (!problem.scheme().reuses_within_budget()) return false;
  const double remaining_fraction =
      static_cast<double>(problem.slice_count() - 1 - slice_index) / problem.slice_count();
  const double reserve =
      std::min(remaining_fraction, message.is_reused() ? kLaterReuseReserve : kFirstReuseReserve);
  return project_error_bound(problem, slice_index, message, jump) + reserve * problem.tolerance() <=
         get_budget(problem, slice_index);
}

double project_error_bound(const pb::Problem& problem, int slice_index,
                           const pb::SliceMessage& message, double jump) {
  return compute_error_bound(get_growth_bound(problem, slice_index), message.error_bound(), jump);
}

}  // namespace parareal
