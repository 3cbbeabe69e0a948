#include "scheme/machines/window.h"

#include <algorithm>

#include "common/limits.h"
#include "scheme/certificate/certificate.h"
#include "scheme/problem/segments.h"

namespace parareal {
namespace {

// Each sweep keeps 3/4 of the credit and adds 4 for each segment that it accepts beyond the
// frontier, which a serial run would accept too. The width therefore settles at 16 times that gain,
// which bounds the work ratio near 16. Without any gain the window closes after 12 sweeps.
constexpr int kCreditPerSegment = 4;
constexpr int kOpeningCredit = 64;
// The limit relative to the widest window. A few sweeps without gain are normal.
constexpr int kMaxCreditFactor = 4;
// A closed window reopens after 64 segments, then after 256, and so on.
constexpr int kFirstSerialIntervalSegments = 64;
constexpr int kSerialIntervalGrowthFactor = 4;

int get_serial_interval_segments(int earlier_interval_count) {
  int segment_count = kFirstSerialIntervalSegments;
  for (int index = 0; index < earlier_interval_count && segment_count < kMaxSliceCount; ++index) {
    segment_count *= kSerialIntervalGrowthFactor;
  }
  return segment_count;
}

void update_credit(const pb::SchemeParameters& scheme, int segment_index,
                   pb::WindowHistory& history) {
  if (history.credit() == 0) {
    if (segment_index < history.opening_index()) return;
    history.set_opening_index(segment_index);
    // A window that has closed once does not reopen wide.
    const int initial_window = history.serial_interval_count() == 0 ? scheme.initial_window() : 0;
    history.set_credit(std::max(kOpeningCredit, initial_window));
    return;
  }
  const int gain = segment_index - history.frontier_index() - 1;
  const int max_credit = std::max(kOpeningCredit, kMaxCreditFactor * scheme.max_window());
  history.set_credit(std::min(history.credit() * 3 / 4 + kCreditPerSegment * gain, max_credit));
  if (history.credit() > 1) return;
  history.set_credit(0);
  const bool has_untried_solver =
      scheme.has_fallback_solver_index() && history.serial_interval_count() == 0;
  history.set_opening_index(
      segment_index +
      (has_untried_solver ? 1 : get_serial_interval_segments(history.serial_interval_count())));
  history.set_serial_interval_count(history.serial_interval_count() + 1);
}

}  // namespace

Window choose_window(const pb::Problem& problem, int frontier_index,
                     const pb::WindowHistory& history) {
  const pb::SchemeParameters& scheme = problem.scheme();
  const int segment_index = find_segment_index(problem, frontier_index);
  Window window{get_segment_begin(problem, segment_index + 1), history};
  if (scheme.coarse_solver_index() < 0 || get_budget(problem, frontier_index) == 0) return window;
  int width = scheme.max_window();
  if (scheme.is_window_adaptive()) {
    update_credit(scheme, segment_index, window.history);
    width = std::min(width, window.history.credit());
  }
  width = std::min(width, scheme.initial_window() + segment_index - window.history.opening_index());
  window.end = get_segment_begin(problem, segment_index + std::max(width, 1));
  window.history.set_frontier_index(segment_index);
  return window;
}

int find_serial_stretch_end(const pb::Problem& problem, int frontier_index,
                            const pb::WindowHistory& history) {
  Window window{frontier_index, history};
  while (window.end == frontier_index && frontier_index < problem.slice_count()) {
    window = choose_window(problem, frontier_index, window.history);
    frontier_index = get_segment(problem, frontier_index).end_index;
  }
  return frontier_index;
}

}  // namespace parareal
