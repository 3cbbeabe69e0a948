#include "command/archive.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <numeric>
#include <ranges>

#include "common/limits.h"
#include "common/utf8.h"

namespace parareal {
namespace {

namespace fs = std::filesystem;

constexpr size_t kBlockSizeBytes = 512;
constexpr int64_t kMaxFileSizeBytes = (int64_t{1} << 33) - 1;  // 11 octal digits.

struct HeaderField {
  size_t offset;
  size_t size_bytes;
};
constexpr HeaderField kNameField{0, 100};
constexpr HeaderField kSizeField{124, 12};
constexpr HeaderField kChecksumField{148, 8};
constexpr HeaderField kPrefixField{345, 155};
// The mode 0644, the user and group 0, the time 2000-01-01, a regular file, and the format.
constexpr std::array<std::pair<size_t, std::string_view>, 7> kConstantFields{{{100, "0000644"},
                                                                              {108, "0000000"},
                                                                              {116, "0000000"},
                                                                              {136, "07033241600"},
                                                                              {156, "0"},
                                                                              {257, "ustar"},
                                                                              {263, "00"}}};

size_t count_padding_bytes(int64_t size_bytes) {
  return (kBlockSizeBytes - size_bytes % kBlockSizeBytes) % kBlockSizeBytes;
}

Result<std::string> encode_header(const ArchiveEntry& entry) {
  const std::string_view name = entry.name;
  // A long name is split at the first slash that leaves a short enough rest.
  const size_t name_offset = name.size() <= kNameField.size_bytes
                                 ? 0
                                 : name.find('/', name.size() - kNameField.size_bytes - 1) + 1;
  if (!is_normal_relative_path(name) || !is_valid_utf8(name) ||
      name.size() - name_offset > kNameField.size_bytes ||
      name_offset > kPrefixField.size_bytes + 1 || entry.size_bytes < 0 ||
      entry.size_bytes > kMaxFileSizeBytes) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the file {} has size_bytes={}; expected less than 8 GiB, and a relative "
                      "UTF-8 path of at most {} bytes for its directory and {} for its name",
                      escape_invalid_utf8(name), entry.size_bytes, kPrefixField.size_bytes,
                      kNameField.size_bytes);
  }
  std::string header(kBlockSizeBytes, '\0');
  const auto set_field = [&](size_t offset, std::string_view text) {
    header.replace(offset, text.size(), text);
  };
  for (const auto& [offset, text] : kConstantFields) set_field(offset, text);
  set_field(kNameField.offset, name.substr(name_offset));
  if (name_offset > 0) set_field(kPrefixField.offset, name.substr(0, name_offset - 1));
  set_field(kSizeField.offset, fmt::format("{:011o}", entry.size_bytes));
  set_field(kChecksumField.offset, std::string(kChecksumField.size_bytes, ' '));
  const int checksum = std::accumulate(header.begin(), header.end(), 0,
                                       [](int sum, unsigned char byte) { return sum + byte; });
  set_field(kChecksumField.offset, fmt::format("{:06o}", checksum) + '\0');
  return header;
}

ArchiveEntry decode_header(std::string_view header) {
  const auto get_text = [&](HeaderField field) {
    const std::string_view text = header.substr(field.offset, field.size_bytes);
    return text.substr(0, text.find('\0'));
  };
  ArchiveEntry entry{std::string(get_text(kNameField))};
  if (const std::string_view prefix = get_text(kPrefixField); !prefix.empty())
    entry.name = fmt::format("{}/{}", prefix, entry.name);
  const std::string_view digits = get_text(kSizeField);
  std::from_chars(digits.data(), digits.data() + digits.size(), entry.size_bytes, 8);
  return entry;
}

Result<void> append_zeros(size_t size_bytes, BlobFileBuilder& builder) {
  return builder.append(std::vector<std::byte>(size_bytes));
}

// Calls `process_chunk` with parts of one buffer whose sizes add up to `size_bytes`.
Result<void> visit_chunks(int64_t size_bytes, const ArchiveReader::ByteReader& process_chunk) {
  std::vector<std::byte> buffer(std::min<int64_t>(size_bytes, kBlobChunkSizeBytes));
  for (; size_bytes > 0; size_bytes -= std::ssize(buffer))
    RETURN_IF_ERROR(
        process_chunk(std::span(buffer).first(std::min(size_bytes, std::ssize(buffer)))));
  return {};
}

// Subtracts the bytes that it appends from `free_size_bytes`.
Result<void> append_file(const ArchiveSource& source, int64_t& free_size_bytes,
                         BlobFileBuilder& builder) {
  const Result<FileDescriptor> file = open_file(source.path, O_RDONLY | O_NOFOLLOW);
  RETURN_IF_ERROR(file);
  struct stat status{};
  if (fstat(file->get(), &status) != 0) return make_errno_error("stat", source.path);
  const Result<std::string> header = encode_header({source.name, status.st_size});
  RETURN_IF_ERROR(header);
  const size_t padding_size_bytes = count_padding_bytes(status.st_size);
  free_size_bytes -= status.st_size + static_cast<int64_t>(kBlockSizeBytes + padding_size_bytes);
  if (free_size_bytes < 0) {
    return make_error(ErrorCode::kInvalidArgument, "the files up to {} exceed the limit of {} GiB",
                      source.name, kMaxStreamedBlobSizeBytes >> 30);
  }
  RETURN_IF_ERROR(builder.append(std::as_bytes(std::span(*header))));
  RETURN_IF_ERROR(visit_chunks(status.st_size, [&](std::span<std::byte> chunk) -> Result<void> {
    if (!read_exactly(file->get(), chunk)) return make_errno_error("read", source.path);
    return builder.append(chunk);
  }));
  return append_zeros(padding_size_bytes, builder);
}

Result<void> unpack_file(ArchiveReader& reader, int64_t size_bytes, const fs::path& path) {
  std::error_code ignored_error;  // open_file reports it.
  fs::create_directories(path.parent_path(), ignored_error);
  Result<FileDescriptor> file = open_file(path, O_WRONLY | O_CREAT | O_EXCL);
  RETURN_IF_ERROR(file);
  RETURN_IF_ERROR(visit_chunks(size_bytes, [&](std::span<std::byte> chunk) -> Result<void> {
    RETURN_IF_ERROR(reader.read_content(chunk));
    if (!write_exactly(file->get(), chunk)) return make_errno_error("write", path);
    return {};
  }));
  // A network file system may report a failed write only here.
  if (close(file->release()) != 0) return make_errno_error("write", path);
  return {};
}

Error refuse_archive() {
  return make_error(ErrorCode::kInvalidArgument,
                    "the blob is not an archive that a command model has saved");
}

bool is_zero(std::string_view bytes) {
  return bytes.find_first_not_of('\0') == std::string_view::npos;
}

Result<std::vector<fs::path>> unpack_files(const BlobFile& archive, const fs::path& directory,
                                           const ArchiveNameMapper& map_name) {
  Result<FileDescriptor> file = open_blob_file(archive);
  RETURN_IF_ERROR(file);
  BlobReader blob_reader(archive, *std::move(file), archive.size_bytes);
  ArchiveReader reader(archive.size_bytes, std::bind_front(&BlobReader::read_chunk, &blob_reader));
  std::vector<fs::path> paths;
  while (true) {
    const Result<std::optional<ArchiveEntry>> entry = reader.read_entry();
    RETURN_IF_ERROR(entry);
    if (!*entry) return paths;
    const Result<std::string> name = map_name ? map_name((*entry)->name) : (*entry)->name;
    RETURN_IF_ERROR(name);
    if (!is_normal_relative_path(*name)) {
      return make_error(ErrorCode::kInvalidArgument,
                        "{} would become {}; expected a relative path without . or ..",
                        (*entry)->name, *name);
    }
    RETURN_IF_ERROR(
        unpack_file(reader, (*entry)->size_bytes, paths.emplace_back(directory / *name)));
  }
}

}  // namespace

bool is_normal_relative_path(std::string_view name) {
  return !name.empty() && std::ranges::none_of(std::views::split(name, '/'), [](auto range) {
    const std::string_view component(range.begin(), range.end());
    return component.empty() || component == "." || component == "..";
  });
}

Result<BlobFile> write_archive(std::vector<ArchiveSource> files, const fs::path& path) {
  if (std::ssize(files) > kMaxArchiveFileCount) {
    return make_error(ErrorCode::kInvalidArgument, "there are {} files; expected at most {}",
                      files.size(), kMaxArchiveFileCount);
  }
  std::ranges::sort(files, {}, &ArchiveSource::name);
  const Result<std::unique_ptr<BlobFileBuilder>> builder = BlobFileBuilder::create(path);
  RETURN_IF_ERROR(builder);
  int64_t free_size_bytes = kMaxStreamedBlobSizeBytes - kEmptyArchiveSizeBytes;
  for (const ArchiveSource& file : files)
    RETURN_IF_ERROR(append_file(file, free_size_bytes, **builder));
  RETURN_IF_ERROR(append_zeros(kEmptyArchiveSizeBytes, **builder));
  return (*builder)->finish();
}

Result<std::optional<ArchiveEntry>> ArchiveReader::read_entry() {
  RETURN_IF_ERROR(skip_content());
  const bool is_end = unread_size_bytes_ == kEmptyArchiveSizeBytes;
  std::string header(is_end ? kEmptyArchiveSizeBytes : kBlockSizeBytes, '\0');
  RETURN_IF_ERROR(read_archive_bytes(std::as_writable_bytes(std::span(header))));
  if (is_end && is_zero(header)) return std::optional<ArchiveEntry>();
  ArchiveEntry entry = decode_header(header);
  const Result<std::string> expected_header = encode_header(entry);
  if (!expected_header || *expected_header != header || entry.name <= entry_.name ||
      ++entry_count_ > kMaxArchiveFileCount) {
    return refuse_archive();
  }
  unread_content_bytes_ = entry.size_bytes;
  return std::optional(entry_ = std::move(entry));
}

Result<void> ArchiveReader::read_content(std::span<std::byte> bytes) {
  CHECK(std::ssize(bytes) <= unread_content_bytes_, "size_bytes={} extends past {}", bytes.size(),
        entry_.name);
  unread_content_bytes_ -= std::ssize(bytes);
  return read_archive_bytes(bytes);
}

Result<void> ArchiveReader::read_archive_bytes(std::span<std::byte> bytes) {
  if (std::ssize(bytes) > unread_size_bytes_) return refuse_archive();
  unread_size_bytes_ -= std::ssize(bytes);
  return bytes.empty() ? Result<void>() : read_bytes_(bytes);
}

Result<void> ArchiveReader::skip_content() {
  RETURN_IF_ERROR(
      visit_chunks(unread_content_bytes_, std::bind_front(&ArchiveReader::read_content, this)));
  std::string padding(count_padding_bytes(entry_.size_bytes), '\0');
  RETURN_IF_ERROR(read_archive_bytes(std::as_writable_bytes(std::span(padding))));
  return is_zero(padding) ? Result<void>() : refuse_archive();
}

Result<std::vector<fs::path>> unpack_archive(const BlobFile& archive, const fs::path& directory,
                                             const ArchiveNameMapper& map_name) {
  Result<std::vector<fs::path>> paths = unpack_files(archive, directory, map_name);
  // A damaged copy says nothing about the blob.
  if (!paths && paths.error().code == ErrorCode::kInvalidArgument)
    RETURN_IF_ERROR(verify_blob_file(archive));
  return paths;
}

}  // namespace parareal
