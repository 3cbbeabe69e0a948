#include "api/predecessor_reader.h"

#include <gtest/gtest.h>

#include <map>
#include <string>

#include "api/fake_backend.h"
#include "scheme/model/model_description.h"
#include "scheme/model/state_description.h"

namespace parareal::api {
namespace {

class PredecessorReaderTest : public testing::Test {
 protected:
  PredecessorReaderTest() {
    backend_.answer_request = [this](const pb::ClientRequest& request) {
      pb::ClientResponse response;
      if (request.has_get_run()) *response.mutable_run() = runs_.at(request.get_run().run_id());
      return response;
    };
  }

  // Lists `ancestor_id` as the status of a run of release 0.5.0 does.
  pb::RunStatus& add_run(const std::string& run_id, pb::RunState state,
                         const std::string& ancestor_id = "", bool is_retry = false) {
    pb::RunStatus& run = runs_[run_id];
    run.set_run_id(run_id);
    run.set_state(state);
    if (ancestor_id.empty()) return run;
    pb::UnfinishedAncestor& ancestor = *run.add_unfinished_ancestors();
    ancestor.set_run_id(ancestor_id);
    ancestor.set_error_bound(1);
    ancestor.set_is_retry_source(is_retry);
    return run;
  }

  pb::RunStatus read_run(const std::string& run_id) {
    pb::RunStatus result;
    reader_.complete_predecessor(runs_.at(run_id),
                                 [&](const Result<pb::RunStatus>& run) { result = *run; });
    return result;
  }

  std::map<std::string, pb::RunStatus> runs_;
  FakeBackend backend_;
  PredecessorReader reader_{backend_};
};

TEST_F(PredecessorReaderTest, FailureReachesTheEndOfAChainThroughARetry) {
  add_run("failed", pb::RUN_STATE_FAILED).set_disproving_failure_code("error_bound_contradicted");
  add_run("retry", pb::RUN_STATE_CANCELLED, "failed", /*is_retry=*/true);
  add_run("second", pb::RUN_STATE_COMPLETE, "retry");
  add_run("third", pb::RUN_STATE_COMPLETE, "second");
  for (const char* run_id : {"retry", "second", "third", "third"})
    EXPECT_EQ(read_run(run_id).disproving_failure_code(), "error_bound_contradicted") << run_id;
  runs_["failed"].set_disproving_failure_code("duplicate_run");
  EXPECT_EQ(read_run("third").disproving_failure_code(), "");
}

TEST_F(PredecessorReaderTest, DisproofInTheCatalogOverridesAnUndecidedAncestor) {
  pb::RunStatus& run = add_run("last", pb::RUN_STATE_COMPLETE, "failed");
  run.add_unfinished_ancestors()->set_run_id("active");
  backend_.answer_request = [](const pb::ClientRequest& request) {
    pb::ClientResponse response;
    if (request.confirm_bounds().run_id() == "failed") {
      response.set_disproving_failure_code("nondeterministic_model");
    } else {
      response.set_error_code(static_cast<int>(ErrorCode::kUnavailable));
    }
    return response;
  };
  EXPECT_EQ(read_run("last").disproving_failure_code(), "nondeterministic_model");
}

TEST_F(PredecessorReaderTest, ListOfAChainReadsEachRunOnce) {
  constexpr int kRunCount = 300;
  const auto list = std::make_shared<pb::ClientResponse>();
  for (int index = 0; index < kRunCount; ++index) {
    *list->add_runs() = add_run(std::to_string(index), pb::RUN_STATE_COMPLETE,
                                index == 0 ? "" : std::to_string(index - 1));
  }
  int answer_count = 0;
  reader_.add_inherited_errors(list, [&] { ++answer_count; });
  EXPECT_EQ(answer_count, 1);
  EXPECT_EQ(backend_.requests.size(), kRunCount - 1);
}

std::vector<ModelField> make_fields(double first_northing_m) {
  return {{PARAREAL_FIELD_STATE, "heat", "", "", {"y"}, {2}, {}},
          {PARAREAL_FIELD_COORDINATE,
           "y",
           "m",
           "",
           {"y"},
           {2},
           {first_northing_m, first_northing_m + 0.05}}};
}

TEST_F(PredecessorReaderTest, StoredCoordinatesAreComparedInDoublePrecision) {
  constexpr double kNorthingM = 5.4e6;
  pb::Job& job = *add_run("first", pb::RUN_STATE_COMPLETE).mutable_job();
  *job.mutable_state_description() = describe_state(make_fields(kNorthingM), 1);
  job.mutable_state_description()->clear_coordinate_ranges();
  const EncodedModelDescription encoded =
      encode_model_description({.fields = make_fields(kNorthingM)});
  *job.mutable_model_description() = encoded.description;
  backend_.blobs[encoded.description.field_values(0).digest()].assign(
      reinterpret_cast<const char*>(encoded.arrays[0].data()), 2 * sizeof(double));

  const pb::StateDescription moved = describe_state(make_fields(kNorthingM + 0.1), 1);
  ASSERT_TRUE(check_state_continuity(job.state_description(), moved, 0));
  const pb::StateDescription description = read_run("first").job().state_description();
  EXPECT_FALSE(check_state_continuity(description, moved, 0));
  EXPECT_TRUE(check_state_continuity(description, describe_state(make_fields(kNorthingM), 1), 0));
}

}  // namespace
}  // namespace parareal::api
