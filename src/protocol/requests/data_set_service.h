// Answers the requests of data_set.proto.
#pragma once

#include "protocol/gossip/load_table.h"
#include "protocol/requests/part_copier.h"
#include "protocol/requests/run_listing.h"

namespace parareal {

class DataSetService {
 public:
  DataSetService(NodeContext& context, BlobTable& blobs, BlobRestorer& copies,
                 const LoadTable& loads, RunLister& lister);

  // `handler` runs once, perhaps before the function returns.
  void handle_request(const pb::DataSetRequest& request, const ResponseHandler& handler);
  // Succeeds once the blob is in this node's store, where it stays for kUnusedBlobLifetime.
  void fetch_part(const Digest& digest, const ResponseHandler& handler);

 private:
  using Blobs = google::protobuf::RepeatedPtrField<pb::Blob>;

  // Each `record` is the answer of the data set's holders to a Get request.
  void describe_copies(const pb::RunStatus& record, bool includes_blobs,
                       const ResponseHandler& handler);
  void store_blobs(const pb::RunStatus& record, const Blobs& blobs, const ResponseHandler& handler);
  void copy_blobs(const pb::RunStatus& record, const Blobs& blobs, const BlobLocations& locations,
                  const ResponseHandler& handler);
  // Assumes that `node_count` nodes have each admitted unsampled_size_bytes_.
  Result<void> check_disk_space(int64_t size_bytes, int64_t node_count) const;
  void withdraw_announcement(const Digest& digest);
  void complete_import(const pb::RunStatus& record, const pb::DataSetContent& content,
                       const ResponseHandler& handler);
  void check_no_run_needs(const std::vector<std::string>& lost_ids,
                          const ResponseHandler& handle_refusal,
                          const std::function<void()>& handle_success);
  void delete_lost_data_set(const std::string& data_set_id, bool is_dry_run,
                            const ResponseHandler& handler);

  NodeContext& context_;
  BlobTable& blobs_;
  BlobRestorer& copies_;
  const LoadTable& loads_;
  RunLister& lister_;
  PartCopier copier_{context_};
  int64_t unsampled_size_bytes_ = 0;  // Of the copies that the load samples may not show yet.
  // The part of that for the blobs that a client is about to upload.
  std::map<Digest, int64_t> announced_sizes_bytes_;
};

}  // namespace parareal
