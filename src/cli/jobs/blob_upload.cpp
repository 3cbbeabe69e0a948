#include "cli/jobs/blob_upload.h"

#include <set>

#include "bundle/packing/bundle_builder.h"
#include "cli/jobs/command_state.h"
#include "cli/jobs/temporary_data_sets.h"
#include "cli/jobs/upload_renewer.h"
#include "common/input_parts.h"
#include "scheme/selection/model_id.h"

namespace parareal::cli {
namespace {

using nlohmann::json;

// Uploading less than this is cheaper than asking every node for it.
constexpr int64_t kMinSearchSizeBytes = int64_t{1} << 20;

// Uploads one blob to one node.
struct BlobSink {
  const ClusterClient& client;
  const std::string& node_url;
  Digest digest;

  Result<void> operator()(std::span<const std::byte> bytes) const {
    return client.upload_blob(node_url, digest, bytes);
  }
  Result<void> operator()(const BlobFile& file) const {
    return client.upload_file(node_url, digest, file.path);
  }
};

struct LocalBlob {
  int64_t size_bytes;
  std::function<Result<void>(const BlobSink&)> send_bytes;
};

void add_series_blobs(const LoadedJob& job, const pb::Blob& index,
                      std::map<std::string, LocalBlob>& blobs) {
  std::map<Digest, int64_t> sizes_bytes;
  if (job.job.data_set_ids().empty() && !needs_temporary_data_set(job))
    sizes_bytes = job.series.at(index.digest())->part_sizes_bytes;
  sizes_bytes[index.digest()] = index.size_bytes();
  for (const auto& [digest, size_bytes] : sizes_bytes) {
    const auto send_blob = [&job, digest = digest](const BlobSink& send) -> Result<void> {
      const Result<std::string> bytes = job.load_blob(digest);
      RETURN_IF_ERROR(bytes);
      return send(std::as_bytes(std::span(*bytes)));
    };
    blobs.insert({format_hex(digest), {size_bytes, send_blob}});
  }
}

// By hexadecimal digest. The results refer to `jobs`.
std::map<std::string, LocalBlob> list_local_blobs(std::span<const LoadedJob> jobs) {
  std::map<std::string, LocalBlob> blobs;
  for (const LoadedJob& job : jobs) {
    for (const pb::ModelInput& input : job.get_problem().model().inputs()) {
      if (input.is_series()) {
        add_series_blobs(job, input.blob(), blobs);
        continue;
      }
      const auto send_input = [&job, &input](const BlobSink& send) -> Result<void> {
        if (has_command_model(job.get_problem())) {
          const Result<TemporaryBlob> archive = load_initial_archive(job);
          return archive ? send(**archive) : archive.error();
        }
        const auto values = job.load_input(input);
        RETURN_IF_ERROR(values);
        return send(std::as_bytes(std::span(**values)));
      };
      blobs.insert({format_hex(input.blob().digest()), {input.blob().size_bytes(), send_input}});
    }
    if (!job.packed_bundle) continue;
    for (const SizedDigest& blob : job.packed_bundle->get_bundle().blobs) {
      const auto send_blob = [&job, &blob](const BlobSink& send) -> Result<void> {
        const Result<std::string> bytes = job.packed_bundle->read_blob(blob.digest);
        RETURN_IF_ERROR(bytes);
        return send(std::as_bytes(std::span(*bytes)));
      };
      blobs.insert({format_hex(blob.digest), {blob.size_bytes, send_blob}});
    }
  }
  return blobs;
}

Result<void> upload_missing_blobs(const ClusterClient& client, const std::string& node_url,
                                  const std::map<std::string, LocalBlob>& blobs) {
  if (blobs.empty()) return {};
  std::vector<std::string> digests;
  digests.reserve(blobs.size());
  for (const auto& [digest, blob] : blobs) digests.push_back(digest);
  const std::jthread renewal = start_upload_renewal(client, node_url, digests);
  Result<std::set<std::string>> missing_digests = renew_uploads(client, node_url, digests);
  RETURN_IF_ERROR(missing_digests);
  int64_t missing_size_bytes = 0;
  for (const auto& [digest, blob] : blobs) {
    if (missing_digests->contains(digest)) missing_size_bytes += blob.size_bytes;
  }
  if (missing_size_bytes >= kMinSearchSizeBytes) {
    missing_digests = renew_uploads(client, node_url, digests, /*searches_cluster=*/true);
    RETURN_IF_ERROR(missing_digests);
  }
  for (const auto& [digest, blob] : blobs) {
    if (!missing_digests->contains(digest)) continue;
    RETURN_IF_ERROR(blob.send_bytes({client, node_url, *parse_digest(digest)}));
  }
  return {};
}

}  // namespace

Result<json> post_to_node(const ClusterClient& client, const std::string& node_url,
                          const std::string& target, const json& body,
                          std::span<const LoadedJob> jobs) {
  const std::map<std::string, LocalBlob> blobs = list_local_blobs(jobs);
  std::set<std::string> messages;
  while (true) {
    RETURN_IF_ERROR(upload_missing_blobs(client, node_url, blobs));
    Result<json> response = client.call_node(node_url, "POST", target, body);
    // The node may have lost a blob since.
    if (response || !response.error().message.ends_with(kMissingInputDescription) ||
        !messages.insert(response.error().message).second) {
      return response;
    }
  }
}

std::vector<std::string> choose_validating_urls(const ClusterClient& client,
                                                std::span<const LoadedJob> jobs,
                                                size_t node_index) {
  for (const LoadedJob& job : jobs) {
    std::vector<std::string> urls = job.validating_urls;
    if (urls.empty()) continue;
    std::swap(urls.front(), urls[node_index % urls.size()]);
    return urls;
  }
  return {client.get_node_urls()[node_index % client.get_node_urls().size()]};
}

Result<json> post_with_blobs(ClusterClient& client, const std::string& target, const json& body,
                             std::span<const LoadedJob> jobs, size_t node_index) {
  json document;
  const auto try_node = [&](const std::string& node_url) -> Result<void> {
    Result<json> response = post_to_node(client, node_url, target, body, jobs);
    RETURN_IF_ERROR(response);
    document = *std::move(response);
    return {};
  };
  RETURN_IF_ERROR(
      client.retry_on_nodes(try_node, choose_validating_urls(client, jobs, node_index)));
  return document;
}

}  // namespace parareal::cli
