#include "forecast/run_model.h"

#include <algorithm>
#include <cmath>
#include <limits>

#include "protocol/demands/demand_table.h"
#include "protocol/gangs/demand_estimate.h"
#include "scheme/selection/method.h"

namespace parareal {
namespace {

// The scheme's prediction of W weighs as much as this many accepted slices.
constexpr double kPriorSliceCount = 8;
// A solve cannot be divided, so the last one may start when divisible work would have ended.
constexpr double kDrainSolveCount = 1;
// On a full cluster, a slot passes to another gang or run only when its solve has ended.
constexpr double kContentionSolveCount = 1;
// A run keeps at least this share of its unsaved tasks' work.
constexpr double kMinRemainingShare = 0.1;

const pb::RunDemand* find_demand(const ForecastInput& input, const CostSnapshot& costs) {
  const auto entry = costs.demands.find(input.run_id);
  return entry == costs.demands.end() ? nullptr : &entry->second;
}

// What the run's leader would publish if no slice beyond the accepted ones had started.
pb::RunDemand derive_demand(const ForecastInput& input) {
  const pb::Problem& problem = input.job.problem();
  const int fine_end_index = get_method(problem) == Method::kSequential
                                 ? problem.slice_count()
                                 : problem.scheme().single_sweep().opening_index();
  pb::RunDemand demand;
  estimate_remaining_work(
      problem, {.saved_count = input.accepted_count, .fine_end_index = fine_end_index}, demand);
  return demand;
}

// The factor by which the accepted slices correct the work of a method that iterates.
double compute_task_work_factor(const ForecastInput& input) {
  const pb::SchemeParameters& scheme = input.job.problem().scheme();
  if (scheme.has_single_sweep()) return 1;
  return std::max(estimate_remaining_work_ratio(input) - scheme.predicted_chain_ratio(), 1.0) /
         std::max(scheme.predicted_work_ratio() - scheme.predicted_chain_ratio(), 1.0);
}

double compute_time_s(double slot_time_s, double slot_count) {
  return slot_time_s > 0 && slot_count > 0 ? slot_time_s / slot_count
                                           : std::numeric_limits<double>::infinity();
}

}  // namespace

double estimate_fine_solve_s(const ForecastInput& input, const CostSnapshot& costs) {
  const pb::RunDemand* demand = find_demand(input, costs);
  if (demand && demand->fine_solve_us() > 0)
    return 1e-6 * demand->fine_solve_us() * costs.mean_solve_time_ratio;
  const pb::Problem& problem = input.job.problem();
  return input.sample ? input.sample->fine_step_s * problem.step_count() / problem.slice_count()
                      : 0;
}

double estimate_remaining_work_ratio(const ForecastInput& input) {
  const double predicted_ratio = std::max(input.job.problem().scheme().predicted_work_ratio(), 1.0);
  return (kPriorSliceCount * predicted_ratio + input.accepted_count * input.work_ratio) /
         (kPriorSliceCount + input.accepted_count);
}

RunModel::RunModel(const ForecastInput& input, const CostSnapshot& costs, double fine_solve_s)
    : fine_solve_s_(fine_solve_s),
      fine_step_s_(fine_solve_s * input.job.problem().slice_count() /
                   input.job.problem().step_count()),
      slots_per_solve_(std::max<int>(input.job.problem().slots_per_solve(), 1)),
      unsplit_chain_cost_s_(fine_solve_s) {
  const pb::Problem& problem = input.job.problem();
  const pb::SchemeParameters& scheme = problem.scheme();
  const int unsaved_count = problem.slice_count() - input.accepted_count;
  if (unsaved_count <= 0) return;
  const pb::RunDemand* published = find_demand(input, costs);
  // A new leader knows no work until the first sweep request reaches it.
  demand_ = published && published->gang_work() + published->task_work() > 0 ? *published
                                                                             : derive_demand(input);
  demand_.clear_member_node_hashes();
  demand_.set_priority(input.job.priority());
  demand_.set_owner_hash(compute_short_hash(input.job.owner()));
  demand_.set_fine_solve_us(1e6 * fine_solve_s);

  chain_work_ = demand_.gang_work();
  task_work_ = demand_.task_work() * compute_task_work_factor(input);
  task_work_ = std::max(task_work_ - demand_.unsaved_task_work(), kMinRemainingShare * task_work_);
  const bool has_window = !scheme.has_single_sweep() && !scheme.has_latency();
  demand_.set_open_slice_count(
      slots_per_solve_ *
      (has_window ? std::clamp(scheme.max_window(), 1, unsaved_count) : unsaved_count));

  is_chain_coarse_ = task_work_ > 0;
  const int split_count =
      get_max_split_count(input.job, is_chain_coarse_ ? pb::TASK_KIND_COARSE : pb::TASK_KIND_FINE,
                          scheme.coarse_solver_index());
  // The leader's limit grows with the gang, and so is final only once the gang has reached it.
  const bool has_reached_limit = published && published->gang_usage().task_count() > 0 &&
                                 published->max_gang_size() > 0 &&
                                 published->member_node_hashes_size() >= published->max_gang_size();
  if (!has_reached_limit) {
    demand_.set_max_gang_size(
        std::max(demand_.max_gang_size(),
                 estimate_useful_gang_size(split_count, fine_step_s_, is_chain_coarse_)));
  }
  is_chain_split_ = split_count > 1;
  if (!is_chain_split_) demand_.set_max_gang_size(slots_per_solve_);

  const double transfer_s =
      estimate_transfer_time_s(problem.state_size_bytes(), costs.transfer_bytes_per_s);
  task_cost_s_ = fine_solve_s + transfer_s;
  if (chain_work_ > 0) chain_transfer_s_ = transfer_s * unsaved_count / chain_work_;
  const pb::GangUsage& usage = demand_.gang_usage();
  // The first task includes the start of the workers.
  if (usage.task_count() > 1 && usage.slot_us_per_work() > 0) {
    unsplit_chain_cost_s_ =
        1e-6 * usage.slot_us_per_work() * estimate_efficiency(usage.mean_size());
  } else if (input.sample && is_chain_coarse_) {
    unsplit_chain_cost_s_ *= input.sample->coarse_work_s / input.sample->fine_step_s;
  }
  // The last slice is solved, copied and recorded.
  chain_tail_s_ = (task_work_ > 0 ? task_cost_s_ : 0) + 2 * transfer_s;
  task_tail_s_ = kDrainSolveCount * task_cost_s_ + 2 * transfer_s;
}

pb::RunDemand RunModel::make_demand() const {
  pb::RunDemand demand = demand_;
  demand.set_gang_work(chain_work_ * get_chain_cost_s() / fine_solve_s_);
  demand.set_task_work(slots_per_solve_ * task_work_ * task_cost_s_ / fine_solve_s_);
  if (task_work_ == 0) demand.set_open_slice_count(0);
  return demand;
}

double RunModel::get_time_to_next_event_s() const {
  return std::min(get_chain_time_s(), get_task_time_s());
}

void RunModel::advance(double start_time_s, double interval_s) {
  const auto reduce_work = [&](double& work, double time_s, double tail_s) {
    work *= 1 - std::min(interval_s / time_s, 1.0);
    if (time_s <= interval_s)
      finish_time_s_ = std::max(finish_time_s_, start_time_s + time_s + tail_s);
  };
  reduce_work(chain_work_, get_chain_time_s(), chain_tail_s_);
  const bool is_contended = share_.task_slot_count + 1 < demand_.open_slice_count();
  reduce_work(task_work_, get_task_time_s(),
              task_tail_s_ + (is_contended ? kContentionSolveCount * task_cost_s_ : 0));
}

double RunModel::estimate_efficiency(double gang_size) const {
  return estimate_gang_efficiency(gang_size, fine_step_s_, is_chain_coarse_);
}

double RunModel::get_chain_cost_s() const {
  // A gang works while its outputs are transferred. A chain of single solves waits for them.
  if (!is_chain_split_) return slots_per_solve_ * (unsplit_chain_cost_s_ + chain_transfer_s_);
  return std::max(unsplit_chain_cost_s_ / estimate_efficiency(share_.gang_slot_count),
                  chain_transfer_s_ * share_.gang_slot_count);
}

double RunModel::get_chain_time_s() const {
  return compute_time_s(chain_work_ * get_chain_cost_s(), share_.gang_slot_count);
}

double RunModel::get_task_time_s() const {
  return compute_time_s(slots_per_solve_ * task_work_ * task_cost_s_, share_.task_slot_count);
}

}  // namespace parareal
