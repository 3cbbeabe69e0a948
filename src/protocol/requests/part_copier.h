// Makes the copies of a data set's blobs.
#pragma once

#include <string>
#include <vector>

#include "protocol/blobs/blob_inventory.h"
#include "protocol/requests/copy_request_queue.h"

namespace parareal {

// The nodes that should have the blob: up to `copy_count` active storage nodes, spread evenly over
// the failure domains. Within that rule, `present_names` are preferred, so that nothing moves.
std::vector<std::string> choose_copy_nodes(const Membership& membership, const Digest& digest,
                                           int copy_count,
                                           const std::vector<std::string>& present_names,
                                           const std::set<std::string>& excluded_names = {});

// How many of choose_copy_nodes are not in `present_names`.
int count_missing_copies(const Membership& membership, const Digest& digest, int copy_count,
                         const std::vector<std::string>& present_names);

// Whether `names` are as many active nodes and failure domains as the live nodes permit. Unlike
// count_missing_copies, this includes the nodes that cannot take a copy now, such as full ones.
bool has_all_copies(const Membership& membership, int copy_count,
                    const std::vector<std::string>& names);

// Whether the active ones of the nodes span two failure domains.
bool has_required_copies(const Membership& membership, const std::vector<std::string>& names);

struct PartCopy {
  pb::Blob blob;
  std::vector<std::string> present_names;  // The storage nodes that are known to keep it.
  std::vector<std::string> source_names;   // Those, and any node that has it temporarily.
  // The nodes that need no request. Each node that hashes, fsyncs and pins the blob is added.
  std::vector<std::string> confirmed_names{};
  bool lacks_space = false;  // A node has refused it for that reason.
  bool has_timed_out = false;
};

class PartCopier {
 public:
  using Handler = std::function<void(const std::vector<PartCopy>&)>;

  // With `awaits_slow_copies`, a request is repeated for as long as its transfer makes progress.
  // Otherwise it times out, and the caller must repeat it before the unpinned blob expires.
  explicit PartCopier(NodeContext& context, bool awaits_slow_copies = false)
      : context_(context), awaits_slow_copies_(awaits_slow_copies), requests_(context) {}

  // Asks choose_copy_nodes, and for each one that fails the next. `handler` runs once, perhaps
  // before the function returns.
  void copy_parts(const std::string& data_set_id, int copy_count, std::vector<PartCopy> parts,
                  Handler handler);

 private:
  class Batch;

  NodeContext& context_;
  const bool awaits_slow_copies_;
  CopyRequestQueue requests_;
};

}  // namespace parareal
