// A directory or a bucket, as a map from keys to objects that are replaced atomically.
#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <optional>
#include <span>

#include "delivery/store_config.h"

namespace parareal {

// Set to end the requests in progress.
using StopFlag = std::shared_ptr<std::atomic<bool>>;

// Fills its argument with the next bytes.
using StreamReader = std::function<Result<void>(std::span<std::byte>)>;

struct StoredObject {
  std::string content;
  std::string version;
};

// Keys are relative paths without "." or "..". Every function blocks and is thread-safe. An object
// is durable once any function has reported that it exists.
class ObjectStore {
 public:
  virtual ~ObjectStore() = default;

  // A path or an s3:// URL, for readers.
  virtual std::string get_url(const std::string& key) const = 0;

  // Only for a key whose writers all have the same content. Returns the new version.
  virtual Result<std::string> write_object(const std::string& key, std::string_view content) = 0;
  // As write_object, with at most 16 MiB in memory. No object appears if a read fails.
  virtual Result<std::string> write_stream(const std::string& key, int64_t size_bytes,
                                           const StreamReader& read_bytes) = 0;
  // Compare-and-swap, however long the caller is paused. Returns the new version. Fails with
  // kConflict unless the object has `expected_version`, and possibly during a concurrent write.
  virtual Result<std::string> replace_object(const std::string& key, std::string_view content,
                                             const std::string& expected_version) = 0;

  // Changes with the content. Empty if the object is absent.
  virtual Result<std::string> read_version(const std::string& key) = 0;
  // Gives std::nullopt if the object is absent.
  virtual Result<std::optional<StoredObject>> read_object(const std::string& key) = 0;

 protected:
  static constexpr size_t kMaxReadObjectSizeBytes = size_t{64} << 20;
};

inline constexpr int64_t kStreamPartSizeBytes = int64_t{16} << 20;

// Passes consecutive parts of the stream to `write_part`: at least one, and each but the last of
// `part_size_bytes`.
Result<void> read_parts(int64_t size_bytes, int64_t part_size_bytes, const StreamReader& read_bytes,
                        const std::function<Result<void>(std::string_view)>& write_part);
// `content` must outlive the reader.
StreamReader make_content_reader(std::string_view content);

std::string compute_md5(std::string_view content);
// An object with either of these versions has that content. The converse is false for some
// encrypted buckets. They are the ETags of a PUT and of write_stream, and equal for a single part.
std::string compute_content_version(std::string_view content);
Result<std::string> compute_stream_version(int64_t size_bytes, const StreamReader& read_bytes);
bool is_version_of_content(const std::string& version, std::string_view content);

// `directory` is never created, so that a file system that is not mounted counts as an outage.
std::shared_ptr<ObjectStore> open_directory_store(std::filesystem::path directory);
// Sends no request. Fails if libcurl is not installed.
Result<std::shared_ptr<ObjectStore>> open_bucket_store(StoreConfig config, StopFlag stop_flag);

}  // namespace parareal
