// One run's remaining work, and the rate at which a share of the slots reduces it.
#pragma once

#include "forecast/forecast.h"
#include "protocol/slots/slot_shares.h"

namespace parareal {

// One fine solve at the slots' mean speed; 0 if it has been neither timed nor sampled.
double estimate_fine_solve_s(const ForecastInput& input, const CostSnapshot& costs);

// W of the unaccepted slices: the scheme's prediction, corrected by the accepted ones.
double estimate_remaining_work_ratio(const ForecastInput& input);

// Of one of the runs for which a model stands.
struct RunSize {
  double work_s = 0;      // On one slot.
  double min_time_s = 0;  // Alone on the cluster.
};

class RunModel {
 public:
  // `fine_solve_s` is positive.
  RunModel(const ForecastInput& input, const CostSnapshot& costs, double fine_solve_s);

  bool has_work() const { return chain_work_ > 0 || task_work_ > 0; }
  // For compute_slot_shares. Its work includes the slot time that is lost at the present share.
  RunRequests make_requests(double time_s = 0) const;
  void set_share(const SlotShare& share);
  // Requires that the model has no share yet.
  RunSize estimate_size(int slot_count) const;
  double get_copy_count() const { return copy_count_; }
  void set_copy_count(double count) { copy_count_ = count; }
  // Until the chain or the ordinary tasks end at the present share; infinite without a share.
  double get_time_to_next_event_s() const;
  // Works at the present share from `start_time_s` on.
  void advance(double start_time_s, double interval_s);
  // Requires !has_work().
  double get_finish_time_s() const { return finish_time_s_; }

 private:
  double estimate_efficiency(double gang_size, bool is_coarse) const;
  // Whether the chain is one sequence of plain solves, which sometimes waits for its slots.
  bool is_chain_contended() const;
  // The slot time that one fine solve's worth of chain work takes at the present share.
  double get_chain_cost_s() const;
  double get_chain_time_s() const;
  double get_task_cost_s() const;
  double get_task_time_s() const;

  RunRequests requests_;
  double fine_solve_s_;
  double fine_step_s_;
  double copy_count_;
  double slots_per_node_;
  double round_trip_s_;
  double memory_factor_ = 1;  // Multiplies the slots that a solve keeps from other runs.
  bool is_chain_coarse_ = false;
  int segment_gang_count_ = 0;  // 0 if the solves beside the chain are plain tasks.
  // In fine solves.
  double chain_work_ = 0;
  double task_work_ = 0;
  // Per fine solve's worth of work: on one slot, and the transfers that no gang shortens.
  double unsplit_chain_cost_s_;
  double chain_transfer_s_ = 0;
  double task_cost_s_ = 0;
  // How long the run lasts after either kind of work has ended.
  double chain_tail_s_ = 0;
  double task_tail_s_ = 0;
  SlotShare share_;  // Of one copy.
  double finish_time_s_ = 0;
};

}  // namespace parareal
