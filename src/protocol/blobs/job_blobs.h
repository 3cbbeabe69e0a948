// The blobs of a job. They cannot be recomputed, so every holder of the run's record keeps them.
#pragma once

#include <string>
#include <vector>

#include "protocol/job.pb.h"

namespace parareal {

struct JobBlob {
  std::string description;  // For messages, such as "model.inputs.bathymetry".
  pb::Blob blob;
  // Every solving node fetches it before its first task. Other blobs are fetched on demand.
  bool is_prefetched = false;
  bool is_part = false;  // Of an input. A solving node keeps it only in its PartCache.
};

// RecordSync messages identify a blob by its index in this list.
std::vector<JobBlob> list_job_blobs(const pb::Job& job);

}  // namespace parareal
