#include "cli/client/remote_run.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <set>

#include "cli/client/blob_download.h"
#include "common/digest.h"
#include "common/file.h"
#include "common/large_blob.h"
#include "job/certificate_json.h"
#include "protocol/requests/pending_blob.h"

namespace parareal::cli {
namespace {

constexpr size_t kRunIdLength = 16;

bool is_oversized(const Result<void>& outcome) {
  return !outcome && outcome.error().message.ends_with(kOversizedBlobDescription);
}

// The URLs of the live nodes with `size_bytes` of free space, as the node at `node_url` sees them,
// and then those of the other live nodes in `holder_names`.
std::vector<std::string> list_fallback_urls(const ClusterClient& client,
                                            const std::string& node_url, int64_t size_bytes,
                                            const std::set<std::string>& holder_names) {
  const Result<nlohmann::json> cluster = client.call_node(node_url, "GET", "/v1/cluster", nullptr);
  if (!cluster) return {};
  std::vector<std::string> urls;
  std::vector<std::string> holder_urls;
  for (const nlohmann::json& node : cluster->at("nodes")) {
    if (!node.value("alive", false)) continue;
    if (node.value("free_disk_bytes", int64_t{0}) >= size_bytes) {
      urls.push_back(node.at("api_url"));
    } else if (holder_names.contains(node.at("name"))) {
      holder_urls.push_back(node.at("api_url"));
    }
  }
  urls.insert(urls.end(), holder_urls.begin(), holder_urls.end());
  return urls;
}

}  // namespace

std::vector<pb::Certificate> list_certificates(const std::vector<SavedSlice>& slices) {
  std::vector<pb::Certificate> certificates(slices.size());
  std::ranges::transform(slices, certificates.begin(), &SavedSlice::certificate);
  return certificates;
}

bool is_final_state(std::string_view state) {
  return state == "complete" || state == "failed" || state == "cancelled";
}

Result<RemoteRun> RemoteRun::create(ClusterClient& client, std::string run_id) {
  if (run_id.size() != kRunIdLength ||
      run_id.find_first_not_of("0123456789abcdefABCDEF") != std::string::npos) {
    return make_error(ErrorCode::kInvalidArgument,
                      "unknown run \"{}\"; expected an ID of {} hexadecimal digits, as `parareal "
                      "list` prints it",
                      run_id, kRunIdLength);
  }
  std::ranges::transform(run_id, run_id.begin(), [](char digit) { return std::tolower(digit); });
  return RemoteRun(client, std::move(run_id));
}

Result<nlohmann::json> RemoteRun::get_status(const std::string& query) const {
  return client_->call("GET", get_target() + query);
}

Result<nlohmann::json> RemoteRun::get_delivery(double wait_s) const {
  return client_->call("GET", fmt::format("{}/delivery?wait_s={}", get_target(), wait_s));
}

Result<SliceList> RemoteRun::list_slices(int first_slice_index, double wait_s) const {
  const Result<nlohmann::json> response = client_->call(
      "GET", fmt::format("{}/slices?from={}&wait_s={}", get_target(), first_slice_index, wait_s));
  RETURN_IF_ERROR(response);
  SliceList list{response->at("state"), response->value("error", nlohmann::json()), {}};
  for (const nlohmann::json& slice : response->at("slices")) {
    Result<pb::Certificate> certificate = parse_certificate(slice);
    RETURN_IF_ERROR(certificate);
    list.slices.push_back({*std::move(certificate), slice.at("holders"), slice.at("holder_urls"),
                           slice.at("start_holder_urls"),
                           slice.value("diagnostics_holder_urls", std::vector<std::string>()),
                           slice.at("error_bound"), slice.value("released", false)});
  }
  return list;
}

Result<void> RemoteRun::stream_blob(const pb::Blob& blob, const ChunkHandler& handle_chunk,
                                    const std::vector<std::string>& holder_urls) const {
  BlobDownload download(*client_, get_target(), blob, handle_chunk);
  const auto download_from = std::bind_front(&BlobDownload::resume_from_node, &download);
  const auto download_with_fallback = [&](const std::string& node_url) -> Result<void> {
    Result<void> outcome = download_from(node_url);
    if (!is_oversized(outcome)) return outcome;
    std::set<std::string> holder_names;
    if (holder_urls.empty()) {  // The record's holders store the inputs.
      const Result<nlohmann::json> status = client_->call_node(node_url, "GET", get_target());
      if (status) holder_names = status->value("record_holders", holder_names);
    }
    for (const std::string& url :
         list_fallback_urls(*client_, node_url, blob.size_bytes(), holder_names)) {
      Result<void> other_outcome = download_from(url);
      if (other_outcome ||
          (other_outcome.error().code != ErrorCode::kIo && !is_oversized(other_outcome)))
        return other_outcome;
    }
    return outcome;
  };
  // A long download may meet several outages. The retry timeout starts again after any progress.
  for (int64_t max_size_bytes = 0;;) {
    Result<void> outcome = client_->retry_on_nodes(download_with_fallback, holder_urls);
    if (outcome) return download.get_handler_outcome();
    const int64_t size_bytes = download.get_received_size_bytes();
    if (outcome.error().code != ErrorCode::kUnavailable || !is_large_blob(blob.size_bytes()) ||
        size_bytes <= std::exchange(max_size_bytes, size_bytes))
      return outcome;
  }
}

Result<void> RemoteRun::download_blob_to_file(const pb::Blob& blob,
                                              const std::filesystem::path& path,
                                              const std::vector<std::string>& holder_urls) const {
  Result<FileDescriptor> file = open_file(path, O_WRONLY | O_CREAT | O_TRUNC);
  RETURN_IF_ERROR(file);
  const auto write_chunk = [&](int64_t offset_bytes,
                               std::span<const std::byte> bytes) -> Result<void> {
    if (lseek(file->get(), offset_bytes, SEEK_SET) >= 0 && write_exactly(file->get(), bytes))
      return {};
    return make_errno_error("write", path);
  };
  Result<void> outcome = stream_blob(blob, write_chunk, holder_urls);
  if (outcome && close(file->release()) != 0) outcome = make_errno_error("close", path);
  if (!outcome) unlink(path.c_str());
  return outcome;
}

Result<std::vector<double>> RemoteRun::download_blob(
    const pb::Blob& blob, const std::vector<std::string>& holder_urls) const {
  std::vector<double> values(blob.size_bytes() / sizeof(double));
  RETURN_IF_ERROR(stream_blob(blob, make_array_writer(values), holder_urls));
  return values;
}

Result<std::string> RemoteRun::download_bytes(const Digest& digest) const {
  return client_->download_blob(get_target(), digest);
}

void RemoteRun::set_expected_states(const std::string& states) {
  condition_query_ = "?expected_state=" + escape_url_component(states);
}

Result<nlohmann::json> RemoteRun::cancel() const {
  // A delayed request for an unknown run could cancel one that is submitted later.
  RETURN_IF_ERROR(get_status());
  return client_->call("POST", get_target() + "/cancel" + condition_query_);
}

Result<nlohmann::json> RemoteRun::change_control(const std::string& method,
                                                 const std::string& target,
                                                 nlohmann::json body) const {
  // With the version, an attempt that a node executes late cannot undo a later change.
  const Result<nlohmann::json> status = get_status();
  RETURN_IF_ERROR(status);
  body["expected_control_version"] = status->at("control_version");
  return client_->call(method, target + condition_query_, body);
}

Result<nlohmann::json> RemoteRun::update(nlohmann::json change) const {
  return change_control("PATCH", get_target(), std::move(change));
}

Result<nlohmann::json> RemoteRun::set_hold(bool is_held) const {
  return change_control("POST", get_target() + (is_held ? "/hold" : "/release"),
                        nlohmann::json::object());
}

Result<nlohmann::json> RemoteRun::retry(const std::optional<std::string>& request_id) const {
  // A delayed request that was refused on another node could restart a run that is cancelled later.
  // The retry of a deleted run is still returned.
  const Result<nlohmann::json> status = get_status();
  if (!status && !status.error().message.ends_with("was deleted")) return status.error();
  if (status && !is_final_state(status->at("state").get<std::string>())) {
    return make_error(ErrorCode::kConflict,
                      "run_id={} has not ended; expected a failed or cancelled run", run_id_);
  }
  nlohmann::json body = nlohmann::json::object();
  if (request_id) body["request_id"] = *request_id;
  return client_->call("POST", get_target() + "/retry", body);
}

Result<void> RemoteRun::remove() const {
  // An attempt without an answer may have deleted the run, so its existence is checked first.
  RETURN_IF_ERROR(get_status());
  const Result<nlohmann::json> response = client_->call("DELETE", get_target() + condition_query_);
  if (!response && response.error().code != ErrorCode::kNotFound) return response.error();
  return {};
}

}  // namespace parareal::cli
