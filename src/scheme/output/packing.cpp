#include "scheme/output/packing.h"

#include <cstring>
#include <limits>

#include "scheme/output/region.h"

namespace parareal {
namespace {

template <typename Value>
void add_record(std::span<const std::byte> bytes, int64_t record_index, std::span<double> sums) {
  const std::byte* source = &bytes[record_index * sums.size() * sizeof(Value)];
  for (size_t index = 0; index < sums.size(); ++index) {
    Value value = 0;
    std::memcpy(&value, source + index * sizeof(Value), sizeof(Value));
    sums[index] += value;
  }
}

}  // namespace

std::vector<double> pack_diagnostics(const pb::Problem& problem, std::vector<double> values) {
  if (!problem.output_request().is_float32() || values.empty()) return values;
  const double max_magnitude = std::exchange(values.back(), 0);
  const size_t pair_count = values.size() / 2;
  for (size_t index = 0; index < pair_count; ++index) {
    const float pair[] = {static_cast<float>(values[2 * index]),
                          static_cast<float>(values[2 * index + 1])};
    std::memcpy(&values[index], pair, sizeof(pair));
  }
  values.resize(pair_count + 1);
  values.back() = max_magnitude;
  return values;
}

void add_packed_record(const pb::Problem& problem, std::span<const double> diagnostics,
                       int64_t record_index, std::span<double> sums) {
  const auto add = problem.output_request().is_float32() ? add_record<float> : add_record<double>;
  add(std::as_bytes(diagnostics), record_index, sums);
}

std::vector<double> unpack_record(const pb::Problem& problem, std::span<const double> diagnostics,
                                  int64_t record_index) {
  std::vector<double> values(count_region_values(problem.output_plan().boxes()), -0.0);
  add_packed_record(problem, diagnostics, record_index, values);
  return values;
}

// Each slice's sum changes by at most half an epsilon of its magnitude, or half a subnormal. The
// factor covers the rounding of that sum, which is below 2^-12, and that of adding up the bounds.
double compute_packing_bound(const pb::Problem& problem, double max_magnitude) {
  using Limits = std::numeric_limits<float>;
  if (!problem.output_request().is_float32()) return 0;
  return 1.001 * Limits::epsilon() / 2 * max_magnitude + Limits::denorm_min();
}

}  // namespace parareal
