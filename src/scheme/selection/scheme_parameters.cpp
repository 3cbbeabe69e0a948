#include "scheme/selection/scheme_parameters.h"

#include <algorithm>
#include <span>
#include <string>
#include <vector>

#include "common/limits.h"
#include "scheme/problem/parameter_reader.h"
#include "scheme/selection/latency_parameters.h"
#include "scheme/selection/method.h"
#include "scheme/selection/segment_layout.h"
#include "scheme/selection/single_sweep_parameters.h"

namespace parareal {
namespace {

// The initial values are those of the windowed method.
struct Defaults {
  int initial_window = 8;
  int max_window = 64;
  double upfront_budget = 0.1;
  bool reuses_within_budget = false;
};

std::span<const PararealCoarseSolver> get_solvers(const PararealModelInfo& info) {
  return std::span(info.coarse_solvers, info.coarse_solver_count);
}

// A middle solver makes convergence independent of the distance from the frontier, so the window
// starts open and the chain never waits for a parallel solve. It is wide enough to stay open
// through the first sweeps, which accept one slice each. Early slices have the largest jumps.
Defaults get_multilevel_defaults(int segment_count) {
  return {.initial_window = std::min(3 * segment_count, kMaxSliceCount),
          .max_window = kMaxSliceCount,
          .upfront_budget = 0.4,
          .reuses_within_budget = true};
}

// The two-level settings of the latency schedule, for a run that cannot use three levels.
Defaults get_latency_defaults(int segment_count) {
  return {.initial_window = segment_count, .max_window = segment_count, .upfront_budget = 0.7};
}

Defaults get_method_defaults(Method method, int segment_count) {
  if (method == Method::kReducedChain) return get_latency_defaults(segment_count);
  if (method == Method::kTextbook)
    return {.initial_window = kMaxSliceCount, .max_window = kMaxSliceCount, .upfront_budget = 0};
  return method == Method::kWindowed ? Defaults() : get_multilevel_defaults(segment_count);
}

Method read_method(const PararealModelInfo& info, pb::Schedule schedule, ParameterReader& reader) {
  std::vector<std::string> names(kMethodCount);
  for (int index = 0; index < kMethodCount; ++index)
    names[index] = get_method_name(static_cast<Method>(index));
  const Method default_method =
      info.middle_solver_index > 0 ? Method::kMultilevel : Method::kWindowed;
  const auto method =
      static_cast<Method>(reader.get_choice("method", static_cast<int>(default_method), names));
  const bool follows_schedule = method == Method::kMultilevel || method == Method::kWindowed;
  return follows_schedule && schedule == pb::SCHEDULE_LATENCY ? Method::kReducedChain : method;
}

int read_count(ParameterReader& reader, const std::string& key, int default_value) {
  return static_cast<int>(reader.get_integer(key, default_value, 1, kMaxSliceCount));
}

int read_segment_slice_count(const pb::Problem& problem, ParameterReader& reader,
                             int default_value) {
  return std::min(read_count(reader, "segment_slices", default_value), problem.slice_count());
}

// The first window is the pilot, whose work is lost if the prediction is wrong. On an idle cluster,
// the chain covers half of the run before the first long segment accepts.
void read_single_sweep_window(const pb::Problem& problem, ParameterReader& reader,
                              pb::SchemeParameters& scheme) {
  const int segment_count = count_scheme_segments(problem, scheme);
  const bool is_latency = problem.schedule() == pb::SCHEDULE_LATENCY;
  const int min_window = std::max(4, 16 * segment_count / problem.slice_count());
  scheme.set_initial_window(read_count(
      reader, "initial_window", std::max(min_window, segment_count / (is_latency ? 2 : 16))));
  scheme.set_max_window(
      read_count(reader, "window", std::max(2 * min_window, segment_count / (is_latency ? 1 : 3))));
  scheme.set_upfront_budget(1);
}

// The model's own middle solver is accurate enough for single slices.
void read_middle_solver(const PararealModelInfo& info, int segment_slice_count,
                        ParameterReader& reader, pb::SchemeParameters& scheme) {
  std::vector<std::string> names = list_solver_names(info);
  const auto fine_index = static_cast<int>(names.size());
  names.emplace_back("fine");
  const bool has_default = info.middle_solver_index > 0 && segment_slice_count == 1;
  const int index = reader.get_choice("middle_solver",
                                      has_default ? info.middle_solver_index : fine_index, names);
  if (index != fine_index) scheme.set_first_visit_solver_index(index);
}

void read_fallback_parameters(const PararealModelInfo& info, ParameterReader& reader,
                              pb::SchemeParameters& scheme) {
  const int fallback_index =
      reader.get_choice("fallback_solver", scheme.coarse_solver_index(), list_solver_names(info));
  if (fallback_index != scheme.coarse_solver_index())
    scheme.set_fallback_solver_index(fallback_index);
  scheme.set_max_chain_cost(reader.get_number("max_chain_cost", 0, 0, 100));
}

// journal/secant-method.md has the measurements behind these defaults.
void read_secant_parameters(double segment_tolerance, ParameterReader& reader,
                            pb::SecantParameters& parameters) {
  parameters.set_max_pair_count(static_cast<int>(reader.get_integer("max_pairs", 12, 1, 32)));
  parameters.set_absolute_error(reader.get_number("map_error_factor", 0.5, 0, 100) *
                                segment_tolerance);
  parameters.set_relative_error(reader.get_number("map_relative_error", 1e-3, 0, 1));
}

void read_iteration_parameters(const PararealModelInfo& info, const pb::Problem& problem,
                               Method method, ParameterReader& reader,
                               pb::SchemeParameters& scheme) {
  const bool is_secant = method == Method::kSecant;
  const int segment_slice_count = read_segment_slice_count(
      problem, reader, is_secant ? get_default_segment_slice_count(problem) : 1);
  if (is_secant) scheme.mutable_secant();
  if (method == Method::kMultilevel) read_middle_solver(info, segment_slice_count, reader, scheme);
  const int segment_count = set_segments(problem, segment_slice_count, /*opening_index=*/0, scheme);
  const Defaults defaults = get_method_defaults(method, segment_count);
  scheme.set_coarse_solver_index(reader.get_choice(
      "coarse_solver", info.coarse_solver_count > 0 ? 0 : -1, list_solver_names(info)));
  if (is_secant) {
    read_secant_parameters(problem.tolerance() / segment_count, reader, *scheme.mutable_secant());
  } else {
    read_fallback_parameters(info, reader, scheme);
  }
  scheme.set_initial_window(read_count(reader, "initial_window", defaults.initial_window));
  scheme.set_max_window(read_count(reader, "window", defaults.max_window));
  scheme.set_is_window_adaptive(reader.get_boolean("adaptive_window", method != Method::kTextbook));
  scheme.set_reuse_distance(
      reader.get_number("reuse_factor", method == Method::kTextbook ? 0 : 1, 0, 100) *
      problem.tolerance() / segment_count);
  scheme.set_upfront_budget(reader.get_number("upfront_budget", defaults.upfront_budget, 0, 1));
  scheme.set_reuses_within_budget(defaults.reuses_within_budget);
  if (method == Method::kReducedChain && segment_slice_count == 1)
    read_latency_parameters(info, reader, scheme);
}

// A submission is validated before its request ID is looked up, so a stored job's table must stay
// valid.
ParameterList replace_removed_solver(const pb::Problem& problem, ParameterList options) {
  for (pb::ModelParameter& option : options) {
    if (problem.model().name() == "ocean-heat" && option.key().ends_with("_solver") &&
        option.text() == "coarsened")
      option.set_text(option.key() == "reduced_solver" ? "red-black" : "red-black-short");
  }
  return options;
}

}  // namespace

std::vector<std::string> list_solver_names(const PararealModelInfo& info) {
  std::vector<std::string> names;
  names.reserve(info.coarse_solver_count + info.accuracy_level_count);
  for (const PararealCoarseSolver& solver : get_solvers(info)) names.emplace_back(solver.name);
  for (int level_index = 0; level_index < info.accuracy_level_count; ++level_index) {
    names.push_back(fmt::format("accuracy-level-{}", level_index));
  }
  return names;
}

Result<pb::SchemeParameters> read_scheme_parameters(ModelInstance& model,
                                                    const pb::Problem& problem,
                                                    std::span<const SolverEstimate> estimates,
                                                    pb::Schedule schedule,
                                                    const ParameterList& options) {
  const PararealModelInfo& info = model.get_info();
  const ParameterList current_options = replace_removed_solver(problem, options);
  ParameterReader reader("scheme", current_options);
  const Method method = read_method(info, schedule, reader);
  pb::SchemeParameters scheme;
  scheme.set_version(kSchemeVersion);
  scheme.set_coarse_solver_index(-1);
  if (method == Method::kSingleSweep) {
    const int segment_slice_count =
        read_segment_slice_count(problem, reader, get_default_segment_slice_count(problem));
    const double max_work_ratio = reader.get_number("max_work_ratio", kMaxWorkRatio, 1, 100);
    if (!estimates.empty())
      RETURN_IF_ERROR(
          set_single_sweep_parameters(model, problem, segment_slice_count, max_work_ratio, scheme));
    // A table that only names the method gets its sweep also with a few segments.
    if (scheme.has_single_sweep() &&
        std::ranges::count(options, "max_work_ratio", &pb::ModelParameter::key) > 0)
      scheme.mutable_single_sweep()->set_max_work_ratio(max_work_ratio);
    read_single_sweep_window(problem, reader, scheme);
  } else if (method != Method::kSequential) {
    read_iteration_parameters(info, problem, method, reader, scheme);
  }
  RETURN_IF_ERROR(reader.finish());
  if (scheme.coarse_solver_index() < 0) return scheme;
  for (const std::string& name : list_solver_names(info)) scheme.add_solver_names(name);
  return scheme;
}

}  // namespace parareal
