// What a transfer and a split solve cost. The scheduler, the forecast and the replay of a run all
// use these functions. journal/cost-model.md has the measurements behind their constants.
#pragma once

#include <cstdint>
#include <deque>

namespace parareal {

// Timed before any slice of the job has been solved. Both times are positive.
struct SolverSample {
  double fine_step_s = 0;
  double coarse_work_s = 0;  // Of the chain's solver, per fine step of its counted work.
  double launch_s = 0;       // Of a command model. fine_step_s includes its share.
};

// What a task costs besides its computation. A solve that a node has timed includes it.
inline constexpr double kTaskOverheadS = 0.002;
inline constexpr double kTaskInputBytesPerS = 1070e6;
inline constexpr double kTaskOutputBytesPerS = 320e6;

// Assumed until transfers have been timed.
inline constexpr double kDefaultTransferBytesPerS = 125e6;

// From the request for a blob until it is in the receiver's store.
double estimate_transfer_time_s(int64_t size_bytes, double bytes_per_s = kDefaultTransferBytesPerS);

// Fits `bytes_per_s` to the median of the latest transfers, on which an outage has no effect.
class TransferRateEstimator {
 public:
  void record_transfer(int64_t size_bytes, double time_s);
  double get_bytes_per_s() const { return bytes_per_s_; }

 private:
  std::deque<double> rates_bytes_per_s_;
  double bytes_per_s_ = kDefaultTransferBytesPerS;
};

// The share of its slot time in which a gang computes, until the run has measured it.
// `fine_step_s` is the time of one fine step on one slot.
double estimate_gang_efficiency(double gang_size, double fine_step_s, bool is_coarse);

// The size, at most `max_size`, beyond which that efficiency no longer justifies more slots.
int estimate_useful_gang_size(int max_size, double fine_step_s, bool is_coarse);

}  // namespace parareal
