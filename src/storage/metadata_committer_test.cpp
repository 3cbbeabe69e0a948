#include "storage/metadata_committer.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "storage/test_support.h"
#include "storage/testing/disk_faults.h"

namespace parareal {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::Pair;

constexpr int64_t kReserveSizeBytes = 1 << 20;

class MetadataCommitterTest : public testing::Test {
 protected:
  MetadataCommitterTest() {
    const auto record_batches = [this](const std::vector<uint64_t>& batch_ids) {
      for (const uint64_t batch_id : batch_ids) written_batch_ids_.add_value(batch_id);
    };
    committer_.emplace(
        *MetadataDatabase::open(path_), *SpaceReserve::open(reserve_path_, kReserveSizeBytes),
        MetadataCommitter::Handlers{record_batches,
                                    [this](const Error& error) { failures_.add_value(error); }});
  }

  bool wait_for_batches(size_t batch_count) const {
    return wait_until([&] { return written_batch_ids_.get_count() == batch_count; });
  }

  std::map<std::string, std::string> restart_and_read() {
    committer_.reset();
    return (*MetadataDatabase::open(path_))->take_initial_values();
  }

  void expect_retries_during(const DiskFaults& faults) {
    {
      const ScopedDiskFaults scoped_faults(faults);
      committer_->submit_batch(1, {{"kept", "first"}, {"replaced", "first"}});
      ASSERT_TRUE(wait_until([&] { return failures_.get_count() >= 1; }));
      committer_->submit_batch(2, {{"replaced", "second"}});
      ASSERT_TRUE(wait_until([&] { return failures_.get_count() >= 2; }));
      EXPECT_THAT(written_batch_ids_.get_values(), IsEmpty());
      EXPECT_TRUE(committer_->is_failing());
      EXPECT_EQ(committer_->has_io_error(), faults.should_fail_sync != nullptr);
    }
    ASSERT_TRUE(wait_for_batches(2));
    EXPECT_FALSE(committer_->is_failing());
    EXPECT_FALSE(committer_->has_io_error());
    EXPECT_THAT(written_batch_ids_.get_values(), ElementsAre(1, 2));
    EXPECT_THAT(restart_and_read(), ElementsAre(Pair("kept", "first"), Pair("replaced", "second")));
  }

  // `faults` apply until half of the reserve is released.
  void expect_commit_from_reserve(DiskFaults faults, std::function<bool(int)> DiskFaults::* call) {
    faults.*call = [&](int descriptor) {
      const bool is_reserve =
          std::filesystem::equivalent(get_descriptor_path(descriptor), reserve_path_);
      return !is_reserve && std::filesystem::file_size(reserve_path_) > kReserveSizeBytes / 2;
    };
    const ScopedDiskFaults scoped_faults(faults);
    committer_->submit_batch(1, {{"key", "value"}});
    ASSERT_TRUE(
        wait_until([&] { return written_batch_ids_.get_count() + failures_.get_count() > 0; }));
    EXPECT_EQ(failures_.get_count(), 0);
    EXPECT_EQ(std::filesystem::file_size(reserve_path_), kReserveSizeBytes);
  }

  const TemporaryDirectory directory_;
  const std::filesystem::path path_ = directory_.get_path() / "metadata.sqlite";
  const std::filesystem::path reserve_path_ = directory_.get_path() / "reserve";
  Recorder<uint64_t> written_batch_ids_;
  Recorder<Error> failures_;
  std::optional<MetadataCommitter> committer_;
};

TEST_F(MetadataCommitterTest, FileWritePrecedesLaterBatchesAndTheDestructor) {
  // Each write records an ID that no batch has.
  committer_->submit_file_write([this] { written_batch_ids_.add_value(100); });
  ASSERT_TRUE(wait_for_batches(1));
  committer_->submit_file_write([this] { written_batch_ids_.add_value(200); });
  committer_->submit_batch(1, {{"key", "value"}});
  ASSERT_TRUE(wait_for_batches(3));
  committer_->submit_file_write([this] { written_batch_ids_.add_value(300); });
  committer_.reset();
  EXPECT_THAT(written_batch_ids_.get_values(), ElementsAre(100, 200, 1, 300));
}

TEST_F(MetadataCommitterTest, RestartReadsTheFoldOfAllBatches) {
  std::minstd_rand generator(1);
  std::map<std::string, std::string> expected_values;
  std::vector<uint64_t> expected_batch_ids;
  for (uint64_t batch_id = 0; batch_id < 300; ++batch_id) {
    std::vector<MetadataWrite> writes(generator() % 4);
    for (MetadataWrite& write : writes) {
      write.key = std::string(generator() % 20, '\0');
      expected_values.erase(write.key);
      if (generator() % 3 == 0) continue;
      write.value = expected_values[write.key] = generate_content(generator() % 3 * 5000, batch_id);
    }
    committer_->submit_batch(batch_id, writes);
    expected_batch_ids.push_back(batch_id);
    if (batch_id % 10 == 9) {
      ASSERT_TRUE(wait_for_batches(batch_id + 1));
    }
  }
  EXPECT_EQ(written_batch_ids_.get_values(), expected_batch_ids);
  EXPECT_EQ(restart_and_read(), expected_values);
}

TEST_F(MetadataCommitterTest, BatchIsNotAcknowledgedWhileFsyncFails) {
  expect_retries_during({.should_fail_sync = is_regular_file});
}

TEST_F(MetadataCommitterTest, BatchIsNotAcknowledgedWhileTheDiskIsFull) {
  expect_retries_during({.should_fail_write = is_regular_file});
}

TEST_F(MetadataCommitterTest, CrashDoesNotReviveAFailedCommitThatALaterBatchUndid) {
  {
    const ScopedDiskFaults faults({.should_fail_sync = is_regular_file});
    committer_->submit_batch(1, {{"key", "value"}});
    ASSERT_TRUE(wait_until([&] { return failures_.get_count() >= 1; }));
    committer_->submit_batch(2, {{"key", std::nullopt}});
  }
  ASSERT_TRUE(wait_for_batches(2));
  const TemporaryDirectory crash_image;
  std::filesystem::copy(directory_.get_path(), crash_image.get_path());
  const auto database = *MetadataDatabase::open(crash_image.get_path() / path_.filename());
  EXPECT_THAT(database->take_initial_values(), IsEmpty());
}

TEST_F(MetadataCommitterTest, ReserveLetsABatchCommitOnAFullDisk) {
  expect_commit_from_reserve({}, &DiskFaults::should_fail_write);
}

TEST_F(MetadataCommitterTest, ReserveLetsABatchCommitOverQuota) {
  expect_commit_from_reserve({.write_error_number = EDQUOT}, &DiskFaults::should_fail_write);
}

TEST_F(MetadataCommitterTest, ReserveLetsABatchCommitWhenOnlyFsyncReportsAFullDisk) {
  expect_commit_from_reserve({.sync_error_number = ENOSPC}, &DiskFaults::should_fail_sync);
}

TEST_F(MetadataCommitterTest, FailedReadIsAnIoErrorUntilItsRepetitionSucceeds) {
  // The value exceeds the page cache.
  committer_->submit_batch(1, {{"record/large", generate_content(2 << 20, 1)}});
  ASSERT_TRUE(wait_for_batches(1));
  Recorder<bool> read_outcomes;
  {
    const ScopedDiskFaults faults({.should_fail_read = [](int) { return true; }});
    committer_->submit_read({"record/"}, [&](const Result<MetadataValues>& rows) {
      read_outcomes.add_value(static_cast<bool>(rows));
    });
    ASSERT_TRUE(wait_until([&] { return read_outcomes.get_count() == 1; }));
    EXPECT_THAT(read_outcomes.get_values(), ElementsAre(false));
    EXPECT_TRUE(committer_->has_io_error());
  }
  EXPECT_TRUE(wait_until([&] { return !committer_->has_io_error(); }));
}

}  // namespace
}  // namespace parareal
