#include "worker/description_files.h"

#include "scheme/model/model_description.h"
#include "scheme/model/state_perturbation.h"
#include "worker/process/worker_channel.h"

namespace parareal {
namespace {

constexpr int kInitialStateIndex = 0;
constexpr int kFirstFieldIndex = 1;

// A write error is a fault of this node, not of the job.
Result<void> write_array(const std::string& path_prefix, int index,
                         std::span<const double> values) {
  const auto checksum = write_blob_file(get_output_path(path_prefix, index), std::as_bytes(values));
  if (!checksum) return Error{ErrorCode::kUnavailable, checksum.error().message};
  return {};
}

Result<pb::Blob> write_state(const std::string& path_prefix, const std::vector<double>& state) {
  RETURN_IF_ERROR(write_array(path_prefix, kInitialStateIndex, state));
  pb::Blob blob;
  blob.set_digest(compute_digest(state));
  blob.set_size_bytes(std::ssize(state) * int64_t{sizeof(double)});
  return blob;
}

Result<void> commit_file(BlobStore& store, const std::filesystem::path& path, const pb::Blob& blob,
                         std::vector<BlobHandle>& handles) {
  BlobFile file{path, blob.digest(), blob.size_bytes()};
  const Result<Checksum> checksum = verify_blob_file(file);
  RETURN_IF_ERROR(checksum);
  file.checksum = *checksum;
  const Result<BlobHandle> handle = store.commit(file);
  RETURN_IF_ERROR(handle);
  handles.push_back(*handle);
  return {};
}

}  // namespace

Result<pb::ModelDescription> write_field_files(ModelInstance& model,
                                               const std::string& path_prefix) {
  Result<ModelDescription> description =
      read_model_description(model, /*includes_initial_state=*/false);
  RETURN_IF_ERROR(description);
  const EncodedModelDescription encoded = encode_model_description(*std::move(description));
  for (int index = kFirstFieldIndex; const std::vector<double>& values : encoded.arrays)
    RETURN_IF_ERROR(write_array(path_prefix, index++, values));
  return encoded.description;
}

Result<pb::Blob> write_initial_state_file(ModelInstance& model, const std::string& path_prefix) {
  std::vector<double> state(model.get_info().value_count);
  RETURN_IF_ERROR(model.write_initial_state(state));
  RETURN_IF_ERROR(model.check_results());
  return write_state(path_prefix, state);
}

Result<void> write_perturbed_state_file(ModelInstance& model, const pb::Problem& problem,
                                        const std::string& path_prefix,
                                        pb::ModelDescription& description) {
  Result<ModelDescription> unperturbed =
      read_model_description(model, /*includes_initial_state=*/true);
  RETURN_IF_ERROR(unperturbed);
  const Perturbation perturbation = decode_perturbation(problem.initial_perturbation());
  const Result<std::vector<double>> amplitudes = list_amplitudes(perturbation, unperturbed->fields);
  RETURN_IF_ERROR(amplitudes);
  if (problem.model().has_command() || amplitudes->size() != unperturbed->initial_state.size()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the state of model.name={} is no array that can be perturbed",
                      problem.model().name());
  }
  const std::vector<double> state =
      add_noise(perturbation, *amplitudes, std::move(unperturbed->initial_state));
  const Result<pb::Blob> blob = write_state(path_prefix, state);
  RETURN_IF_ERROR(blob);
  *description.mutable_initial_state() = *blob;
  *description.mutable_perturbed_extent() = measure_extent(problem, state);
  return {};
}

Result<std::vector<BlobHandle>> commit_description_files(BlobStore& store,
                                                         const std::string& path_prefix,
                                                         const pb::ModelDescription& description) {
  std::map<int, pb::Blob> blobs;
  if (description.has_initial_state()) blobs[kInitialStateIndex] = description.initial_state();
  for (int index = kFirstFieldIndex; const pb::Blob& blob : description.field_values())
    blobs[index++] = blob;
  std::vector<BlobHandle> handles;
  Result<void> outcome;
  for (int index = 0;; ++index) {
    const std::filesystem::path path = get_output_path(path_prefix, index);
    if (outcome && blobs.contains(index)) outcome = commit_file(store, path, blobs[index], handles);
    std::error_code ignored_error;
    if (!std::filesystem::remove(path, ignored_error) && index >= kFirstFieldIndex &&
        !blobs.contains(index))
      break;
  }
  RETURN_IF_ERROR(outcome);
  return handles;
}

}  // namespace parareal
