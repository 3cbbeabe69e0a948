#include "protocol/blobs/job_blobs.h"

#include "common/input_parts.h"

namespace parareal {
namespace {

void add_manifest_blobs(const std::string& description, const pb::ManifestBlobs& manifest,
                        std::vector<JobBlob>& blobs) {
  if (!manifest.has_root()) return;
  blobs.push_back({description, manifest.root()});
  for (const pb::Blob& blob : manifest.descendants()) blobs.push_back({description, blob});
}

}  // namespace

std::vector<JobBlob> list_job_blobs(const pb::Job& job) {
  std::vector<JobBlob> blobs;
  for (const pb::ModelInput& input : job.problem().model().inputs()) {
    const bool is_part = is_later_part(input.name());
    blobs.push_back({"model.inputs." + input.name(), input.blob(), !is_part, is_part});
  }
  add_manifest_blobs("model_bundle", job.problem().model().bundle().blobs(), blobs);
  const pb::ModelDescription& model = job.model_description();
  for (const pb::Blob& blob : model.field_values()) blobs.push_back({"model_description", blob});
  if (model.has_initial_state()) blobs.push_back({"model_description", model.initial_state()});
  for (const pb::ModelInput& part : job.input_parts())
    blobs.push_back(
        {.description = "model.inputs." + part.name(), .blob = part.blob(), .is_part = true});
  return blobs;
}

}  // namespace parareal
