#include "bundle/bundle_cache.h"

#include <fcntl.h>
#include <sys/mman.h>

#include <atomic>
#include <thread>

#include "bundle/pack_codec.h"
#include "bundle/packing/test_sources.h"
#include "bundle/tree_verifier.h"
#include "common/parallel_loop.h"
#include "common/steady_time.h"

namespace parareal {
namespace {

namespace fs = std::filesystem;
using ::testing::HasSubstr;

class BundleCacheTest : public BundleFixture {
 protected:
  PackedBundle pack_table(const std::string& content) const {
    write_file("model/slab.d/table", content);
    return *pack_model();
  }

  Result<UnpackedBundle> unpack_bundle(BundleCache& cache, const PackedBundle& packed) {
    return cache.unpack(packed.get_bundle().manifest_digest, [&](const Digest& digest) {
      if (digest == packed.get_bundle().model_layer.packs.front().blob.digest) ++unpack_count_;
      return packed.read_blob(digest);
    });
  }

  static std::string read_table(const UnpackedBundle& unpacked) {
    return *read_file(unpacked.get_model_directory() / "slab.d/table", SIZE_MAX);
  }

  static volatile char* map_for_writing(const fs::path& path, size_t size_bytes) {
    fs::permissions(path, fs::perms::owner_write, fs::perm_options::add);
    return static_cast<volatile char*>(mmap(nullptr, size_bytes, PROT_READ | PROT_WRITE, MAP_SHARED,
                                            open_file(path, O_RDWR)->get(), 0));
  }

  // Leaves room for the environment layer and `table_count` tables of 1 MB.
  int64_t compute_cache_size(int table_count) const {
    return compute_content_size_bytes(pack_model()->get_bundle().environment_layer) +
           table_count * 1'000'000 + 600'000;
  }

  // Unpacks a valid bundle after `modify_layers` has changed its model and environment layers.
  std::string get_unpack_error(const std::function<void(Manifest&, Manifest&)>& modify_layers) {
    const PackedBundle packed = *pack_model();
    Bundle bundle = packed.get_bundle();
    modify_layers(bundle.model_layer, bundle.environment_layer);
    if (bundle.environment_layer != packed.get_bundle().environment_layer) {
      bundle.model_layer.base = {compute_content_digest(bundle.environment_layer),
                                 add_blob(encode_manifest(bundle.environment_layer))};
    }
    const auto unpacked = cache_.unpack(
        add_blob(encode_manifest(bundle.model_layer)).digest, [&](const Digest& digest) {
          return blobs_.contains(digest) ? blobs_.at(digest) : packed.read_blob(digest);
        });
    return unpacked ? "" : unpacked.error().message;
  }

  SizedDigest add_blob(const std::string& bytes) {
    return {blobs_.emplace(compute_digest(bytes), bytes).first->first, std::ssize(bytes)};
  }

  BundleCache cache_{get_path("cache")};
  std::atomic<int> unpack_count_ = 0;
  std::map<Digest, std::string> blobs_;
};

TEST_F(BundleCacheTest, UnpacksOnceAndReproducesEveryByte) {
  const std::string content = std::string(kManifestChunkSizeBytes - 5, 'a') + generate_bytes(99);
  write_file("model/slab.d/copy", content);
  write_file("model/slab.d/empty", "");
  const PackedBundle packed = pack_table(content);
  EXPECT_EQ(cache_.open(packed.get_bundle().manifest_digest).error().code, ErrorCode::kNotFound);
  const UnpackedBundle unpacked = *unpack_bundle(cache_, packed);
  EXPECT_EQ(run_shell("diff -r model " + unpacked.get_model_directory().string()), "");
  EXPECT_EQ(run_shell(unpacked.get_environment_directory().string() + "/bin/sh -c 'echo 1'"),
            "1\n");

  BundleCache restarted_cache(get_path("cache"));
  EXPECT_TRUE(unpack_bundle(restarted_cache, packed));
  EXPECT_EQ(unpack_count_, 1);
  EXPECT_EQ(cache_.open(packed.get_bundle().manifest_digest)->get_model_directory(),
            unpacked.get_model_directory());
}

TEST_F(BundleCacheTest, ReplacesDamagedLayer) {
  const PackedBundle packed = pack_table("old");
  for (const char* command :
       {"chmod u+w slab.d/table; printf new > slab.d/table", "rm -f slab.d/table",
        "touch slab.d/unlisted", "chmod -x slab.so", ": > ../manifest", "rm -rf ../files"}) {
    BundleCache restarted_cache(get_path("cache"));
    for (BundleCache* cache : {&cache_, &restarted_cache}) {
      const UnpackedBundle damaged = *unpack_bundle(cache_, packed);
      run_shell(fmt::format("cd {}; {}", damaged.get_model_directory().string(), command));
      const int expected_count = unpack_count_ + 1;
      EXPECT_EQ(read_table(*unpack_bundle(*cache, packed)), "old") << command;
      EXPECT_EQ(unpack_count_, expected_count) << command;
    }
  }
}

// Like a disk's corruption, a write to a mapped page that is already dirty changes no time.
TEST_F(BundleCacheTest, ReplacesLayerThatChangesWithoutItsSignature) {
  const PackedBundle packed = pack_table("old");
  const double period_s =
      compute_next_hash_time_s(packed.get_bundle().model_layer, /*duration_s=*/1e9) -
      get_steady_time_s();
  for (const bool has_user : {true, false}) {
    const fs::path path = unpack_bundle(cache_, packed)->get_model_directory() / "slab.d/table";
    volatile char* const bytes = map_for_writing(path, 3);
    bytes[0] = 'o';
    const UnpackedBundle unpacked = *unpack_bundle(cache_, packed);
    EXPECT_TRUE(unpacked.verify_unpacked_files());
    bytes[0] = 'O';
    std::this_thread::sleep_for(std::chrono::duration<double>(period_s));
    if (has_user) {
      EXPECT_FALSE(unpacked.verify_unpacked_files());
      EXPECT_FALSE(cache_.open(packed.get_bundle().manifest_digest)->verify_unpacked_files());
    }
    EXPECT_EQ(read_table(*unpack_bundle(cache_, packed)), "old");
  }
}

TEST_F(BundleCacheTest, ReadsLargeLayerBeforeEachResult) {
  constexpr size_t kSizeBytes = 200'000'000;
  const PackedBundle packed = pack_table(std::string(kSizeBytes, 'a'));
  const fs::path path = unpack_bundle(cache_, packed)->get_model_directory() / "slab.d/table";
  volatile char* const bytes = map_for_writing(path, kSizeBytes);
  bytes[kSizeBytes - 1] = 'a';
  const UnpackedBundle unpacked = *unpack_bundle(cache_, packed);
  ASSERT_TRUE(unpacked.verify_unpacked_files());
  bytes[kSizeBytes - 1] = 'b';
  const Result<void> outcome = unpacked.verify_unpacked_files();
  ASSERT_FALSE(outcome);
  EXPECT_THAT(outcome.error().message, HasSubstr("slab.d/table is missing or differs"));
  EXPECT_EQ(read_table(*unpack_bundle(cache_, packed)).back(), 'a');
}

// A layer of an earlier release has no such file.
TEST_F(BundleCacheTest, KeepsLayerWhoseChecksumFileIsMissingOrWrong) {
  const PackedBundle packed = pack_table("old");
  const fs::path path = unpack_bundle(cache_, packed)->get_model_directory() / "../checksum";
  const std::string checksum = *read_file(path, SIZE_MAX);
  for (const char* command : {"rm ", "echo 1 > "}) {
    run_shell(command + path.string());
    EXPECT_TRUE(cache_.open(packed.get_bundle().manifest_digest)->verify_unpacked_files());
    BundleCache restarted_cache(get_path("cache"));
    EXPECT_TRUE(unpack_bundle(restarted_cache, packed));
    EXPECT_EQ(*read_file(path, SIZE_MAX), checksum);
  }
  EXPECT_EQ(unpack_count_, 1);
}

TEST_F(BundleCacheTest, RecoversFromCrashWhileUnpacking) {
  const PackedBundle packed = pack_table("table");
  const Bundle& bundle = packed.get_bundle();
  const auto read_or_exit = [&](const Digest& digest) {
    if (digest == bundle.model_layer.packs.back().blob.digest) std::_Exit(7);
    return packed.read_blob(digest);
  };
  EXPECT_EXIT(std::ignore = cache_.unpack(bundle.manifest_digest, read_or_exit),
              ::testing::ExitedWithCode(7), "");
  EXPECT_FALSE(cache_.open(bundle.manifest_digest));
  EXPECT_TRUE(unpack_bundle(cache_, packed)->verify_unisolated_files());
}

TEST_F(BundleCacheTest, EvictsOnlyUnusedLayers) {
  BundleCache cache(get_path("cache"), compute_cache_size(2));
  const auto unpack_table = [&](char value) {
    return unpack_bundle(cache, pack_table(std::string(1'000'000, value)));
  };
  const UnpackedBundle first = *unpack_table('a');
  const Digest second_digest = unpack_table('b')->get_bundle().manifest_digest;
  const UnpackedBundle third = *unpack_table('c');
  EXPECT_FALSE(cache.open(second_digest));
  EXPECT_EQ(unpack_table('d').error().code, ErrorCode::kResourceExhausted);
  EXPECT_EQ(read_table(first).back(), 'a');
  EXPECT_EQ(read_table(third).back(), 'c');
}

TEST_F(BundleCacheTest, ConcurrentUsersSeeWholeLayersDespiteEviction) {
  constexpr int kThreadCount = 4;
  const int64_t max_size_bytes = compute_cache_size(2 * kThreadCount);
  std::vector<PackedBundle> bundles;
  for (char value = 'a'; value < 'm'; ++value)
    bundles.push_back(pack_table(std::string(1'000'000, value)));
  const Result<void> result = run_parallel_loop(120, kThreadCount, [&](int index) -> Result<void> {
    BundleCache cache(get_path("cache"), max_size_bytes);
    const int bundle_index = index / 2 % std::ssize(bundles);
    const auto unpacked = unpack_bundle(cache, bundles[bundle_index]);
    RETURN_IF_ERROR(unpacked);
    EXPECT_TRUE(read_table(*unpacked) == std::string(1'000'000, 'a' + bundle_index));
    return {};
  });
  EXPECT_TRUE(result) << result.error().message;
  EXPECT_GT(unpack_count_, std::ssize(bundles));
}

TEST_F(BundleCacheTest, DetectsChangedFilesWithoutIsolation) {
  run_shell("printf old > installed; ln -s installed alternative; ln -s alternative link");
  write_file("model/slab.bundle.toml", fmt::format("paths = ['{}']", get_path("link").string()));
  const PackedBundle packed = pack_table("table");
  const auto get_error_after = [&](const std::string& command) {
    run_shell("printf old > installed; touch -d 2001-01-01 installed");
    const UnpackedBundle unpacked = *unpack_bundle(cache_, packed);
    EXPECT_TRUE(unpacked.verify_unisolated_files());
    run_shell(fmt::format("layer={}; {}", unpacked.get_model_directory().string(), command));
    const Result<void> result = unpacked.verify_unisolated_files();
    return result ? "" : result.error().message;
  };
  EXPECT_EQ(get_error_after("cat installed; rm model/slab.d/table"), "");
  EXPECT_THAT(get_error_after("printf new > installed"),
              HasSubstr("installed is missing or differs"));
  EXPECT_THAT(get_error_after("printf new > installed; printf old > installed"),
              HasSubstr("rewritten"));
  EXPECT_THAT(get_error_after("touch $layer/cache"),
              HasSubstr("cache is not in the model's bundle"));
  EXPECT_THAT(get_error_after("ln -sf model/slab.so alternative"),
              HasSubstr("alternative is missing or differs"));
}

TEST_F(BundleCacheTest, RefusesInvalidBundles) {
  EXPECT_EQ(get_unpack_error([](Manifest&, Manifest&) {}), "");
  EXPECT_THAT(get_unpack_error([](Manifest& model, Manifest&) {
                model.entries.insert(model.entries.begin(), {.path = "../outside"});
              }),
              HasSubstr("'../outside' is outside the root"));
  EXPECT_THAT(get_unpack_error([](Manifest& model, Manifest&) {
                model.entries[0].size_bytes = 513 * kManifestChunkSizeBytes;
                model.entries[0].chunk_digests.resize(513, Digest(kDigestSizeBytes, 'a'));
              }),
              HasSubstr("expected at most 8589934592"));
  EXPECT_THAT(get_unpack_error([](Manifest&, Manifest& environment) {
                environment = {.entries = {{.path = "proc"}}};
              }),
              HasSubstr("reserved path /proc"));
  EXPECT_THAT(get_unpack_error([](Manifest& model, Manifest&) { ++model.base->content_digest[0]; }),
              HasSubstr("does not match"));
  EXPECT_THAT(get_unpack_error([](Manifest& model, Manifest&) { model.entries[0].path = "a.so"; }),
              HasSubstr("no file slab.so"));
  for (const int extra_size : {0, 1 << 20}) {
    EXPECT_THAT(get_unpack_error([&](Manifest& model, Manifest&) {
                  const std::string content(model.entries[0].size_bytes + extra_size, 'a');
                  model.packs[0].blob = add_blob(*compress_pack(content));
                }),
                HasSubstr(extra_size == 0 ? "lacks its chunk" : "is not a zstd frame of"));
  }
}

}  // namespace
}  // namespace parareal
