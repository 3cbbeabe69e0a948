// Stores a data set in a cluster. It uploads only the blobs that the storage nodes lack, so a
// repeated import resumes an incomplete data set and repairs a complete one.
#pragma once

#include <deque>
#include <future>
#include <optional>
#include <set>

#include "cli/client/cluster_client.h"
#include "cli/jobs/part_store.h"

namespace parareal::cli {

struct DataSetOptions {
  std::string name;
  std::string owner;
  std::optional<int> copy_count{};
  bool is_temporary = false;
};

class DataSetWriter : public PartStore {
 public:
  DataSetWriter(ClusterClient& client, DataSetOptions options)
      : client_(client), options_(std::move(options)) {}

  // Creates the data set at the first call. Stores the blob in the background, so a later call may
  // return its error.
  Result<void> write_part(const Digest& digest, std::span<const std::byte> bytes) override;
  // Makes the written blobs and `description` the data set's content, and returns its status.
  Result<nlohmann::json> complete_import(const nlohmann::json& description);
  bool has_started() const { return !data_set_id_.empty(); }
  int64_t get_uploaded_size_bytes() const { return uploaded_size_bytes_; }

 private:
  struct Transfer {
    size_t size_bytes;
    std::future<Result<void>> outcome;
  };

  Result<void> open_data_set();
  Result<void> finish_oldest_transfer();
  Result<void> restore_copies(const std::set<std::string>& hex_digests,
                              const std::string& node_url) const;
  Result<void> store_blob(const Digest& digest, std::span<const std::byte> bytes,
                          const std::string& node_url);

  ClusterClient& client_;
  const DataSetOptions options_;
  std::string data_set_id_;
  // Both are empty unless the data set was complete.
  std::set<std::string> existing_digests_;  // In hexadecimal.
  nlohmann::json existing_description_;
  std::map<Digest, size_t> sizes_bytes_;
  std::atomic<int64_t> uploaded_size_bytes_ = 0;
  size_t pending_size_bytes_ = 0;
  std::deque<Transfer> transfers_;  // Last, since their threads use the other members.
};

}  // namespace parareal::cli
