#include "daemon/continuation_starter.h"

#include <gtest/gtest.h>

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

}  // namespace
}  // namespace parareal
