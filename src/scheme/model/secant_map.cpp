#include "scheme/model/secant_map.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>
#include <numeric>

#include "common/resident_pages.h"
#include "scheme/problem/state_algebra.h"
#include "scheme/problem/state_variables.h"

namespace parareal {
namespace {

// A prime, so that the values of a bucket are not aligned with the rows of a grid.
constexpr size_t kMaxSketchLength = 1021;

// A larger error per unit of residual comes from rounding or from nonlinearity, which a pair would
// magnify. The factor of a linear model that magnifies no difference is at most about 1.
constexpr double kMaxErrorFactor = 4;

using FloatPair = std::array<float, 2>;

// Pseudo-random: the top bit of a multiplicative hash.
double get_sketch_sign(uint64_t index) {
  constexpr uint64_t kMultiplier = 0x9e3779b97f4a7c15;
  const uint64_t hash = index * kMultiplier;
  return ((hash ^ (hash >> 29)) * kMultiplier) >> 63 == 0 ? 1 : -1;
}

// Calls `visit_range(begin_index, end_index, scale)` for consecutive ranges of one variable each.
void visit_scaled_ranges(const pb::Problem& problem, size_t value_count, auto visit_range) {
  for (const VariableSpan& variable :
       list_variable_spans(problem, static_cast<int64_t>(value_count))) {
    visit_value_ranges(variable.value_count, [&](size_t first_index, size_t count) {
      const size_t begin_index = variable.offset + first_index;
      visit_range(begin_index, begin_index + count, variable.scale);
    });
  }
}

double compute_dot_product(std::span<const double> left, std::span<const double> right) {
  return std::inner_product(left.begin(), left.end(), right.begin(), 0.0);
}

}  // namespace

size_t get_sketch_length(size_t value_count) { return std::min(value_count, kMaxSketchLength); }

size_t get_pair_length(size_t value_count) {
  return get_sketch_length(value_count) + (value_count + 1) / 2;
}

std::vector<double> compute_sketch(const pb::Problem& problem, std::span<const double> current,
                                   std::span<const double> previous) {
  std::vector<double> sketch(get_sketch_length(current.size()));
  visit_scaled_ranges(problem, current.size(), [&](size_t index, size_t end_index, double scale) {
    for (; index < end_index; ++index) {
      sketch[index % kMaxSketchLength] +=
          get_sketch_sign(index) * (current[index] - previous[index]) / scale;
    }
  });
  return sketch;
}

SecantProjection::SecantProjection(const pb::Problem& problem, std::span<const double> sketch,
                                   std::span<const std::span<const double>> pairs)
    : problem_(problem),
      pairs_(pairs),
      coefficients_(pairs.size()),
      residual_(sketch.begin(), sketch.end()) {
  // A second pass of Gram-Schmidt keeps a small residual orthogonal to the inputs.
  for (int pass_index = 0; pass_index < 2; ++pass_index) {
    for (size_t pair_index = 0; pair_index < pairs.size(); ++pair_index) {
      const double coefficient = compute_dot_product(residual_, pairs[pair_index]);
      coefficients_[pair_index] += coefficient;
      for (size_t index = 0; index < residual_.size(); ++index)
        residual_[index] -= coefficient * pairs[pair_index][index];
    }
  }
  residual_norm_ = std::sqrt(compute_dot_product(residual_, residual_));
}

void SecantProjection::add_response(std::span<double> state, double factor) const {
  visit_scaled_ranges(
      problem_, state.size(), [&](size_t begin_index, size_t end_index, double scale) {
        for (size_t pair_index = 0; pair_index < pairs_.size(); ++pair_index) {
          const std::span<const double> response = pairs_[pair_index].subspan(residual_.size());
          const double weight = factor * scale * coefficients_[pair_index];
          for (size_t index = begin_index; index < end_index; ++index)
            state[index] += weight * std::bit_cast<FloatPair>(response[index / 2])[index % 2];
        }
      });
}

SecantFit SecantProjection::fit_pair(std::span<const double> error) const {
  double error_norm = 0;
  visit_scaled_ranges(problem_, error.size(), [&](size_t index, size_t end_index, double scale) {
    error_norm = std::max(error_norm,
                          compute_max_magnitude(error.subspan(index, end_index - index)) / scale);
  });
  const double error_factor = error_norm == 0 ? 0 : error_norm / residual_norm_;
  if (!(residual_norm_ > 0 && error_factor <= kMaxErrorFactor)) return {error_factor, {}};
  std::vector<double> pair(get_pair_length(error.size()));
  std::ranges::transform(residual_, pair.begin(),
                         [this](double value) { return value / residual_norm_; });
  const std::span<double> response = std::span(pair).subspan(residual_.size());
  visit_scaled_ranges(problem_, error.size(), [&](size_t index, size_t end_index, double scale) {
    for (; index < end_index; ++index) {
      // Two finite floats have the bits of a finite double.
      auto values = std::bit_cast<FloatPair>(response[index / 2]);
      values[index % 2] = static_cast<float>(error[index] / scale / residual_norm_);
      response[index / 2] = std::bit_cast<double>(values);
    }
  });
  return {error_factor, std::move(pair)};
}

}  // namespace parareal
