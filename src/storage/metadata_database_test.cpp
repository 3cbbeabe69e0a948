#include "storage/metadata_database.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>

#include "protocol/core/hashing.h"
#include "protocol/core/metadata_writer.h"
#include "storage/test_support.h"
#include "storage/testing/disk_faults.h"

namespace parareal {
namespace {

using testing::HasSubstr;

constexpr size_t kPageSizeBytes = 4096;

class MetadataDatabaseTest : public testing::Test {
 protected:
  MetadataDatabaseTest() {
    for (int index = 0; index < 200; ++index) {
      values_[fmt::format("key{:03}", index)] = generate_content(index == 0 ? 9000 : 100, index);
    }
    EXPECT_TRUE(open_database()->commit({values_.begin(), values_.end()}));
  }

  std::unique_ptr<MetadataDatabase> open_database() const { return *MetadataDatabase::open(path_); }
  std::string read_bytes() const { return *read_file(path_, size_t{1} << 24); }
  void write_bytes(const std::string& bytes) const { std::ofstream(path_) << bytes; }
  void execute_sql(const std::string& sql) const {
    ASSERT_TRUE(SqliteConnection::open(path_)->execute_sql(sql)) << sql;
  }

  void expect_repair_without(const std::string& lost_key) {
    values_.erase(lost_key);
    values_.erase(kJoinKey);
    for (const bool is_damaged : {true, false}) {
      const auto database = open_database();
      EXPECT_EQ(database->get_initial_damage().has_value(), is_damaged) << lost_key;
      EXPECT_TRUE(database->take_initial_values() == values_) << lost_key;
    }
  }

  void convert_to_version_1() const {
    execute_sql(
        "ALTER TABLE metadata RENAME TO source; DROP TABLE total; PRAGMA user_version = 1;"
        "CREATE TABLE metadata (key BLOB PRIMARY KEY, value BLOB NOT NULL) WITHOUT ROWID;"
        "INSERT INTO metadata SELECT key, value FROM source; DROP TABLE source");
  }

  void convert_to_version_2() const {
    std::string sql = "BEGIN; PRAGMA user_version = 2;";
    uint64_t total_checksum = 0;
    for (const auto& [key, value] : values_) {
      const uint64_t checksum = compute_hash(value, compute_hash(key, 2));
      total_checksum += checksum;
      sql += fmt::format("UPDATE metadata SET checksum = {} WHERE key = CAST('{}' AS BLOB);",
                         static_cast<int64_t>(checksum), key);
    }
    execute_sql(fmt::format("{} UPDATE total SET checksum = {}; COMMIT", sql,
                            static_cast<int64_t>(total_checksum)));
  }

  // Opens the file in a process that is killed before its write or fsync with `call_index`. Returns
  // false if it makes fewer calls.
  bool open_until_killed(int call_index) const {
    const pid_t pid = fork();
    if (pid == 0) {
      const auto count_call = [&](int) { return call_index-- == 0 && raise(SIGKILL) != 0; };
      const ScopedDiskFaults faults({count_call, count_call});
      const bool has_opened = static_cast<bool>(MetadataDatabase::open(path_));
      _exit(has_opened ? 0 : 1);
    }
    int status = 0;
    EXPECT_EQ(waitpid(pid, &status, 0), pid);
    EXPECT_TRUE(status == 0 || (WIFSIGNALED(status) && WTERMSIG(status) == SIGKILL)) << status;
    return WIFSIGNALED(status) && WTERMSIG(status) == SIGKILL;
  }

  const TemporaryDirectory directory_;
  const std::filesystem::path path_ = directory_.get_path() / "metadata.sqlite";
  MetadataValues values_{{kJoinKey, ""}};
};

TEST_F(MetadataDatabaseTest, OmittedRowsAreReadOnDemand) {
  const auto database = *MetadataDatabase::open(
      path_, [](const std::string& key, const auto&...) { return key >= "key010"; });
  EXPECT_EQ(database->take_initial_values().rbegin()->first, "key009");
  MetadataValues expected(values_.find("key010"), values_.find("key020"));
  expected["key199"] = values_["key199"];
  EXPECT_TRUE(*database->read_rows({"key01", "key199", "absent"}) == expected);
}

TEST_F(MetadataDatabaseTest, AlteredOrMissingRowIsDetectedAndTheOthersAreKept) {
  int index = 0;
  for (const char* change : {"UPDATE metadata SET value = x'00'", "UPDATE metadata SET key = x'00'",
                             "UPDATE metadata SET key = CAST(key AS TEXT)",
                             "UPDATE metadata SET checksum = 1", "DELETE FROM metadata"}) {
    const std::string key = fmt::format("key{:03}", ++index);
    execute_sql(fmt::format("{} WHERE key = CAST('{}' AS BLOB)", change, key));
    expect_repair_without(key);
  }
}

TEST_F(MetadataDatabaseTest, DamagedFormatVersionLosesNoRow) {
  for (const int version : {0, 1, 2, kDiskFormatVersion + 1, -2}) {
    execute_sql(fmt::format("PRAGMA user_version = {}", version));
    expect_repair_without("");
  }
}

TEST_F(MetadataDatabaseTest, LaterFormatVersionIsRefusedAndUnchanged) {
  execute_sql("PRAGMA user_version = 99; UPDATE metadata SET checksum = 99");
  const std::string bytes = read_bytes();
  EXPECT_THAT(MetadataDatabase::open(path_).error().message, HasSubstr("format_version=99"));
  EXPECT_TRUE(read_bytes() == bytes);
}

TEST_F(MetadataDatabaseTest, FileThatIsNoDatabaseIsKeptAndReplacedByAnEmptyOne) {
  const std::string bytes = generate_content(8192);
  write_bytes(bytes);
  values_.clear();
  expect_repair_without("");
  EXPECT_TRUE(*read_file(path_.string() + ".damaged", bytes.size()) == bytes);
}

TEST_F(MetadataDatabaseTest, RandomDamageNeverGivesAWrongRowOrAnUnreportedLoss) {
  const std::string intact_bytes = read_bytes();
  std::minstd_rand generator(1);
  for (size_t trial_index = 0; trial_index < 200; ++trial_index) {
    std::string bytes = intact_bytes;
    // The first trials cover each byte of the file's header.
    const size_t offset = trial_index < 100 ? trial_index : generator() % bytes.size();
    if (trial_index < 160) {
      bytes[offset] = static_cast<char>(bytes[offset] ^ (1 << generator() % 8));
    } else if (trial_index < 190) {
      bytes.replace(offset - offset % kPageSizeBytes, kPageSizeBytes, intact_bytes,
                    generator() % (bytes.size() / kPageSizeBytes) * kPageSizeBytes, kPageSizeBytes);
    } else {
      bytes.resize(offset);
    }
    write_bytes(bytes);
    const auto database = MetadataDatabase::open(path_);
    ASSERT_TRUE(database) << trial_index << ": " << database.error().message;
    const MetadataValues values = (*database)->take_initial_values();
    EXPECT_TRUE(std::ranges::includes(values_, values)) << trial_index;
    EXPECT_TRUE(values == values_ || !values.contains(kJoinKey)) << trial_index;
    EXPECT_TRUE((*database)->commit({{"key001", "value"}})) << trial_index;
  }
}

TEST_F(MetadataDatabaseTest, CommitThatFindsDamageRepairsTheFile) {
  auto database = open_database();
  // These rows evict the others from SQLite's cache, and cause a checkpoint.
  MetadataChanges changes;
  for (int index = 0; index < 20; ++index) {
    changes[fmt::format("large{}", index)] = generate_content(100'000);
  }
  ASSERT_TRUE(database->commit(changes));
  std::string bytes = read_bytes();
  for (size_t offset = bytes.find("key100"); offset != std::string::npos;
       offset = bytes.find("key100")) {
    bytes.replace(offset - offset % kPageSizeBytes, kPageSizeBytes, kPageSizeBytes, '\0');
  }
  write_bytes(bytes);
  EXPECT_EQ(database->commit({{"key100", "value"}}).error().code, ErrorCode::kDataLoss);
  ASSERT_TRUE(database->commit({{"key100", "value"}}));
  database.reset();
  MetadataValues values = open_database()->take_initial_values();
  EXPECT_EQ(values["key100"], "value");
  EXPECT_TRUE(values.contains("key000") && values.contains("key199"));
  EXPECT_FALSE(values.contains(kJoinKey));
}

TEST_F(MetadataDatabaseTest, Version1IsMigratedWholeAfterAFailedAttempt) {
  convert_to_version_1();
  {
    const ScopedDiskFaults faults({.should_fail_write = is_regular_file});
    EXPECT_FALSE(MetadataDatabase::open(path_));
  }
  EXPECT_TRUE(open_database()->take_initial_values() == values_);
  EXPECT_TRUE(open_database()->take_initial_values() == values_);
  execute_sql("DELETE FROM metadata WHERE key = CAST('key007' AS BLOB)");
  expect_repair_without("key007");
}

TEST_F(MetadataDatabaseTest, Version2IsMigratedWholeAfterAKillAtAnyWrite) {
  convert_to_version_2();
  const std::string version_2_bytes = read_bytes();
  int call_index = 0;
  for (bool was_killed = true; was_killed; ++call_index) {
    write_bytes(version_2_bytes);
    was_killed = open_until_killed(call_index);
    for (int open_index = 0; open_index < 2; ++open_index) {
      ASSERT_TRUE(open_database()->take_initial_values() == values_) << call_index;
    }
    ASSERT_EQ(*SqliteConnection::open(path_)->query_text("PRAGMA user_version"),
              std::to_string(kDiskFormatVersion));
  }
  EXPECT_GT(call_index, 20);
}

TEST_F(MetadataDatabaseTest, DamagedVersion2KeepsItsIntactRows) {
  convert_to_version_2();
  execute_sql("UPDATE metadata SET value = x'00' WHERE key = CAST('key007' AS BLOB)");
  expect_repair_without("key007");
}

}  // namespace
}  // namespace parareal
