#include "worker/model_queries.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <boost/asio/io_context.hpp>

#include "scheme/problem/parameter_reader.h"
#include "storage/test_support.h"
#include "worker/testing/test_models.h"

namespace parareal {
namespace {

using testing::HasSubstr;

class ProblemCompleterTest : public testing::Test, protected TestStore {
 protected:
  ProblemCompleterTest() {
    problem_.set_step_count(10);
    problem_.set_slice_count(2);
    *problem_.mutable_model() = bundle_test_model(TEST_MODEL_DIRECTORY "/faulty.so");
  }

  std::vector<Result<CompletedProblem>> complete_copies(int copy_count) {
    boost::asio::io_context loop;
    ProblemCompleter completer(loop.get_executor(), *store, command_);
    std::vector<Result<CompletedProblem>> results;
    for (int index = 0; index < copy_count; ++index) {
      completer.complete_problem(
          problem_, [&](const auto& result) { results.push_back(result); },
          store->make_temporary_path());
    }
    loop.run();
    return results;
  }

  void expect_refusal(const std::string& message) {
    const Error error = complete_copies(1).at(0).error();
    EXPECT_EQ(error.code, ErrorCode::kInvalidArgument);
    EXPECT_THAT(error.message, HasSubstr(message));
  }

  // The next `count` workers die of SIGKILL at their start.
  void kill_next_workers(int count) {
    command_.executable = script_directory_.get_path() / "worker";
    std::ofstream(command_.executable) << fmt::format(
        "#!/bin/sh\necho >> \"$0.starts\"\n[ $(wc -l < \"$0.starts\") -gt {} ] || kill -9 $$\n"
        "exec '{}' \"$@\"\n",
        count, WORKER_EXECUTABLE);
    std::filesystem::permissions(command_.executable, std::filesystem::perms::owner_all);
  }

  pb::Problem problem_;
  TemporaryDirectory script_directory_;
  WorkerCommand command_ = make_test_worker_command();
};

TEST_F(ProblemCompleterTest, EveryQueuedProblemIsCompleted) {
  const auto results = complete_copies(5);
  ASSERT_EQ(results.size(), 5);
  for (const auto& problem : results) {
    EXPECT_EQ(problem->problem.model().version(), "3");
    EXPECT_EQ(problem->problem.state_size_bytes(), 16);
  }
}

TEST_F(ProblemCompleterTest, ModelNameIsNeverAPath) {
  problem_.mutable_model()->set_name("../test_models/faulty");
  problem_.mutable_model()->clear_bundle();
  expect_refusal("has no bundle");
}

TEST_F(ProblemCompleterTest, CrashRefusesTheJob) {
  *problem_.mutable_model()->add_parameters() = make_text_parameter("fault", "crash-on-create");
  expect_refusal("signal 9");
}

TEST_F(ProblemCompleterTest, KilledWorkerIsReplaced) {
  kill_next_workers(1);
  EXPECT_TRUE(complete_copies(1).at(0));
}

TEST_F(ProblemCompleterTest, NodeWhoseWorkersAllDieIsUnavailable) {
  kill_next_workers(100);
  EXPECT_EQ(complete_copies(1).at(0).error().code, ErrorCode::kUnavailable);
}

TEST_F(ProblemCompleterTest, MissingInputRefusesTheJob) {
  problem_.mutable_model()->add_inputs()->set_name("bathymetry");
  expect_refusal("model.inputs.bathymetry");
}

}  // namespace
}  // namespace parareal
