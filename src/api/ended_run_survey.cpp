#include "api/ended_run_survey.h"

#include <algorithm>

#include "api/data_set_survey.h"
#include "api/node_client.h"
#include "api/status_json.h"

namespace parareal::api {

void RunTotals::add_run(const pb::RunStatus& run) {
  ++run_counts[std::string(format_run_state(run))];
  degraded_slice_count += run.degraded_slice_count();
  degraded_input_count += run.degraded_input_count();
  degraded_record_count += is_record_degraded(run);
  stalled_run_count += !run.stall_cause().empty();
  if (is_active(run)) remaining_slice_count += run.slice_count() - run.accepted_count();
}

void EndedRunSurvey::update_totals(const Callback<RunTotals>& callback) {
  pb::ClientRequest request;
  pb::ClientRequest::ListRuns& options = *request.mutable_list_runs();
  for (const char* state : {"complete", "failed", "cancelled"})
    options.mutable_filter()->add_states(state);
  options.set_max_count(kPageSize);
  options.set_cursor(cursor_);
  options.set_is_approximate(true);
  send_node_request(backend_, request,
                    [this, previous_key = cursor_key_, callback](Result<pb::ClientResponse> page) {
                      if (!page) return callback(page.error());
                      record_page(previous_key, *page);
                      callback(compute_totals(*page));
                    });
}

void EndedRunSurvey::record_page(const std::optional<RunKey>& previous_key,
                                 const pb::ClientResponse& page) {
  const auto get_key = [](const pb::RunStatus& run) {
    return RunKey(run.submitted_at_ms(), run.run_id());
  };
  cursor_ = page.next_cursor();
  cursor_key_ = page.runs().empty() ? previous_key : get_key(*page.runs().rbegin());
  if (cursor_.empty()) cursor_key_.reset();
  // The runs of this range that the page lacks are deleted.
  auto finding = previous_key ? findings_.upper_bound(*previous_key) : findings_.begin();
  while (finding != findings_.end() &&
         (cursor_.empty() || (cursor_key_ && finding->first <= *cursor_key_))) {
    finding = findings_.erase(finding);
  }
  for (const pb::RunStatus& run : page.runs()) {
    if (run.is_unavailable() || run.degraded_slice_count() > 0 || run.degraded_input_count() > 0 ||
        is_record_degraded(run)) {
      findings_[get_key(run)] = {run.state(), run.is_unavailable(), run.degraded_slice_count(),
                                 run.degraded_input_count(), is_record_degraded(run)};
    }
  }
}

RunTotals EndedRunSurvey::compute_totals(const pb::ClientResponse& page) const {
  RunTotals totals;
  for (const auto& [state, count] : page.state_counts()) totals.run_counts[state] = count;
  for (const auto& [key, finding] : findings_) {
    totals.degraded_slice_count += finding.degraded_slice_count;
    totals.degraded_input_count += finding.degraded_input_count;
    totals.degraded_record_count += finding.is_record_degraded;
    if (!finding.is_unavailable) continue;
    ++totals.run_counts["unavailable"];
    pb::RunStatus run;
    run.set_state(finding.state);
    int& count = totals.run_counts[std::string(format_run_state(run))];
    count = std::max(count - 1, 0);
  }
  return totals;
}

}  // namespace parareal::api
