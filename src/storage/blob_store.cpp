#include "storage/blob_store.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <unistd.h>

#include <algorithm>
#include <cstdio>
#include <ranges>

#include "common/large_blob.h"
#include "common/limits.h"

namespace parareal {
namespace {

// Temporary files share the blobs' directory: Linux serializes all renames between directories of
// one file system.
constexpr std::string_view kTemporaryPrefix = "tmp-";
constexpr size_t kMinCompactedEntryCount = 256;
// For a smaller blob, an unlink would cost as much as the write.
constexpr int64_t kMinCollectingSizeBytes = 32 << 10;
// Bounds the delay of a writer after the removal of many blobs.
constexpr size_t kMaxVisitedCountPerWriter = 64;

}  // namespace

Result<std::unique_ptr<BlobStore>> BlobStore::open(const std::filesystem::path& directory,
                                                   int64_t min_free_bytes,
                                                   LossHandler handle_loss) {
  RETURN_IF_ERROR(create_directories_durably(directory));
  auto directory_file = open_file(directory, O_RDONLY | O_DIRECTORY);
  RETURN_IF_ERROR(directory_file);
  std::unique_ptr<BlobStore> store(
      new BlobStore(directory, *std::move(directory_file), min_free_bytes, std::move(handle_loss)));
  RETURN_IF_ERROR(store->scan_directory());
  store->measure_free_space();
  return store;
}

BlobStore::BlobStore(std::filesystem::path directory, FileDescriptor directory_file,
                     int64_t min_free_bytes, LossHandler handle_loss)
    : directory_(std::move(directory)),
      directory_file_(std::move(directory_file)),
      min_free_bytes_(min_free_bytes),
      handle_loss_(std::move(handle_loss)) {}

Result<void> BlobStore::scan_directory() try {
  for (const auto& entry : std::filesystem::directory_iterator(directory_)) {
    const std::string name = entry.path().filename();
    if (name.starts_with(kTemporaryPrefix)) {
      unlink(entry.path().c_str());
    } else if (const std::optional<BlobFile> file = describe_blob_file(entry.path())) {
      idle_blobs_.emplace(CompactDigest(file->digest),
                          IdleBlob{file->size_bytes, kUnknownChecksum});
      stored_bytes_ += file->size_bytes;
    }
  }
  return {};
} catch (const std::filesystem::filesystem_error& exception) {
  return Error{ErrorCode::kIo, exception.what()};
}

// The parent is not created: its metadata is gone too, or its file system is not mounted.
bool BlobStore::restore_deleted_directory() {
  struct stat status{};
  if (fstat(directory_file_.get(), &status) == 0 && status.st_nlink > 0 &&
      access(directory_.c_str(), F_OK) == 0) {
    return true;
  }
  may_have_missing_files_ = true;
  // No blob may enter the new directory before sync_directory covers it.
  const std::lock_guard file_lock(file_mutex_);
  if (mkdir(directory_.c_str(), 0777) != 0 && errno != EEXIST) return false;
  const auto file = open_file(directory_, O_RDONLY | O_DIRECTORY);
  return file && sync_path(directory_.parent_path()) &&
         dup3(file->get(), directory_file_.get(), O_CLOEXEC) >= 0;
}

void BlobStore::measure_free_space() {
  // A directory that is missing, or in which no blob can be written, has no space either.
  struct statvfs status{};
  const bool has_directory =
      restore_deleted_directory() && statvfs(directory_.c_str(), &status) == 0;
  if (!has_directory) may_have_missing_files_ = true;
  const bool is_writable = has_directory && (status.f_flag & ST_RDONLY) == 0;
  const int64_t free_bytes =
      is_writable ? static_cast<int64_t>(status.f_bavail * status.f_frsize) - min_free_bytes_ : 0;
  // The probe must not take the space that is kept for metadata.
  free_bytes_ = free_bytes > 0 ? std::min(free_bytes, write_probe_.measure_writable_bytes(
                                                          make_temporary_path(), free_bytes))
                               : 0;
}

std::filesystem::path BlobStore::get_path(const Digest& digest) const {
  return directory_ / format_hex(digest);
}

BlobStore::Entry* BlobStore::load_entry(const Digest& digest) const {
  if (const auto entry = entries_.find(digest); entry != entries_.end()) return &entry->second;
  const auto idle = idle_blobs_.find(digest);
  if (idle == idle_blobs_.end()) return nullptr;
  auto blob = std::make_shared<StoredBlob>(digest, idle->second.size_bytes, idle->second.checksum);
  idle_blobs_.erase(idle);
  compact_entries();
  return &(entries_[digest] = {std::move(blob), /*is_published=*/true});
}

void BlobStore::compact_entries() const {
  if (entries_.size() < 2 * compacted_entry_count_ + kMinCompactedEntryCount) return;
  std::erase_if(entries_, [this](const auto& item) {
    const auto& [blob, is_published] = item.second;
    // With the index locked, a use count of 1 cannot increase.
    if (!is_published || blob.use_count() > 1) return false;
    idle_blobs_.emplace(CompactDigest(blob->digest), IdleBlob{blob->size_bytes, blob->checksum});
    return true;
  });
  compacted_entry_count_ = entries_.size();
}

BlobHandle BlobStore::find(const Digest& digest) const {
  const std::lock_guard lock(index_mutex_);
  const Entry* entry = load_entry(digest);
  return entry != nullptr && entry->is_published ? entry->blob : nullptr;
}

Result<BlobHandle> BlobStore::find_expected(const Digest& digest) const {
  if (BlobHandle blob = find(digest)) return blob;
  const Error error =
      make_error(ErrorCode::kNotFound, "blob {} is not in the store", format_hex(digest));
  handle_loss_(digest, error);
  return error;
}

BlobHandle BlobStore::find_committed(const Digest& digest) const {
  const std::lock_guard lock(index_mutex_);
  const Entry* entry = load_entry(digest);
  return entry != nullptr ? entry->blob : nullptr;
}

BlobHandle BlobStore::find_next(const Digest& digest) const {
  const std::lock_guard lock(index_mutex_);
  const auto entry = std::find_if(entries_.upper_bound(digest), entries_.end(),
                                  [](const auto& item) { return item.second.is_published; });
  const auto idle = idle_blobs_.upper_bound(digest);
  if (idle != idle_blobs_.end() &&
      (entry == entries_.end() || CompactDigest::Less()(idle->first, entry->first))) {
    return load_entry(Digest(idle->first))->blob;
  }
  return entry != entries_.end() ? entry->second.blob : nullptr;
}

bool BlobStore::is_unreadable(const Digest& digest) const {
  const std::lock_guard lock(index_mutex_);
  return unreadable_digests_.contains(digest);
}

BlobHandle BlobStore::find_next_unreadable(const Digest& digest) const {
  const std::lock_guard lock(index_mutex_);
  if (unreadable_digests_.empty()) return nullptr;
  const auto next = unreadable_digests_.upper_bound(digest);
  return entries_.at(next == unreadable_digests_.end() ? *unreadable_digests_.begin() : *next).blob;
}

bool BlobStore::has_file(const Digest& digest) const {
  const std::lock_guard lock(index_mutex_);
  return entries_.contains(digest) || idle_blobs_.contains(digest) ||
         std::ranges::any_of(writer_digests_, [&](const auto& pointer) {
           const auto writer_digest = pointer.lock();
           return writer_digest && *writer_digest == digest;
         });
}

std::vector<Digest> BlobStore::list_digests() const {
  const std::lock_guard lock(index_mutex_);
  std::vector<Digest> digests;
  digests.reserve(idle_blobs_.size() + entries_.size());
  for (const auto& [digest, blob] : idle_blobs_) digests.emplace_back(digest);
  for (const auto& [digest, entry] : entries_) {
    if (entry.is_published) digests.push_back(digest);
  }
  std::inplace_merge(digests.begin(), digests.begin() + std::ssize(idle_blobs_), digests.end());
  return digests;
}

BlobFile BlobStore::get_file(const BlobHandle& blob) const {
  return {get_path(blob->digest), blob->digest, blob->size_bytes, blob->checksum};
}

Result<void> BlobStore::check_free_space(int64_t size_bytes) const {
  if (size_bytes <= get_free_bytes()) return {};
  return make_error(ErrorCode::kResourceExhausted,
                    "the disk of {} is full: size_bytes={} exceeds free_bytes={}",
                    directory_.string(), size_bytes, get_free_bytes());
}

void BlobStore::record_write_failure(int64_t size_bytes) {
  // The probe writes that many bytes at each measurement.
  write_probe_.record_failure(std::min(size_bytes, kMaxBlobSizeBytes));
}

std::filesystem::path BlobStore::make_temporary_path() {
  return directory_ / fmt::format("{}{}", kTemporaryPrefix, ++temporary_file_count_);
}

Result<std::unique_ptr<BlobWriter>> BlobStore::create_writer(const Digest& digest,
                                                             int64_t size_bytes) {
  if (size_bytes >= kMinCollectingSizeBytes && !is_large_blob(size_bytes))
    collect_garbage_for_blob(digest, size_bytes);
  RETURN_IF_ERROR(check_free_space(size_bytes));
  const auto writer_digest = std::make_shared<const Digest>(digest);
  {
    const std::lock_guard lock(index_mutex_);
    std::erase_if(writer_digests_, [](const auto& pointer) { return pointer.expired(); });
    writer_digests_.push_back(writer_digest);
  }
  // The writer owns `writer_digest` through its failure handler.
  return BlobWriter::create(
      {spare_files_.take_path(size_bytes), digest, size_bytes},
      [this, size_bytes, writer_digest] { record_write_failure(size_bytes); });
}

BlobHandle BlobStore::insert_unpublished_entry(const BlobFile& file) {
  auto blob = std::make_shared<StoredBlob>(file.digest, file.size_bytes, file.checksum);
  const std::lock_guard lock(index_mutex_);
  compact_entries();
  entries_.emplace(file.digest, Entry{blob});
  unpublished_digests_.insert(file.digest);
  stored_bytes_ += file.size_bytes;
  return blob;
}

Result<void> BlobStore::install_file(const BlobFile& temporary_file, bool must_sync) {
  Result<void> outcome = must_sync ? sync_path(temporary_file.path) : Result<void>();
  if (outcome &&
      std::rename(temporary_file.path.c_str(), get_path(temporary_file.digest).c_str()) != 0) {
    outcome = make_errno_error("rename", temporary_file.path);
  }
  if (!outcome) {
    unlink(temporary_file.path.c_str());
    record_write_failure(temporary_file.size_bytes);
  }
  return outcome;
}

Result<BlobHandle> BlobStore::commit(const BlobFile& temporary_file) {
  std::unique_lock file_lock(file_mutex_);
  while (BlobHandle existing_blob = find_committed(temporary_file.digest)) {
    file_lock.unlock();
    const auto outcome = verify(existing_blob);
    if (outcome || outcome.error().code == ErrorCode::kResourceExhausted) {
      unlink(temporary_file.path.c_str());
      RETURN_IF_ERROR(outcome);
      return existing_blob;
    }
    if (existing_blob->size_bytes != temporary_file.size_bytes) {
      discard(existing_blob, outcome.error());
    }
    file_lock.lock();
    if (find_committed(temporary_file.digest) != existing_blob) continue;
    // The unreadable file may be intact and durable, so a power loss must not tear its replacement.
    RETURN_IF_ERROR(install_file(temporary_file, /*must_sync=*/true));
    return existing_blob;
  }
  RETURN_IF_ERROR(install_file(temporary_file, /*must_sync=*/false));
  // A large file was reserved or written before the last measurement.
  if (!is_large_blob(temporary_file.size_bytes)) free_bytes_ -= temporary_file.size_bytes;
  return insert_unpublished_entry(temporary_file);
}

Result<BlobHandle> BlobStore::commit(BlobWriter& writer) {
  const auto file = writer.finish();
  RETURN_IF_ERROR(file);
  return commit(*file);
}

bool BlobStore::publish(const std::vector<BlobHandle>& blobs) {
  const std::lock_guard lock(index_mutex_);
  for (const BlobHandle& blob : blobs) {
    const auto entry = entries_.find(blob->digest);
    if (entry == entries_.end() || entry->second.blob != blob) return false;
  }
  for (const BlobHandle& blob : blobs) {
    entries_.at(blob->digest).is_published = true;
    unpublished_digests_.erase(blob->digest);
    unreadable_digests_.erase(blob->digest);
  }
  return true;
}

void BlobStore::remove(const Digest& digest) {
  const std::lock_guard lock(index_mutex_);
  if (Entry* entry = load_entry(digest)) {
    entry->is_published = false;
    unpublished_digests_.insert(digest);
    unreadable_digests_.erase(digest);
  }
}

Result<void> BlobStore::verify(
    const BlobHandle& blob, const std::function<void(std::span<const std::byte>)>& observe_chunk) {
  const auto checksum = read_blob_file(get_file(blob), [&](std::span<const std::byte> chunk) {
    if (is_large_blob(blob->size_bytes)) ++verified_chunk_count_;
    if (observe_chunk) observe_chunk(chunk);
    return Result<void>();
  });
  if (checksum) {
    blob->checksum = *checksum;
    return {};
  }
  handle_read_error(blob, checksum.error());
  return checksum.error();
}

void BlobStore::handle_read_error(const BlobHandle& blob, const Error& error) {
  // A lack of memory or descriptors says nothing about the file.
  if (error.code == ErrorCode::kResourceExhausted) return;
  if (error.code != ErrorCode::kIo) return discard(blob, error);
  const std::lock_guard lock(index_mutex_);
  const auto entry = entries_.find(blob->digest);
  if (entry == entries_.end() || entry->second.blob != blob || !entry->second.is_published) return;
  entry->second.is_published = false;
  unreadable_digests_.insert(blob->digest);
  may_have_missing_files_ = true;
  handle_loss_(blob->digest, error);
}

void BlobStore::check_files_after_loss() {
  if (!may_have_missing_files_.exchange(false)) return;
  for (BlobHandle blob = find_next({}); blob; blob = find_next(blob->digest)) {
    ++visited_file_count_;
    if (const auto file = open_blob_file(get_file(blob)); !file)
      handle_read_error(blob, file.error());
  }
}

int64_t BlobStore::erase_entry_if(const Digest& digest,
                                  const std::function<bool(const Entry&)>& should_erase) {
  const std::filesystem::path path = get_path(digest);
  // The last close frees the file's pages, which takes milliseconds. It follows the unlock.
  const auto reference = open_file(path, O_PATH);
  const std::lock_guard file_lock(file_mutex_);
  int64_t size_bytes = 0;
  {
    const std::lock_guard lock(index_mutex_);
    const auto entry = entries_.find(digest);
    if (entry == entries_.end() || !should_erase(entry->second)) return 0;
    size_bytes = entry->second.blob->size_bytes;
    stored_bytes_ -= size_bytes;
    entries_.erase(entry);
    unpublished_digests_.erase(digest);
    unreadable_digests_.erase(digest);
  }
  unlink(path.c_str());
  return size_bytes;
}

int64_t BlobStore::erase_if_garbage(const Digest& digest) {
  // With the index locked, a use count of 1 cannot increase.
  return erase_entry_if(digest, [&](const Entry& entry) {
    return unpublished_digests_.contains(digest) && entry.blob.use_count() == 1;
  });
}

void BlobStore::collect_garbage_for_blob(const Digest& digest, int64_t size_bytes) {
  std::vector<Digest> digests;
  std::unique_lock lock(index_mutex_);
  for (const Digest& other : unpublished_digests_ | std::views::take(kMaxVisitedCountPerWriter)) {
    const BlobHandle& blob = entries_.at(other).blob;
    if (other != digest && blob.use_count() == 1 && !is_large_blob(blob->size_bytes))
      digests.push_back(other);
  }
  lock.unlock();
  int64_t erased_bytes = 0;
  for (const Digest& other : digests) {
    if (erased_bytes < size_bytes) erased_bytes += erase_if_garbage(other);
  }
  // Only a measurement ends a lack of space, which may have another cause.
  if (free_bytes_ > 0) free_bytes_ += erased_bytes;
}

void BlobStore::discard(const BlobHandle& blob, const Error& cause) {
  erase_entry_if(blob->digest, [&](const Entry& entry) {
    if (entry.blob != blob) return false;
    if (unpublished_digests_.contains(blob->digest)) return true;
    may_have_missing_files_ = true;
    handle_loss_(blob->digest, cause);
    return true;
  });
}

void BlobStore::collect_garbage() {
  incoming_blobs_.remove_expired_blobs(IncomingBlob::Clock::now() - IncomingBlobs::kRetentionTime);
  std::unique_lock lock(index_mutex_);
  const std::vector<Digest> digests(unpublished_digests_.begin(), unpublished_digests_.end());
  lock.unlock();
  for (const Digest& digest : digests) {
    ++visited_file_count_;
    erase_if_garbage(digest);
  }
  measure_free_space();
}

Result<void> BlobStore::sync_directory() {
  if (fsync(directory_file_.get()) != 0) return make_errno_error("fsync", directory_);
  return {};
}

}  // namespace parareal
