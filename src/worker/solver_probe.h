// Identifies a fine solver by its output, which also depends on files that no search finds.
#pragma once

#include "common/digest.h"
#include "scheme/model/model_instance.h"

namespace parareal {

// ModelFingerprint.probe_digest. Fails unless two solves agree.
Result<Digest> compute_probe_digest(ModelInstance& model, const pb::Problem& problem);

// Fails with kConflict if the solver gives another digest. Accepts an empty `expected_digest`.
Result<void> check_probe_digest(ModelInstance& model, const pb::Problem& problem,
                                const Digest& expected_digest);

}  // namespace parareal
