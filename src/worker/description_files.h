// The arrays of a ModelDescription, which a validating worker writes and its daemon commits.
#pragma once

#include "scheme/model/model_instance.h"
#include "storage/blob_store.h"

namespace parareal {

// `path_prefix` is a temporary path of the daemon's store. The result has no initial state.
Result<pb::ModelDescription> write_field_files(ModelInstance& model,
                                               const std::string& path_prefix);
Result<pb::Blob> write_initial_state_file(ModelInstance& model, const std::string& path_prefix);

// Sets the initial state and the perturbed_extent of `description`, with the noise of the complete
// `problem`'s initial_perturbation.
Result<void> write_perturbed_state_file(ModelInstance& model, const pb::Problem& problem,
                                        const std::string& path_prefix,
                                        pb::ModelDescription& description);

// Commits the blobs of `description`, and removes any other file of the functions above. Blocks.
Result<std::vector<BlobHandle>> commit_description_files(BlobStore& store,
                                                         const std::string& path_prefix,
                                                         const pb::ModelDescription& description);

}  // namespace parareal
