// Passes a response that exceeds one message from a storage node to a compute node, in parts.
#pragma once

#include <map>
#include <string>

#include "protocol/requests/request_router.h"

namespace parareal {

class ResponsePartStore {
 public:
  explicit ResponsePartStore(NodeContext& context) : context_(context) {}

  // Returns `response` if it fits in a message. Otherwise keeps it, and returns its first part.
  pb::ClientResponse split_response(pb::ClientResponse response);
  // Answers a request with a response_id. A response is dropped once its last part is read, or no
  // part has been read for a while.
  pb::ClientResponse read_part(const pb::ProxiedRequest& request);

 private:
  struct Entry {
    std::string content;
    int read_count = 0;
  };

  NodeContext& context_;
  std::map<uint64_t, Entry> entries_by_id_;
};

// `first_part` is a result of split_response on the node `node_name`. Passes on the whole response,
// or kUnavailable.
void join_response_parts(NodeContext& context, const std::string& node_name,
                         pb::ClientResponse first_part, const ResponseHandler& handler);

}  // namespace parareal
