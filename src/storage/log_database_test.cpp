#include "storage/log_database.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <fstream>
#include <map>

#include "storage/test_support.h"

namespace parareal {
namespace {

class LogDatabaseTest : public testing::Test {
 protected:
  static constexpr int64_t kLimitBytes = 1 << 20;

  Result<void> append_text(const std::string& run_id, int slice_index, int64_t end_offset_bytes,
                           const std::string& text) {
    pb::LogPage page;
    pb::LogChunk& chunk = *page.add_chunks();
    chunk.set_slice_index(slice_index);
    chunk.set_end_offset_bytes(end_offset_bytes);
    chunk.set_text(text);
    return database->append_chunks(run_id, page);
  }

  std::map<int, std::string> read_slice_texts(const std::string& run_id, pb::LogQuery query = {}) {
    std::map<int, std::string> texts;
    while (true) {
      const pb::LogPage page = *database->read_page(run_id, query);
      for (const pb::LogChunk& chunk : page.chunks()) texts[chunk.slice_index()] += chunk.text();
      if (!page.has_more()) return texts;
      query.set_after_sequence_number(page.last_sequence_number());
    }
  }

  TemporaryDirectory directory;
  const std::filesystem::path path = directory.get_path() / kLogFileName;
  std::optional<LogDatabase> database{std::in_place, path, kLimitBytes};
};

TEST_F(LogDatabaseTest, RepeatedChunkIsStoredOnceAndOutlivesARestart) {
  EXPECT_TRUE(read_slice_texts("a").empty());
  EXPECT_FALSE(std::filesystem::exists(path));
  for (const char* run_id : {"a", "a", "b"}) ASSERT_TRUE(append_text(run_id, 3, 4, "text"));
  ASSERT_TRUE(database->remove_log("b"));
  database.emplace(path);
  EXPECT_THAT(read_slice_texts("a"), testing::ElementsAre(testing::Pair(3, "text")));
  EXPECT_THAT(*database->list_run_ids(), testing::ElementsAre("a"));
}

TEST_F(LogDatabaseTest, LargeLogKeepsTheEndOfEverySliceAndAllOfASmallOne) {
  ASSERT_TRUE(append_text("a", 100, 6, "quiet\n"));
  for (int slice_index = 0; slice_index < 100; ++slice_index) {
    for (int index = 1; index <= 4; ++index) {
      ASSERT_TRUE(append_text("a", slice_index, int64_t{index} * 16001,
                              std::string(16000, 'x') + std::to_string(index)));
    }
  }
  std::map<int, std::string> texts = read_slice_texts("a");
  EXPECT_EQ(texts.extract(100).mapped(), "quiet\n");
  ASSERT_EQ(texts.size(), 100);
  int64_t size_bytes = 0;
  for (const auto& [slice_index, text] : texts) {
    EXPECT_THAT(text, testing::EndsWith(std::string(4000, 'x') + "4")) << slice_index;
    size_bytes += std::ssize(text);
  }
  EXPECT_THAT(size_bytes, testing::AllOf(testing::Le(kLimitBytes), testing::Gt(kLimitBytes / 2)));
}

TEST_F(LogDatabaseTest, DamagedFileIsReplacedAndACursorStaysValid) {
  ASSERT_TRUE(append_text("a", 0, 3, "old"));
  pb::LogQuery query;
  query.set_after_sequence_number(database->read_page("a", {})->last_sequence_number());
  database.emplace(path);
  std::ofstream(path) << std::string(8192, 'x');
  EXPECT_EQ(append_text("a", 0, 6, "new").error().code, ErrorCode::kDataLoss);
  ASSERT_TRUE(append_text("a", 0, 6, "new"));
  EXPECT_THAT(read_slice_texts("a", query), testing::ElementsAre(testing::Pair(0, "new")));
}

}  // namespace
}  // namespace parareal
