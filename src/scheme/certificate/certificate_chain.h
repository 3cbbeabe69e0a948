// Re-checks a run's certificates from the stored bytes.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "common/digest.h"
#include "common/result.h"
#include "scheme/scheme.pb.h"

namespace parareal {

// Checks everything but that an output is the fine solve of its start state, for which the caller
// can execute make_fine_task. Holds one state.
class CertificateChainChecker {
 public:
  using OptionalState = std::optional<std::span<const double>>;

  // `problem` is complete and outlives the checker.
  CertificateChainChecker(const pb::Problem& problem, std::vector<double> initial_state);

  // Checks the next slice, from 0 on: the digests of both states, the link to the predecessor's
  // output, the jump, the bound and the tolerance. Fails with kDataLoss and names the mismatch.
  // A state that is not stored is std::nullopt. A jump that needs it is then taken as certified.
  Result<void> check_next(const pb::Certificate& certificate, OptionalState start_state,
                          OptionalState output);

 private:
  Result<void> check_state(std::string_view name, const pb::Blob& blob,
                           std::span<const double> values) const;

  const pb::Problem& problem_;
  int slice_index_ = 0;
  std::vector<double> predecessor_output_;  // Empty if it is not stored.
  size_t value_count_ = predecessor_output_.size();
  Digest predecessor_digest_;
  double predecessor_bound_ = 0;
};

}  // namespace parareal
