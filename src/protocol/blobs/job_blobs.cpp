#include "protocol/blobs/job_blobs.h"

namespace parareal {

std::vector<JobBlob> list_job_blobs(const pb::Job& job) {
  std::vector<JobBlob> blobs;
  for (const pb::ModelInput& input : job.problem().model().inputs()) {
    blobs.push_back({"model.inputs." + input.name(), input.blob()});
  }
  return blobs;
}

}  // namespace parareal
