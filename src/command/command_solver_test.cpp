#include "command/command_solver.h"

#include <gmock/gmock.h>

#include <fstream>

#include "common/test_directory.h"
#include "scheme/certificate/disproof.h"
#include "scheme/problem/task.h"

namespace parareal {
namespace {

using testing::HasSubstr;

// Writes restart_ice once, at step 6. From step 10 on, $ice is its value if the launch finds it.
std::string make_ice_script(const std::string& statement) {
  return R"(total=0; [ $1 = 0 ] || read total < restart_total
step=$1; while [ $step != $2 ]; do step=$((step + 1)); total=$((total + 1)); ice=0
  [ $step != 6 ] || echo 5 > restart_ice
  [ $step -lt 10 -o ! -f restart_ice ] || read ice < restart_ice
  )" + statement +
         "\ndone; echo $total > restart_total";
}

// A problem of release 0.5.0, with 6 slices of 2 steps.
class CommandSolverTest : public testing::Test {
 protected:
  CommandSolverTest() {
    create_directory(image_.model_directory);
    problem_.set_step_count(12);
    problem_.set_slice_count(6);
    problem_.mutable_model()->set_version(kFirstCommandModelVersion);
    for (const char* argument : {"/bin/sh", "run.sh", "{{start_step}}", "{{end_step}}"})
      get_model().add_arguments(argument);
    get_model().add_state()->set_write("restart_*");
  }

  pb::CommandModel& get_model() { return *problem_.mutable_model()->mutable_command(); }

  // Release 0.5.0 has saved all slices but the last. Returns the result of that one.
  Result<SliceArchives> solve_last_slice(const std::string& script) {
    std::ofstream(image_.model_directory / "run.sh") << script;
    const CommandSolver solver(image_, problem_);
    Result<SliceArchives> archives = SliceArchives{*write_archive({}, get_path("initial"))};
    for (int index = 0; index < problem_.slice_count() && archives; ++index) {
      archives = solver.solve({int64_t{2} * index, 2}, archives->state,
                              get_path(fmt::format("state_{}", index)), get_path("outputs"),
                              {.is_saved = index + 1 < problem_.slice_count()});
    }
    return archives;
  }

  std::filesystem::path get_path(const std::string& name) const {
    return directory_.get_path() / name;
  }

  const TemporaryDirectory directory_;
  const ModelImage image_{
      .name = "command", .model_directory = get_path("model"), .isolation = pb::ISOLATION_NONE};
  pb::Problem problem_;
};

TEST_F(CommandSolverTest, RefusesAStoredRunWhoseStateNeedsADroppedFile) {
  const Result<SliceArchives> archives =
      solve_last_slice(make_ice_script("total=$((total + ice))"));
  ASSERT_FALSE(archives);
  EXPECT_THAT(archives.error().message, HasSubstr("restarting changes the model's state"));
  EXPECT_THAT(archives.error().message, HasSubstr("from slice_index=4 on are wrong"));
  EXPECT_TRUE(archives.error().message.starts_with(kWrongStatesPrefix));
}

TEST_F(CommandSolverTest, RefusesAStoredRunWhoseOutputsNeedADroppedFile) {
  get_model().add_outputs("ice_*");
  const Result<SliceArchives> archives = solve_last_slice(make_ice_script("echo $ice > ice_$step"));
  ASSERT_FALSE(archives);
  EXPECT_THAT(archives.error().message, HasSubstr("restarting changes the model's outputs"));
}

TEST_F(CommandSolverTest, CompletesAStoredRunThatOpensItsOnlyRestartFileInShortLaunches) {
  const Result<SliceArchives> archives = solve_last_slice(R"([ $(($2 - $1)) -le 2 ] || exit 3
total=0; for name in restart_*; do [ -f $name ] && read total < $name; break; done
echo $((total + $2 - $1)) > restart_$((1000 + $2)))");
  ASSERT_TRUE(archives) << archives.error().message;
  EXPECT_EQ(archives->check_step_count, 0);
  EXPECT_EQ(unpack_archive(archives->state, get_path("final"))->size(), 1);
  EXPECT_EQ(*read_file(get_path("final/restart_1012"), 100), "12\n");
}

TEST_F(CommandSolverTest, DoesNotCompleteAStoredRunThatNeedsADroppedFileInShortLaunches) {
  EXPECT_FALSE(solve_last_slice("[ $(($2 - $1)) -le 2 ] || exit 3\n" +
                                make_ice_script("total=$((total + ice))")));
}

TEST_F(CommandSolverTest, StoredProblemSavesNoMovedOrCopiedFile) {
  get_model().add_outputs("out_*");
  const Result<SliceArchives> archives = solve_last_slice(
      "/bin/cp -p restart_new out_old; /bin/mv restart_new restart_old; echo $2 > restart_new");
  ASSERT_TRUE(archives) << archives.error().message;
  EXPECT_EQ(unpack_archive(archives->state, get_path("final"))->size(), 1);
  EXPECT_FALSE(archives->outputs);
}

TEST_F(CommandSolverTest, DoesNotStartAStoredContinuationThatMayLackRestartFiles) {
  std::ofstream(image_.model_directory / "run.sh") << "echo $2 > restart_total";
  problem_.set_first_step_index(10);
  problem_.set_step_multiple(2);
  problem_.set_step_count(2);
  problem_.set_slice_count(1);
  problem_.mutable_model()->add_inputs()->set_name("initial_state");
  const BlobFile state = *write_archive({}, get_path("initial"));
  int output_count = 0;
  const auto get_task_error = [&](const char* evidence) {
    pb::Task task;
    task.set_kind(pb::TASK_KIND_FINE);
    task.set_restart_evidence(evidence);
    const Result<CommandTaskOutput> output =
        CommandSolver(image_, problem_).run_task(task, {&state, 1}, &state, [&](int) {
          return get_path(fmt::format("output_{}", output_count++));
        });
    return output ? output->result.failure() : output.error().message;
  };
  EXPECT_THAT(get_task_error(""), HasSubstr("may lack restart files"));
  EXPECT_EQ(get_task_error(kSavedSliceEvidence), "");
  get_model().mutable_state(0)->set_write("restart_total");
  EXPECT_EQ(get_task_error(""), "");
}

// Release 0.5.0 may have reported the slice's certificate, whose work must not change.
TEST_F(CommandSolverTest, CountsOnlyTheChecksOfTheStoredProblemsRelease) {
  std::ofstream(image_.model_directory / "run.sh") << "echo $2 > restart_total";
  problem_.set_first_step_index(10);
  problem_.set_slice_count(1);
  get_model().set_dt_s(86400);
  problem_.set_step_multiple(10);
  problem_.set_step_count(20);
  get_model().set_start_date("2001-01-10 00:00:00");
  const BlobFile state = *write_archive({}, get_path("initial"));
  problem_.mutable_model()->add_inputs()->set_name("initial_state");
  const auto count_check_steps = [&](const char* version) {
    problem_.mutable_model()->set_version(version);
    return CommandSolver(image_, problem_)
        .solve({10, 20}, state, get_path("state"), get_path("outputs"), {})
        ->check_step_count;
  };
  EXPECT_EQ(count_check_steps(kFirstCommandModelVersion), 20);
  EXPECT_GT(count_check_steps(kCommandModelVersion), 20);
}

}  // namespace
}  // namespace parareal
