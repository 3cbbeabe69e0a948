#include "delivery/immutable_objects.h"

#include <zlib.h>

#include <sstream>

#include "common/parallel_loop.h"

namespace parareal {
namespace {

constexpr int kQueryThreadCount = 16;
// A directory reads each object.
constexpr int kLargeQueryThreadCount = 2;
constexpr int64_t kMaxSmallObjectSizeBytes = int64_t{1} << 20;

}  // namespace

bool ImmutableObjects::contains(const std::string& key) const { return !find_version(key).empty(); }

int64_t ImmutableObjects::get_size_bytes() const {
  const std::scoped_lock lock(mutex_);
  return size_bytes_;
}

void ImmutableObjects::clear() {
  const std::scoped_lock lock(mutex_);
  entries_.clear();
  packs_.clear();
  size_bytes_ = 0;
}

Result<void> ImmutableObjects::write_object(const std::string& key, std::string_view content,
                                            bool may_exist) {
  Result<std::string> version = may_exist ? store_->read_version(key) : std::string();
  if (version && !is_version_of_content(*version, content))
    version = store_->write_object(key, content);
  return add_object(key, version, std::ssize(content));
}

Result<void> ImmutableObjects::write_stream(const std::string& key, int64_t size_bytes,
                                            const StreamReader& read_bytes) {
  return add_object(key, store_->write_stream(key, size_bytes, read_bytes), size_bytes);
}

Result<bool> ImmutableObjects::adopt_stream(const std::string& key, int64_t size_bytes,
                                            const StreamReader& read_bytes) {
  const Result<std::string> expected_version = compute_stream_version(size_bytes, read_bytes);
  RETURN_IF_ERROR(expected_version);
  if (find_version(key) == *expected_version) return true;
  const Result<std::string> version = store_->read_version(key);
  RETURN_IF_ERROR(version);
  if (*version != *expected_version) return false;
  RETURN_IF_ERROR(add_object(key, version, size_bytes));
  return true;
}

Result<void> ImmutableObjects::pack_objects() {
  std::string text;
  for (const auto& [key, entry] : entries_)
    text += fmt::format("{1}{0}{2}{0}{3}{0}", '\0', key, entry.version, entry.size_bytes);
  std::vector<Bytef> bytes(compressBound(text.size()));
  uLongf size_bytes = bytes.size();
  const int status = compress2(bytes.data(), &size_bytes, reinterpret_cast<Bytef*>(text.data()),
                               text.size(), Z_BEST_SPEED);
  if (status != Z_OK) return make_error(ErrorCode::kIo, "compress2: {}", zError(status));
  packs_.push_back({{bytes.data(), bytes.data() + size_bytes}, text.size()});
  entries_.clear();
  return {};
}

Result<void> ImmutableObjects::confirm_objects() {
  RETURN_IF_ERROR(confirm_entries());
  while (!packs_.empty()) {
    const Pack& pack = packs_.back();
    std::string text(pack.unpacked_size_bytes, '\0');
    uLongf size_bytes = text.size();
    const int status = uncompress(reinterpret_cast<Bytef*>(text.data()), &size_bytes,
                                  pack.bytes.data(), pack.bytes.size());
    if (status != Z_OK) return make_error(ErrorCode::kIo, "uncompress: {}", zError(status));
    packs_.pop_back();
    entries_.clear();
    std::istringstream fields(std::move(text));
    for (std::string key, version, size; std::getline(fields, key, '\0') &&
                                         std::getline(fields, version, '\0') &&
                                         std::getline(fields, size, '\0');) {
      entries_[key] = {version, std::stoll(size)};
    }
    RETURN_IF_ERROR(confirm_entries());
  }
  return {};
}

Result<void> ImmutableObjects::confirm_entries() {
  for (const bool is_large : {false, true}) {
    std::vector<decltype(entries_)::value_type*> objects;
    for (auto& object : entries_) {
      const Entry& entry = object.second;
      if (!entry.is_confirmed && (entry.size_bytes > kMaxSmallObjectSizeBytes) == is_large)
        objects.push_back(&object);
    }
    const auto confirm_object = [&](int index) -> Result<void> {
      auto& [key, entry] = *objects[index];
      const Result<std::string> version = store_->read_version(key);
      RETURN_IF_ERROR(version);
      entry.is_confirmed = *version == entry.version;
      return entry.is_confirmed ? Result<void>() : describe_lost_object(*store_, key);
    };
    RETURN_IF_ERROR(run_parallel_loop(static_cast<int>(objects.size()),
                                      is_large ? kLargeQueryThreadCount : kQueryThreadCount,
                                      confirm_object));
  }
  return {};
}

std::string ImmutableObjects::find_version(const std::string& key) const {
  const std::scoped_lock lock(mutex_);
  const auto entry = entries_.find(key);
  return entry == entries_.end() ? "" : entry->second.version;
}

Result<void> ImmutableObjects::add_object(const std::string& key,
                                          const Result<std::string>& version, int64_t size_bytes) {
  RETURN_IF_ERROR(version);
  const std::scoped_lock lock(mutex_);
  size_bytes_ += size_bytes - std::exchange(entries_[key], {*version, size_bytes}).size_bytes;
  return {};
}

Error describe_lost_object(const ObjectStore& store, const std::string& key) {
  return make_error(ErrorCode::kNotFound, "{} was removed or changed after its upload",
                    store.get_url(key));
}

}  // namespace parareal
