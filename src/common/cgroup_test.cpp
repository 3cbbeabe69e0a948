#include "common/cgroup.h"

#include <gtest/gtest.h>

#include <fstream>

#include "common/file.h"

namespace parareal {
namespace {

class CgroupTest : public testing::Test {
 protected:
  ~CgroupTest() override { std::filesystem::remove_all(directory_); }

  void write_file(const std::filesystem::path& path, const char* text) const {
    std::filesystem::create_directories((directory_ / path).parent_path());
    std::ofstream(directory_ / path) << text;
  }
  CgroupLimits read_limits() const { return read_cgroup_limits(directory_ / "groups", directory_); }

  const std::filesystem::path directory_ = add_temporary_suffix(testing::TempDir() + "cgroup");
};

TEST_F(CgroupTest, AncestorsLimitAGroupOfVersion2) {
  write_file("groups", "0::/job/step\n");
  write_file("job/cpu.max", "250000 100000\n");
  write_file("job/step/cpu.max", "max 100000\n");
  write_file("job/memory.max", "max\n");
  write_file("job/step/memory.max", "4096\n");
  EXPECT_EQ(read_limits().core_count, 2.5);
  EXPECT_EQ(read_limits().memory_bytes, 4096U);
}

TEST_F(CgroupTest, ContainerOfVersion1HasItsGroupAtTheMountPoint) {
  write_file("groups", "5:memory:/docker/1\n4:cpu,cpuacct:/docker/1\n");
  write_file("memory/memory.limit_in_bytes", "8192\n");
  write_file("cpu,cpuacct/cpu.cfs_period_us", "50000\n");
  write_file("cpu,cpuacct/cpu.cfs_quota_us", "-1\n");
  EXPECT_EQ(read_limits().core_count, CgroupLimits().core_count);
  write_file("cpu,cpuacct/cpu.cfs_quota_us", "150000\n");
  EXPECT_EQ(read_limits().core_count, 3);
  EXPECT_EQ(read_limits().memory_bytes, 8192U);
}

}  // namespace
}  // namespace parareal
