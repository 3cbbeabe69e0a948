// Answers the requests of client.proto. Any node can answer any of them.
#pragma once

#include <set>
#include <string>

#include "protocol/gossip/gossip.h"
#include "protocol/gossip/load_table.h"
#include "protocol/requests/data_set_service.h"
#include "protocol/requests/deadline_claims.h"
#include "protocol/requests/delivery_listing.h"
#include "protocol/requests/mode_change.h"
#include "protocol/requests/response_parts.h"
#include "protocol/requests/run_listing.h"
#include "protocol/slices/blob_restorer.h"

namespace parareal {

class ClientService {
 public:
  ClientService(NodeContext& context, const Gossip& gossip, BlobTable& blobs,
                BlobExchange& exchange, BlobRestorer& copies, const LoadTable& loads,
                RunLister& lister, RunQueue& queue, const RetryIndex& retries);

  // `handler` runs once, perhaps before the function returns.
  void handle_request(const pb::ClientRequest& request, ResponseHandler handler);

 private:
  void handle_proxied_request(const pb::Envelope& message);
  void delete_run(const pb::ClientRequest& request, ResponseHandler handler);
  void dequeue_run(const pb::ClientRequest& request, ResponseHandler handler);
  void attach_model(const pb::ClientRequest& request, const ResponseHandler& handler);
  void decline_start(const pb::ClientRequest::DequeueRun& request, ResponseHandler handler);
  pb::ClientResponse take_start_requests();
  void fetch_blob(const pb::ClientRequest::FetchBlob& request, ResponseHandler handler);
  void copy_blob(const pb::RunStatus& run, const Digest& digest, const ResponseHandler& handler);
  pb::ClientResponse describe_cluster();

  NodeContext& context_;
  const Gossip& gossip_;
  BlobTable& blobs_;
  BlobExchange& exchange_;
  BlobRestorer& copies_;
  const LoadTable& loads_;
  RunLister& lister_;
  RunQueue& queue_;
  const RetryIndex& retries_;
  ModeChanger modes_{context_};
  DataSetService data_sets_{context_, blobs_, copies_, loads_, lister_};
  DeadlineClaims deadline_claims_{context_};
  DeliveryLister deliveries_{context_};
  ResponsePartStore response_parts_{context_};
  std::set<std::string> start_request_run_ids_;
};

}  // namespace parareal
