#include "daemon/continuation_starter.h"

#include <gtest/gtest.h>

#include <optional>
#include <utility>

#include "api/fake_backend.h"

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

}  // namespace
}  // namespace parareal
