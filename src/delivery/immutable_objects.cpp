#include "delivery/immutable_objects.h"

#include "common/parallel_loop.h"

namespace parareal {
namespace {

constexpr int kQueryThreadCount = 16;
// A directory reads each object, in parts of up to kStreamPartSizeBytes.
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

Result<void> ImmutableObjects::confirm_objects() {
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
