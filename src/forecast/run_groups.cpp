#include "forecast/run_groups.h"

#include <algorithm>
#include <cmath>
#include <map>
#include <numeric>
#include <set>
#include <tuple>

namespace parareal {
namespace {

constexpr size_t kMaxUngroupedCount = 512;
constexpr size_t kMaxGroupCount = 256;
// The logarithm of the ratio within which times are similar. It doubles until few groups are left.
constexpr double kFirstBucketWidth = 0.05;
constexpr double kMaxBucketWidth = 100;
// Beyond this width, the runs of different owners share a group.
constexpr double kMaxOwnerBucketWidth = 1;
// A group's deadlines are this many times closer than its sizes.
constexpr double kDeadlineResolution = 8;

}  // namespace

std::vector<size_t> group_similar_runs(std::span<const ForecastInput> inputs,
                                       std::span<const RunSize> sizes, int64_t now_ms) {
  std::vector<size_t> result(inputs.size());
  std::iota(result.begin(), result.end(), 0);
  if (inputs.size() <= kMaxUngroupedCount) return result;
  std::set<std::string_view> predecessor_ids;
  for (const ForecastInput& input : inputs) {
    if (input.job.awaits_predecessor()) predecessor_ids.insert(input.job.predecessor_run_id());
  }
  std::vector<size_t> indexes = result;
  std::erase_if(indexes, [&](size_t index) {
    return predecessor_ids.contains(inputs[index].run_id) || !(sizes[index].min_time_s > 0);
  });
  std::ranges::stable_sort(indexes, std::greater(),
                           [&](size_t index) { return sizes[index].min_time_s; });

  for (double width = kFirstBucketWidth; width < kMaxBucketWidth; width *= 2) {
    const auto make_key = [&](size_t index) {
      const pb::Job& job = inputs[index].job;
      const auto get_bucket = [](double value, double bucket_width) {
        return std::floor(std::log(value) / bucket_width);
      };
      const double time_left_ms = std::max(static_cast<double>(job.deadline_at_ms() - now_ms), 1.0);
      return std::tuple(get_rank(job), get_bucket(time_left_ms, width / kDeadlineResolution),
                        get_bucket(sizes[index].min_time_s, width),
                        get_bucket(1.5 * sizes[index].work_s / sizes[index].min_time_s, width),
                        job.awaits_predecessor() ? std::string_view(job.predecessor_run_id()) : "",
                        width < kMaxOwnerBucketWidth ? std::string_view(job.owner()) : "");
    };
    std::map<decltype(make_key(0)), size_t> first_indexes;
    for (const size_t index : indexes)
      result[index] = first_indexes.try_emplace(make_key(index), index).first->second;
    if (first_indexes.size() <= kMaxGroupCount) break;
  }
  return result;
}

}  // namespace parareal
