#include "delivery/run_delivery.h"

#include <gmock/gmock.h>

#include <fstream>
#include <limits>
#include <random>

#include "common/file.h"
#include "common/test_directory.h"
#include "result/job_result.h"
#include "scheme/problem/problem.h"

namespace parareal {
namespace {

namespace fs = std::filesystem;
using Files = std::map<std::string, Digest>;

constexpr int kSliceCount = 12;

// Calls `intercept_request` before each request to a directory.
class InterceptedStore final : public ObjectStore {
 public:
  InterceptedStore(const fs::path& directory, std::function<Result<void>()> intercept_request)
      : store_(open_directory_store(directory)), intercept_request_(std::move(intercept_request)) {}

  std::string get_url(const std::string& key) const override { return store_->get_url(key); }
  Result<std::string> write_object(const std::string& key, std::string_view content) override {
    RETURN_IF_ERROR(intercept_request_());
    return store_->write_object(key, content);
  }
  Result<std::string> write_stream(const std::string& key, int64_t size_bytes,
                                   const StreamReader& read_bytes) override {
    return store_->write_stream(key, size_bytes, read_bytes);
  }
  Result<std::string> replace_object(const std::string& key, std::string_view content,
                                     const std::string& expected_version) override {
    RETURN_IF_ERROR(intercept_request_());
    return store_->replace_object(
        key, content, ignores_conditions ? *store_->read_version(key) : expected_version);
  }
  Result<std::string> read_version(const std::string& key) override {
    RETURN_IF_ERROR(intercept_request_());
    return store_->read_version(key);
  }
  Result<std::optional<StoredObject>> read_object(const std::string& key) override {
    RETURN_IF_ERROR(intercept_request_());
    return store_->read_object(key);
  }

  bool ignores_conditions = false;

 private:
  std::shared_ptr<ObjectStore> store_;
  std::function<Result<void>()> intercept_request_;
};

Files hash_files(const fs::path& directory) {
  Files files;
  for (const fs::directory_entry& entry : fs::recursive_directory_iterator(directory)) {
    if (entry.is_regular_file())
      files[entry.path().lexically_relative(directory)] =
          compute_digest(*read_file(entry, 1 << 20));
  }
  return files;
}

class RunDeliveryTest : public testing::Test {
 protected:
  // Each slice has 10 steps.
  void define_run(int mean_step_count, int sampling_step_count) {
    const ModelDescription model{.fields = {{PARAREAL_FIELD_STATE, "u", "K", "", {"x"}, {3}, {}}}};
    const EncodedModelDescription encoded = encode_model_description(model);
    run_.Clear();
    run_.set_run_id("0123456789abcdef");
    run_.set_state(pb::RUN_STATE_COMPLETE);
    run_.mutable_job()->set_deliver_to("archive");
    *run_.mutable_job()->mutable_model_description() = encoded.description;
    pb::Problem& problem = *run_.mutable_job()->mutable_problem();
    problem.set_slice_count(kSliceCount);
    problem.set_step_count(int64_t{10} * kSliceCount);
    problem.mutable_output_request()->mutable_means()->set_count(mean_step_count);
    problem.mutable_output_request()->mutable_sampling()->set_count(sampling_step_count);
    ASSERT_TRUE(complete_output_plan(model.fields, 0, problem));
    for (int index = 0; index < kSliceCount; ++index) {
      pb::Certificate& certificate = *run_.add_slices()->mutable_certificate();
      const std::vector<double> values(count_diagnostic_values(problem, index), 1.0 / (index + 1));
      if (values.empty()) continue;
      certificate.mutable_diagnostics()->set_digest(compute_digest(values));
      certificate.mutable_diagnostics()->set_size_bytes(std::span(values).size_bytes());
      arrays_[compute_digest(values)] = values;
    }
  }

  Result<void> publish_prefix(RunDelivery& delivery, int slice_count,
                              pb::RunState partial_state = pb::RUN_STATE_RUNNING) const {
    pb::RunStatus run = run_;
    run.mutable_slices()->DeleteSubrange(slice_count, kSliceCount - slice_count);
    if (slice_count < kSliceCount) run.set_state(partial_state);
    return delivery.publish_slices(run,
                                   [&](const pb::Blob& blob) { return arrays_.at(blob.digest()); });
  }

  // As a node that takes over.
  Files deliver_whole_run(const fs::path& directory) const {
    RunDelivery delivery(open_directory_store(directory), run_, /*keeps_partial_mean=*/true);
    EXPECT_TRUE(publish_prefix(delivery, kSliceCount) || publish_prefix(delivery, kSliceCount));
    return hash_files(directory);
  }

  fs::path create_store_directory() {
    const fs::path directory = directory_.get_path() / std::to_string(++store_count_);
    fs::create_directory(directory);
    return directory;
  }

  pb::RunStatus run_;

 private:
  TemporaryDirectory directory_;
  int store_count_ = 0;
  std::map<Digest, std::vector<double>> arrays_;
};

TEST_F(RunDeliveryTest, ContentDoesNotDependOnThePublishedPrefixes) {
  for (const auto& [mean_step_count, sampling_step_count] :
       {std::pair{3, 1}, {10, 5}, {25, 1}, {25, 25}, {47, 30}, {500, 7}}) {
    define_run(mean_step_count, sampling_step_count);
    const Files expected = deliver_whole_run(create_store_directory());
    for (const auto& [keeps_partial_mean, stride] : {std::pair{true, 1}, {false, 1}, {false, 4}}) {
      const fs::path directory = create_store_directory();
      RunDelivery delivery(open_directory_store(directory), run_, keeps_partial_mean);
      for (int count = stride; count <= kSliceCount; count += stride)
        ASSERT_TRUE(publish_prefix(delivery, count));
      EXPECT_EQ(hash_files(directory), expected)
          << mean_step_count << " " << keeps_partial_mean << " " << stride;
    }
  }
}

TEST_F(RunDeliveryTest, WriterThatIsPausedAtAnyRequestDoesNotChangeAFinishedDelivery) {
  define_run(25, 1);
  const Files expected = deliver_whole_run(create_store_directory());
  for (int pause_index = 0;; ++pause_index) {
    const fs::path directory = create_store_directory();
    std::atomic<int> request_count = 0;
    std::mutex mutex;
    const auto pause_writer = [&]() -> Result<void> {
      const std::scoped_lock lock(mutex);
      if (request_count++ == pause_index) deliver_whole_run(directory);
      return {};
    };
    RunDelivery delivery(std::make_shared<InterceptedStore>(directory, pause_writer), run_, true);
    for (const int count : {3, 6})
      std::ignore = publish_prefix(delivery, request_count > pause_index ? kSliceCount : count);
    if (request_count <= pause_index) break;
    ASSERT_EQ(hash_files(directory), expected) << "pause_index=" << pause_index;
  }
}

TEST_F(RunDeliveryTest, RetryAfterAnyFailedRequestCompletesTheDelivery) {
  define_run(25, 1);
  const Files expected = deliver_whole_run(create_store_directory());
  for (int failure_index = 0;; ++failure_index) {
    const fs::path directory = create_store_directory();
    std::atomic<int> request_count = 0;
    const auto fail_request = [&]() -> Result<void> {
      return request_count++ == failure_index ? Error{ErrorCode::kIo, "injected"} : Result<void>();
    };
    RunDelivery delivery(std::make_shared<InterceptedStore>(directory, fail_request), run_, true);
    const bool has_prefix = static_cast<bool>(publish_prefix(delivery, 4));
    const bool is_confirmed = static_cast<bool>(publish_prefix(delivery, kSliceCount));
    if (request_count <= failure_index) break;
    ASSERT_FALSE(has_prefix && is_confirmed);
    ASSERT_TRUE(is_confirmed || publish_prefix(delivery, kSliceCount));
    ASSERT_EQ(hash_files(directory), expected) << "failure_index=" << failure_index;
  }
}

TEST_F(RunDeliveryTest, RestoredRunLeavesALongerResultUnchanged) {
  define_run(25, 1);
  for (const bool has_claim_without_prefix : {false, true}) {
    const fs::path directory = create_store_directory();
    deliver_whole_run(directory);
    if (has_claim_without_prefix) {
      const fs::path path = fs::directory_iterator(directory)->path() / ".parareal";
      nlohmann::json claim = nlohmann::json::parse(*read_file(path, 1 << 20));
      ASSERT_EQ(claim.erase("slice_count") + claim.erase("is_complete"), 2);
      std::ofstream(path) << claim;
    }
    const Files expected = hash_files(directory);
    RunDelivery delivery(open_directory_store(directory), run_, true);
    for (int count = 1; count <= 6; ++count) EXPECT_TRUE(publish_prefix(delivery, count));
    EXPECT_EQ(delivery.get_progress().slice_count(), 0);
    EXPECT_TRUE(publish_prefix(delivery, 6, pb::RUN_STATE_CANCELLED));
    EXPECT_EQ(delivery.get_progress().slice_count(), 6);
    EXPECT_EQ(hash_files(directory), expected);
  }
}

TEST_F(RunDeliveryTest, RestoredRunExtendsTheResultOfAnOriginalThatIsPausedAtAnyRequest) {
  define_run(25, 1);
  const Files expected = deliver_whole_run(create_store_directory());
  int extension_count = 0;
  for (int pause_index = 0;; ++pause_index) {
    const fs::path directory = create_store_directory();
    const fs::path path = directory / *fs::path(expected.begin()->first).begin();
    const auto read_json = [&](const std::string& name) {
      return nlohmann::json::parse(*read_file(path / name, 1 << 20));
    };
    const auto deliver_restored_run = [&] {
      const bool has_announced_all = read_json(".parareal")["slice_count"] == kSliceCount;
      const bool has_later_shape = read_json("time/.zarray")["shape"][0] > 2;
      RunDelivery delivery(open_directory_store(directory), run_, true);
      const bool is_delivered = publish_prefix(delivery, 6, pb::RUN_STATE_CANCELLED) ||
                                publish_prefix(delivery, 6, pb::RUN_STATE_CANCELLED);
      ASSERT_TRUE(is_delivered || has_later_shape);
      if (!is_delivered) return;
      extension_count += has_announced_all && !has_later_shape;
      EXPECT_GE(read_json(".zattrs")["accepted_count"], 6);
      for (const nlohmann::json metadata = read_json(".zmetadata");
           const auto& [key, document] : metadata["metadata"].items()) {
        EXPECT_EQ(read_json(key), document) << key;
      }
    };
    int request_count = std::numeric_limits<int>::min();
    std::mutex mutex;
    const auto pause_writer = [&]() -> Result<void> {
      const std::scoped_lock lock(mutex);
      if (request_count++ == pause_index) deliver_restored_run();
      return {};
    };
    RunDelivery delivery(std::make_shared<InterceptedStore>(directory, pause_writer), run_, true);
    ASSERT_TRUE(publish_prefix(delivery, 3));
    request_count = 0;
    SCOPED_TRACE(pause_index);
    ASSERT_TRUE(publish_prefix(delivery, kSliceCount) || publish_prefix(delivery, kSliceCount) ||
                publish_prefix(delivery, kSliceCount));
    ASSERT_EQ(hash_files(directory), expected);
    if (request_count <= pause_index) break;
  }
  EXPECT_GT(extension_count, 0);
}

TEST_F(RunDeliveryTest, RestoredRunThatIsPausedAtAnyRequestDoesNotShortenTheResult) {
  define_run(25, 1);
  const Files expected = deliver_whole_run(create_store_directory());
  for (int pause_index = 0;; ++pause_index) {
    const fs::path directory = create_store_directory();
    RunDelivery original(open_directory_store(directory), run_, true);
    ASSERT_TRUE(publish_prefix(original, 3));
    ResultClaim claim(open_directory_store(directory), *fs::path(expected.begin()->first).begin(),
                      run_);
    ASSERT_TRUE(claim.acquire({}) && claim.announce_prefix({kSliceCount, true}));
    int request_count = 0;
    std::mutex mutex;
    const auto pause_writer = [&]() -> Result<void> {
      const std::scoped_lock lock(mutex);
      if (request_count++ == pause_index) deliver_whole_run(directory);
      return {};
    };
    RunDelivery delivery(std::make_shared<InterceptedStore>(directory, pause_writer), run_, true);
    const Result<void> outcome = publish_prefix(delivery, 6, pb::RUN_STATE_CANCELLED);
    if (request_count <= pause_index) {
      EXPECT_TRUE(outcome);
      break;
    }
    ASSERT_EQ(hash_files(directory), expected) << "pause_index=" << pause_index;
  }
}

TEST_F(RunDeliveryTest, FailureWithdrawsTheBoundsThatItDisproves) {
  define_run(25, 1);
  const fs::path directory = create_store_directory();
  RunDelivery delivery(open_directory_store(directory), run_, true);
  const auto read_error_bound = [&]() -> double {
    const fs::path path = fs::directory_iterator(directory)->path() / ".zattrs";
    return nlohmann::json::parse(*read_file(path, 1 << 20)).at("error_bound");
  };
  ASSERT_TRUE(publish_prefix(delivery, 6));
  EXPECT_LT(read_error_bound(), 1e-6);
  run_.set_disproving_failure_code("nondeterministic_model");
  ASSERT_TRUE(publish_prefix(delivery, 6, pb::RUN_STATE_FAILED));
  EXPECT_EQ(read_error_bound(), std::numeric_limits<double>::max());
}

TEST_F(RunDeliveryTest, ChangedChunkOfEqualSizeIsWrittenAgain) {
  define_run(25, 1);
  const Files expected = deliver_whole_run(create_store_directory());
  const fs::path directory = create_store_directory();
  RunDelivery delivery(open_directory_store(directory), run_, true);
  ASSERT_TRUE(publish_prefix(delivery, 6));
  const fs::path path = fs::directory_iterator(directory)->path() / "u/0.0";
  const std::string zeros(fs::file_size(path), '\0');
  std::ofstream(path) << zeros;
  EXPECT_FALSE(publish_prefix(delivery, kSliceCount));
  EXPECT_TRUE(publish_prefix(delivery, kSliceCount) || publish_prefix(delivery, kSliceCount));
  EXPECT_EQ(hash_files(directory), expected);
}

// Writers with unrelated statuses fail at random requests, or run while another one is paused.
TEST_F(RunDeliveryTest, NoHistoryOfWritersLowersThePrefix) {
  define_run(25, 1);
  const Files expected = deliver_whole_run(create_store_directory());
  for (int seed = 0; seed < 10; ++seed) {
    std::mt19937 generator(seed);
    const fs::path directory = create_store_directory();
    const std::shared_ptr<ObjectStore> store = open_directory_store(directory);
    const std::string key = fs::path(expected.begin()->first).begin()->string();
    ResultPrefix max_prefix;
    const auto publish_random_prefix = [&](RunDelivery& delivery) {
      const int count = 1 + static_cast<int>(generator() % kSliceCount);
      const bool has_ended = generator() % 2 == 0;
      const Result<void> outcome = publish_prefix(
          delivery, count, has_ended ? pb::RUN_STATE_CANCELLED : pb::RUN_STATE_RUNNING);
      const ResultPrefix prefix = *read_data_set_prefix(*store, key);
      EXPECT_GE(prefix, std::exchange(max_prefix, prefix)) << "seed=" << seed;
      EXPECT_GE(prefix.slice_count, outcome && has_ended ? count : 0) << "seed=" << seed;
      const fs::path array_path = directory / key / "time/.zarray";
      if (!fs::exists(array_path)) return;
      EXPECT_GE(nlohmann::json::parse(*read_file(array_path, 1 << 20))["shape"][0],
                prefix.slice_count * 10 / 25)
          << "seed=" << seed;
    };
    RunDelivery other_delivery(store, run_, true);
    std::mutex mutex;
    const auto inject_fault = [&]() -> Result<void> {
      const std::scoped_lock lock(mutex);
      if (generator() % 20 == 0) publish_random_prefix(other_delivery);
      return generator() % 50 == 0 ? Error{ErrorCode::kIo, "injected"} : Result<void>();
    };
    RunDelivery delivery(std::make_shared<InterceptedStore>(directory, inject_fault), run_, true);
    for (int attempt_index = 0; attempt_index < 8; ++attempt_index) publish_random_prefix(delivery);
    EXPECT_EQ(deliver_whole_run(directory), expected) << "seed=" << seed;
  }
}

TEST_F(RunDeliveryTest, RefusesAStoreThatIgnoresConditions) {
  define_run(25, 1);
  const auto store =
      std::make_shared<InterceptedStore>(create_store_directory(), [] { return Result<void>(); });
  store->ignores_conditions = true;
  RunDelivery delivery(store, run_, true);
  for (int attempt = 0; attempt < 2; ++attempt)
    EXPECT_THAT(publish_prefix(delivery, kSliceCount).error().message,
                testing::HasSubstr("ignores If-Match"));
}

}  // namespace
}  // namespace parareal
