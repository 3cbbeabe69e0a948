// A linear map A from the change of a segment's start state to the change of its output.
//
// It is a list of pairs (q, A q) with orthonormal inputs q, and is 0 outside their span. Inputs are
// sketches, so that a pair takes half the bytes of a state: q as doubles, then A q as floats. All
// values are divided by their variable's scale, and every sum runs in index order.
#pragma once

#include <span>
#include <vector>

#include "scheme/scheme.pb.h"

namespace parareal {

// The lengths, in doubles, for a state of `value_count` values.
size_t get_sketch_length(size_t value_count);
size_t get_pair_length(size_t value_count);

// A linear projection of `current` - `previous` that preserves Euclidean norms approximately.
std::vector<double> compute_sketch(const pb::Problem& problem, std::span<const double> current,
                                   std::span<const double> previous);

struct SecantFit {
  // The weighted max norm of the map's error over the residual's norm. It is 0 without an error.
  double error_factor;
  std::vector<double> pair;  // Empty unless a linear map can explain the error.
};

// A sketch, expressed in the pairs of a map. The arguments must outlive the object.
class SecantProjection {
 public:
  SecantProjection(const pb::Problem& problem, std::span<const double> sketch,
                   std::span<const std::span<const double>> pairs);

  // The Euclidean norm of the part of the sketch outside the pairs' span.
  double get_residual_norm() const { return residual_norm_; }

  // state += factor * A sketch.
  void add_response(std::span<double> state, double factor) const;

  // `error` is the true response to the sketch minus A sketch. The further pair removes it.
  SecantFit fit_pair(std::span<const double> error) const;

 private:
  const pb::Problem& problem_;
  std::span<const std::span<const double>> pairs_;
  std::vector<double> coefficients_;
  std::vector<double> residual_;
  double residual_norm_;
};

}  // namespace parareal
