#include "worker/process/worker_channel.h"

#include <algorithm>

namespace parareal {

std::filesystem::path get_output_path(const std::string& output_path_prefix, int output_index) {
  if (output_index == 0) return output_path_prefix;
  return fmt::format("{}-{}", output_path_prefix, output_index);
}

pb::WorkerInput make_worker_input(const BlobStore& store, const BlobHandle& blob) {
  const BlobFile file = store.get_file(blob);
  pb::WorkerInput input;
  input.mutable_blob()->set_digest(file.digest);
  input.mutable_blob()->set_size_bytes(file.size_bytes);
  input.set_path(file.path);
  input.set_checksum(file.checksum);
  return input;
}

void add_worker_inputs(const BlobStore& store, std::span<const BlobHandle> blobs,
                       google::protobuf::RepeatedPtrField<pb::WorkerInput>& inputs) {
  for (const BlobHandle& blob : blobs) inputs.Add(make_worker_input(store, blob));
}

pb::WorkerRequest make_creation_request(const BlobStore& store, const pb::Problem& problem,
                                        std::span<const BlobHandle> inputs) {
  pb::WorkerRequest request;
  *request.mutable_create_model()->mutable_problem() = problem;
  for (const pb::ModelInput& input : problem.model().inputs()) {
    const auto blob = std::ranges::find(inputs, input.blob().digest(), &StoredBlob::digest);
    pb::WorkerInput& description = *request.mutable_create_model()->add_inputs();
    *description.mutable_blob() = input.blob();
    if (blob != inputs.end()) description = make_worker_input(store, *blob);
  }
  return request;
}

}  // namespace parareal
