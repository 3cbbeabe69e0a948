#include "storage/blob_maintainer.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "storage/test_support.h"
#include "storage/testing/disk_faults.h"

namespace parareal {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class BlobMaintainerTest : public testing::Test, protected TestStore {
 protected:
  void start_maintainer(int64_t scrub_bytes_per_interval = 0) {
    maintainer_.emplace(
        *store, MaintenanceOptions{std::chrono::milliseconds(2), scrub_bytes_per_interval, 1},
        [this](const SyncRequest& request) { synced_digests_.add_value(request.blob->digest); });
  }

  void expect_sync_to_lose_blob() {
    start_maintainer();
    maintainer_->request_sync({store->find(digest_)});
    ASSERT_TRUE(wait_until([&] { return losses.get_count() > 0; }));
    maintainer_.reset();
    EXPECT_THAT(losses.get_values(), ElementsAre(digest_));
    EXPECT_THAT(synced_digests_.get_values(), IsEmpty());
    EXPECT_EQ(count_files(), 0);
  }

  const Digest digest_ = add_blob(generate_content(5000))->digest;
  Recorder<Digest> synced_digests_;
  std::optional<BlobMaintainer> maintainer_;
};

TEST_F(BlobMaintainerTest, BlobCountsAsSyncedAfterItsFileAndItsDirectory) {
  Recorder<bool> is_file_by_sync;
  const ScopedDiskFaults faults({.should_fail_sync = [&](int descriptor) {
    EXPECT_EQ(synced_digests_.get_count(), 0);
    is_file_by_sync.add_value(is_regular_file(descriptor));
    return false;
  }});
  start_maintainer();
  maintainer_->request_sync({store->find(digest_)});
  ASSERT_TRUE(wait_until([&] { return synced_digests_.get_count() == 1; }));
  EXPECT_THAT(is_file_by_sync.get_values(), ElementsAre(true, false));
}

TEST_F(BlobMaintainerTest, EachFileOfALargeDeletionIsAStepForTheWatchdog) {
  const BlobMaintainer maintainer(*store, {.interval = std::chrono::hours(1)},
                                  [](const SyncRequest&) {});
  for (int size_bytes = 1; size_bytes <= 10; ++size_bytes)
    store->remove(add_blob(generate_content(size_bytes))->digest);
  store->collect_garbage();
  EXPECT_EQ(maintainer.get_step_count(), 10);
}

TEST_F(BlobMaintainerTest, FailedFileFsyncIsNotRetried) {
  const ScopedDiskFaults faults({.should_fail_sync = [is_first = true](int) mutable {
    return std::exchange(is_first, false);
  }});
  expect_sync_to_lose_blob();
}

TEST_F(BlobMaintainerTest, FailedDirectoryFsyncLosesTheBlob) {
  const ScopedDiskFaults faults({.should_fail_sync = std::not_fn(is_regular_file)});
  expect_sync_to_lose_blob();
}

TEST_F(BlobMaintainerTest, SavedBlobOutlivesFailedFsyncs) {
  // The file's first fsync fails, and then the directory's.
  const ScopedDiskFaults faults({.should_fail_sync = [sync_count = 0](int) mutable {
    ++sync_count;
    return sync_count == 1 || sync_count == 3;
  }});
  start_maintainer();
  maintainer_->request_sync({.blob = store->find(digest_), .was_saved = true});
  ASSERT_TRUE(wait_until([&] { return synced_digests_.get_count() == 1; }));
  EXPECT_EQ(losses.get_count(), 0);
}

TEST_F(BlobMaintainerTest, CorruptBlobNeverCountsAsSynced) {
  corrupt_file(get_blob_path(digest_));
  expect_sync_to_lose_blob();
}

TEST_F(BlobMaintainerTest, ScrubFindsCorruptionInABlobThatNobodyReads) {
  const Digest intact_digest = add_blob("intact")->digest;
  start_maintainer(/*scrub_bytes_per_interval=*/1 << 20);
  corrupt_file(get_blob_path(digest_));
  ASSERT_TRUE(wait_until([&] { return losses.get_count() > 0; }));
  EXPECT_THAT(store->list_digests(), ElementsAre(intact_digest));
}

TEST_F(BlobMaintainerTest, OneLossRevealsEveryMissingFileWithoutTheScrub) {
  const Digest intact_digest = add_blob("intact")->digest;
  std::filesystem::remove(get_blob_path(add_blob("missing")->digest));
  std::filesystem::remove(get_blob_path(digest_));
  start_maintainer();
  EXPECT_FALSE(store->verify(store->find(digest_)));
  EXPECT_TRUE(wait_until([&] { return store->list_digests() == std::vector{intact_digest}; }));
}

TEST_F(BlobMaintainerTest, SpareFilesArePrepared) {
  start_maintainer();
  EXPECT_TRUE(wait_until([&] {
    store->get_spare_files().expect_size(SpareFiles::kMinSizeBytes);
    return count_files() == 1 + SpareFiles::kFileCount;
  }));
}

TEST_F(BlobMaintainerTest, RemovedBlobIsUnlinked) {
  start_maintainer();
  store->remove(digest_);
  EXPECT_TRUE(wait_until([&] { return count_files() == 0; }));
}

}  // namespace
}  // namespace parareal
