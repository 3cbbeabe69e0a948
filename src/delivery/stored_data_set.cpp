#include "delivery/stored_data_set.h"

#include <nlohmann/json.hpp>

namespace parareal {

Result<ResultPrefix> read_data_set_prefix(ObjectStore& store, const std::string& key) {
  using nlohmann::json;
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
  if (covered_prefix_) return check_covered_prefix(*covered_prefix_);
  const Result<void> outcome = replace_objects(objects);
  if (outcome ? requires_confirmation_ : outcome.error().code == ErrorCode::kConflict)
    RETURN_IF_ERROR(refresh_versions(objects));
  RETURN_IF_ERROR(outcome);
  metadata_size_bytes_ = 0;
  for (const ZarrObject& object : objects) metadata_size_bytes_ += std::ssize(object.content);
  return {};
}

Result<void> StoredDataSet::check_covered_prefix(const ResultPrefix& prefix) const {
  const Result<ResultPrefix> stored_prefix = read_data_set_prefix(*store_, key_);
  RETURN_IF_ERROR(stored_prefix);
  if (*stored_prefix >= prefix) return {};
  return make_error(ErrorCode::kUnavailable,
                    "{} has {} of the run's {} slices, and another cluster has begun to add later "
                    "ones; if that cluster has stopped, move all data sets of the run",
                    store_->get_url(key_), stored_prefix->slice_count, prefix.slice_count);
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
