#include "job/own_parts.h"

#include <numeric>

namespace parareal {

Result<void> check_own_parts(const pb::Job& job, size_t part_count) {
  if (part_count == 0) return {};
  if (!job.data_set_ids().empty()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "{} parts of model.inputs are in none of the job's data_set_ids; expected "
                      "complete data sets with every part",
                      part_count);
  }
  for (const pb::ModelInput& input : job.problem().model().inputs()) {
    const int64_t size_bytes = std::reduce(input.shape().begin(), input.shape().end(),
                                           int64_t{sizeof(double)}, std::multiplies());
    if (size_bytes <= kMaxOwnSeriesSizeBytes) continue;
    return make_error(ErrorCode::kInvalidArgument,
                      "model.inputs.{} has size_bytes={}; expected at most {}, or data_set_ids",
                      input.name(), size_bytes, kMaxOwnSeriesSizeBytes);
  }
  if (part_count <= kMaxOwnPartCount) return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "model.inputs has {} parts; expected at most {}, or data_set_ids", part_count,
                    kMaxOwnPartCount);
}

}  // namespace parareal
