// What the cluster's metrics need of the ended runs. Only their records have it, and there can be
// too many for one request, so each update reads the next page of them.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <utility>

#include "api/backend.h"

namespace parareal::api {

struct RunTotals {
  void add_run(const pb::RunStatus& run);

  std::map<std::string, int, std::less<>> run_counts{{"queued", 0},    {"running", 0},
                                                     {"complete", 0},  {"failed", 0},
                                                     {"cancelled", 0}, {"unavailable", 0}};
  int64_t degraded_slice_count = 0;
  int64_t degraded_input_count = 0;
  int64_t degraded_record_count = 0;
  int64_t remaining_slice_count = 0;
  int stalled_run_count = 0;
};

class EndedRunSurvey {
 public:
  static constexpr int kPageSize = 2000;

  explicit EndedRunSurvey(Backend& backend) : backend_(backend) {}

  // Each run counts with its current state, and with the degradation that it had at its last read.
  void update_totals(const Callback<RunTotals>& callback);

 private:
  using RunKey = std::pair<int64_t, std::string>;  // The submission time and the run ID.
  struct Finding {
    pb::RunState state;
    bool is_unavailable;
    int degraded_slice_count;
    int degraded_input_count;
    bool is_record_degraded;
  };

  void record_page(const std::optional<RunKey>& previous_key, const pb::ClientResponse& page);
  RunTotals compute_totals(const pb::ClientResponse& page) const;

  Backend& backend_;
  std::string cursor_;
  std::optional<RunKey> cursor_key_;    // Of the last run before `cursor_`.
  std::map<RunKey, Finding> findings_;  // Of the runs that were degraded or unavailable.
};

}  // namespace parareal::api
