#include "scheme/problem/problem.h"

#include <fmt/ranges.h>
#include <parareal/model.h>

#include <algorithm>
#include <cmath>
#include <set>

#include "common/limits.h"
#include "manifest/series.h"

namespace parareal {
namespace {

int64_t get_step_multiple(const pb::Problem& problem) {
  return std::max<int64_t>(problem.step_multiple(), 1);
}

// The steps of the first block that precede the run's start.
int64_t count_skipped_steps(const pb::Problem& problem) {
  return problem.first_step_index() % get_step_multiple(problem);
}

// A slice consists of whole blocks, which end at the multiples of step_multiple. The run's first
// and last block may be shorter.
int64_t count_blocks(const pb::Problem& problem) {
  return (count_skipped_steps(problem) + problem.step_count() - 1) / get_step_multiple(problem) + 1;
}

int64_t get_first_step_index(const pb::Problem& problem, int slice_index) {
  const int64_t block_index = count_blocks(problem) * slice_index / problem.slice_count();
  const int64_t offset = block_index * get_step_multiple(problem) - count_skipped_steps(problem);
  return problem.first_step_index() + std::clamp<int64_t>(offset, 0, problem.step_count());
}

Result<void> validate_step_multiple(const pb::Problem& problem) {
  if (problem.step_multiple() == 0) return {};
  if (!problem.model().has_command()) {
    return make_error(ErrorCode::kInvalidArgument, "step_multiple={} requires model.command",
                      problem.step_multiple());
  }
  // A command model's only input is the state that it continues.
  if (!problem.model().inputs().empty()) RETURN_IF_ERROR(validate_continued_step(problem));
  if (problem.slice_count() <= count_blocks(problem)) return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "slices={} is invalid; expected at most {} for steps={} and step_multiple={}",
                    problem.slice_count(), count_blocks(problem), problem.step_count(),
                    problem.step_multiple());
}

Result<void> validate_command_problem(const pb::Problem& problem) {
  const pb::ModelSpecification& model = problem.model();
  constexpr double kMaxDatedTimeS = 3e13;
  const auto end_step_index =
      static_cast<double>(problem.first_step_index() + problem.step_count());
  if (const double time_s = end_step_index * model.command().dt_s();
      !model.command().start_date().empty() && time_s > kMaxDatedTimeS) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the run ends {:g} s after model.start_date; expected at most {:g} s", time_s,
                      kMaxDatedTimeS);
  }
  const bool has_other_input = std::ranges::any_of(model.inputs(), [](const pb::ModelInput& input) {
    return input.name() != "initial_state" || input.is_series();
  });
  const char* conflict =
      has_other_input                     ? "[model.inputs]; put its files into model.directory"
      : problem.has_output_request()      ? "[output]; list its files in model.outputs"
      : !problem.scheme_options().empty() ? "[scheme], because its slices run in sequence"
      : !problem.variable_tolerances().empty() ? "[tolerances], because its result is exact"
      : model.name() == "ocean-heat"           ? "model.name=ocean-heat, which is built in"
                                               : nullptr;
  if (conflict == nullptr) return {};
  return make_error(ErrorCode::kInvalidArgument, "a job with model.command cannot have {}",
                    conflict);
}

Result<void> validate_input(const pb::ModelInput& input) {
  // In double precision the product cannot overflow, and it is exact within the limit.
  double size_bytes = sizeof(double);
  for (const int64_t extent : input.shape()) {
    size_bytes *= static_cast<double>(std::max<int64_t>(extent, 0));
  }
  const int64_t max_size_bytes = get_max_size_bytes(input);
  if (input.shape_size() <= PARAREAL_MAX_RANK && size_bytes > 0 &&
      size_bytes <= static_cast<double>(max_size_bytes)) {
    return {};
  }
  return make_error(ErrorCode::kInvalidArgument,
                    "model.inputs.{} has shape=[{}]; expected at most {} positive extents and at "
                    "most {} MiB of float64",
                    input.name(), fmt::join(input.shape(), ", "), PARAREAL_MAX_RANK,
                    max_size_bytes >> 20);
}

Result<void> validate_variable_tolerances(const pb::Problem& problem) {
  constexpr double kMaxRatio = 1e30;
  for (const pb::VariableTolerance& variable : problem.variable_tolerances()) {
    if (problem.tolerance() == 0 || (variable.tolerance() <= problem.tolerance() * kMaxRatio &&
                                     problem.tolerance() <= variable.tolerance() * kMaxRatio)) {
      continue;
    }
    return make_error(ErrorCode::kInvalidArgument,
                      "tolerances.{}={} is invalid; expected a number within a factor of {} of "
                      "tolerance={}",
                      variable.name(), variable.tolerance(), kMaxRatio, problem.tolerance());
  }
  return {};
}

}  // namespace

StepRange get_step_range(const pb::Problem& problem, int slice_index) {
  const int64_t first_step_index = get_first_step_index(problem, slice_index);
  return {first_step_index, get_first_step_index(problem, slice_index + 1) - first_step_index};
}

int64_t get_end_step_index(const pb::Problem& problem, int slice_index) {
  const StepRange range = get_step_range(problem, slice_index);
  return range.first_step_index + range.step_count;
}

int find_slice_index(const pb::Problem& problem, int64_t step_index) {
  // floor(blocks * n / N) <= offset holds exactly if blocks * n < (offset + 1) * N.
  const int64_t offset = (step_index - problem.first_step_index() + count_skipped_steps(problem)) /
                         get_step_multiple(problem);
  const int64_t slice_index = ((offset + 1) * problem.slice_count() - 1) / count_blocks(problem);
  return static_cast<int>(std::min<int64_t>(slice_index, problem.slice_count() - 1));
}

Result<void> validate_continued_step(const pb::Problem& problem) {
  if (count_skipped_steps(problem) == 0) return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "the run starts at step {}; expected a multiple of step_multiple={}",
                    problem.first_step_index(), problem.step_multiple());
}

Result<void> validate_problem(const pb::Problem& problem) {
  if (problem.step_count() < 1 || problem.step_count() > kMaxStepCount) {
    return make_error(ErrorCode::kInvalidArgument, "steps={} is invalid; expected 1 to {}",
                      problem.step_count(), kMaxStepCount);
  }
  if (problem.first_step_index() < 0 || problem.first_step_index() > kMaxStepCount) {
    return make_error(ErrorCode::kInvalidArgument, "first_step={} is invalid; expected 0 to {}",
                      problem.first_step_index(), kMaxStepCount);
  }
  if (problem.slice_count() < 1 ||
      problem.slice_count() > std::min<int64_t>(kMaxSliceCount, problem.step_count())) {
    return make_error(ErrorCode::kInvalidArgument,
                      "slices={} is invalid; expected 1 to {}, and at most steps={}",
                      problem.slice_count(), kMaxSliceCount, problem.step_count());
  }
  if (!std::isfinite(problem.tolerance()) || problem.tolerance() < 0) {
    return make_error(ErrorCode::kInvalidArgument,
                      "tolerance={} is invalid; expected a finite number >= 0",
                      problem.tolerance());
  }
  RETURN_IF_ERROR(validate_variable_tolerances(problem));
  RETURN_IF_ERROR(validate_step_multiple(problem));
  if (problem.model().has_command()) RETURN_IF_ERROR(validate_command_problem(problem));
  if (!pb::Schedule_IsValid(problem.schedule())) {
    return make_error(ErrorCode::kInvalidArgument,
                      "schedule={} is invalid; expected throughput or latency",
                      static_cast<int>(problem.schedule()));
  }
  std::set<std::string> input_names;
  for (const pb::ModelInput& input : problem.model().inputs()) {
    RETURN_IF_ERROR(validate_input(input));
    if (input_names.insert(input.name()).second) continue;
    return make_error(ErrorCode::kInvalidArgument, "model.inputs.{} is given twice", input.name());
  }
  return {};
}

void copy_unhashed_keys(const pb::Problem& source, pb::Problem& target) {
  *target.mutable_scheme_options() = source.scheme_options();  // `scheme` holds their effect.
  target.set_model_memory_bytes(source.model_memory_bytes());
  if (!target.model().has_command()) return;
  target.mutable_model()->mutable_command()->set_progress_timeout_s(
      source.model().command().progress_timeout_s());
}

std::string serialize_canonical_problem(const pb::Problem& problem) {
  pb::Problem canonical = problem;
  copy_unhashed_keys(pb::Problem(), canonical);
  if (canonical.has_scheme()) {
    canonical.mutable_scheme()->clear_reason();
    canonical.mutable_scheme()->clear_checks_model_arrays();
    canonical.mutable_scheme()->clear_first_checked_step_index();
  }
  canonical.mutable_model()->clear_bundle();
  if (problem.model().has_bundle() && !problem.model().bundle().is_attached())
    canonical.mutable_model()->mutable_bundle()->set_digest(problem.model().bundle().digest());
  auto& inputs = *canonical.mutable_model()->mutable_inputs();
  std::sort(inputs.begin(), inputs.end(),
            [](const auto& left, const auto& right) { return left.name() < right.name(); });
  return canonical.SerializeAsString();
}

int64_t get_max_size_bytes(const pb::ModelInput& input) {
  if (input.is_series()) return kMaxSeriesSizeBytes;
  return input.name() == "initial_state" ? kMaxStreamedBlobSizeBytes : kMaxBlobSizeBytes;
}

Digest compute_problem_digest(const pb::Problem& problem) {
  return compute_digest(std::string_view(serialize_canonical_problem(problem)));
}

}  // namespace parareal
