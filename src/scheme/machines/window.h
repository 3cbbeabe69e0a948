// Policy: how far a sweep reaches beyond the frontier.
#pragma once

#include "scheme/scheme.pb.h"

namespace parareal {

struct Window {
  int end;  // The first slice that the sweep does not reach.
  pb::WindowHistory history;
};

// The window of the sweep that starts at `frontier_index`, a segment's first slice. `history` is
// that of the previous frontier, and empty for slice 0.
Window choose_window(const pb::Problem& problem, int frontier_index,
                     const pb::WindowHistory& history);

// One past the first segment from `frontier_index` on whose window reaches beyond itself, and at
// most the slice count.
int find_serial_stretch_end(const pb::Problem& problem, int frontier_index,
                            const pb::WindowHistory& history);

}  // namespace parareal
