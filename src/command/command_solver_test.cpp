#include "command/command_solver.h"

#include <gmock/gmock.h>

#include <fstream>

#include "common/test_directory.h"

namespace parareal {
namespace {

// Writes restart_ice once, at step 6, and reads it from step 10 on.
constexpr const char* kScript = R"(total=0; [ $1 = 0 ] || read total < restart_total
step=$1; while [ $step != $2 ]; do step=$((step + 1)); total=$((total + 1))
  [ $step != 6 ] || echo 5 > restart_ice
  [ $step -lt 10 -o ! -f restart_ice ] || total=$((total + 5))
done; echo $total > restart_total)";

TEST(CommandSolverTest, RefusesAStoredRunWithoutOutputsThatDropsARestartFile) {
  const TemporaryDirectory directory;
  const ModelImage image{.name = "command",
                         .model_directory = directory.get_path() / "model",
                         .isolation = pb::ISOLATION_NONE};
  create_directory(image.model_directory);
  std::ofstream(image.model_directory / "run.sh") << kScript;
  pb::Problem problem;
  problem.set_step_count(12);
  problem.set_slice_count(6);
  problem.mutable_model()->set_version(kFirstCommandModelVersion);
  pb::CommandModel& model = *problem.mutable_model()->mutable_command();
  for (const char* argument : {"/bin/sh", "run.sh", "{{start_step}}", "{{end_step}}"})
    model.add_arguments(argument);
  model.add_state()->set_write("restart_*");

  // Release 0.5.0 has saved the first slice, without a scope.
  std::ofstream(directory.get_path() / "total") << "2\n";
  Result<BlobFile> state = write_archive({{"restart_total", directory.get_path() / "total"}},
                                         directory.get_path() / "state");
  const CommandSolver solver(image, problem);
  SliceHistory history;
  for (int index = 1; index < problem.slice_count() && state; ++index) {
    const Result<SliceArchives> archives = solver.solve(
        {int64_t{2} * index, 2}, *state, directory.get_path() / fmt::format("state_{}", index),
        directory.get_path() / "outputs", history);
    state = archives ? Result<BlobFile>(archives->state) : archives.error();
    if (archives) history.checked_scope = archives->checked_scope;
  }
  ASSERT_FALSE(state);
  EXPECT_THAT(state.error().message, testing::HasSubstr("restarting changes the model's state"));
}

}  // namespace
}  // namespace parareal
