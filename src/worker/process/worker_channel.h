// What a daemon and its workers agree on, besides worker.proto.
#pragma once

#include <filesystem>
#include <span>
#include <string>
#include <vector>

#include "storage/blob_store.h"
#include "worker/worker.pb.h"

namespace parareal {

// A worker is started as `parareald --worker CACHE_DIRECTORY SCRATCH_PREFIX`.
inline constexpr const char* kWorkerFlag = "--worker";
// A stream socket that carries frames in both directions. The model's output goes to stderr.
inline constexpr int kWorkerChannelDescriptor = 3;
// A packet socket on which the daemon passes the descriptors that some requests take.
inline constexpr int kWorkerDescriptorSocket = 4;
// A worker exits with this code after an uncaught std::bad_alloc, and its error then ends as
// follows.
inline constexpr int kOutOfMemoryExitCode = 112;
inline constexpr const char* kOutOfMemoryDescription = "ran out of memory";

// The file to which a worker writes output `output_index`. It writes them in ascending order.
// Output 0 goes to `output_path_prefix` itself, which may be a spare file.
std::filesystem::path get_output_path(const std::string& output_path_prefix, int output_index);

pb::WorkerInput make_worker_input(const BlobStore& store, const BlobHandle& blob);
// Describes `blobs` in `inputs`. They must stay pinned until the worker has answered.
void add_worker_inputs(const BlobStore& store, std::span<const BlobHandle> blobs,
                       google::protobuf::RepeatedPtrField<pb::WorkerInput>& inputs);

// `inputs` are the problem's input blobs. The worker asks for a later part that is not among them.
pb::WorkerRequest make_creation_request(const BlobStore& store, const pb::Problem& problem,
                                        std::span<const BlobHandle> inputs);

}  // namespace parareal
