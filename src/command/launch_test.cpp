#include "command/launch.h"

#include <gmock/gmock.h>

#include <fstream>

#include "common/test_directory.h"

namespace parareal {
namespace {

using testing::UnorderedElementsAre;

// Returns the names in the state of a launch that starts with restart_a, and writes restart_b.
std::vector<std::string> list_state_names(const char* version, bool has_initial_version) {
  const TemporaryDirectory directory;
  const ModelImage image{.name = "command",
                         .model_directory = directory.get_path() / "model",
                         .isolation = pb::ISOLATION_NONE};
  create_directory(image.model_directory);
  if (has_initial_version) std::ofstream(image.model_directory / "restart_a") << 0;
  std::ofstream(directory.get_path() / "source") << 1;
  const Result<BlobFile> state = write_archive({{"restart_a", directory.get_path() / "source"}},
                                               directory.get_path() / "state");
  pb::Problem problem;
  problem.mutable_model()->set_version(version);
  problem.mutable_model()->mutable_command()->add_arguments("/bin/true");
  problem.mutable_model()->mutable_command()->add_state()->set_write("restart_*");
  const Result<std::unique_ptr<Launch>> launch = Launch::create(image, problem, {2, 2}, &*state);
  CHECK(launch, "{}", launch.error().message);
  std::ofstream((*launch)->get_work_directory() / "restart_b") << 2;
  // The files are listed whatever the command's outcome.
  std::ignore = (*launch)->run([](pid_t) { return Result<void>(); });
  std::vector<std::string> names;
  for (const StateFile& file : (*launch)->list_state_files()) names.push_back(file.name);
  return names;
}

TEST(LaunchTest, GivesAStoredProblemTheStatesOfItsVersion) {
  for (const bool has_initial_version : {false, true}) {
    EXPECT_THAT(list_state_names("command", has_initial_version),
                UnorderedElementsAre("restart_b"));
    EXPECT_THAT(list_state_names(kCommandModelVersion, has_initial_version),
                UnorderedElementsAre("restart_a", "restart_b", restart::kCarriedFileListName));
  }
}

}  // namespace
}  // namespace parareal
