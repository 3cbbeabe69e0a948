#include "scheme/certificate/certificate_chain.h"

#include <utility>

#include "scheme/certificate/certificate.h"
#include "scheme/problem/state_algebra.h"
#include "scheme/problem/state_variables.h"

namespace parareal {

CertificateChainChecker::CertificateChainChecker(const pb::Problem& problem,
                                                 std::vector<double> initial_state)
    : problem_(problem),
      predecessor_output_(std::move(initial_state)),
      predecessor_digest_(describe_blob(predecessor_output_).digest()) {}

Result<void> CertificateChainChecker::check_next(const pb::Certificate& certificate,
                                                 OptionalState start_state, OptionalState output) {
  if (certificate.slice_index() != slice_index_ || slice_index_ >= problem_.slice_count()) {
    return make_error(ErrorCode::kDataLoss, "certificate has slice_index={}; expected {} of {}",
                      certificate.slice_index(), slice_index_, problem_.slice_count());
  }
  if (start_state)
    RETURN_IF_ERROR(check_state("start_state", certificate.start_state(), *start_state));
  if (output) RETURN_IF_ERROR(check_state("output", certificate.output(), *output));
  if (certificate.predecessor_output_digest() != predecessor_digest_) {
    return make_error(ErrorCode::kDataLoss,
                      "slice_index={} has predecessor_output_digest={}; expected {}", slice_index_,
                      format_hex(certificate.predecessor_output_digest()),
                      format_hex(predecessor_digest_));
  }
  double jump = certificate.jump();
  if (certificate.start_state().digest() == predecessor_digest_) {
    jump = 0;
  } else if (start_state && !predecessor_output_.empty()) {
    jump = compute_jump(compute_weighted_distance(problem_, *start_state, predecessor_output_));
  }
  const double error_bound =
      compute_error_bound(get_growth_bound(problem_, slice_index_), predecessor_bound_, jump);
  if (certificate.jump() != jump || certificate.error_bound() != error_bound) {
    return make_error(ErrorCode::kDataLoss,
                      "slice_index={} has jump={} and error_bound={}; its states give {} and {}",
                      slice_index_, certificate.jump(), certificate.error_bound(), jump,
                      error_bound);
  }
  if (!(error_bound <= problem_.tolerance())) {
    return make_error(ErrorCode::kDataLoss, "slice_index={} has error_bound={} above tolerance={}",
                      slice_index_, error_bound, problem_.tolerance());
  }
  if (output) {
    predecessor_output_.assign(output->begin(), output->end());
  } else {
    predecessor_output_ = std::vector<double>();
  }
  predecessor_digest_ = certificate.output().digest();
  predecessor_bound_ = error_bound;
  ++slice_index_;
  return {};
}

Result<void> CertificateChainChecker::check_state(std::string_view name, const pb::Blob& blob,
                                                  std::span<const double> values) const {
  const Digest digest = compute_digest(values);
  if (digest == blob.digest() && values.size() == value_count_) return {};
  return make_error(ErrorCode::kDataLoss,
                    "slice_index={}: {} has {} values and sha256={}; expected {} and {}",
                    slice_index_, name, values.size(), format_hex(digest), value_count_,
                    format_hex(blob.digest()));
}

}  // namespace parareal
