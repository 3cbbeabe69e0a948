#include "worker/worker_channel.h"

namespace parareal {

std::filesystem::path get_output_path(const std::string& output_path_prefix, int output_index) {
  if (output_index == 0) return output_path_prefix;
  return fmt::format("{}-{}", output_path_prefix, output_index);
}

void add_worker_inputs(const BlobStore& store, std::span<const BlobHandle> blobs,
                       google::protobuf::RepeatedPtrField<pb::WorkerInput>& inputs) {
  for (const BlobHandle& blob : blobs) {
    const BlobFile file = store.get_file(blob);
    pb::WorkerInput& input = *inputs.Add();
    input.mutable_blob()->set_digest(file.digest);
    input.mutable_blob()->set_size_bytes(file.size_bytes);
    input.set_path(file.path);
    input.set_checksum(file.checksum);
  }
}

pb::WorkerRequest make_creation_request(const BlobStore& store, const pb::Problem& problem,
                                        std::span<const BlobHandle> inputs) {
  pb::WorkerRequest request;
  *request.mutable_create_model()->mutable_problem() = problem;
  add_worker_inputs(store, inputs, *request.mutable_create_model()->mutable_inputs());
  return request;
}

}  // namespace parareal
