#include "delivery/stored_data_set.h"

#include "common/parallel_loop.h"

namespace parareal {
namespace {

constexpr int kQueryThreadCount = 16;

}  // namespace

Result<void> StoredDataSet::write_chunk(const ZarrObject& chunk) {
  if (const std::scoped_lock lock(chunk_mutex_); chunk_sizes_bytes_.contains(chunk.key)) return {};
  const std::string key = get_full_key(chunk.key);
  const Result<std::string> version = may_have_chunks_ ? store_->read_version(key) : std::string();
  RETURN_IF_ERROR(version);
  if (version->empty() || *version != compute_content_version(chunk.content))
    RETURN_IF_ERROR(store_->write_object(key, chunk.content));
  const std::scoped_lock lock(chunk_mutex_);
  chunk_sizes_bytes_[chunk.key] = std::ssize(chunk.content);
  chunk_size_sum_bytes_ += std::ssize(chunk.content);
  return {};
}

Result<void> StoredDataSet::write_metadata(const std::vector<ZarrObject>& objects) {
  if (requires_confirmation_) RETURN_IF_ERROR(confirm_chunks());
  const Result<void> outcome = replace_objects(objects);
  if (outcome ? requires_confirmation_ : outcome.error().code == ErrorCode::kConflict)
    RETURN_IF_ERROR(refresh_versions(objects));
  RETURN_IF_ERROR(outcome);
  metadata_size_bytes_ = 0;
  for (const ZarrObject& object : objects) metadata_size_bytes_ += std::ssize(object.content);
  return {};
}

Error StoredDataSet::describe_loss(const std::string& key) const {
  return make_error(ErrorCode::kNotFound, "{} was removed or truncated after its upload",
                    store_->get_url(get_full_key(key)));
}

Result<void> StoredDataSet::confirm_chunks() const {
  const std::vector<std::pair<std::string, int64_t>> chunks(chunk_sizes_bytes_.begin(),
                                                            chunk_sizes_bytes_.end());
  const auto confirm_chunk = [&](int index) -> Result<void> {
    const auto& [key, expected_size_bytes] = chunks[index];
    const auto size_bytes = store_->read_size_bytes(get_full_key(key));
    RETURN_IF_ERROR(size_bytes);
    return *size_bytes == expected_size_bytes ? Result<void>() : describe_loss(key);
  };
  return run_parallel_loop(static_cast<int>(chunks.size()), kQueryThreadCount, confirm_chunk);
}

Result<void> StoredDataSet::replace_objects(const std::vector<ZarrObject>& objects) {
  for (const ZarrObject& object : objects) {
    std::string& known_version = metadata_versions_[object.key];
    if (known_version == compute_content_version(object.content)) continue;
    Result<std::string> version =
        store_->replace_object(get_full_key(object.key), object.content, known_version);
    RETURN_IF_ERROR(version);
    known_version = *std::move(version);
  }
  return {};
}

Result<void> StoredDataSet::refresh_versions(const std::vector<ZarrObject>& objects) {
  Result<void> outcome;
  for (const ZarrObject& object : objects) {
    Result<std::string> version = store_->read_version(get_full_key(object.key));
    RETURN_IF_ERROR(version);
    std::string& known_version = metadata_versions_[object.key];
    if (*version == known_version) continue;
    if (version->empty()) return describe_loss(object.key);
    known_version = *std::move(version);
    outcome =
        make_error(ErrorCode::kConflict, "another writer has changed {}", store_->get_url(key_));
  }
  return outcome;
}

}  // namespace parareal
