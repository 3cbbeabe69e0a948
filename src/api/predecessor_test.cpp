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

}  // namespace
}  // namespace parareal::api
