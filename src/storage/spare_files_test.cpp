#include "storage/spare_files.h"

#include <gtest/gtest.h>

#include "storage/test_support.h"

namespace parareal {
namespace {

constexpr int64_t kSizeBytes = 2 * SpareFiles::kMinSizeBytes;
constexpr int64_t kFileCount = SpareFiles::kFileCount;

class SpareFilesTest : public testing::Test, protected TestStore {
 protected:
  SpareFilesTest() { spare_files_.expect_size(kSizeBytes); }

  // Returns the number of files afterwards.
  int64_t maintain_files() {
    spare_files_.maintain();
    return count_files();
  }

  SpareFiles& spare_files_ = store->get_spare_files();
};

TEST_F(SpareFilesTest, BlobOfAnotherSizeOverwritesASpareFile) {
  ASSERT_EQ(maintain_files(), kFileCount);
  for (const int64_t size_bytes : {kSizeBytes - 1, kSizeBytes, kSizeBytes + 1}) {
    const std::string content = generate_content(size_bytes);
    EXPECT_TRUE(read_blob(add_blob(content)->digest) == content) << size_bytes;
  }
  EXPECT_EQ(count_files(), kFileCount);
}

TEST_F(SpareFilesTest, SmallBlobGetsANewFile) {
  maintain_files();
  EXPECT_FALSE(std::filesystem::exists(spare_files_.take_path(SpareFiles::kMinSizeBytes - 1)));
  EXPECT_EQ(std::filesystem::file_size(spare_files_.take_path(SpareFiles::kMinSizeBytes)),
            kSizeBytes);
}

TEST_F(SpareFilesTest, TakenFileIsReplacedAfterAnIntervalWithoutUse) {
  maintain_files();
  std::filesystem::remove(spare_files_.take_path(kSizeBytes));
  EXPECT_EQ(maintain_files(), kFileCount - 1);
  EXPECT_EQ(maintain_files(), kFileCount);
}

TEST_F(SpareFilesTest, RefillResumesAnIntervalAfterAPause) {
  std::shared_ptr<const void> pause = spare_files_.pause_refill();
  EXPECT_EQ(maintain_files(), 0);
  EXPECT_EQ(maintain_files(), 0);
  pause = nullptr;
  EXPECT_EQ(maintain_files(), 0);
  EXPECT_EQ(maintain_files(), kFileCount);
}

TEST_F(SpareFilesTest, UnusedFilesAreRemovedAndSmallStatesGetNone) {
  for (int index = 0; index < SpareFiles::kMaxIdleCount; ++index) {
    ASSERT_EQ(maintain_files(), kFileCount);
  }
  EXPECT_EQ(maintain_files(), 0);
  spare_files_.expect_size(SpareFiles::kMinSizeBytes - 1);
  EXPECT_EQ(maintain_files(), 0);
}

TEST_F(SpareFilesTest, RefillRecoversFromAFailure) {
  std::filesystem::remove(directory.get_path());
  spare_files_.maintain();
  std::filesystem::create_directory(directory.get_path());
  EXPECT_EQ(maintain_files(), kFileCount);
}

}  // namespace
}  // namespace parareal
