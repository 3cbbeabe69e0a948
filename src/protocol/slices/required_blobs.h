// The blobs that a run's record requires the cluster to keep.
#pragma once

#include <string>
#include <vector>

#include "protocol/wire.pb.h"

namespace parareal {

struct RequiredBlob {
  std::string description;
  // Its sources are the nodes that should have the blob.
  pb::CopyRequest request;
  // The sources are a slice's listed copies. Otherwise they are the record's holders.
  bool has_listed_copies = false;
  bool is_part = false;  // Of a data set. It has no sources, and lies on rank_part_nodes.
};

// Those of a data set or of list_job_blobs, and those of list_blob_roles for each of the saved
// `slices`.
std::vector<RequiredBlob> list_required_blobs(const pb::Register& value,
                                              const std::vector<pb::SavedSlice>& slices);

}  // namespace parareal
