#include <gtest/gtest.h>
#include <openssl/evp.h>

#include <set>

#include "common/parallel_loop.h"
#include "common/test_directory.h"
#include "delivery/object_store.h"

namespace parareal {
namespace {

TEST(DirectoryStoreTest, ConcurrentReplacementsLoseNoUpdate) {
  constexpr int kIncrementCount = 60;
  const TemporaryDirectory directory;
  const std::shared_ptr<ObjectStore> store = open_directory_store(directory.get_path());
  ASSERT_TRUE(store->replace_object("a/counter", "0", ""));
  const auto read_counter = [&] {
    return store->read_object("a/counter")->value_or(StoredObject()).content;
  };
  const auto increment_counter = [&](int /*index*/) -> Result<void> {
    while (true) {
      const std::string text = read_counter();
      const Result<std::string> version = store->replace_object(
          "a/counter", std::to_string(std::stoi(text) + 1), compute_content_version(text));
      if (version) return {};
      if (version.error().code != ErrorCode::kConflict) return version.error();
    }
  };
  ASSERT_TRUE(run_parallel_loop(kIncrementCount, /*thread_count=*/3, increment_counter));
  EXPECT_EQ(read_counter(), std::to_string(kIncrementCount));
}

TEST(DirectoryStoreTest, StreamRemovesTheTemporaryFileOfAKilledWriter) {
  const TemporaryDirectory directory;
  const std::shared_ptr<ObjectStore> store = open_directory_store(directory.get_path());
  ASSERT_TRUE(store->write_object("state/.upload.96e1c08c208cbfe5.tmp", "torn"));
  ASSERT_TRUE(store->write_object("state/.uploads", "a model's file"));
  ASSERT_TRUE(store->write_stream("state/restart", /*size_bytes=*/8,
                                  [](std::span<std::byte>) { return Result<void>(); }));
  std::set<std::string> names;
  for (const auto& entry : std::filesystem::directory_iterator(directory.get_path() / "state"))
    names.insert(entry.path().filename());
  EXPECT_EQ(names, (std::set<std::string>{".uploads", "restart"}));
}

TEST(DirectoryStoreTest, VersionsDoNotDependOnTheConfigurationOfOpenSsl) {
  ASSERT_EQ(EVP_set_default_properties(nullptr, "fips=yes"), 1);
  const std::string version = compute_content_version("");
  ASSERT_EQ(EVP_set_default_properties(nullptr, ""), 1);
  EXPECT_EQ(version, "\"d41d8cd98f00b204e9800998ecf8427e\"");
}

}  // namespace
}  // namespace parareal
