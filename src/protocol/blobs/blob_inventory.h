// Asks storage nodes which blobs they have. An answer costs no read of a file.
#pragma once

#include <map>
#include <set>
#include <string>
#include <unordered_map>
#include <vector>

#include "protocol/blobs/blob_table.h"

namespace parareal {

struct BlobLocations {
  std::unordered_map<Digest, std::vector<std::string>> names_by_digest;
  // Every node of the roster has answered, and none has an unreadable file among those asked for.
  bool is_exhaustive = false;

  const std::vector<std::string>& get_names(const Digest& digest) const;
};

void serve_blob_inventories(NodeContext& context, BlobTable& blobs);

// Calls the live ones of `node_names`, by default of the roster. `data_set_id` matters only if
// `query` has no digests. `handler` runs once, perhaps before the function returns.
void locate_blobs(NodeContext& context, const std::string& data_set_id,
                  const pb::BlobInventory& query, std::function<void(BlobLocations)> handler,
                  const std::set<std::string>& node_names = {});

}  // namespace parareal
