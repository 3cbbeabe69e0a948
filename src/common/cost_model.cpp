#include "common/cost_model.h"

#include <algorithm>
#include <vector>

namespace parareal {
namespace {

// The fixed cost of a transfer equals that of this many bytes: 5 ms at the default rate.
constexpr double kTransferOverheadBytes = 625e3;
constexpr size_t kMinTransferSampleCount = 3;
constexpr size_t kMaxTransferSampleCount = 15;

// With halos as deep as suits a latency of a few milliseconds.
constexpr double kExchangeTimePerStepS = 1.1e-3;
// A coarse solver computes less between its exchanges, and less evenly.
constexpr double kCoarseSerialFraction = 0.01;
// A gang grows until the serial part takes this many times as long as the parallel part.
constexpr double kMaxSerialToParallelRatio = 4;

// Amdahl's law: the part of a solve that more members do not shorten.
double estimate_serial_fraction(double fine_step_s, bool is_coarse) {
  return std::min(1.0, (is_coarse ? kCoarseSerialFraction : 0) +
                           kExchangeTimePerStepS / std::max(fine_step_s, kExchangeTimePerStepS));
}

}  // namespace

double estimate_transfer_time_s(int64_t size_bytes, double bytes_per_s) {
  return (static_cast<double>(size_bytes) + kTransferOverheadBytes) / bytes_per_s;
}

void TransferRateEstimator::record_transfer(int64_t size_bytes, double time_s) {
  if (size_bytes < 0 || !(time_s > 0)) return;
  rates_bytes_per_s_.push_back((static_cast<double>(size_bytes) + kTransferOverheadBytes) / time_s);
  if (rates_bytes_per_s_.size() > kMaxTransferSampleCount) rates_bytes_per_s_.pop_front();
  if (rates_bytes_per_s_.size() < kMinTransferSampleCount) return;
  std::vector<double> rates(rates_bytes_per_s_.begin(), rates_bytes_per_s_.end());
  std::ranges::sort(rates);
  bytes_per_s_ = rates[rates.size() / 2];
}

double estimate_gang_efficiency(double gang_size, double fine_step_s, bool is_coarse) {
  return 1 / (1 + std::max(gang_size - 1, 0.0) * estimate_serial_fraction(fine_step_s, is_coarse));
}

int estimate_useful_gang_size(int max_size, double fine_step_s, bool is_coarse) {
  const double fraction = estimate_serial_fraction(fine_step_s, is_coarse);
  const double size = std::max(1.0, kMaxSerialToParallelRatio * (1 - fraction) / fraction);
  return static_cast<int>(std::clamp<double>(max_size, 1, size));
}

}  // namespace parareal
