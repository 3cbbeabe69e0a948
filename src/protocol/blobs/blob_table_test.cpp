#include "protocol/blobs/blob_table.h"

#include <gtest/gtest.h>

#include "protocol/context/test_cluster.h"

namespace parareal {
namespace {

// The parameter is whether the table learns of the loss before the new file arrives.
class ReplacedBlobTest : public testing::TestWithParam<bool> {
 protected:
  // Replaces the file while its sync is in progress, and returns that sync's ID.
  uint64_t replace_file_during_sync() {
    blobs_.handle_added(digest_);
    EXPECT_FALSE(blobs_.make_durable(digest_));
    const uint64_t sync_id = test_.environment.last_sync_id;
    if (GetParam()) blobs_.handle_lost(digest_);
    blobs_.handle_added(digest_);
    EXPECT_FALSE(blobs_.make_durable(digest_));
    return sync_id;
  }

  TestCluster test_{1, 1};
  BlobTable blobs_{test_.context, {}};
  const Digest digest_ = compute_digest(std::string_view("state"));
};

TEST_P(ReplacedBlobTest, SyncOfTheOldFileDoesNotMakeItDurable) {
  blobs_.handle_synced(digest_, replace_file_during_sync());
  EXPECT_FALSE(blobs_.make_durable(digest_));
}

TEST_P(ReplacedBlobTest, BecomesDurableAlthoughTheSyncOfTheOldFileNeverEnds) {
  replace_file_during_sync();
  blobs_.handle_synced(digest_, test_.environment.last_sync_id);
  EXPECT_TRUE(blobs_.make_durable(digest_));
}

INSTANTIATE_TEST_SUITE_P(BlobTable, ReplacedBlobTest, testing::Bool());

TEST(BlobTableTest, BlobThatArrivesAfterItsRetentionIsKept) {
  TestCluster test(1, 1);
  BlobTable blobs(test.context, {});
  DeferredCall call(test.context.runtime, [] {});
  const Digest digest = compute_digest(std::string_view("state"));
  blobs.watch(digest, call);
  blobs.retain_upload(digest);
  test.advance_time({100});
  blobs.remove_expired_blobs();
  blobs.handle_added(digest);
  test.advance_time({100});
  blobs.remove_expired_blobs();
  EXPECT_TRUE(blobs.contains(digest));
}

class GuaranteedUploadTest : public testing::Test {
 protected:
  GuaranteedUploadTest() {
    blobs_.handle_added(digest_);
    blobs_.retain_upload(digest_, /*is_guaranteed=*/true);
  }

  void pin_and_delete_run() {
    blobs_.pin(run_id_, digest_);
    pb::RunSummary tombstone;
    tombstone.set_run_id(run_id_);
    tombstone.set_version(2);
    tombstone.set_is_deleted(true);
    test_.context.catalog.merge(tombstone, /*is_rumor=*/false);
  }
  bool is_kept_after(Duration duration) {
    blobs_.remove_expired_blobs();
    test_.environment.time += duration;
    blobs_.remove_expired_blobs();
    for (int count = 0; count < 2; ++count) {
      test_.advance_time({2 * kUnusedBlobLifetime.count});
      blobs_.remove_expired_blobs();
    }
    return blobs_.contains(digest_);
  }

  TestCluster test_{1, 1};
  BlobTable blobs_{test_.context, {}};
  const Digest digest_ = compute_digest(std::string_view("input"));
  const std::string run_id_ = "0123456789abcdef";
};

TEST_F(GuaranteedUploadTest, SoleUploadEndsWithItsRun) {
  blobs_.consume_upload(run_id_, digest_);
  pin_and_delete_run();
  EXPECT_FALSE(is_kept_after(Duration(0)));
}

TEST_F(GuaranteedUploadTest, OutlivesARunThatAnotherNodeHasSubmitted) {
  pin_and_delete_run();
  EXPECT_TRUE(is_kept_after(kUploadLifetime / 2));
  EXPECT_FALSE(is_kept_after(kUploadLifetime / 2));
}

TEST_F(GuaranteedUploadTest, OutlivesTheRunOfASecondUpload) {
  blobs_.retain_upload(digest_);
  blobs_.consume_upload(run_id_, digest_);
  pin_and_delete_run();
  EXPECT_TRUE(is_kept_after(kUploadLifetime / 2));
  EXPECT_FALSE(is_kept_after(kUploadLifetime / 2));
}

TEST_F(GuaranteedUploadTest, OutlivesTheReleaseOfASecondUpload) {
  blobs_.retain_upload(digest_);
  blobs_.release_upload(digest_);
  EXPECT_TRUE(is_kept_after(kUploadLifetime / 2));
  EXPECT_FALSE(is_kept_after(kUploadLifetime / 2));
}

TEST(BlobTableTest, PackedPinsAreLoadedLikeTheirRows) {
  const std::string run_id = "0123456789abcdef";
  StoredState state;
  for (int saved_count = 0; saved_count < 3; ++saved_count) {
    pb::StoredPin pin;
    pin.set_run_id(run_id);
    pin.set_digest(state.blob_digests.emplace_back(compute_digest(std::to_string(saved_count))));
    pin.set_expiry_saved_count(saved_count);
    ASSERT_TRUE(pack_pin(pin.SerializeAsString(), state.metadata));
  }
  EXPECT_EQ(state.metadata.size(), 1);
  TestCluster test(1, 1);
  const BlobTable blobs(test.context, state);
  EXPECT_TRUE(blobs.has_unpublished_pins());
  for (int saved_count = 0; const Digest& digest : state.blob_digests) {
    EXPECT_TRUE(blobs.has_any_pin(digest) && blobs.is_unconfirmed(run_id, digest));
    EXPECT_EQ(blobs.get_expiry_saved_count(run_id, digest), saved_count++);
  }
}

class UnreadablePinnedBlobTest : public testing::Test {
 protected:
  UnreadablePinnedBlobTest() {
    blobs_.handle_added(digest_);
    blobs_.pin(run_id_, digest_);
    blobs_.handle_unreadable(digest_);
  }

  TestCluster test_{1, 1};
  BlobTable blobs_{test_.context, {}};
  const Digest digest_ = compute_digest(std::string_view("state"));
  const std::string run_id_ = "0123456789abcdef";
};

TEST_F(UnreadablePinnedBlobTest, CountsAsACopyAgainOnceItIsVerified) {
  EXPECT_TRUE(blobs_.take_pin_loss());
  test_.advance_time({100});
  blobs_.remove_expired_blobs();
  blobs_.handle_added(digest_);
  EXPECT_FALSE(blobs_.is_pinned(run_id_, digest_));
  blobs_.handle_synced(digest_, test_.environment.last_sync_id);
  EXPECT_TRUE(blobs_.is_pinned(run_id_, digest_));
}

TEST_F(UnreadablePinnedBlobTest, IsReleasedWithItsRun) {
  EXPECT_TRUE(blobs_.is_unreadable(digest_));
  pb::RunSummary tombstone;
  tombstone.set_run_id(run_id_);
  tombstone.set_version(2);
  tombstone.set_is_deleted(true);
  test_.context.catalog.merge(tombstone, /*is_rumor=*/false);
  EXPECT_FALSE(blobs_.is_unreadable(digest_));
}

class ExpiringPinTest : public testing::Test {
 protected:
  ExpiringPinTest() {
    blobs_.handle_added(digest_);
    blobs_.pin_until_expiry(run_id_, digest_, 10);
  }

  bool is_blob_kept(int saved_count) {
    blobs_.release_expired_pins(run_id_, saved_count);
    test_.advance_time({100});
    blobs_.remove_expired_blobs();
    return blobs_.contains(digest_);
  }

  TestCluster test_{1, 1};
  BlobTable blobs_{test_.context, {}};
  const Digest digest_ = compute_digest(std::string_view("state"));
  const std::string run_id_ = "0123456789abcdef";
};

TEST_F(ExpiringPinTest, LastsUntilItsLatestCheckpointExpires) {
  blobs_.pin_until_expiry(run_id_, digest_, 12);
  blobs_.pin_until_expiry(run_id_, digest_, 11);
  EXPECT_TRUE(is_blob_kept(11));
  EXPECT_FALSE(is_blob_kept(12));
}

TEST_F(ExpiringPinTest, NeverReleasesABlobThatIsAlsoASavedState) {
  blobs_.pin(run_id_, digest_);
  blobs_.pin_until_expiry(run_id_, digest_, 11);
  EXPECT_TRUE(is_blob_kept(100));
}

TEST_F(ExpiringPinTest, NeverReleasesABlobOfAnotherRun) {
  blobs_.pin_until_expiry("ffffffffffffffff", digest_, 10);
  EXPECT_TRUE(is_blob_kept(100));
}

TEST_F(ExpiringPinTest, StillExpiresAfterItsBlobWasUnreadable) {
  blobs_.handle_unreadable(digest_);
  blobs_.handle_added(digest_);
  blobs_.handle_synced(digest_, test_.environment.last_sync_id);
  EXPECT_TRUE(is_blob_kept(9));
  EXPECT_FALSE(is_blob_kept(10));
}

}  // namespace
}  // namespace parareal
