#include "scheme/problem/segments.h"

#include <algorithm>

namespace parareal {

int find_segment_index(const pb::Problem& problem, int slice_index) {
  const auto& end_indexes = problem.scheme().segment_end_indexes();
  if (end_indexes.empty()) return slice_index;
  return static_cast<int>(std::ranges::upper_bound(end_indexes, slice_index) - end_indexes.begin());
}

int get_segment_begin(const pb::Problem& problem, int segment_index) {
  const auto& end_indexes = problem.scheme().segment_end_indexes();
  if (segment_index >= get_segment_count(problem)) return problem.slice_count();
  return end_indexes.empty() || segment_index <= 0 ? segment_index : end_indexes[segment_index - 1];
}

Segment get_segment(const pb::Problem& problem, int slice_index) {
  const int segment_index = find_segment_index(problem, slice_index);
  return {get_segment_begin(problem, segment_index), get_segment_begin(problem, segment_index + 1)};
}

int count_segments(const pb::Problem& problem, int begin_index, int end_index) {
  if (end_index <= begin_index) return 0;
  return find_segment_index(problem, end_index - 1) + 1 - find_segment_index(problem, begin_index);
}

int get_segment_count(const pb::Problem& problem) {
  return find_segment_index(problem, problem.slice_count());
}

StepRange get_step_range(const pb::Problem& problem, int slice_index, int slice_count) {
  const int64_t first_step_index = get_step_range(problem, slice_index).first_step_index;
  return {first_step_index,
          get_step_range(problem, slice_index + slice_count).first_step_index - first_step_index};
}

}  // namespace parareal
