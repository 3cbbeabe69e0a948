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
};

// Those of list_job_blobs, and those of list_blob_roles for each of the saved `slices`.
std::vector<RequiredBlob> list_required_blobs(const pb::Register& value,
                                              const std::vector<pb::SavedSlice>& slices);

}  // namespace parareal
