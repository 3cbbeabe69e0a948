// A gang's member starts its next task without waiting for the daemon, so it marks the start in its
// output. One write to a pipe is atomic, and one read empties the pipe, so no read splits a marker.
#pragma once

#include <optional>
#include <string_view>

#include "scheme/scheme.pb.h"

namespace parareal {

// To standard error.
void write_task_marker(const pb::Task& task);

// Removes the text before the next marker from `output`, or all text without one, and returns it.
// Also removes that marker, and sets `task` to its kind and slice.
std::string_view take_text_until_marker(std::string_view& output, std::optional<pb::Task>& task);

}  // namespace parareal
