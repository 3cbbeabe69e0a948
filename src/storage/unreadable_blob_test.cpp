#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "storage/blob_maintainer.h"
#include "storage/test_support.h"
#include "storage/testing/disk_faults.h"

namespace parareal {
namespace {

using testing::ElementsAre;

// A link to itself replaces the blob's file. Opening it fails with ELOOP, for root too.
class UnreadableBlobTest : public testing::Test, protected TestStore {
 protected:
  UnreadableBlobTest() {
    std::filesystem::rename(path_, hidden_path_);
    std::filesystem::create_symlink(path_, path_);
    EXPECT_EQ(store->verify(store->find(digest_)).error().code, ErrorCode::kIo);
    store->collect_garbage();
  }

  const std::string content_ = generate_content(5000);
  const Digest digest_ = add_blob(content_)->digest;
  const std::filesystem::path path_ = get_blob_path(digest_);
  const std::filesystem::path hidden_path_ = directory.get_path() / "hidden";
};

TEST_F(UnreadableBlobTest, IsReportedAndKeptUntilItIsRemoved) {
  EXPECT_THAT(losses.get_values(), ElementsAre(digest_));
  EXPECT_EQ(store->find(digest_), nullptr);
  EXPECT_TRUE(std::filesystem::is_symlink(path_));
  store->remove(digest_);
  store->collect_garbage();
  EXPECT_FALSE(std::filesystem::is_symlink(path_));
}

TEST_F(UnreadableBlobTest, ReturnsOnceItIsReadable) {
  const BlobMaintainer maintainer(
      *store, {.interval = std::chrono::milliseconds(2)}, [](const SyncRequest&) {},
      [&](const BlobHandle& blob) { EXPECT_TRUE(store->publish({blob})); });
  std::filesystem::rename(hidden_path_, path_);
  EXPECT_TRUE(wait_until([&] { return store->find(digest_) != nullptr; }));
  EXPECT_FALSE(store->is_unreadable(digest_));
}

TEST_F(UnreadableBlobTest, IsKeptByAStartThatCannotReadItsSize) {
  ASSERT_TRUE(BlobStore::open(directory.get_path(), 0, [](auto&&...) {}));
  reopen_store();
  const BlobHandle blob = store->find(digest_);
  EXPECT_EQ(store->verify(blob).error().code, ErrorCode::kIo);
  EXPECT_TRUE(store->is_unreadable(digest_));
  std::filesystem::rename(hidden_path_, path_);
  EXPECT_EQ(store->verify(blob).error().code, ErrorCode::kIo);
  EXPECT_EQ(read_blob(digest_), content_);
  EXPECT_TRUE(store->verify(add_blob(content_)));
}

TEST_F(UnreadableBlobTest, IsReplacedOnlyByASyncedCopy) {
  {
    const ScopedDiskFaults faults({.should_fail_sync = is_regular_file});
    EXPECT_FALSE(commit_blob(content_));
    EXPECT_TRUE(std::filesystem::is_symlink(path_));
  }
  EXPECT_TRUE(store->verify(add_blob(content_)));
}

}  // namespace
}  // namespace parareal
