// A segment is a range of slices whose fine solves run in sequence from one start state.
#pragma once

#include "scheme/problem/problem.h"
#include "scheme/scheme.pb.h"

namespace parareal {

struct Segment {
  int begin_index;
  int end_index;
};

// The segment that contains `slice_index`. The slice count gives the segment count.
int find_segment_index(const pb::Problem& problem, int slice_index);

// The first slice of a segment, or the slice count beyond the last segment.
int get_segment_begin(const pb::Problem& problem, int segment_index);

Segment get_segment(const pb::Problem& problem, int slice_index);

// The number of segments that overlap the slices [begin_index, end_index).
int count_segments(const pb::Problem& problem, int begin_index, int end_index);

int get_segment_count(const pb::Problem& problem);

StepRange get_step_range(const pb::Problem& problem, int slice_index, int slice_count);

// The work, in fine solves, that must run in sequence from the start of `task` to the run's end if
// no further sweep follows. A coarse solve costs `chain_cost_ratio` per slice.
double estimate_critical_work(const pb::Problem& problem, const pb::Task& task,
                              double chain_cost_ratio);

}  // namespace parareal
