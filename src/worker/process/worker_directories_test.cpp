#include "worker/process/worker_directories.h"

#include <gtest/gtest.h>

#include <boost/asio/io_context.hpp>
#include <fstream>
#include <optional>

#include "common/test_directory.h"

namespace parareal {
namespace {

class WorkerDirectoriesTest : public testing::Test {
 protected:
  static std::filesystem::path create_directory_with_file(const WorkerDirectories& directories) {
    std::filesystem::path directory = directories.make_path();
    std::filesystem::create_directory(directory);
    std::ofstream(directory / "restart") << "state";
    return directory;
  }

  const TemporaryDirectory parent_;
  boost::asio::io_context loop_;
  std::optional<WorkerDirectories> directories_{std::in_place, parent_.get_path(), "node",
                                                loop_.get_executor()};
};

TEST_F(WorkerDirectoriesTest, RestartRemovesOnlyThisNodesDirectories) {
  const WorkerDirectories other_node(parent_.get_path(), "other", loop_.get_executor());
  const auto other_directory = create_directory_with_file(other_node);
  const auto own_directory = create_directory_with_file(*directories_);
  const WorkerDirectories restarted_node(parent_.get_path(), "node", loop_.get_executor());
  EXPECT_FALSE(std::filesystem::exists(own_directory));
  EXPECT_TRUE(std::filesystem::exists(other_directory / "restart"));
}

TEST_F(WorkerDirectoriesTest, StopRemovesTheDirectoriesAndFollowsNoLink) {
  const TemporaryDirectory target;
  std::ofstream(target.get_path() / "input") << "data";
  std::filesystem::create_symlink(target.get_path(),
                                  create_directory_with_file(*directories_) / "link");
  directories_.reset();
  EXPECT_TRUE(std::filesystem::is_empty(parent_.get_path()));
  EXPECT_TRUE(std::filesystem::exists(target.get_path() / "input"));
}

}  // namespace
}  // namespace parareal
