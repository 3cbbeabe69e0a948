#include "scheme/selection/segment_layout.h"

#include <algorithm>
#include <utility>

namespace parareal {
namespace {

// Each iteration adds one segment's solves to the critical path, here 3% of the serial time.
constexpr int kMinSegmentCount = 32;
// A lost coarse solve of a longer segment would cost more than two fine solves.
constexpr int kMaxSegmentSliceCount = 16;
// The first and last segments are shorter by this factor.
constexpr int kTaperFactor = 4;
// An unsplit chain covers about this many slices during one fine solve on a busy cluster.
constexpr int kUnsplitTaperFactor = 16;

}  // namespace

int get_default_segment_slice_count(const pb::Problem& problem) {
  return std::clamp(problem.slice_count() / kMinSegmentCount, 1, kMaxSegmentSliceCount);
}

int set_segments(const pb::Problem& problem, int max_slice_count, int opening_index,
                 pb::SchemeParameters& scheme) {
  scheme.clear_segment_end_indexes();
  if (max_slice_count == 1) return problem.slice_count();
  if (opening_index > 0) scheme.add_segment_end_indexes(opening_index);
  // Short segments let an idle cluster start sooner, and a run end soon after its chain. On a busy
  // cluster, a single sweep's last segments get larger gangs instead. Longer segments than the
  // default are as the job requests them.
  const bool is_latency = problem.schedule() == pb::SCHEDULE_LATENCY;
  const bool has_tail =
      !scheme.has_single_sweep() && max_slice_count <= get_default_segment_slice_count(problem);
  // One secant map serves all segments, so they have equal lengths.
  const bool is_tapered = (is_latency || has_tail) && !scheme.has_secant();
  const int min_slice_count =
      is_tapered ? std::max(max_slice_count / kTaperFactor, 1) : max_slice_count;
  // Each sweep starts when one more segment has accepted, which takes longer than a middle solve.
  const bool has_head = is_latency || scheme.has_first_visit_solver_index();
  const int end_taper_factor = scheme.has_single_sweep() ? kTaperFactor : kUnsplitTaperFactor;
  for (int index = opening_index; index < problem.slice_count();) {
    const int remaining_count = problem.slice_count() - index;
    const int tapered_count = std::min(has_head ? index - opening_index : max_slice_count,
                                       remaining_count / end_taper_factor);
    index += std::min(remaining_count, std::clamp(tapered_count, min_slice_count, max_slice_count));
    scheme.add_segment_end_indexes(index);
  }
  return scheme.segment_end_indexes_size();
}

int get_max_segment_slice_count(const pb::SchemeParameters& scheme) {
  int max_count = 1;
  for (int begin_index = 0; const int end_index : scheme.segment_end_indexes())
    max_count = std::max(max_count, end_index - std::exchange(begin_index, end_index));
  return max_count;
}

int count_scheme_segments(const pb::Problem& problem, const pb::SchemeParameters& scheme) {
  return scheme.segment_end_indexes().empty() ? problem.slice_count()
                                              : scheme.segment_end_indexes_size();
}

}  // namespace parareal
