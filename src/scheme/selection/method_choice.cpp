#include "scheme/selection/method_choice.h"

#include <algorithm>
#include <cmath>
#include <map>
#include <optional>
#include <utility>
#include <vector>

#include "scheme/selection/method.h"
#include "scheme/selection/method_prediction.h"
#include "scheme/selection/model_id.h"
#include "scheme/selection/scheme_parameters.h"
#include "scheme/selection/segment_layout.h"
#include "scheme/selection/single_sweep_parameters.h"

namespace parareal {
namespace {

// A time-parallel method must promise at most this fraction of the sequential method's time,
// because only the latter is certain.
constexpr double kMaxTimeRatio = 0.8;
// Later solvers in a model's order of preference are used only on request.
constexpr int kMaxCandidateSolverCount = 3;
// A busy cluster fills more slowly behind a slow sweep, so a shorter one is worth this
// many times as much work.
constexpr double kSweepTimePrice = 3;
// A middle solve is one task, and a lost task may cost this many fine solves.
constexpr double kMaxMiddleSolveCost = 2;
// The level whose predicted defect fits uses a fifth of the tolerance in the median job, so that
// prediction may exceed a segment's share of the tolerance by this factor.
constexpr double kMiddleDefectMargin = 2;
// A gang of this many slots has half the efficiency of one slot: in the fine solver, and in a
// coarse solver, which computes less between its exchanges.
constexpr double kFineHalfEfficiencySlotCount = 155;
constexpr double kCoarseHalfEfficiencySlotCount = 50;

std::optional<pb::SchemeReason> find_sequential_reason(const ModelInstance& model,
                                                       const pb::Problem& problem) {
  if (problem.slice_count() == 1) return pb::SCHEME_REASON_ONE_SLICE;
  if (problem.tolerance() == 0) return pb::SCHEME_REASON_ZERO_TOLERANCE;
  if (!problem.has_error_bounds()) return pb::SCHEME_REASON_NO_GROWTH_BOUND;
  if (model.get_coarse_solver_count() == 0) return pb::SCHEME_REASON_NO_COARSE_SOLVER;
  if (get_budget(problem, problem.slice_count() - 2) == 0) return pb::SCHEME_REASON_NO_BUDGET;
  return std::nullopt;
}

double estimate_gang_speedup(const pb::Problem& problem, double half_efficiency_slot_count) {
  const double slot_count = std::clamp<double>(problem.max_tile_count(), 1, problem.slice_count());
  return slot_count / (1 + (slot_count - 1) / half_efficiency_slot_count);
}

class MethodChooser {
 public:
  MethodChooser(ModelInstance& model, const pb::Problem& problem,
                std::vector<SolverEstimate> estimates)
      : model_(model), problem_(problem), estimates_(std::move(estimates)) {}

  Result<pb::SchemeParameters> choose_scheme() {
    // This also validates the [scheme] table of a job that must be sequential.
    Result<pb::SchemeParameters> scheme =
        read_scheme(problem_.schedule(), problem_.scheme_options());
    RETURN_IF_ERROR(scheme);
    pb::SchemeReason reason = pb::SCHEME_REASON_REQUESTED;
    if (const std::optional<pb::SchemeReason> cause = find_sequential_reason(model_, problem_)) {
      reason = *cause;
      scheme = make_scheme(Method::kSequential);
    } else if (problem_.scheme_options().empty()) {
      reason = get_rule();
      scheme = reason == pb::SCHEME_REASON_WORK_LIMIT ? choose_by_work() : choose_by_time();
    }
    if (scheme && scheme->reason() == pb::SCHEME_REASON_UNRECORDED) scheme->set_reason(reason);
    return scheme;
  }

 private:
  bool is_latency() const { return problem_.schedule() == pb::SCHEDULE_LATENCY; }

  pb::SchemeReason get_rule() const {
    if (is_latency()) return pb::SCHEME_REASON_FASTEST_ON_IDLE_CLUSTER;
    return problem_.max_tile_count() > 1 ? pb::SCHEME_REASON_WORK_LIMIT
                                         : pb::SCHEME_REASON_FASTEST_ON_SHARE;
  }

  Result<pb::SchemeParameters> choose_by_work() {
    // Without an accurate solver, each slice needs a second fine solve.
    Result<pb::SchemeParameters> parallel =
        make_scheme(has_accurate_solver() ? Method::kSingleSweep : Method::kWindowed);
    RETURN_IF_ERROR(parallel);
    Result<pb::SchemeParameters> sequential = replace_by_sequential(*parallel);
    RETURN_IF_ERROR(sequential);
    sequential->set_coarse_time_factor(parallel->coarse_time_factor());
    if (predict_cpu_time_ratio(*parallel) > kMaxWorkRatio ||
        std::ranges::count(problem_.split_solver_indexes(), parallel->coarse_solver_index()) == 0)
      return sequential;
    if (!parallel->has_single_sweep() || can_afford_miss(problem_, *parallel)) return parallel;
    sequential->set_reason(pb::SCHEME_REASON_FEW_SEGMENTS);
    return sequential;
  }

  Result<pb::SchemeParameters> choose_by_time() {
    std::optional<pb::SchemeParameters> best;
    for (Result<pb::SchemeParameters>& candidate : list_candidates()) {
      RETURN_IF_ERROR(candidate);
      if (!best || compute_rank(*candidate) < compute_rank(*best)) best = *std::move(candidate);
    }
    const double sequential_time_ratio =
        1 / estimate_gang_speedup(problem_, kFineHalfEfficiencySlotCount);
    if (predict_time_ratio(*best) < kMaxTimeRatio * sequential_time_ratio) return *best;
    return replace_by_sequential(*best);
  }

  std::vector<Result<pb::SchemeParameters>> list_candidates() {
    const PararealModelInfo& info = model_.get_info();
    std::vector<Result<pb::SchemeParameters>> candidates;
    // Without a gang, a single sweep that turns sequential would take the serial time.
    if (info.accuracy_level_count > 0 &&
        (problem_.max_tile_count() > 1 || info.coarse_solver_count == 0)) {
      candidates.push_back(make_scheme(
          Method::kSingleSweep, {make_number_parameter("max_work_ratio", 1 + kMaxTimeRatio)}));
    }
    if (info.coarse_solver_count == 0) return candidates;
    if (is_latency()) candidates.push_back(make_scheme(Method::kReducedChain));
    const std::vector<int> solver_indexes = list_chain_solvers();
    const int max_slice_count = get_default_segment_slice_count(problem_);
    const bool has_long_segments = max_slice_count >= 4;
    for (const int solver_index : solver_indexes) {
      std::vector<pb::ModelParameter> options = make_solver_options(solver_index, solver_indexes);
      for (const int slice_count : {max_slice_count, max_slice_count / 2, max_slice_count / 4}) {
        if (slice_count > 1) add_segment_candidates(options, slice_count, candidates);
      }
      // With many more jumps, the corrections converge more slowly than a later solver's defect
      // suggests.
      if (solver_index > 0 && has_long_segments) continue;
      if (solver_index == 0 && info.middle_solver_index > 0 && !has_long_segments)
        candidates.push_back(make_scheme(Method::kMultilevel, options));
      candidates.push_back(make_scheme(Method::kWindowed, options));
    }
    return candidates;
  }

  // Adds a scheme without a middle solver, and one with the cheapest that is accurate enough.
  void add_segment_candidates(std::vector<pb::ModelParameter> options, int slice_count,
                              std::vector<Result<pb::SchemeParameters>>& candidates) {
    options.push_back(make_number_parameter("segment_slices", slice_count));
    const Result<pb::SchemeParameters> scheme =
        candidates.emplace_back(make_scheme(Method::kMultilevel, options));
    const Result<std::vector<SolverEstimate>>& estimates = get_segment_estimates(slice_count);
    if (!scheme || !estimates || !has_accurate_solver()) return;
    const double tolerance =
        kMiddleDefectMargin * problem_.tolerance() / count_scheme_segments(problem_, *scheme);
    const std::vector<SweepLevel> levels = list_levels(model_.get_info(), *estimates, tolerance);
    const std::optional<int> index =
        choose_level(levels, tolerance, kMaxMiddleSolveCost / slice_count);
    if (!index) return;
    options.push_back(
        make_text_parameter("middle_solver", scheme->solver_names(levels[*index].solver_index())));
    candidates.push_back(make_scheme(Method::kMultilevel, options));
  }

  bool has_accurate_solver() const {
    return model_.get_info().accuracy_level_count > 0 || model_.get_info().middle_solver_index > 0;
  }

  const Result<std::vector<SolverEstimate>>& get_segment_estimates(int slice_count) {
    if (!segment_estimates_.contains(slice_count)) {
      segment_estimates_.emplace(slice_count, estimate_solvers(model_, problem_, slice_count));
    }
    return segment_estimates_.at(slice_count);
  }

  // The chain's solver covers one slice, and the middle solver a segment.
  MethodPrediction predict_scheme(const pb::SchemeParameters& scheme) {
    std::vector<SolverEstimate> estimates = estimates_;
    if (scheme.has_first_visit_solver_index()) {
      const int solver_index = scheme.first_visit_solver_index();
      if (const auto& segment = get_segment_estimates(get_max_segment_slice_count(scheme)))
        estimates[solver_index] = (*segment)[solver_index];
    }
    return predict_method(problem_, scheme, estimates);
  }

  std::vector<int> list_chain_solvers() const {
    const PararealModelInfo& info = model_.get_info();
    std::vector<int> indexes = {0};
    // Other solvers than the model's first are comparable only if it predicts their defects.
    if (!estimates_.front().defect) return indexes;
    for (int index = 1; index < std::min(info.coarse_solver_count, kMaxCandidateSolverCount);
         ++index) {
      if (index != info.middle_solver_index && index != info.relaxation_solver_index)
        indexes.push_back(index);
    }
    return indexes;
  }

  // The last of `solver_indexes` replaces an earlier one that is too costly or does not converge.
  // The first replaces it only if it does not converge.
  std::vector<pb::ModelParameter> make_solver_options(
      int solver_index, const std::vector<int>& solver_indexes) const {
    const PararealModelInfo& info = model_.get_info();
    const int fallback_index = solver_index == solver_indexes.back() ? 0 : solver_indexes.back();
    const bool is_cheaper =
        fallback_index > 0 && estimates_[fallback_index].relative_cost < kMaxCriticalPathRatio;
    return {make_text_parameter("coarse_solver", info.coarse_solvers[solver_index].name),
            make_text_parameter("fallback_solver", info.coarse_solvers[fallback_index].name),
            make_number_parameter("max_chain_cost", is_cheaper ? kMaxCriticalPathRatio : 0)};
  }

  // Lower is better. Without predicted defects, the further work of shorter segments is unknown.
  std::pair<double, double> compute_rank(const pb::SchemeParameters& scheme) {
    double time_ratio = predict_time_ratio(scheme);
    // The segments must also suit the solver that replaces a chain whose cost was underestimated.
    if (scheme.max_chain_cost() > 0 && !is_latency()) {
      pb::SchemeParameters fallback = scheme;
      fallback.set_coarse_solver_index(scheme.fallback_solver_index());
      time_ratio = std::max(time_ratio, predict_time_ratio(fallback));
    }
    const double sweep_ratio =
        scheme.predicted_chain_ratio() + 1.0 / count_scheme_segments(problem_, scheme);
    return {std::max(time_ratio, is_latency() ? 0 : kMaxCriticalPathRatio),
            scheme.predicted_work_ratio() +
                (estimates_.front().defect ? kSweepTimePrice * sweep_ratio : 0)};
  }

  double predict_time_ratio(const pb::SchemeParameters& scheme) {
    const MethodPrediction prediction = predict_scheme(scheme);
    if (!is_latency() || !scheme.has_single_sweep()) return prediction.critical_path_ratio;
    // The last segment has a gang too, and all work shares one core per slice.
    const double sequential_share =
        1.0 * scheme.single_sweep().opening_index() / problem_.slice_count();
    const double coarse_ratio = prediction.chain_ratio - sequential_share;
    return std::max(prediction.work_ratio / problem_.slice_count(),
                    coarse_ratio / estimate_gang_speedup(problem_, kCoarseHalfEfficiencySlotCount) +
                        (prediction.critical_path_ratio - coarse_ratio) /
                            estimate_gang_speedup(problem_, kFineHalfEfficiencySlotCount));
  }

  Result<pb::SchemeParameters> replace_by_sequential(const pb::SchemeParameters& parallel) {
    Result<pb::SchemeParameters> scheme = make_scheme(Method::kSequential);
    if (scheme) scheme->set_predicted_parallel_work_ratio(parallel.predicted_work_ratio());
    return scheme;
  }

  Result<pb::SchemeParameters> make_scheme(
      Method method, const std::vector<pb::ModelParameter>& further_options = {}) {
    ParameterList options(further_options.begin(), further_options.end());
    *options.Add() = make_text_parameter("method", get_method_name(method));
    return read_scheme(pb::SCHEDULE_THROUGHPUT, options);
  }

  Result<pb::SchemeParameters> read_scheme(pb::Schedule schedule, const ParameterList& options) {
    Result<pb::SchemeParameters> scheme =
        read_scheme_parameters(model_, problem_, estimates_, schedule, options);
    RETURN_IF_ERROR(scheme);
    const MethodPrediction prediction = predict_scheme(*scheme);
    scheme->set_predicted_work_ratio(prediction.work_ratio);
    scheme->set_predicted_chain_ratio(prediction.chain_ratio);
    if (scheme->coarse_solver_index() < 0) return scheme;
    scheme->set_predicted_parallel_work_ratio(prediction.work_ratio);
    scheme->set_probes_growth_bound(!has_proved_model(problem_));
    // An unsplit coarse solve can take longer than a split fine one.
    scheme->set_screens_growth_bound(scheme->probes_growth_bound() &&
                                     problem_.max_tile_count() == 0);
    return scheme;
  }

  ModelInstance& model_;
  const pb::Problem& problem_;
  std::vector<SolverEstimate> estimates_;
  std::map<int, Result<std::vector<SolverEstimate>>> segment_estimates_;  // By slice count.
};

}  // namespace

Result<pb::SchemeParameters> choose_scheme_parameters(ModelInstance& model,
                                                      const pb::Problem& problem) {
  Result<std::vector<SolverEstimate>> estimates = estimate_solvers(model, problem);
  RETURN_IF_ERROR(estimates);
  return MethodChooser(model, problem, *std::move(estimates)).choose_scheme();
}

}  // namespace parareal
