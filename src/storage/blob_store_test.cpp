#include "storage/blob_store.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "storage/test_support.h"
#include "storage/testing/disk_faults.h"

namespace parareal {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class BlobStoreTest : public testing::Test, protected TestStore {
 protected:
  const std::string content_ = generate_content(2 * kBlobChunkSizeBytes + 17);
  const Digest digest_ = compute_digest(content_);
  const std::filesystem::path path_ = get_blob_path(digest_);
};

TEST_F(BlobStoreTest, CommittedBlobIsVisibleOnlyOncePublished) {
  const BlobHandle blob = *commit_blob(content_);
  EXPECT_EQ(store->find(digest_), nullptr);
  ASSERT_TRUE(store->publish({blob}));
  EXPECT_EQ(store->find(digest_), blob);
  EXPECT_EQ(read_blob(digest_), content_);
  EXPECT_EQ(store->get_stored_bytes(), content_.size());
}

TEST_F(BlobStoreTest, BlobHasAFileWhileItIsWrittenOrCommitted) {
  auto writer = *store->create_writer(digest_, std::ssize(content_));
  EXPECT_TRUE(store->has_file(digest_));
  EXPECT_FALSE(store->has_file(compute_digest(content_.substr(1))));
  writer.reset();
  EXPECT_FALSE(store->has_file(digest_));
  const BlobHandle blob = *commit_blob(content_);
  EXPECT_TRUE(store->has_file(digest_));
}

TEST_F(BlobStoreTest, ReopeningKeepsBlobsAndRemovesTemporaryFiles) {
  add_blob(content_);
  std::ofstream(store->make_temporary_path()) << "partial";
  reopen_store();
  EXPECT_THAT(store->list_digests(), ElementsAre(digest_));
  EXPECT_EQ(count_files(), 1);
  EXPECT_TRUE(store->verify(store->find(digest_)));
}

TEST_F(BlobStoreTest, CompactionOfTheIndexKeepsEveryBlobAndEveryHandle) {
  const BlobHandle pinned_blob = add_blob(content_);
  std::set<Digest> digests{digest_};
  for (int index = 0; index < 1000; ++index)
    digests.insert(add_blob(std::to_string(index))->digest);
  const Digest removed_digest = compute_digest(std::string_view("0"));
  store->remove(removed_digest);
  store->collect_garbage();
  digests.erase(removed_digest);

  std::vector<Digest> visited_digests;
  for (BlobHandle blob = store->find_next({}); blob; blob = store->find_next(blob->digest)) {
    EXPECT_TRUE(store->verify(blob));
    visited_digests.push_back(blob->digest);
  }
  EXPECT_THAT(visited_digests, testing::ElementsAreArray(digests));
  EXPECT_EQ(store->list_digests(), visited_digests);
  EXPECT_TRUE(std::ranges::all_of(digests, std::bind_front(&BlobStore::has_file, store.get())));
  EXPECT_EQ(store->find(digest_), pinned_blob);
  EXPECT_EQ(count_files(), digests.size());
}

TEST_F(BlobStoreTest, ContentWithAnotherDigestOrSizeIsRefused) {
  for (const std::string& content : {generate_content(content_.size(), 2), content_.substr(1)}) {
    const auto writer = *store->create_writer(digest_, std::ssize(content_));
    ASSERT_TRUE(writer->append(std::as_bytes(std::span(content))));
    EXPECT_EQ(store->commit(*writer).error().code, ErrorCode::kDataLoss);
  }
  EXPECT_EQ(count_files(), 0);
}

TEST_F(BlobStoreTest, ReaderWithholdsTheLastChunkOfABlobDamagedAfterOpening) {
  constexpr size_t kPrefixSizeBytes = 4;
  const BlobFile file = store->get_file(add_blob(content_));
  BlobReader intact_reader(file, *open_blob_file(file), kPrefixSizeBytes);
  BlobReader damaged_reader(file, *open_blob_file(file), kPrefixSizeBytes);
  std::string prefix(kPrefixSizeBytes, '\0');
  const auto chunk = std::as_writable_bytes(std::span(prefix));
  EXPECT_TRUE(intact_reader.read_chunk(chunk));
  EXPECT_EQ(prefix, content_.substr(0, kPrefixSizeBytes));
  corrupt_file(path_);
  EXPECT_EQ(damaged_reader.read_chunk(chunk).error().code, ErrorCode::kDataLoss);
}

TEST_F(BlobStoreTest, DamagedBlobIsReportedAndRemoved) {
  const std::vector<std::function<void()>> damages = {
      [&] { corrupt_file(path_); }, [&] { std::filesystem::resize_file(path_, 100); },
      [&] { std::filesystem::resize_file(path_, content_.size() + 1); },
      [&] { std::filesystem::remove(path_); }};
  // The checksum detects the damage, and after a restart the digest does.
  for (const bool restarts : {false, true}) {
    for (const auto& damage_file : damages) {
      add_blob(content_);
      const size_t loss_count = losses.get_count();
      if (restarts) reopen_store();
      damage_file();
      EXPECT_FALSE(store->verify(store->find(digest_)));
      EXPECT_EQ(losses.get_count(), loss_count + 1);
      EXPECT_EQ(store->find(digest_), nullptr);
      EXPECT_EQ(count_files(), 0);
    }
  }
}

TEST_F(BlobStoreTest, SecondCopyDoesNotReplaceAnIntactFile) {
  const BlobHandle blob = add_blob(content_);
  const TemporaryDirectory link_directory;
  std::filesystem::create_hard_link(path_, link_directory.get_path() / "first");
  EXPECT_EQ(*commit_blob(content_), blob);
  EXPECT_TRUE(std::filesystem::equivalent(path_, link_directory.get_path() / "first"));
  EXPECT_EQ(count_files(), 1);
}

TEST_F(BlobStoreTest, SecondCopyReplacesAFileThatAPowerLossTruncated) {
  add_blob(content_);
  std::filesystem::resize_file(path_, 0);
  reopen_store();
  add_blob(content_);
  EXPECT_THAT(losses.get_values(), ElementsAre(digest_));
  EXPECT_EQ(read_blob(digest_), content_);
}

TEST_F(BlobStoreTest, RemovedBlobIsUnlinkedOnceItIsNotPinned) {
  BlobHandle blob = add_blob(content_);
  store->remove(digest_);
  EXPECT_EQ(store->find(digest_), nullptr);
  store->collect_garbage();
  EXPECT_TRUE(store->verify(blob));
  blob = nullptr;
  store->collect_garbage();
  EXPECT_EQ(count_files(), 0);
  EXPECT_EQ(store->get_stored_bytes(), 0);
  EXPECT_THAT(losses.get_values(), IsEmpty());
}

TEST_F(BlobStoreTest, NewBlobsReplaceTheFilesOfRemovedOnesBeforeAnyCollection) {
  const BlobHandle pinned_blob = add_blob(content_);
  store->remove(digest_);
  for (int seed = 2; seed < 10; ++seed) {
    const Digest digest = add_blob(generate_content(content_.size(), seed))->digest;
    EXPECT_EQ(count_files(), 2);
    store->remove(digest);
  }
  EXPECT_TRUE(store->verify(pinned_blob));
}

TEST_F(BlobStoreTest, DelayedUnlinkSparesABlobThatWasAddedAgain) {
  add_blob(content_);
  store->remove(digest_);
  add_blob(content_);
  store->collect_garbage();
  EXPECT_TRUE(store->verify(store->find(digest_)));
}

TEST_F(BlobStoreTest, DiscardedBlobCannotBePublished) {
  const BlobHandle blob = *commit_blob(content_);
  const BlobHandle other_blob = *commit_blob("other");
  corrupt_file(path_);
  EXPECT_FALSE(store->verify(blob));
  EXPECT_FALSE(store->publish({other_blob, blob}));
  EXPECT_THAT(store->list_digests(), IsEmpty());
}

TEST_F(BlobStoreTest, ExpectedBlobThatIsAbsentIsReported) {
  EXPECT_EQ(store->find_expected(digest_).error().code, ErrorCode::kNotFound);
  EXPECT_THAT(losses.get_values(), ElementsAre(digest_));
}

TEST_F(BlobStoreTest, BlobThatWouldUseTheSpaceOfMetadataIsRefused) {
  reopen_store(/*min_free_bytes=*/int64_t{1} << 60);
  EXPECT_EQ(commit_blob(content_).error().code, ErrorCode::kResourceExhausted);
  EXPECT_EQ(store->get_free_bytes(), 0);
}

TEST_F(BlobStoreTest, DeletedDirectoryIsCreatedAgainUnlessItsParentIsMissing) {
  const std::filesystem::path path = directory.get_path() / "data/blobs";
  const auto nested_store = *BlobStore::open(path, 0, [](const Digest&, const Error&) {});
  std::filesystem::remove(path);
  nested_store->collect_garbage();
  EXPECT_TRUE(std::filesystem::is_directory(path));
  EXPECT_GT(nested_store->get_free_bytes(), 0);

  std::filesystem::remove_all(path.parent_path());
  nested_store->collect_garbage();
  EXPECT_EQ(nested_store->get_free_bytes(), 0);
}

TEST_F(BlobStoreTest, FullDiskLeavesNoFile) {
  const ScopedDiskFaults faults({.should_fail_write = is_regular_file});
  EXPECT_EQ(commit_blob(content_).error().code, ErrorCode::kResourceExhausted);
  EXPECT_EQ(count_files(), 0);
}

TEST_F(BlobStoreTest, PublishedBlobSurvivesConcurrentRemovalAndCollection) {
  const std::jthread collector([&](const std::stop_token& stop_token) {
    while (!stop_token.stop_requested()) store->collect_garbage();
  });
  for (int iteration = 0; iteration < 500; ++iteration) {
    const Digest digest = add_blob("small")->digest;
    ASSERT_TRUE(store->verify(store->find(digest)));
    store->remove(digest);
  }
}

}  // namespace
}  // namespace parareal
