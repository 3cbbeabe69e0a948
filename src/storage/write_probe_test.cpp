#include "storage/write_probe.h"

#include <gtest/gtest.h>
#include <unistd.h>

#include "common/test_directory.h"
#include "storage/blob_file.h"
#include "storage/testing/disk_faults.h"

namespace parareal {
namespace {

TEST(WriteProbeTest, FailedWriteAboveTheFreeSpaceLeavesThatSpaceUsable) {
  constexpr auto kWritableBytes = static_cast<int64_t>(2 * kBlobChunkSizeBytes);
  const TemporaryDirectory directory;
  const std::filesystem::path path = directory.get_path() / "probe";
  const ScopedDiskFaults faults({.should_fail_write = [](int descriptor) {
    return lseek(descriptor, 0, SEEK_CUR) >= kWritableBytes;
  }});
  WriteProbe probe;
  probe.record_failure(4 * kWritableBytes);
  // A limit that statvfs does not show, such as a quota.
  EXPECT_EQ(probe.measure_writable_bytes(path, /*free_bytes=*/8 * kWritableBytes), 0);
  EXPECT_GE(probe.measure_writable_bytes(path, /*free_bytes=*/kWritableBytes), kWritableBytes);
}

}  // namespace
}  // namespace parareal
