#include "api/predecessor.h"

#include <gtest/gtest.h>

#include "job/job_conditions.h"
#include "scheme/model/state_description.h"
#include "scheme/selection/model_id.h"

namespace parareal::api {
namespace {

TEST(PredecessorTest, BuiltInModelKeepsCoordinatesThatWereStoredAsFloat32) {
  pb::Job job;
  job.set_predecessor_run_id("earlier");
  job.mutable_problem()->mutable_model()->set_name(std::string(kBuiltInModelName));
  pb::ModelInput& longitudes = *job.mutable_problem()->mutable_model()->add_inputs();
  longitudes.set_name("longitude");
  *job.mutable_state_description() = describe_state(
      {{PARAREAL_FIELD_STATE, "heat", "K", "", {"longitude"}, {2}, {}},
       {PARAREAL_FIELD_COORDINATE, "longitude", "", "", {"longitude"}, {2}, {170, 170.00001}}},
      60);
  longitudes.mutable_blob()->set_digest("stored");
  pb::RunStatus predecessor;
  *predecessor.mutable_job() = job;
  predecessor.mutable_job()->mutable_state_description()->clear_coordinate_ranges();
  for (const std::string digest : {"stored", "moved"}) {
    longitudes.mutable_blob()->set_digest(digest);
    apply_predecessor(predecessor, job);
    EXPECT_EQ(static_cast<bool>(consume_job_conditions(job)), digest == "stored");
  }
}

TEST(PredecessorTest, CommandRunThatMayLackRestartFilesNeedsADeclaration) {
  const auto is_accepted = [](const char* version, const char* pattern, bool is_declared,
                              const std::optional<pb::StateDescription>& description = {}) {
    pb::RunStatus predecessor;
    predecessor.mutable_job()->mutable_state_description()->set_grid_digest("command");
    pb::Problem& earlier = *predecessor.mutable_job()->mutable_problem();
    earlier.set_step_count(4);
    earlier.set_slice_count(2);
    earlier.mutable_model()->set_version(version);
    earlier.mutable_model()->mutable_command()->add_state()->set_write(pattern);
    pb::Job job;
    job.set_predecessor_run_id("earlier");
    job.set_awaits_predecessor(true);
    *job.mutable_problem() = earlier;
    job.mutable_problem()->set_first_step_index(4);
    if (is_declared) job.mutable_initial_state_description();
    if (description) *job.mutable_initial_state_description() = *description;
    return static_cast<bool>(check_initial_state(job, predecessor));
  };
  pb::StateDescription description;
  description.set_grid_digest("command");
  EXPECT_FALSE(is_accepted("command", "restart_*", /*is_declared=*/false, description));
  description.set_allows_unverified(true);
  EXPECT_TRUE(is_accepted("command", "restart_*", /*is_declared=*/false, description));
  EXPECT_FALSE(is_accepted("command", "restart_*", /*is_declared=*/false));
  EXPECT_TRUE(is_accepted("command", "restart_*", /*is_declared=*/true));
  EXPECT_TRUE(is_accepted("command", "restart_{{end_step}}.*", /*is_declared=*/false));
  EXPECT_TRUE(is_accepted("command-3", "restart_*", /*is_declared=*/false));
}

}  // namespace
}  // namespace parareal::api
