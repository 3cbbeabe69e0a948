#include "daemon/continuation_starter.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <optional>
#include <utility>

#include "api/fake_backend.h"
#include "common/input_parts.h"
#include "common/limits.h"
#include "scheme/model/state_description.h"

namespace parareal {
namespace {

TEST(ContinuationStarterTest, KeepsTheBoundOfAPredecessorThatIsDeletedAfterOneRead) {
  pb::RunStatus predecessor;
  predecessor.set_state(pb::RUN_STATE_COMPLETE);
  *predecessor.mutable_job()->mutable_problem() = make_test_problem({.slice_count = 1});
  pb::Certificate& certificate = *predecessor.add_slices()->mutable_certificate();
  certificate.set_error_bound(1e-4);
  certificate.mutable_output()->set_digest(compute_digest("state"));
  certificate.mutable_output()->set_size_bytes(sizeof(double));
  pb::RunStatus run;
  run.set_run_id("second");
  run.set_is_queued(true);
  run.set_predecessor_run_id("first");
  pb::Job& job = *run.mutable_job() = predecessor.job();
  job.mutable_problem()->set_first_step_index(job.problem().step_count());
  job.set_predecessor_run_id("first");
  job.set_awaits_predecessor(true);

  api::FakeBackend backend;
  int predecessor_read_count = 0;
  std::vector<double> dequeued_bounds;
  backend.answer_request = [&](const pb::ClientRequest& request) {
    pb::ClientResponse response;
    if (request.has_take_start_requests()) *response.add_runs() = run;
    if (request.has_dequeue_run())
      dequeued_bounds.push_back(request.dequeue_run().inherited_error_bound());
    if (request.get_run().run_id() == "second") *response.mutable_run() = run;
    if (request.get_run().run_id() != "first") return response;
    if (predecessor_read_count++ == 0) {
      *response.mutable_run() = predecessor;
    } else {
      response.set_error_code(static_cast<int>(ErrorCode::kNotFound));
    }
    return response;
  };
  boost::asio::io_context event_loop;
  ContinuationStarter starter(event_loop, backend);
  event_loop.run_one();
  EXPECT_EQ(dequeued_bounds, std::vector{1e-4});
}

// Each fetch_blob request is answered as pending until `pending_answer_count_` is 0.
class SlowStartTest : public testing::Test {
 protected:
  SlowStartTest() {
    predecessor_.set_state(pb::RUN_STATE_COMPLETE);
    *predecessor_.mutable_job()->mutable_problem() = make_test_problem({.slice_count = 1});
    pb::Blob& state = *predecessor_.add_slices()->mutable_certificate()->mutable_output();
    state.set_digest(compute_digest("state"));
    state.set_size_bytes(sizeof(double));
    run_.set_run_id("second");
    run_.set_is_queued(true);
    run_.set_predecessor_run_id("first");
    pb::Job& job = *run_.mutable_job() = predecessor_.job();
    job.mutable_problem()->set_first_step_index(job.problem().step_count());
    job.set_predecessor_run_id("first");
    job.set_awaits_predecessor(true);
    backend_.answer_request = [this](const pb::ClientRequest& request) {
      return answer_request(request);
    };
  }

  pb::ClientResponse answer_request(const pb::ClientRequest& request) {
    pb::ClientResponse response;
    if (request.has_take_start_requests()) *response.add_runs() = run_;
    if (request.has_get_run())
      *response.mutable_run() = request.get_run().run_id() == "first" ? predecessor_ : run_;
    if (request.has_dequeue_run()) dequeue_request_ = request.dequeue_run();
    if (request.has_fetch_blob() && pending_answer_count_-- > 0) {
      backend_.received_size_bytes += bytes_per_answer_;
      response.set_error_code(static_cast<int>(ErrorCode::kUnavailable));
      response.set_error_message("the blob is being fetched");
    }
    return response;
  }

  void poll_until_dequeued() {
    for (int count = 0; count < 10 && !dequeue_request_; ++count) event_loop_.run_one();
  }

  int pending_answer_count_ = 0;
  int64_t bytes_per_answer_ = 0;
  std::optional<pb::ClientRequest::DequeueRun> dequeue_request_;
  pb::RunStatus predecessor_;
  pb::RunStatus run_;
  api::FakeBackend backend_;
  boost::asio::io_context event_loop_;
  ContinuationStarter starter_{event_loop_, backend_};
};

TEST_F(SlowStartTest, AdvancingTransferIsNotAbandoned) {
  pending_answer_count_ = 5;
  bytes_per_answer_ = 1;
  poll_until_dequeued();
  EXPECT_TRUE(dequeue_request_ && dequeue_request_->has_problem());
}

TEST_F(SlowStartTest, StalledTransferIsDeclined) {
  pending_answer_count_ = 5;
  backend_.received_size_bytes = 1;
  poll_until_dequeued();
  EXPECT_TRUE(dequeue_request_ && dequeue_request_->node_fault() == "the blob is being fetched");
}

TEST_F(SlowStartTest, StartCountsAsWorkUnlessItHasFailedBefore) {
  backend_.defers_validations = true;
  event_loop_.run_one();
  EXPECT_TRUE(starter_.is_starting_model());
  ASSERT_EQ(backend_.deferred_validations.size(), 1);
  std::exchange(backend_.deferred_validations, {})[0](Error{ErrorCode::kIo, "no worker"});
  EXPECT_FALSE(starter_.is_starting_model());
  event_loop_.run_one();
  EXPECT_EQ(backend_.deferred_validations.size(), 1);
  EXPECT_FALSE(starter_.is_starting_model());
}

TEST_F(SlowStartTest, UndeclaredContinuationOfAStateThatMayLackRestartFilesFails) {
  const auto is_refused = [&](const char* pattern, bool is_submitted_after_upgrade) {
    pb::ModelSpecification& model = *predecessor_.mutable_job()->mutable_problem()->mutable_model();
    model.set_version("command");
    model.mutable_command()->clear_state();
    model.mutable_command()->add_state()->set_write(pattern);
    run_.mutable_job()->set_lists_ancestors(is_submitted_after_upgrade);
    dequeue_request_.reset();
    poll_until_dequeued();
    EXPECT_TRUE(dequeue_request_);
    return dequeue_request_ &&
           dequeue_request_->failure().message().find("may lack restart") != std::string::npos;
  };
  EXPECT_TRUE(is_refused("restart_*", /*is_submitted_after_upgrade=*/false));
  EXPECT_FALSE(is_refused("restart_*", /*is_submitted_after_upgrade=*/true));
  EXPECT_FALSE(is_refused("restart_{{end_step}}.*", /*is_submitted_after_upgrade=*/false));
}

// The queued run has a bundle, and is stored as release 0.5.0 did.
class BundledStartTest : public SlowStartTest {
 protected:
  BundledStartTest() {
    for (pb::RunStatus* run : {&predecessor_, &run_}) {
      pb::ModelBundle& bundle =
          *run->mutable_job()->mutable_problem()->mutable_model()->mutable_bundle();
      bundle.set_digest(compute_digest("bundle"));
      bundle.mutable_blobs()->mutable_root()->set_digest(compute_digest("manifest"));
      bundle.mutable_blobs()->add_descendants()->set_digest(compute_digest("pack"));
    }
  }

  // The default of the key `target` is 1 without an initial state, and `final_default` with one.
  void start_with_target(double stored_value, double final_default) {
    *run_.mutable_job()->mutable_problem()->mutable_model()->add_parameters() =
        make_number_parameter("target", stored_value);
    backend_.answer_validation = [final_default](pb::Problem problem) {
      if (std::ranges::count(problem.model().parameters(), "target", &pb::ModelParameter::key) ==
          0) {
        *problem.mutable_model()->add_parameters() = make_number_parameter(
            "target", find_initial_state(problem) == nullptr ? 1 : final_default);
      }
      return CompletedProblem{problem};
    };
    poll_until_dequeued();
  }
};

TEST_F(BundledStartTest, ValueThatMayBeAProvisionalDefaultFailsTheRun) {
  start_with_target(/*stored_value=*/1, /*final_default=*/2);
  ASSERT_TRUE(dequeue_request_);
  EXPECT_THAT(dequeue_request_.value_or(pb::ClientRequest::DequeueRun()).failure().message(),
              testing::HasSubstr("provisional default"));
}

TEST_F(BundledStartTest, ValueThatIsNoDefaultIsKept) {
  start_with_target(/*stored_value=*/3, /*final_default=*/2);
  EXPECT_TRUE(dequeue_request_ && dequeue_request_->has_problem());
}

TEST_F(BundledStartTest, ConstantDefaultIsKept) {
  start_with_target(/*stored_value=*/1, /*final_default=*/1);
  EXPECT_TRUE(dequeue_request_ && dequeue_request_->has_problem());
}

TEST_F(BundledStartTest, RunWithoutArrayChecksIsValidatedWithoutThem) {
  backend_.answer_validation = [](const pb::Problem& problem) -> Result<CompletedProblem> {
    if (problem.has_scheme() && !problem.scheme().checks_model_arrays())
      return CompletedProblem{problem};
    return Error{ErrorCode::kInvalidArgument, "the coordinate has masked values"};
  };
  poll_until_dequeued();
  EXPECT_TRUE(dequeue_request_ && dequeue_request_->has_problem());
}

TEST_F(BundledStartTest, MissingPackIsFetchedInsteadOfRefusingTheJob) {
  backend_.answer_validation = [this](const pb::Problem& problem) -> Result<CompletedProblem> {
    const auto is_pack_fetch = [](const pb::ClientRequest& request) {
      return request.fetch_blob().digest() == compute_digest("pack");
    };
    if (std::ranges::any_of(backend_.requests, is_pack_fetch)) return CompletedProblem{problem};
    return make_error(ErrorCode::kInvalidArgument, "a pack {}", kMissingInputDescription);
  };
  poll_until_dequeued();
  EXPECT_TRUE(dequeue_request_ && dequeue_request_->has_problem());
}

TEST_F(SlowStartTest, ManyPerturbedStartsStayBelowTheLimitOfValidations) {
  run_.mutable_job()->mutable_predecessor_perturbation()->set_amplitude(0.1);
  backend_.defers_validations = true;
  backend_.answer_request = [this](const pb::ClientRequest& request) {
    pb::ClientResponse response = answer_request(request);
    if (request.has_get_run()) response.mutable_run()->set_run_id(request.get_run().run_id());
    for (int index = 0; request.has_take_start_requests() && index < 2 * kMaxStartedRunCount;
         ++index)
      response.add_runs()->set_run_id(std::to_string(index));
    return response;
  };
  event_loop_.run_one();
  EXPECT_FALSE(dequeue_request_);
  EXPECT_GT(backend_.deferred_validations.size(), 0);
  EXPECT_LT(backend_.deferred_validations.size(), kMaxStartedRunCount);
}

}  // namespace
}  // namespace parareal
