#include "storage/incoming_blobs.h"

#include <gtest/gtest.h>

#include "storage/blob_range_reader.h"
#include "storage/test_support.h"

namespace parareal {
namespace {

constexpr int64_t kSizeBytes = (int64_t{32} << 20) + 7;

class LargeBlobTest : public testing::Test, protected TestStore {
 protected:
  std::shared_ptr<IncomingBlob> open_blob() { return *blobs_.open_blob(digest_, kSizeBytes); }

  const std::string content_ = generate_content(kSizeBytes);
  const std::span<const std::byte> bytes_ = std::as_bytes(std::span(content_));
  const Digest digest_ = compute_digest(content_);
  IncomingBlobs& blobs_ = store->get_incoming_blobs();
};

TEST_F(LargeBlobTest, OverlappingSendersWriteEachByteOnce) {
  const auto first = open_blob();
  const auto second = open_blob();
  ASSERT_TRUE(first->write_chunk(0, bytes_.first(1000)));
  ASSERT_TRUE(second->write_chunk(0, bytes_.first(10)));
  ASSERT_TRUE(second->write_chunk(10, bytes_.subspan(10)));
  const auto blob = second->commit();
  ASSERT_TRUE(blob);
  ASSERT_TRUE(first->write_chunk(1000, bytes_.subspan(1000)));
  EXPECT_EQ(*first->commit(), *blob);
  EXPECT_TRUE(read_blob(digest_) == content_);
  EXPECT_EQ(count_files(), 1);
}

TEST_F(LargeBlobTest, DamagedLeadingBytesAreDiscardedAtTheEnd) {
  ASSERT_TRUE(open_blob()->write_chunk(0, bytes_.subspan(1, 1000)));
  const auto blob = open_blob();
  ASSERT_TRUE(blob->write_chunk(1000, bytes_.subspan(1000)));
  EXPECT_EQ(blob->commit().error().code, ErrorCode::kDataLoss);
  EXPECT_EQ(count_files(), 0);
  EXPECT_EQ(open_blob()->get_received_size_bytes(), 0);
}

TEST_F(LargeBlobTest, PartialFileExpiresOnlyWithoutASender) {
  auto blob = open_blob();
  ASSERT_TRUE(blob->write_chunk(0, bytes_.first(1000)));
  blobs_.remove_expired_blobs(IncomingBlob::Clock::now());
  blob = nullptr;
  EXPECT_FALSE(blobs_.is_progressing(digest_));
  store->collect_garbage();
  EXPECT_EQ(blobs_.get_received_size_bytes(digest_), 1000);
  blobs_.remove_expired_blobs(IncomingBlob::Clock::now());
  EXPECT_EQ(count_files(), 0);
  EXPECT_FALSE(store->has_file(digest_));
}

TEST_F(LargeBlobTest, RangeReaderReturnsNoByteThatChangedAfterItsVerification) {
  const auto reader = *BlobRangeReader::open(*store, add_blob(content_));
  std::vector<std::byte> range(2 * kBlobChunkSizeBytes + 3);
  for (const int64_t offset_bytes : {int64_t{0}, int64_t{12345}, kSizeBytes - std::ssize(range)}) {
    ASSERT_TRUE(reader->read_range(offset_bytes, range));
    EXPECT_TRUE(std::ranges::equal(range, bytes_.subspan(offset_bytes, range.size())));
  }
  corrupt_file(get_blob_path(digest_));
  range.resize(kSizeBytes);
  EXPECT_EQ(reader->read_range(0, range).error().code, ErrorCode::kDataLoss);
}

}  // namespace
}  // namespace parareal
