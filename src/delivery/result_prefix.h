// How much of a run a result contains. No writer replaces a result by one with a lower prefix.
#pragma once

#include <compare>
#include <cstdint>

#include "protocol/client.pb.h"

namespace parareal {

struct ResultPrefix {
  int64_t slice_count = 0;
  bool is_complete = false;

  auto operator<=>(const ResultPrefix&) const = default;
};

inline ResultPrefix get_result_prefix(const pb::RunStatus& run) {
  return {run.slices_size(), run.state() == pb::RUN_STATE_COMPLETE};
}

}  // namespace parareal
