#include "delivery/stored_data_set.h"

#include <algorithm>
#include <nlohmann/json.hpp>

namespace parareal {
namespace {

using nlohmann::json;

bool is_chunk_key(const std::string& key) { return key[key.rfind('/') + 1] != '.'; }

// Whether `chunk` has only values of `other`, followed by the zeros that pad a growing chunk.
bool is_chunk_prefix(std::string_view chunk, std::string_view other) {
  const size_t size_bytes = chunk.find_last_not_of('\0') + 1;  // 0 if all are zeros.
  return chunk.size() == other.size() && other.starts_with(chunk.substr(0, size_bytes));
}

// Whether `content` has fewer records or slices than `object`, which has the same key.
bool is_shorter_object(const std::string& content, const ZarrObject& object) {
  if (is_chunk_key(object.key)) return is_chunk_prefix(content, object.content);
  const json::json_pointer pointer(object.key == ".zmetadata" ? "/metadata/.zattrs/accepted_count"
                                   : object.key == ".zattrs"  ? "/accepted_count"
                                                              : "/shape/0");
  const json stored = json::parse(content, nullptr, /*allow_exceptions=*/false);
  const json own = json::parse(object.content);
  return stored.contains(pointer) && own.contains(pointer) && stored[pointer].is_number_integer() &&
         stored[pointer] < own[pointer];
}

}  // namespace

Result<ResultPrefix> read_data_set_prefix(ObjectStore& store, const std::string& key) {
  const std::string metadata_key = key + "/.zmetadata";
  const Result<std::optional<StoredObject>> object = store.read_object(metadata_key);
  RETURN_IF_ERROR(object);
  const std::optional<StoredObject>& metadata = *object;
  if (!metadata) return ResultPrefix();
  json document = json::parse(metadata->content, nullptr, /*allow_exceptions=*/false);
  const json::json_pointer count_pointer("/metadata/.zattrs/accepted_count");
  if (!document.contains(count_pointer) || !document[count_pointer].is_number_integer()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "{} has no attribute accepted_count; move that data set",
                      store.get_url(metadata_key));
  }
  return ResultPrefix{document[count_pointer].get<int64_t>(),
                      document["metadata"][".zattrs"]["result_status"] == "complete"};
}

Result<void> StoredDataSet::write_chunk(const ZarrObject& chunk) {
  const std::string key = get_full_key(chunk.key);
  if (chunks_.contains(key)) return {};
  return chunks_.write_object(key, chunk.content, may_have_chunks_);
}

Result<void> StoredDataSet::write_metadata(const std::vector<ZarrObject>& objects) {
  if (requires_confirmation_) RETURN_IF_ERROR(chunks_.confirm_objects());
  if (covered_prefix_) return extend_objects(objects, *covered_prefix_);
  const Result<void> outcome = replace_objects(objects);
  if (outcome ? requires_confirmation_ : outcome.error().code == ErrorCode::kConflict)
    RETURN_IF_ERROR(refresh_versions(objects));
  RETURN_IF_ERROR(outcome);
  metadata_size_bytes_ = 0;
  for (const ZarrObject& object : objects) metadata_size_bytes_ += std::ssize(object.content);
  return {};
}

Result<void> StoredDataSet::extend_objects(const std::vector<ZarrObject>& objects,
                                           const ResultPrefix& prefix) const {
  const Result<ResultPrefix> stored_prefix = read_data_set_prefix(*store_, key_);
  RETURN_IF_ERROR(stored_prefix);
  if (*stored_prefix >= prefix) return {};
  for (const ZarrObject& object : objects) {
    const std::string key = get_full_key(object.key);
    const Result<std::optional<StoredObject>> result = store_->read_object(key);
    RETURN_IF_ERROR(result);
    const std::optional<StoredObject>& stored = *result;
    // Readers ignore the values of a chunk that lie beyond the array's shape.
    if (stored &&
        (stored->content == object.content ||
         (is_chunk_key(object.key) && is_chunk_prefix(object.content, stored->content)))) {
      continue;
    }
    if (stored && !is_shorter_object(stored->content, object)) {
      return make_error(ErrorCode::kUnavailable,
                        "{} has {} of the run's {} slices, and another cluster has begun to add "
                        "later ones; if that cluster has stopped, move all data sets of the run",
                        store_->get_url(key_), stored_prefix->slice_count, prefix.slice_count);
    }
    RETURN_IF_ERROR(store_->replace_object(key, object.content, stored ? stored->version : ""));
  }
  return {};
}

Result<void> StoredDataSet::replace_objects(const std::vector<ZarrObject>& objects) {
  for (const ZarrObject& object : objects) {
    std::string& known_version = metadata_versions_[object.key];
    if (is_version_of_content(known_version, object.content)) continue;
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
    if (version->empty()) return describe_lost_object(*store_, get_full_key(object.key));
    known_version = *std::move(version);
    outcome =
        make_error(ErrorCode::kConflict, "another writer has changed {}", store_->get_url(key_));
  }
  return outcome;
}

}  // namespace parareal
