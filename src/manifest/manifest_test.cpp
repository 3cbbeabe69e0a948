#include "manifest/manifest.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <rapidcheck.h>

#include <algorithm>
#include <filesystem>

#include "common/test_directory.h"

namespace parareal {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;
using Kind = ManifestEntry::Kind;

SizedDigest make_blob(std::string_view bytes) { return {compute_digest(bytes), std::ssize(bytes)}; }

ManifestEntry make_directory(std::string path) { return {std::move(path), Kind::kDirectory}; }

ManifestEntry make_link(std::string path, std::string target) {
  return {.path = std::move(path), .kind = Kind::kLink, .link_target = std::move(target)};
}

// Files of equal size have equal chunks.
ManifestEntry make_file(std::string path, int64_t size_bytes = 1) {
  ManifestEntry entry{std::move(path), Kind::kFile, size_bytes};
  for (int64_t offset = 0; offset < size_bytes; offset += kManifestChunkSizeBytes)
    entry.chunk_digests.push_back(compute_digest(fmt::format("{} {}", size_bytes, offset)));
  return entry;
}

Manifest make_example() {
  Manifest manifest{.attributes = {{"a", "1"}, {"b", "2"}},
                    .entries = {make_directory("d"), make_file("d/f", 3), make_link("d/l", "../g"),
                                make_file("g", kManifestChunkSizeBytes + 1)},
                    .base = ManifestBase{make_blob("content").digest, make_blob("base")},
                    .packs = {{make_blob("first"), 2}, {make_blob("second"), 1}}};
  manifest.entries[1].attributes["shape"] = "3";
  return manifest;
}

Manifest generate_manifest() {
  Manifest manifest{.attributes = *rc::gen::scale(0.1, rc::gen::arbitrary<ManifestAttributes>())};
  std::vector<std::string> prefixes = {""};
  for (int index = *rc::gen::inRange(0, 20); index > 0; --index) {
    const std::string path = fmt::format("{}{}{}", *rc::gen::elementOf(prefixes),
                                         *rc::gen::element("-", "\xe4", "n"), index);
    ManifestEntry entry = *rc::gen::element(
        make_directory(path), make_link(path, "."), make_file(path, *rc::gen::inRange(0, 3)),
        make_file(path, *rc::gen::inRange<int64_t>(0, 3 * kManifestChunkSizeBytes)));
    if (entry.kind == Kind::kDirectory) prefixes.push_back(path + "/");
    manifest.entries.push_back(std::move(entry));
  }
  std::ranges::sort(manifest.entries, {}, &ManifestEntry::path);
  if (*rc::gen::arbitrary<bool>()) manifest.base = make_example().base;
  if (*rc::gen::arbitrary<bool>()) {
    for (const SizedDigest& chunk : list_chunks(manifest))
      manifest.packs.push_back({make_blob(chunk.digest), 1});
  }
  return manifest;
}

std::string get_parse_error(const Manifest& manifest, const ManifestLimits& limits = {}) {
  const Result<Manifest> parsed = parse_manifest(encode_manifest(manifest), limits);
  EXPECT_EQ(static_cast<bool>(validate_manifest(manifest, limits)), static_cast<bool>(parsed));
  return parsed ? "" : parsed.error().message;
}

TEST(ManifestTest, ValidManifestSurvivesRoundTrip) {
  EXPECT_TRUE(rc::check([] {
    const Manifest manifest = generate_manifest();
    RC_ASSERT(*parse_manifest(encode_manifest(manifest)) == manifest);
  }));
}

TEST(ManifestTest, EncodingIsStable) {
  EXPECT_EQ(format_hex(compute_digest(encode_manifest(make_example()))),
            "85ce3eca7f483c414f34315886e5962d0258de6cae2d19ca71fe47983d06fb93");
  EXPECT_EQ(format_hex(compute_content_digest(make_example())),
            "e39124ec06e6664a636d1c3df668e496fa117c053f70d7febf539b53e618ce04");
}

TEST(ManifestTest, ModifiedBytesAreRefusedOrCanonical) {
  const std::string bytes = encode_manifest(make_example());
  for (size_t index = 0; index < bytes.size(); ++index) {
    for (const char value : {'\0', '\1', '.', '/', 'a', 'b', '\x7f', '\xff'}) {
      const std::string prefix = bytes.substr(0, index) + value;
      for (const std::string& modified : {prefix, prefix + bytes.substr(index + 1)}) {
        const Result<Manifest> manifest = parse_manifest(modified);
        ASSERT_TRUE(!manifest || encode_manifest(*manifest) == modified) << "index=" << index;
      }
    }
  }
  EXPECT_FALSE(parse_manifest(bytes + '\0'));
}

TEST(ManifestTest, ContentDigestCoversContentButNotStorage) {
  const auto changes_digest = [](void (*modify)(Manifest&)) {
    Manifest manifest = make_example();
    modify(manifest);
    return compute_content_digest(manifest) != compute_content_digest(make_example());
  };
  EXPECT_TRUE(changes_digest([](Manifest& copy) { copy.attributes["a"] = "2"; }));
  EXPECT_TRUE(changes_digest([](Manifest& copy) { copy.entries[1].path = "d/e"; }));
  EXPECT_TRUE(changes_digest([](Manifest& copy) { copy.entries[1].kind = Kind::kExecutable; }));
  EXPECT_TRUE(changes_digest([](Manifest& copy) { copy.entries[1].attributes.clear(); }));
  EXPECT_TRUE(changes_digest([](Manifest& copy) { copy.entries[2].link_target = "f"; }));
  EXPECT_TRUE(changes_digest([](Manifest& copy) { ++copy.entries[3].chunk_digests[1][0]; }));
  EXPECT_TRUE(changes_digest([](Manifest& copy) { ++copy.base->content_digest[0]; }));
  EXPECT_FALSE(changes_digest([](Manifest& copy) { copy.base->blob = make_blob("other"); }));
  EXPECT_FALSE(changes_digest([](Manifest& copy) { copy.packs.clear(); }));

  const Manifest unpacked{.entries = {make_file("state")}};
  EXPECT_EQ(compute_content_digest(unpacked), compute_digest(encode_manifest(unpacked)));
}

TEST(ManifestTest, ListsEachChunkOnce) {
  const ManifestEntry large = make_file("b", kManifestChunkSizeBytes + 5);
  Manifest manifest{.entries = {make_file("a", 7), large, make_file("c", 7), make_file("d", 0)}};
  EXPECT_THAT(list_blobs(manifest),
              ElementsAre(SizedDigest{manifest.entries[0].chunk_digests[0], 7},
                          SizedDigest{large.chunk_digests[0], kManifestChunkSizeBytes},
                          SizedDigest{large.chunk_digests[1], 5}));
  manifest.packs = {{make_blob("pack"), 3}};
  EXPECT_EQ(get_parse_error(manifest), "");
  EXPECT_THAT(list_blobs(manifest), ElementsAre(make_blob("pack")));
}

TEST(ManifestTest, RefusesPathOutsideRoot) {
  const std::vector<std::string> paths = {
      "",  "/etc/passwd", "..",   "../a",      "a/../../b",
      ".", "a/",          "a//b", {"a\0b", 3}, std::string(256, 'a')};
  for (const std::string& path : paths)
    EXPECT_THAT(get_parse_error({.entries = {make_file(path)}}), HasSubstr("outside the root"));
}

TEST(ManifestTest, RefusesEntryBeneathLinkFileOrMissingParent) {
  for (const ManifestEntry& first : {make_link("a", "."), make_file("a"), make_directory("A")}) {
    EXPECT_THAT(get_parse_error({.entries = {first, make_file("a/b")}}),
                HasSubstr("'a/b' is beneath 'a'"));
  }
}

TEST(ManifestTest, RefusesDuplicatedOrUnorderedPaths) {
  for (const char* first_path : {"a", "b"}) {
    EXPECT_THAT(get_parse_error({.entries = {make_directory(first_path), make_link("a", ".")}}),
                HasSubstr("'a' is duplicated or not in ascending order"));
  }
}

TEST(ManifestTest, AcceptedLinksResolveInsideRoot) {
  const TemporaryDirectory directory;
  const std::filesystem::path root = std::filesystem::canonical(directory.get_path()) / "root";
  std::filesystem::create_directories(root / "d");
  std::filesystem::create_symlink("..", root / "d/up");
  std::vector<std::string> targets = {"", "..", ".", "d", "up"};
  for (size_t index = 0; targets.size() < 1000; ++index) {
    for (const char* suffix : {"/..", "/.", "/d", "/up"})
      targets.push_back(targets[index] + suffix);
  }
  int accepted_count = 0;
  for (const std::string& target : targets) {
    if (!validate_manifest(
            {.entries = {make_directory("d"), make_link("d/l", target), make_link("d/up", "..")}}))
      continue;
    ++accepted_count;
    EXPECT_THAT(std::filesystem::weakly_canonical(root / "d" / target).string(),
                ::testing::StartsWith(root.string()))
        << target;
  }
  EXPECT_GT(accepted_count, 30);
}

TEST(ManifestTest, RefusesInconsistentChunks) {
  for (const int64_t size_bytes : {INT64_MIN, int64_t{0}, kManifestChunkSizeBytes + 1, INT64_MAX}) {
    ManifestEntry entry = make_file("a");
    entry.size_bytes = size_bytes;
    EXPECT_THAT(get_parse_error({.entries = {entry}}), HasSubstr("has 1 chunks for size_bytes="));
  }
  ManifestEntry resized = make_file("b");
  resized.size_bytes = 2;
  EXPECT_THAT(get_parse_error({.entries = {make_file("a"), resized}}), HasSubstr("another size"));
}

TEST(ManifestTest, PacksMustPartitionChunks) {
  const auto get_pack_error = [](int64_t chunk_count) {
    return get_parse_error({.entries = {make_file("a", kMaxPackContentSizeBytes + 1)},
                            .packs = {{make_blob("pack"), chunk_count}}});
  };
  EXPECT_THAT(get_pack_error(0), HasSubstr("chunk_count=0"));
  EXPECT_THAT(get_pack_error(4), HasSubstr("1 chunks are in no pack"));
  EXPECT_THAT(get_pack_error(5), HasSubstr("have 67108865 bytes; expected at most 67108864"));
  EXPECT_THAT(get_pack_error(6), HasSubstr("5 chunks remain"));
}

TEST(ManifestTest, EnforcesLimits) {
  const Manifest manifest{.entries = {make_file("a", 6), make_file("b", 6)}};
  EXPECT_EQ(get_parse_error(manifest, {.max_entry_count = 2, .max_content_size_bytes = 12}), "");
  EXPECT_THAT(get_parse_error(manifest, {.max_entry_count = 1}),
              HasSubstr("2 entries; expected at most 1"));
  EXPECT_THAT(get_parse_error(manifest, {.max_content_size_bytes = 11}),
              HasSubstr("12 bytes; expected at most 11"));
  EXPECT_THAT(get_parse_error({.attributes = {{"a", std::string(kMaxManifestSizeBytes, 'x')}}}),
              HasSubstr("expected at most 67108864"));
}

}  // namespace
}  // namespace parareal
