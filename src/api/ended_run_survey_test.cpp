#include "api/ended_run_survey.h"

#include <gtest/gtest.h>

#include "api/fake_backend.h"

namespace parareal::api {
namespace {

class EndedRunSurveyTest : public testing::Test {
 protected:
  // Answers with the runs of these submission times, each with that many degraded slices.
  int64_t count_degraded_slices(const std::map<int, int>& counts_by_time,
                                const std::string& next_cursor) {
    backend_.defers_requests = true;
    survey_.update_totals([this](Result<RunTotals> totals) { totals_ = *totals; });
    pb::ClientResponse page;
    for (const auto& [time_ms, count] : counts_by_time) {
      pb::RunStatus& run = *page.add_runs();
      run.set_state(pb::RUN_STATE_COMPLETE);
      run.set_submitted_at_ms(time_ms);
      run.set_degraded_slice_count(std::max(count, 0));
      run.set_is_unavailable(count < 0);
    }
    page.set_next_cursor(next_cursor);
    (*page.mutable_state_counts())["complete"] = 4;
    backend_.deferred_requests.back()(page);
    return totals_.degraded_slice_count;
  }

  FakeBackend backend_;
  EndedRunSurvey survey_{backend_};
  RunTotals totals_;
};

TEST_F(EndedRunSurveyTest, RunCountsUntilItsPageIsReadAgain) {
  EXPECT_EQ(count_degraded_slices({{1, 1}, {2, 10}}, "second"), 11);
  EXPECT_EQ(count_degraded_slices({{3, 100}, {4, 1000}}, ""), 1111);
  EXPECT_EQ(backend_.requests.back().list_runs().cursor(), "second");
  EXPECT_EQ(count_degraded_slices({{1, 0}, {2, 10}}, "second"), 1110);
  EXPECT_EQ(backend_.requests.back().list_runs().cursor(), "");
  EXPECT_EQ(count_degraded_slices({{3, 100}}, ""), 110);  // The last run is deleted.
}

TEST_F(EndedRunSurveyTest, UnavailableRunCountsOnce) {
  count_degraded_slices({{1, -1}, {2, 0}}, "second");
  count_degraded_slices({{3, 0}, {4, 0}}, "");
  EXPECT_EQ(totals_.run_counts["complete"], 3);
  EXPECT_EQ(totals_.run_counts["unavailable"], 1);
}

}  // namespace
}  // namespace parareal::api
