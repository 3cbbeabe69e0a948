#include "cli/jobs/data_set_writer.h"

#include "cli/client/remote_data_set.h"
#include "common/data_set_limits.h"
#include "common/random_hex.h"

namespace parareal::cli {
namespace {

using nlohmann::json;

constexpr size_t kMaxTransferCount = 8;
constexpr size_t kMaxPendingSizeBytes = size_t{64} << 20;

json format_blob(const Digest& digest, size_t size_bytes) {
  return {{"sha256", format_hex(digest)}, {"size_bytes", size_bytes}};
}

// Jobs apply the max_dry_fraction of the stored report, which a repeated import cannot change.
Result<void> check_dry_fractions(const std::string& name, const json& stored, const json& current) {
  const json reports = stored.value(json::json_pointer("/report/inputs"), json::object());
  const json::json_pointer pointer("/dry_water/max_dry_fraction");
  for (const auto& [input_name, report] : reports.items()) {
    // Imports before 0.6.0 did not record the key, and no job applies it to them.
    if (!report.contains("dry_water")) continue;
    const json stored_value = report.value(pointer, json());
    const json value =
        current.value(json::json_pointer("/report/inputs") / input_name / pointer, json());
    if (value == stored_value) continue;
    return make_error(
        ErrorCode::kConflict,
        "data set {:?} exists with other keys: its {} has {}; choose another name, "
        "or delete it",
        name, input_name,
        stored_value.is_null() ? "no max_dry_fraction" : "max_dry_fraction=" + stored_value.dump());
  }
  return {};
}

}  // namespace

Result<void> DataSetWriter::open_data_set() {
  json body{
      {"name", options_.name}, {"owner", options_.owner}, {"temporary", options_.is_temporary}};
  body["request_id"] = generate_random_hex(kDigestSizeBytes);
  if (options_.copy_count) body["copies"] = *options_.copy_count;
  const Result<json> status = client_.call("POST", "/v1/data-sets", body);
  RETURN_IF_ERROR(status);
  data_set_id_ = status->at("data_set_id");
  existing_description_ = status->value("description", json::object());
  for (const json& blob : status->value("blobs", json::array()))
    existing_digests_.insert(blob.at("sha256").get<std::string>());
  return {};
}

Result<void> DataSetWriter::write_part(const Digest& digest, std::span<const std::byte> bytes) {
  if (!has_started()) RETURN_IF_ERROR(open_data_set());
  if (!existing_digests_.empty() && !existing_digests_.contains(format_hex(digest))) {
    return make_error(ErrorCode::kConflict,
                      "data set {:?} exists with other content; choose another name, or delete it",
                      options_.name);
  }
  if (!sizes_bytes_.emplace(digest, bytes.size()).second) return {};
  if (sizes_bytes_.size() > kMaxDataSetBlobCount) {
    return make_error(ErrorCode::kResourceExhausted,
                      "the inputs exceed the limit of {} parts in one data set; select fewer "
                      "records, or import them as several",
                      kMaxDataSetBlobCount);
  }
  while (transfers_.size() == kMaxTransferCount || pending_size_bytes_ >= kMaxPendingSizeBytes)
    RETURN_IF_ERROR(finish_oldest_transfer());
  const std::vector<std::string>& urls = client_.get_node_urls();
  auto transfer = [this, digest, copy = std::vector(bytes.begin(), bytes.end()),
                   first_url = urls[sizes_bytes_.size() % urls.size()]] {
    return client_.retry_on_nodes(
        [&](const std::string& node_url) { return store_blob(digest, copy, node_url); },
        {first_url});
  };
  transfers_.push_back({bytes.size(), std::async(std::launch::async, std::move(transfer))});
  pending_size_bytes_ += bytes.size();
  return {};
}

Result<void> DataSetWriter::finish_oldest_transfer() {
  Transfer transfer = std::move(transfers_.front());
  transfers_.pop_front();
  pending_size_bytes_ -= transfer.size_bytes;
  return transfer.outcome.get();
}

Result<void> DataSetWriter::store_blob(const Digest& digest, std::span<const std::byte> bytes,
                                       const std::string& node_url) {
  const json body{{"blobs", json::array({format_blob(digest, bytes.size())})}};
  for (const bool should_upload : {false, true}) {
    if (should_upload) {
      RETURN_IF_ERROR(client_.upload_blob(node_url, digest, bytes));
      uploaded_size_bytes_ += std::ssize(bytes);
    }
    const Result<json> answer =
        client_.call_node(node_url, "POST", "/v1/data-sets/" + data_set_id_ + "/blobs", body);
    RETURN_IF_ERROR(answer);
    if (answer->at("missing").empty()) return {};
  }
  return make_error(ErrorCode::kUnavailable, "{} has lost the upload sha256={}", node_url,
                    format_hex(digest));
}

Result<json> DataSetWriter::complete_import(const json& description) {
  while (!transfers_.empty()) RETURN_IF_ERROR(finish_oldest_transfer());
  // The same inputs may come from other paths, which only the report shows.
  const bool has_same_inputs =
      existing_description_.value("inputs", json()) == description.at("inputs") &&
      existing_description_.value(json::json_pointer("/initial_date/reading"), "") ==
          description.value(json::json_pointer("/initial_date/reading"), "");
  if (has_same_inputs && !options_.is_temporary)
    RETURN_IF_ERROR(check_dry_fractions(options_.name, existing_description_, description));
  json content{{"description", has_same_inputs ? existing_description_ : description}};
  for (const auto& [digest, size_bytes] : sizes_bytes_)
    content["blobs"].push_back(format_blob(digest, size_bytes));
  const std::string text = content.dump();
  const Digest digest = compute_digest(text);
  RETURN_IF_ERROR(client_.retry_on_nodes([&](const std::string& node_url) -> Result<void> {
    RETURN_IF_ERROR(client_.upload_blob(node_url, digest, std::as_bytes(std::span(text))));
    const Result<json> answer =
        client_.call_node(node_url, "PUT", "/v1/data-sets/" + data_set_id_ + "/content",
                          {{"sha256", format_hex(digest)}});
    RETURN_IF_ERROR(answer);
    if (answer->at("missing").empty()) return {};
    RETURN_IF_ERROR(restore_copies(answer->at("missing"), node_url));
    return make_error(ErrorCode::kUnavailable, "{} blobs have lost copies during the import",
                      answer->at("missing").size());
  }));
  return get_data_set_status(client_, data_set_id_);
}

Result<void> DataSetWriter::restore_copies(const std::set<std::string>& hex_digests,
                                           const std::string& node_url) const {
  for (const auto& [digest, size_bytes] : sizes_bytes_) {
    if (!hex_digests.contains(format_hex(digest))) continue;
    RETURN_IF_ERROR(client_.call_node(node_url, "POST", "/v1/data-sets/" + data_set_id_ + "/blobs",
                                      {{"blobs", json::array({format_blob(digest, size_bytes)})}}));
  }
  return {};
}

}  // namespace parareal::cli
