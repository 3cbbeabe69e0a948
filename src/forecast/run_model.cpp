#include "forecast/run_model.h"

#include <algorithm>
#include <cmath>
#include <limits>
#include <utility>

#include "protocol/core/task_properties.h"
#include "protocol/gangs/demand_estimate.h"
#include "protocol/placement/placement.h"
#include "protocol/slots/run_demands.h"
#include "protocol/slots/slot_ledger.h"
#include "scheme/selection/method.h"
#include "scheme/selection/model_id.h"

namespace parareal {
namespace {

// The scheme's prediction of W weighs as much as this many accepted slices.
constexpr double kPriorSliceCount = 8;
// A solve cannot be divided, so the last one may start when divisible work would have ended.
constexpr double kDrainSolveCount = 1;
// On a full cluster, a slot passes to another gang or run only when its solve has ended.
constexpr double kContentionSolveCount = 1;
// Of a gang's computation: its waits for the slowest member and between tasks.
constexpr double kGangWaitShare = 0.06;
// What a gang's member spends on each step's exchange, and the round trips that other nodes add.
// See journal/deadlines.md for these constants.
constexpr double kLocalExchangeTimeS = 0.5e-3;
constexpr double kRoundTripCountPerStep = 1.3;
// Of the slot time of wide solves on a full cluster: the slots into which no waiting solve fits.
constexpr double kFragmentationShare = 0.08;
constexpr double kFullShare = 0.99;
// The split check of a command model launches this many slices more.
constexpr double kSplitCheckSolveCount = 4;
// A run keeps at least this share of its unsaved tasks' work.
constexpr double kMinRemainingShare = 0.1;

const pb::SlotDemand* find_demand(const ForecastInput& input, const CostSnapshot& costs) {
  const auto entry = costs.demands.find(input.run_id);
  return entry == costs.demands.end() ? nullptr : &entry->second;
}

// What the run's leader would publish if no slice beyond the accepted ones had started.
pb::SlotDemand derive_demand(const ForecastInput& input) {
  const pb::Problem& problem = input.job.problem();
  const int fine_end_index = get_method(problem) == Method::kSequential
                                 ? problem.slice_count()
                                 : problem.scheme().single_sweep().opening_index();
  pb::SlotDemand demand;
  estimate_remaining_work(
      input.job, {.saved_count = input.accepted_count, .fine_end_index = fine_end_index}, demand);
  return demand;
}

// The factor by which the accepted slices correct the work of a method that iterates.
double compute_task_work_factor(const ForecastInput& input) {
  const pb::SchemeParameters& scheme = input.job.problem().scheme();
  if (scheme.has_single_sweep()) return 1;
  return std::max(estimate_remaining_work_ratio(input) - scheme.predicted_chain_ratio(), 1.0) /
         std::max(scheme.predicted_work_ratio() - scheme.predicted_chain_ratio(), 1.0);
}

// Of the node of an average slot.
double compute_slots_per_node(const CostSnapshot& costs) {
  double slot_count = 0;
  double squared_count = 0;
  for (const auto& [size, node_count] : costs.node_counts) {
    slot_count += 1.0 * node_count * size.slot_count;
    squared_count += 1.0 * node_count * size.slot_count * size.slot_count;
  }
  return std::max(squared_count / std::max(slot_count, 1.0), 1.0);
}

// How many times more plain solves would run at once if the nodes' memory were unlimited.
double compute_memory_factor(const pb::Problem& problem, const CostSnapshot& costs) {
  const int64_t required_bytes = get_required_memory_bytes(problem);
  double slot_limited_count = 0;
  double solve_count = 0;
  for (const auto& [size, node_count] : costs.node_counts) {
    const int64_t count = size.slot_count / std::max(problem.slots_per_solve(), 1);
    const bool is_limited = size.memory_bytes > 0 && required_bytes > 0;
    slot_limited_count += static_cast<double>(node_count * count);
    solve_count += static_cast<double>(
        node_count * (is_limited ? std::min(count, size.memory_bytes / required_bytes) : count));
  }
  return solve_count > 0 ? slot_limited_count / solve_count : 1;
}

double compute_time_s(double slot_time_s, double slot_count) {
  return slot_time_s > 0 && slot_count > 0 ? slot_time_s / slot_count
                                           : std::numeric_limits<double>::infinity();
}

}  // namespace

double estimate_fine_solve_s(const ForecastInput& input, const CostSnapshot& costs) {
  const pb::SlotDemand* demand = find_demand(input, costs);
  if (demand && demand->fine_solve_us() > 0)
    return 1e-6 * demand->fine_solve_us() * costs.mean_solve_time_ratio;
  const pb::Problem& problem = input.job.problem();
  const double step_s = input.sample ? input.sample->fine_step_s : input.job.sampled_step_s();
  return step_s > 0 ? step_s * problem.step_count() / problem.slice_count() : 0;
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
      copy_count_(input.copy_count),
      slots_per_node_(compute_slots_per_node(costs)),
      round_trip_s_(costs.round_trip_s),
      unsplit_chain_cost_s_(fine_solve_s) {
  const pb::Problem& problem = input.job.problem();
  const pb::SchemeParameters& scheme = problem.scheme();
  const int unsaved_count = problem.slice_count() - input.accepted_count;
  if (unsaved_count <= 0) return;
  const pb::SlotDemand* published = find_demand(input, costs);
  // A new leader knows no work until the first sweep request reaches it.
  const pb::SlotDemand demand = published && published->gang_work() + published->task_work() > 0
                                    ? *published
                                    : derive_demand(input);
  std::vector<const pb::SlotDemand*> demands{&demand};
  for (const pb::SlotDemand& segment : costs.list_segment_demands(input.run_id))
    demands.push_back(&segment);
  requests_ = make_run_requests(demands);
  requests_.precedence = get_precedence(input.job);
  requests_.time_to_deadline_us =
      1e3 * static_cast<double>(input.job.deadline_at_ms() - costs.wall_time_ms);
  requests_.owner_hash = compute_short_hash(input.job.owner());
  requests_.fine_solve_us = 1e6 * fine_solve_s;
  requests_.chain.cost_ratio = 1;  // make_requests includes it in the work.

  chain_work_ = requests_.chain.work;
  task_work_ = requests_.tasks.work * compute_task_work_factor(input);
  for (const SlotRequest& segment : std::exchange(requests_.segments, {}))
    task_work_ += segment.work;
  const bool has_window = !scheme.has_single_sweep() && !scheme.has_latency();
  const int open_count = count_segments(
      problem, input.accepted_count,
      input.accepted_count +
          (has_window ? std::clamp(scheme.max_window(), 1, unsaved_count) : unsaved_count));
  const int fine_split_count = get_max_split_count(input.job, pb::TASK_KIND_FINE, 0);
  if (fine_split_count > 1 && task_work_ > 0 &&
      count_segments(problem, 0, problem.slice_count()) < problem.slice_count()) {
    segment_gang_count_ = open_count;
    requests_.tasks.max_count =
        open_count * estimate_useful_gang_size(fine_split_count, fine_step_s_, /*is_coarse=*/false);
  } else {
    task_work_ = std::max(task_work_ - demand.unsaved_task_work(), kMinRemainingShare * task_work_);
    requests_.tasks.max_count = open_count;
  }

  is_chain_coarse_ = task_work_ > 0;
  const int split_count =
      get_max_split_count(input.job, is_chain_coarse_ ? pb::TASK_KIND_COARSE : pb::TASK_KIND_FINE,
                          scheme.coarse_solver_index());
  // The leader's limit grows with the gang, and so is final only once the gang has reached it.
  const bool has_reached_limit = published && published->gang_usage().task_count() > 0 &&
                                 published->max_gang_size() > 0 &&
                                 published->member_node_hashes_size() >= published->max_gang_size();
  if (!has_reached_limit) {
    requests_.chain.max_count =
        std::max(requests_.chain.max_count,
                 estimate_useful_gang_size(split_count, fine_step_s_, is_chain_coarse_));
  }
  requests_.is_chain_unsplit = split_count == 1;
  // The members of a gang hold only their tiles.
  if (split_count == 1) memory_factor_ = compute_memory_factor(problem, costs);

  const double transfer_s =
      estimate_transfer_time_s(problem.state_size_bytes(), costs.transfer_bytes_per_s);
  task_cost_s_ = fine_solve_s + transfer_s;
  if (chain_work_ > 0) chain_transfer_s_ = transfer_s * unsaved_count / chain_work_;
  if (has_command_model(problem) && input.accepted_count == 0) {
    chain_work_ += std::min<double>(kSplitCheckSolveCount, problem.slice_count()) /
                   std::max(scheme.predicted_work_ratio(), 1.0);
  }
  // The chain's gang recomputes lost slices.
  chain_work_ += input.recomputing_slice_count * input.work_ratio;
  const pb::GangUsage& usage = demand.gang_usage();
  // The first task includes the start of the workers.
  if (usage.task_count() > 1 && usage.slot_us_per_work() > 0) {
    unsplit_chain_cost_s_ =
        1e-6 * usage.slot_us_per_work() * estimate_efficiency(usage.mean_size(), is_chain_coarse_);
  } else if (input.sample && is_chain_coarse_) {
    unsplit_chain_cost_s_ *= input.sample->coarse_work_s / input.sample->fine_step_s;
  }
  // The last slice is solved, copied and recorded.
  const double last_solve_s = task_cost_s_ * open_count / requests_.tasks.max_count;
  chain_tail_s_ = (task_work_ > 0 ? last_solve_s : 0) + 2 * transfer_s;
  task_tail_s_ = kDrainSolveCount * last_solve_s + 2 * transfer_s;
}

RunRequests RunModel::make_requests(double time_s) const {
  RunRequests requests = requests_;
  requests.time_to_deadline_us -= 1e6 * time_s;
  requests.chain.work = chain_work_ * get_chain_cost_s() / fine_solve_s_;
  requests.tasks.work = task_work_ * get_task_cost_s() / fine_solve_s_;
  if (chain_work_ == 0) requests.chain = {};
  if (task_work_ == 0) {
    requests.tasks = {};
  } else if (segment_gang_count_ > 0) {
    requests.segments = {std::exchange(requests.tasks, {})};
  }
  const double scale = copy_count_ * memory_factor_;
  const auto scale_request = [&](SlotRequest& request) {
    request.work *= scale;
    request.max_count = static_cast<int>(std::min(std::ceil(request.max_count * scale), 1e9));
  };
  if (scale == 1) return requests;
  scale_request(requests.chain);
  scale_request(requests.tasks);
  std::ranges::for_each(requests.segments, scale_request);
  return requests;
}

void RunModel::set_share(const SlotShare& share) {
  share_ = share;
  share_.scale_counts(1 / (copy_count_ * memory_factor_));
  // make_requests has rounded the limits up. Less than one copy stands for a shorter run.
  const double width = requests_.slots_per_solve / std::min(copy_count_, 1.0);
  share_.chain_slot_count = std::min(share_.chain_slot_count, width * requests_.chain.max_count);
  share_.task_slot_count = std::min(share_.task_slot_count, width * requests_.tasks.max_count);
}

RunSize RunModel::estimate_size(int slot_count) const {
  if (!has_work()) return {};
  RunModel copy = *this;
  copy.copy_count_ = std::min(copy_count_, 1.0);
  const RunRequests requests = copy.make_requests();
  copy.set_share(compute_slot_shares({&requests, 1}, slot_count)[0]);
  RunSize size{.work_s = 1e-6 * compute_work_times_us({&requests, 1})[0]};
  for (const double time_s : {copy.get_chain_time_s(), copy.get_task_time_s()}) {
    if (std::isfinite(time_s)) size.min_time_s = std::max(size.min_time_s, time_s);
  }
  return size;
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
  reduce_work(chain_work_, get_chain_time_s(),
              chain_tail_s_ + (is_chain_contended() ? kContentionSolveCount * fine_solve_s_ : 0));
  const bool is_contended =
      segment_gang_count_ == 0 &&
      share_.task_slot_count + 1 < requests_.slots_per_solve * requests_.tasks.max_count;
  reduce_work(task_work_, get_task_time_s(),
              task_tail_s_ + (is_contended ? kContentionSolveCount * task_cost_s_ : 0));
}

double RunModel::estimate_efficiency(double gang_size, bool is_coarse) const {
  const double size = std::max(gang_size, 1.0);
  const double exchange_s =
      kLocalExchangeTimeS + (size > slots_per_node_ ? kRoundTripCountPerStep * round_trip_s_ : 0);
  const double efficiency_without_exchanges =
      estimate_gang_efficiency(size, std::numeric_limits<double>::infinity(), is_coarse);
  return 1 / (1 / efficiency_without_exchanges + kGangWaitShare * (1 - 1 / size) +
              (size - 1) * exchange_s / std::max(fine_step_s_, kLocalExchangeTimeS));
}

bool RunModel::is_chain_contended() const {
  return requests_.is_chain_unsplit && !is_chain_coarse_ &&
         share_.chain_slot_count < kFullShare * requests_.slots_per_solve;
}

double RunModel::get_chain_cost_s() const {
  // A gang works while its outputs are transferred. A chain of single solves waits for them.
  if (requests_.is_chain_unsplit) {
    const bool is_fragmented = requests_.slots_per_solve > 1 && is_chain_contended();
    return (unsplit_chain_cost_s_ + chain_transfer_s_) * (1 + is_fragmented * kFragmentationShare);
  }
  return std::max(
      unsplit_chain_cost_s_ / estimate_efficiency(share_.chain_slot_count, is_chain_coarse_),
      chain_transfer_s_ * share_.chain_slot_count);
}

double RunModel::get_chain_time_s() const {
  return compute_time_s(requests_.slots_per_solve * chain_work_ * get_chain_cost_s(),
                        share_.chain_slot_count);
}

double RunModel::get_task_cost_s() const {
  if (segment_gang_count_ == 0) return task_cost_s_;
  return task_cost_s_ /
         estimate_efficiency(share_.segment_slot_count / segment_gang_count_, /*is_coarse=*/false);
}

double RunModel::get_task_time_s() const {
  return compute_time_s(requests_.slots_per_solve * task_work_ * get_task_cost_s(),
                        share_.task_slot_count + share_.segment_slot_count);
}

}  // namespace parareal
