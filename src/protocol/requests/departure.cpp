#include "protocol/requests/departure.h"

#include <fmt/ranges.h>

#include <algorithm>

namespace parareal {

bool has_leaving_holder(const Membership& membership, const pb::RunSummary& summary,
                        const std::set<std::string>& names) {
  return !summary.is_deleted() && std::ranges::any_of(summary.holders(), [&](const auto& holder) {
    return names.contains(holder.name()) && !membership.is_retired(holder);
  });
}

std::string format_run_ids(const std::set<std::string>& run_ids) {
  constexpr int64_t kMaxListedCount = 100;
  const int64_t listed_count = std::min(std::ssize(run_ids), kMaxListedCount);
  const int64_t omitted_count = std::ssize(run_ids) - listed_count;
  return fmt::format("{} {}{}", run_ids.size() == 1 ? "run" : "the runs",
                     fmt::join(run_ids.begin(), std::next(run_ids.begin(), listed_count), " "),
                     omitted_count == 0 ? "" : fmt::format(" and {} more", omitted_count));
}

}  // namespace parareal
