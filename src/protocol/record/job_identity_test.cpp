#include "protocol/record/job_identity.h"

#include <gtest/gtest.h>

#include "scheme/problem/parameter_reader.h"

namespace parareal {
namespace {

TEST(JobIdentityTest, StoredDefaultOfKeyWithSeveralDefaultsIsIgnored) {
  ParameterReader reader("model", {});
  reader.get_number("rate", -1, 0, 10);
  reader.get_number("rate", 2, 0, 10);
  pb::ClientRequest::Submit submission;
  for (const std::string& assignment : reader.list_omitted_defaults())
    submission.add_defaulted_parameter_keys(assignment);

  pb::Job stored_job;
  pb::ModelParameter& rate = *stored_job.mutable_problem()->mutable_model()->add_parameters();
  rate = make_number_parameter("rate", 3);
  EXPECT_FALSE(is_same_job(submission, stored_job));
  rate.set_number(2);
  EXPECT_TRUE(is_same_job(submission, stored_job));
  // A job with a fingerprint has the key only if its client gave it.
  stored_job.mutable_state_description()->mutable_fingerprint();
  EXPECT_FALSE(is_same_job(submission, stored_job));
}

TEST(JobIdentityTest, StatedDefaultsGiveTheSameJob) {
  pb::Job omitting_job;
  omitting_job.mutable_problem()->mutable_model()->mutable_command()->add_state()->set_write(
      "a.nc");
  pb::ClientRequest::Submit submission;
  pb::Job& job = *submission.mutable_job() = omitting_job;
  job.set_keep_every_slices(1);
  job.set_create_timeout_s(600);
  job.mutable_problem()->mutable_model()->mutable_command()->mutable_state(0)->set_read("a.nc");
  EXPECT_TRUE(is_same_job(submission, omitting_job));
  job.set_keep_every_slices(2);
  EXPECT_FALSE(is_same_job(submission, omitting_job));
}

TEST(JobIdentityTest, AddedParameterIsIgnoredOnlyWithItsDefault) {
  pb::Job stored_job;
  pb::ClientRequest::Submit submission;
  pb::Problem& problem = *submission.mutable_job()->mutable_problem();
  problem.mutable_scheme()->set_version(9);
  problem.mutable_model()->set_coarse_version("9");
  EXPECT_TRUE(is_same_job(submission, stored_job));

  *problem.mutable_model()->add_parameters() = make_number_parameter("rate", 1);
  EXPECT_FALSE(is_same_job(submission, stored_job));
  submission.add_defaulted_parameter_keys("rate");
  EXPECT_TRUE(is_same_job(submission, stored_job));

  *stored_job.mutable_problem()->mutable_model()->add_parameters() =
      make_number_parameter("rate", 2);
  EXPECT_FALSE(is_same_job(submission, stored_job));
}

TEST(JobIdentityTest, DerivedInputIsIgnoredOnlyIfTheStoredJobPredatesIt) {
  pb::Job stored_job;
  stored_job.mutable_problem()->mutable_model()->set_name("ocean-heat");
  stored_job.mutable_problem()->mutable_scheme()->set_version(4);
  pb::ClientRequest::Submit submission;
  *submission.mutable_job() = stored_job;
  pb::ModelInput& input =
      *submission.mutable_job()->mutable_problem()->mutable_model()->add_inputs();
  input.set_name("bathymetry");
  EXPECT_FALSE(is_same_job(submission, stored_job));
  input.set_name("velocity_potential");
  EXPECT_TRUE(is_same_job(submission, stored_job));
  stored_job.mutable_problem()->mutable_scheme()->set_version(5);
  EXPECT_FALSE(is_same_job(submission, stored_job));
}

TEST(JobIdentityTest, DefaultSamplingMatchesAStoredDefault) {
  pb::Job stored_job;
  pb::OutputInterval& sampling =
      *stored_job.mutable_problem()->mutable_output_request()->mutable_sampling();
  sampling.set_count(1);
  pb::ClientRequest::Submit submission;
  *submission.mutable_job() = stored_job;
  sampling.set_unit(pb::OutputInterval::UNIT_DAY);
  EXPECT_TRUE(is_same_job(submission, stored_job));
  stored_job.set_is_sampling_explicit(true);
  EXPECT_FALSE(is_same_job(submission, stored_job));
  stored_job.clear_is_sampling_explicit();
  submission.mutable_job()->set_is_sampling_explicit(true);
  EXPECT_FALSE(is_same_job(submission, stored_job));
}

TEST(JobIdentityTest, InheritedOutputAndEdgesAreIgnoredOnlyIfTheStoredJobPredatesThem) {
  pb::Job stored_job;
  stored_job.set_predecessor_run_id("first");
  pb::ModelInput& input = *stored_job.mutable_problem()->mutable_model()->add_inputs();
  input.set_name("boundary_temperature");
  pb::ClientRequest::Submit submission;
  pb::Job& job = *submission.mutable_job() = stored_job;
  input.mutable_blob()->set_digest("all edges");
  job.set_inherited_error_bound(1e-4);
  EXPECT_FALSE(is_same_job(submission, stored_job));
  job.set_inherits_edges(true);
  EXPECT_TRUE(is_same_job(submission, stored_job));
  job.mutable_problem()->mutable_output_request()->mutable_snapshots()->set_count(5);
  EXPECT_FALSE(is_same_job(submission, stored_job));
  job.set_inherits_output(true);
  EXPECT_TRUE(is_same_job(submission, stored_job));
  stored_job.set_inherited_error_bound(0);
  EXPECT_FALSE(is_same_job(submission, stored_job));
}

}  // namespace
}  // namespace parareal
