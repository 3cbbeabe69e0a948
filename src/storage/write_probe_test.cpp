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
  EXPECT_GE(probe.measure_writable_bytes(path, /*free_bytes=*/kWritableBytes), kWritableBytes);
}

TEST(WriteProbeTest, QuotaThatStatvfsDoesNotShowLeavesItsSpaceUsable) {
  constexpr auto kQuotaBytes = static_cast<int64_t>(2 * kBlobChunkSizeBytes);
  const TemporaryDirectory directory;
  const std::filesystem::path path = directory.get_path() / "probe";
  int64_t quota_bytes = kQuotaBytes;
  const ScopedDiskFaults faults(
      {.should_fail_write =
           [&](int descriptor) { return lseek(descriptor, 0, SEEK_CUR) >= quota_bytes; },
       .write_error_number = EDQUOT});
  WriteProbe probe;
  const auto measure_after_failure = [&](int64_t size_bytes) {
    probe.record_failure(size_bytes);
    return probe.measure_writable_bytes(path, /*free_bytes=*/8 * kQuotaBytes);
  };
  EXPECT_EQ(measure_after_failure(4 * kQuotaBytes), kQuotaBytes);
  quota_bytes = 0;
  EXPECT_EQ(measure_after_failure(1), 0);
  quota_bytes = INT64_MAX;
  EXPECT_EQ(probe.measure_writable_bytes(path, /*free_bytes=*/8 * kQuotaBytes), INT64_MAX);
}

}  // namespace
}  // namespace parareal
