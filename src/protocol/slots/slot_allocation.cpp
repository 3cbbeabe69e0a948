#include "protocol/slots/slot_allocation.h"

#include <algorithm>
#include <cmath>
#include <map>
#include <numeric>
#include <queue>

#include "protocol/core/task_properties.h"

namespace parareal {
namespace {

// A chain advances this many times faster than its run, so that enough segments are open.
constexpr double kChainLeadFactor = 2;
// Only this share of a run's open segments is solved at a time. A segment that ends thus hands its
// slots to one that starts, and not to one that would have to wait for the end of a task.
constexpr double kRunningSegmentShare = 0.5;
// A gang keeps a slot that is contested until another has this much more claim to it.
constexpr double kHolderAdvantage = 1.5;
// Likewise between runs, beyond their first slots. Measured shares vary by about this much.
constexpr double kHeldShareFactor = 1.05;

// Adds up to `slot_count` slots to `counts`, each time to the request with the highest
// `get_claim(index)`, of those below their limit.
template <typename Function>
void apportion_slots(std::span<const SlotRequest> requests, int slot_count,
                     std::vector<int>& counts, Function get_claim) {
  // Of equal claims, the earlier request's wins.
  std::priority_queue<std::pair<decltype(get_claim(0)), int>> claims;
  const auto add_claim = [&](int index) {
    if (counts[index] < requests[index].max_count) claims.emplace(get_claim(index), -index);
  };
  for (int index = 0; index < std::ssize(requests); ++index) add_claim(index);
  for (; slot_count > 0 && !claims.empty(); --slot_count) {
    const int index = -claims.top().second;
    claims.pop();
    ++counts[index];
    add_claim(index);
  }
}

// The chain's request, and then the segments'.
std::vector<SlotRequest> list_gang_requests(const RunRequests& run) {
  std::vector<SlotRequest> requests{run.is_chain_unsplit ? SlotRequest() : run.chain};
  requests.insert(requests.end(), run.segments.begin(), run.segments.end());
  return requests;
}

// A resize costs time, so a gang keeps a size that is close to `needed_count`.
int choose_gang_size(const SlotRequest& request, double needed_count) {
  const double surplus = request.held_count - needed_count;
  const bool is_close = request.held_count > 0 && surplus > -std::max(0.5, 0.15 * needed_count) &&
                        surplus < std::max(1.5, 0.3 * needed_count);
  return static_cast<int>(std::min<double>(
      is_close ? request.held_count : std::max(std::ceil(needed_count), 1.0), request.max_count));
}

// In slice order, each gang gets at least the slots with which it ends with its run. Further slots
// even out the sizes. The sizes follow `nominal_count`, which no held slot affects. Otherwise a
// gang that takes its slot could enlarge the earlier ones, and thereby lose that slot again.
void divide_among_gangs(const RunRequests& run, int slot_count, int nominal_count,
                        RunGrants& grants) {
  const std::vector<SlotRequest> requests = list_gang_requests(run);
  const double slots_per_work =
      nominal_count / std::max(requests[0].work + get_segment_work(run), 1e-9);
  const double even_size =
      nominal_count / std::max(kRunningSegmentShare * run.segments.size(), 1.0);
  std::vector<int> counts;
  for (const SlotRequest& request : requests) {
    const double paced_count = request.work * slots_per_work;
    const double min_segment_count =
        request.held_count > 0 ? std::min<double>(request.held_count, 2 * even_size) : even_size;
    const double needed_count =
        counts.empty() ? kChainLeadFactor * paced_count : std::max(paced_count, min_segment_count);
    counts.push_back(std::min(choose_gang_size(request, needed_count), slot_count));
    slot_count -= counts.back();
  }
  apportion_slots(requests, slot_count, counts, [&](int index) {
    return (counts[index] < requests[index].held_count ? kHolderAdvantage : 1) /
           (counts[index] + 1);
  });
  grants.chain_slot_count = counts[0];
  grants.segment_slot_counts.assign(counts.begin() + 1, counts.end());
}

// One request for all gangs of the run.
SlotRequest sum_gang_requests(const RunRequests& run, int slot_count) {
  SlotRequest total;
  for (const SlotRequest& request : list_gang_requests(run)) {
    total.max_count += std::min(request.max_count, slot_count - total.max_count);
    total.held_count += request.held_count;
  }
  return total;
}

// Each run gets one slot first, the shortest before the others.
double compute_first_slot_claim(const SlotRequest& request) {
  return -request.work / (request.held_count > 0 ? kHolderAdvantage : 1);
}

std::vector<int> divide_among_runs(std::span<const SlotRequest> requests,
                                   std::span<const double> shares, int slot_count) {
  std::vector<int> counts(requests.size());
  // At most `slot_count` claims exceed 1 / slots_per_share or are for a first slot, so all of those
  // win. Granting most of them at once makes the time independent of `slot_count`.
  const double slots_per_share = std::max<int64_t>(slot_count - std::ssize(requests), 0) /
                                 kHeldShareFactor /
                                 std::max(std::reduce(shares.begin(), shares.end()), 1.0);
  for (size_t index = 0; index < requests.size(); ++index) {
    counts[index] = static_cast<int>(std::max(
        0.0, std::min<double>(shares[index] * slots_per_share, requests[index].max_count)));
    slot_count -= counts[index];
  }
  apportion_slots(requests, slot_count, counts, [&](int index) {
    const bool is_held = counts[index] < requests[index].held_count;
    if (counts[index] == 0) return std::pair(true, compute_first_slot_claim(requests[index]));
    return std::pair(false, is_held ? kHeldShareFactor * shares[index] / (counts[index] + 0.1)
                                    : shares[index] / (counts[index] + 0.9));
  });
  return counts;
}

// The work of a run without a timing is a guess, which only a slot can correct. One such run at a
// time therefore counts as the shortest. More could starve the timed runs if their solves hang.
void promote_untimed_run(std::span<const RunRequests> runs, std::span<const size_t> run_indexes,
                         std::span<SlotRequest> requests) {
  SlotRequest* best = nullptr;
  for (size_t position = 0; position < requests.size(); ++position) {
    SlotRequest& request = requests[position];
    if (runs[run_indexes[position]].fine_solve_us > 0 || request.max_count == 0) continue;
    if (!best || compute_first_slot_claim(request) > compute_first_slot_claim(*best))
      best = &request;
  }
  if (best) best->work = 0;
}

// The first slots go to the runs that can wait least. A timed run without a share gets none.
void apply_deadline(const RunRequests& run, const SlotShare& share, SlotRequest& request) {
  request.work =
      std::max(run.time_to_deadline_us - request.work / std::max(share.get_total(), 1.0), 1.0);
  if (share.get_total() == 0 && run.fine_solve_us > 0) request.max_count = 0;
}

}  // namespace

std::vector<RunGrants> allocate_slots(std::span<const RunRequests> runs, int slot_count) {
  std::vector<RunGrants> grants;
  std::map<int, std::vector<size_t>> run_indexes_by_rank;
  double idle_count = slot_count;
  for (const SlotShare& share : compute_slot_shares(runs, slot_count)) {
    run_indexes_by_rank[runs[grants.size()].precedence.get_rank()].push_back(grants.size());
    grants.push_back({share});
    idle_count -= share.get_total();
  }
  for (RunGrants& run_grants : grants) run_grants.idle_slot_count = idle_count;
  const std::vector<double> work_times_us = compute_work_times_us(runs);
  int free_count = slot_count;
  for (const auto& [rank, run_indexes] : run_indexes_by_rank) {
    std::vector<SlotRequest> requests;
    std::vector<double> gang_shares;
    double task_share = 0;
    int gang_run_count = 0;
    for (const size_t index : run_indexes) {
      const SlotShare& share = grants[index].share;
      const double unsplit_share = runs[index].is_chain_unsplit ? share.chain_slot_count : 0;
      task_share += share.task_slot_count + unsplit_share;
      gang_shares.push_back(share.segment_slot_count + share.chain_slot_count - unsplit_share);
      requests.push_back(sum_gang_requests(runs[index], slot_count));
      requests.back().work = work_times_us[index];
      if (runs[index].precedence.deadline_at_ms > 0)
        apply_deadline(runs[index], share, requests.back());
      gang_run_count += requests.back().max_count > 0;
    }
    // A small run must not wait for the end of the night, so both kinds get some slots.
    const int task_count = std::min(task_share > 0 ? std::max<int>(std::lround(task_share), 1) : 0,
                                    free_count - std::min(gang_run_count, (free_count + 1) / 2));
    free_count -= task_count;
    if (free_count > 1) promote_untimed_run(runs, run_indexes, requests);
    const std::vector<int> counts = divide_among_runs(requests, gang_shares, free_count);
    for (SlotRequest& request : requests) request.held_count = 0;
    const std::vector<int> nominal_counts = divide_among_runs(requests, gang_shares, free_count);
    for (size_t position = 0; position < counts.size(); ++position) {
      const size_t index = run_indexes[position];
      divide_among_gangs(runs[index], counts[position], nominal_counts[position], grants[index]);
      free_count -= counts[position];
    }
  }
  return grants;
}

}  // namespace parareal
