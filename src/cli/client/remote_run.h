// Reads one run from a cluster.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "cli/client/cluster_client.h"
#include "common/digest.h"
#include "scheme/scheme.pb.h"

namespace parareal::cli {

struct SavedSlice {
  pb::Certificate certificate;
  std::vector<std::string> holder_names;
  std::vector<std::string> holder_urls;
  std::vector<std::string> start_holder_urls;
  std::vector<std::string> diagnostics_holder_urls;
  double total_error_bound;  // With the error that the run inherits.
  bool is_released = false;  // Its output, by the thinning of the run.
};

struct SliceList {
  std::string state;
  nlohmann::json error;  // Null unless the run failed.
  std::vector<SavedSlice> slices;
};

std::vector<pb::Certificate> list_certificates(const std::vector<SavedSlice>& slices);

bool is_final_state(std::string_view state);

// Thread-safe.
class RemoteRun {
 public:
  // Fails with kInvalidArgument unless `run_id` has the form of one, in any letter case.
  static Result<RemoteRun> create(ClusterClient& client, std::string run_id);

  const std::string& get_id() const { return run_id_; }
  ClusterClient& get_client() const { return *client_; }

  // `query` is empty or begins with '?'.
  Result<nlohmann::json> get_status(const std::string& query = "") const;
  // Waits up to `wait_s` for slice `first_slice_index` to be saved or for the run to end.
  Result<SliceList> list_slices(int first_slice_index, double wait_s = 0) const;
  // Waits up to `wait_s` for the store to confirm the run.
  Result<nlohmann::json> get_delivery(double wait_s) const;
  // Passes the blob to `handle_chunk` in order. Asks `holder_urls` first, and resumes on another
  // node after a failure. The offset returns to 0 if the bytes had another digest, so they count
  // only if this succeeds.
  Result<void> stream_blob(const pb::Blob& blob, const ChunkHandler& handle_chunk,
                           const std::vector<std::string>& holder_urls = {}) const;
  // As stream_blob. Creates or overwrites the file, and removes it on failure. Does not fsync.
  Result<void> download_blob_to_file(const pb::Blob& blob, const std::filesystem::path& path,
                                     const std::vector<std::string>& holder_urls = {}) const;
  // As stream_blob, into memory.
  Result<std::vector<double>> download_blob(const pb::Blob& blob,
                                            const std::vector<std::string>& holder_urls = {}) const;
  // As download_blob, for a blob of unknown size.
  Result<std::string> download_bytes(const Digest& digest) const;

  // cancel, update, set_hold and remove then fail with kConflict, and change nothing, unless the
  // run has one of `states`, which are separated by commas.
  void set_expected_states(const std::string& states);

  // Returns the status with the outcome that won.
  Result<nlohmann::json> cancel() const;
  // `change` has the keys of PATCH /v1/runs/ID. Returns the status.
  Result<nlohmann::json> update(nlohmann::json change) const;
  Result<nlohmann::json> set_hold(bool is_held) const;
  // Returns the status of the new run.
  Result<nlohmann::json> retry(const std::optional<std::string>& request_id) const;
  Result<void> remove() const;

 private:
  RemoteRun(ClusterClient& client, std::string run_id)
      : client_(&client), run_id_(std::move(run_id)) {}

  std::string get_target() const { return "/v1/runs/" + run_id_; }
  Result<nlohmann::json> change_control(const std::string& method, const std::string& target,
                                        nlohmann::json body) const;

  ClusterClient* client_;
  std::string run_id_;
  std::string condition_query_;  // Empty, or begins with '?'.
};

}  // namespace parareal::cli
