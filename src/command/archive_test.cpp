#include "command/archive.h"

#include <gmock/gmock.h>

#include <cstring>
#include <fstream>
#include <map>

#include "common/test_directory.h"

namespace parareal {
namespace {

namespace fs = std::filesystem;
using Files = std::map<std::string, std::string>;

class ArchiveTest : public testing::Test {
 protected:
  // Passes the files in descending order.
  Result<BlobFile> pack_files(const Files& files) {
    std::vector<ArchiveSource> sources;
    for (const auto& [name, content] : files) {
      const fs::path path = add_temporary_suffix(directory_.get_path() / "source");
      RETURN_IF_ERROR(write_new_file(path, std::as_bytes(std::span(content))));
      sources.insert(sources.begin(), {name, path});
    }
    return write_archive(sources, add_temporary_suffix(directory_.get_path() / "archive"));
  }

  static Result<void> scan_archive(std::string_view bytes) {
    ArchiveReader reader(std::ssize(bytes), [&](std::span<std::byte> target) {
      std::memcpy(target.data(), bytes.data(), target.size());
      bytes.remove_prefix(target.size());
      return Result<void>();
    });
    while (true) {
      const auto entry = reader.read_entry();
      RETURN_IF_ERROR(entry);
      if (!*entry) return {};
    }
  }

  TemporaryDirectory directory_;
};

TEST_F(ArchiveTest, UnpackingRestoresEveryFile) {
  const Files files{{"empty", ""},
                    {"block", std::string(512, 'b')},
                    {"chunks/large", std::string(2 * kBlobChunkSizeBytes + 1, 'c')},
                    {std::string(155, 'd') + "/" + std::string(100, 'n'), "long name"}};
  const fs::path target = directory_.get_path() / "target";
  const Result<std::vector<fs::path>> paths = unpack_archive(*pack_files(files), target);
  Files unpacked_files;
  for (const fs::path& path : *paths)
    unpacked_files[path.lexically_relative(target)] = *read_file(path, 1 << 20);
  EXPECT_EQ(unpacked_files, files);
}

// Saved slices have such digests, and a recomputation must repeat them.
TEST_F(ArchiveTest, EncodingIsFixed) {
  EXPECT_EQ(pack_files({})->size_bytes, kEmptyArchiveSizeBytes);
  EXPECT_EQ(format_hex(pack_files({{"a/b", "1"}, {"c", "22"}})->digest),
            "ab91bda7b213529f560630958882c9a6618b0bdef61d7ace3939c568c8052ab1");
}

TEST_F(ArchiveTest, RefusesNamesOutsideTheFormat) {
  for (const std::string& name :
       std::vector<std::string>{"../a", "/a", "a//b", "\xff", std::string(101, 'n'),
                                std::string(156, 'd') + "/" + std::string(100, 'n')}) {
    EXPECT_FALSE(pack_files({{name, ""}})) << name;
  }
}

TEST_F(ArchiveTest, AcceptsOnlyOneEncodingOfItsFiles) {
  const std::string bytes = *read_file(pack_files({{"a", "1"}, {"b", ""}})->path, 1 << 20);
  ASSERT_TRUE(scan_archive(bytes));
  for (size_t offset = 0; offset < bytes.size(); ++offset) {
    std::string changed_bytes = bytes;
    changed_bytes[offset] ^= 1;
    const bool is_content = offset == 512;
    EXPECT_EQ(static_cast<bool>(scan_archive(changed_bytes)), is_content) << offset;
    EXPECT_FALSE(scan_archive(bytes.substr(0, offset))) << offset;
  }
  EXPECT_FALSE(scan_archive(bytes.substr(0, 1024) + bytes));  // A repeated name.
}

TEST_F(ArchiveTest, UnpackingDetectsDamagedContent) {
  BlobFile archive = *pack_files({{"a", "1"}});
  archive.path = pack_files({{"a", "2"}})->path;
  EXPECT_EQ(unpack_archive(archive, directory_.get_path() / "target").error().code,
            ErrorCode::kDataLoss);
}

TEST_F(ArchiveTest, DamagedHeaderIsAFaultOfTheCopy) {
  const BlobFile archive = *pack_files({{"a", "1"}});
  std::fstream(archive.path, std::ios::in | std::ios::out).put('b');
  EXPECT_EQ(unpack_archive(archive, directory_.get_path() / "target").error().code,
            ErrorCode::kDataLoss);
}

}  // namespace
}  // namespace parareal
