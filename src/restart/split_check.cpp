#include "restart/split_check.h"

#include <algorithm>
#include <functional>
#include <numeric>
#include <set>

#include "restart/carried_files.h"
#include "restart/inherited_files.h"
#include "restart/launch_chain.h"
#include "restart/restart_evidence.h"

namespace parareal::restart {
namespace {

// A task has only its own start state, so it compares the restart at the end of its slice, which
// has written `files`. A difference refuses that slice, since no run could continue its state.
// `is_exact` says that the caller has compared that restart.
Result<void> compare_next_restart(const SplitCheckContext& context, size_t slice_index,
                                  const LaunchFiles& files, const OutputKinds& kinds, bool is_exact,
                                  RestartEvidence& evidence) {
  constexpr int kMaxAttemptCount = 3;
  const auto steps = std::span(context.options.boundary_steps).subspan(slice_index);
  evidence.next_restart.Clear();
  evidence.has_carried_files |= has_carried_files(files.state);
  if (steps.size() < 3 || !(context.options.compares_every_restart || evidence.has_carried_files))
    return {};
  evidence.next_restart.set_step(steps[1]);
  evidence.next_restart.set_is_exact(is_exact);
  if (is_exact) return {};
  // A fault of this node may fail a launch, and must not change the task's work.
  const int64_t step_count = context.launched_step_count + 2 * steps[2] - steps[1] - steps[0];
  for (int attempt_index = 0; attempt_index < kMaxAttemptCount; ++attempt_index) {
    LaunchChain slices{.steps = {steps[0]}, .time_zone = "", .is_probe = true};
    slices.append_launch(steps[1], files);
    // If the slice's own steps now fail too, the cause is an outage, and the task is repeated.
    if (attempt_index > 0)
      RETURN_IF_ERROR(check_repeated_launch(context, slices, 0, /*tests_stamps=*/false));
    const Result<void> outcome = slices.extend(context, steps[2]);
    const Result<std::string> refusal =
        outcome ? compare_with_one_launch(context, slices) : outcome.error();
    if (!refusal && is_probe_failure(refusal.error())) break;
    if (!refusal && is_model_error(refusal.error())) continue;
    RETURN_IF_ERROR(refusal);
    if (!refusal->empty()) {
      RETURN_IF_ERROR(check_output_kinds(slices.outputs, kinds));
      return make_error(ErrorCode::kInvalidArgument,
                        "{}. If each launch needs inputs of its own, such as a year's forcing, {}",
                        *refusal,
                        context.options.compares_every_restart
                            ? "set model.check_every_restart = false"
                            : "carry no file, or run a chain of continuations of one slice each");
    }
    evidence.next_restart.set_is_exact(true);
    break;
  }
  context.launched_step_count = step_count;
  return {};
}

// A model that restarts exactly at the multiples of some period does so at all boundaries if the
// period divides their greatest common divisor. It divides a step count if it divides two steps
// that are so far apart.
class SplitChecker {
 public:
  explicit SplitChecker(const SplitCheckContext& context)
      : context_(context),
        options_(context.options),
        boundaries_(options_.boundary_steps),
        divisor_(std::accumulate(boundaries_.begin() + (options_.begins_chain ? 1 : 0),
                                 boundaries_.end() - 1, int64_t{0}, std::gcd<int64_t, int64_t>)) {}

  Result<SplitCheckResult> check_launches() {
    LaunchChain slices{{boundaries_[0]}, ""};
    RETURN_IF_ERROR(slices.extend(context_, boundaries_[1]));
    RETURN_IF_ERROR(
        context_.run_added_check([&] { return check_inherited_files(context_, slices); }));
    if (const std::optional<int64_t> spacing = choose_restart_spacing();
        spacing && find_unmatched_pattern(slices) == nullptr) {
      const Result<LaunchChain> parts = split_first_slice(*spacing);
      RETURN_IF_ERROR(parts);
      const Result<std::string> refusal =
          find_difference(context_, *parts, slices.launches.front());
      RETURN_IF_ERROR(refusal);
      if (refusal->empty()) RETURN_IF_ERROR(check_start_step(*parts, slices.launches.front()));
      // The run's own boundaries may be better aligned than step_multiple requires.
      if (refusal->empty() || *spacing == divisor_) return make_result(slices, *parts, *refusal);
    }
    RETURN_IF_ERROR(add_later_slices(slices));
    if (slices.launches.size() == 1) {
      RETURN_IF_ERROR(check_repeated_launch(context_, slices, 0));
      RETURN_IF_ERROR(check_start_step(slices, slices.launches.front()));
      return make_result(slices, slices, "");
    }
    context_.wait_for_new_stamps();
    LaunchChain whole{{boundaries_[0]}, kOtherTimeZone};
    RETURN_IF_ERROR(whole.extend(context_, slices.steps.back()));
    const Result<std::string> refusal = find_difference(context_, slices, whole.launches.front());
    RETURN_IF_ERROR(refusal);
    if (refusal->empty()) RETURN_IF_ERROR(check_start_step(slices, whole.launches.front()));
    return make_result(slices, slices, *refusal);
  }

  // A task has only its own start state and the run's, so this first repeats the earlier slices.
  // Returns the refusal, or an empty string.
  Result<std::string> compare_with_predecessor(int slice_index, int64_t end_step,
                                               const LaunchFiles& files) {
    std::optional<LaunchFiles> start;
    for (int index = 0; index + 1 < slice_index; ++index) {
      Result<LaunchFiles> earlier = context_.run_launch(boundaries_[index], boundaries_[index + 1],
                                                        start ? &*start : nullptr, "");
      RETURN_IF_ERROR(earlier);
      remove_files(earlier->outputs);
      if (start) remove_files(start->state);
      start = *std::move(earlier);
    }
    LaunchChain slices{{boundaries_[slice_index - 1]}, "", start ? &*start : nullptr};
    RETURN_IF_ERROR(slices.extend(context_, boundaries_[slice_index]));
    slices.append_launch(end_step, files);
    context_.wait_for_new_stamps();
    const Result<LaunchFiles> whole = slices.run_as_one_launch(context_, kOtherTimeZone);
    RETURN_IF_ERROR(whole);
    return find_difference(context_, slices, *whole);
  }

 private:
  Result<SplitCheckResult> make_result(const LaunchChain& slices, const LaunchChain& split,
                                       const std::string& refusal) const {
    if (!refusal.empty()) return Error{ErrorCode::kInvalidArgument, refusal};
    const Result<OutputKinds> kinds = list_output_kinds(split.outputs);
    RETURN_IF_ERROR(kinds);
    RestartEvidence evidence(options_.calendar);
    for (size_t index = 1; index < split.launches.size(); ++index) {
      evidence.add_comparison(std::span(split.steps).subspan(1, index),
                              split.launches[index].outputs);
    }
    RETURN_IF_ERROR(evidence.set_slice_end(boundaries_[1], slices.launches.front().outputs));
    const bool covers_two_slices = split.steps.back() > boundaries_[1];
    RETURN_IF_ERROR(compare_next_restart(context_, 0, slices.launches.front(), *kinds,
                                         covers_two_slices, evidence));
    const Result<std::string> bytes = evidence.serialize();
    RETURN_IF_ERROR(bytes);
    return SplitCheckResult{
        slices.launches.front(),
        split.launches.size() == 1
            ? fmt::format("two launches of {} are equal", split.describe_steps())
            : fmt::format("{} give the same state and outputs with {} as in one launch",
                          split.describe_steps(), split.describe_restarts()),
        {*kinds, *bytes}};
  }

  const std::string* find_unmatched_pattern(const LaunchChain& chain) const {
    std::set<std::string> matched_patterns;
    for (const LaunchFile& file : chain.outputs) {
      matched_patterns.insert(file.patterns.begin(), file.patterns.end());
    }
    for (const std::string& pattern : options_.output_patterns) {
      if (!matched_patterns.contains(pattern)) return &pattern;
    }
    return nullptr;
  }

  // Returns a step count that divides all boundaries, if the first slice can be split at its
  // multiples. The default step_multiple does not declare that a launch can end at any step.
  std::optional<int64_t> choose_restart_spacing() const {
    if (boundaries_.size() == 2) return std::nullopt;
    // Step 0 is a multiple of every period. A continuation needs two restarts after its start.
    const int64_t max_spacing = (boundaries_[1] - boundaries_[0]) / (boundaries_[0] == 0 ? 2 : 4);
    if (divisor_ <= max_spacing) return divisor_;
    const int64_t multiple = options_.step_multiple;
    if (multiple > 1 && multiple <= max_spacing && divisor_ % multiple == 0) return multiple;
    return std::nullopt;
  }

  // Both restarts are in the slice's first half, so any period up to its length ends after them.
  Result<LaunchChain> split_first_slice(int64_t spacing) {
    context_.wait_for_new_stamps();
    const int64_t middle_step = std::midpoint(boundaries_[0], boundaries_[1]) / spacing * spacing;
    LaunchChain parts{{boundaries_[0]}, kOtherTimeZone};
    for (const int64_t end_step : {middle_step - spacing, middle_step, boundaries_[1]}) {
      if (end_step > boundaries_[0]) RETURN_IF_ERROR(parts.extend(context_, end_step));
    }
    return parts;
  }

  // Whether `chain` has two restarts, and writes each kind of output of `whole` after both. A
  // restart changes a mean only if its period ends within the compared steps.
  static bool writes_outputs_after_two_restarts(const LaunchChain& chain,
                                                const LaunchFiles& whole) {
    if (chain.launches.size() < 3) return false;
    const size_t earlier_count =
        chain.launches[0].outputs.size() + chain.launches[1].outputs.size();
    const Result<OutputKinds> later_kinds =
        list_output_kinds(std::span(chain.outputs).subspan(earlier_count));
    const Result<OutputKinds> kinds = list_output_kinds(whole.outputs);
    return kinds && later_kinds && std::ranges::includes(*later_kinds, *kinds);
  }

  // A continuation's start is a restart that no launch can be compared with. It is exact if two
  // later restarts are, whose spacing divides it. Without that evidence, step_multiple must be
  // declared. `split` has given the same files as `whole`.
  Result<void> check_start_step(const LaunchChain& split, const LaunchFiles& whole) {
    const int64_t start_step = boundaries_[0];
    if (start_step == 0 || options_.begins_chain) return {};
    const auto check_date = [&](const LaunchChain& chain) {
      return context_.run_added_check([&] { return check_start_date(chain, whole); });
    };
    if (writes_outputs_after_two_restarts(split, whole)) return check_date(split);
    const int64_t end_step = split.steps.back();
    const int64_t spacing = options_.step_multiple;
    if (start_step + 2 * spacing < end_step) {
      LaunchChain parts{{start_step}, ""};
      for (const int64_t step : {start_step + spacing, start_step + 2 * spacing, end_step})
        RETURN_IF_ERROR(parts.extend(context_, step));
      const Result<std::string> refusal = find_difference(context_, parts, whole);
      RETURN_IF_ERROR(refusal);
      if (!refusal->empty()) return Error{ErrorCode::kInvalidArgument, *refusal};
      if (writes_outputs_after_two_restarts(parts, whole)) return check_date(parts);
    }
    if (spacing > 1) return check_date(split);
    return make_error(
        ErrorCode::kInvalidArgument,
        "steps {} to {} are too few for the split check to test the restart at step {}. "
        "Set step_multiple, now 1, to a multiple of the steps in each averaging period "
        "at which the model restarts exactly, or increase steps",
        start_step, end_step, start_step);
  }

  bool starts_month(int64_t step) const {
    return (options_.calendar.list_starting_periods(step) & StepCalendar::kMonth) != 0;
  }

  enum class RestartOutcome { kExact, kInexact, kUnknown };

  // Repeats the steps of `whole` with restarts at `steps`, whose last is its end. The model may be
  // unable to stop at those, and its templates may have no valid value there.
  Result<RestartOutcome> probe_restarts(const std::vector<int64_t>& steps,
                                        const LaunchFiles& whole) {
    if (steps.rbegin()[1] >= steps.back()) return RestartOutcome::kUnknown;
    LaunchChain parts{.steps = {boundaries_[0]}, .time_zone = "", .is_probe = true};
    for (const int64_t end_step : steps) {
      const Result<void> outcome = parts.extend(context_, end_step);
      if (!outcome && is_probe_failure(outcome.error())) return RestartOutcome::kUnknown;
      RETURN_IF_ERROR(outcome);
    }
    const Result<std::string> refusal = find_difference(context_, parts, whole);
    RETURN_IF_ERROR(refusal);
    if (!refusal->empty()) return RestartOutcome::kInexact;
    const bool has_later_outputs = steps.size() > 2
                                       ? writes_outputs_after_two_restarts(parts, whole)
                                       : !parts.launches.back().outputs.empty();
    return has_later_outputs || whole.outputs.empty() ? RestartOutcome::kExact
                                                      : RestartOutcome::kUnknown;
  }

  // Whether two restarts inside a month are exact whose spacing divides step_multiple, and so the
  // start. They are step_multiple apart, which may pass `end_step`, the end of `whole`. If the
  // model cannot run that far, this tries the smaller divisors.
  Result<bool> has_constant_period(int64_t end_step, const LaunchFiles& whole) {
    const int64_t start_step = boundaries_[0];
    const int64_t multiple = options_.step_multiple;
    const auto probe_spacing = [&](int64_t spacing, int64_t last_step, const LaunchFiles& files) {
      const int64_t step = start_step + spacing;
      return starts_month(step) && starts_month(step + spacing)
                 ? RestartOutcome::kUnknown
                 : probe_restarts({step, step + spacing, last_step}, files);
    };
    const int64_t later_step = start_step + 3 * multiple;
    const Result<LaunchFiles> longer =
        context_.run_launch(start_step, later_step, nullptr, "", {.is_probe = true});
    if (!longer && !is_probe_failure(longer.error())) return longer.error();
    Result<RestartOutcome> outcome =
        longer ? probe_spacing(multiple, later_step, *longer) : RestartOutcome::kUnknown;
    RETURN_IF_ERROR(outcome);
    if (*outcome != RestartOutcome::kUnknown) return *outcome == RestartOutcome::kExact;
    for (int64_t part_count = 3; part_count <= std::min(multiple, kMaxPartCount); ++part_count) {
      if (multiple % part_count != 0) continue;
      outcome = probe_spacing(multiple / part_count, end_step, whole);
      RETURN_IF_ERROR(outcome);
      if (*outcome == RestartOutcome::kExact) return true;
    }
    return false;
  }

  // Restarts on the first of a month say nothing about a start inside one, and a step_multiple may
  // stand for months or a year. So this restarts on the next first of a month, and then at a step
  // inside a month at which every constant period ends that ends both there and at the start.
  Result<void> check_start_date(const LaunchChain& split, const LaunchFiles& whole) {
    const int64_t start_step = boundaries_[0];
    const int64_t end_step = split.steps.back();
    if (!options_.calendar.origin || starts_month(start_step) ||
        !std::all_of(split.steps.begin() + 1, split.steps.end() - 1,
                     std::bind_front(&SplitChecker::starts_month, this))) {
      return {};
    }
    int64_t month_step = start_step + 1;
    while (month_step < end_step && !starts_month(month_step)) ++month_step;
    const Result<RestartOutcome> month_outcome = probe_restarts({month_step, end_step}, whole);
    RETURN_IF_ERROR(month_outcome);
    const std::string date = format_date(options_.calendar.compute_date(start_step));
    if (*month_outcome == RestartOutcome::kExact) {
      const int64_t spacing = std::gcd(start_step, month_step);
      int64_t step = month_step + spacing;
      while (step < end_step && starts_month(step)) step += spacing;
      const Result<RestartOutcome> outcome = probe_restarts({step, end_step}, whole);
      RETURN_IF_ERROR(outcome);
      if (*outcome == RestartOutcome::kExact) return {};
      if (*outcome == RestartOutcome::kInexact) {
        return make_error(
            ErrorCode::kInvalidArgument,
            "the continuation starts on {}, which is inside a month, but the model restarts "
            "exactly "
            "on {} and not on {}. Continue from a step at which each averaging period ends",
            date, format_date(options_.calendar.compute_date(month_step)),
            format_date(options_.calendar.compute_date(step)));
      }
    }
    constexpr double kMaxMonthDurationS = 31 * kSecondsPerDay;
    const int64_t multiple = options_.step_multiple;
    const bool has_short_period =
        *month_outcome == RestartOutcome::kInexact &&
        static_cast<double>(multiple) * options_.calendar.step_duration_s <= kMaxMonthDurationS;
    if (has_short_period || !starts_month(multiple)) return {};
    const Result<bool> is_constant = has_constant_period(end_step, whole);
    RETURN_IF_ERROR(is_constant);
    if (*is_constant) return {};
    return make_error(
        ErrorCode::kInvalidArgument,
        "steps {} to {} are too few for the split check to test the restart on {}, "
        "which is inside a month although step_multiple={} ends on the first of one. "
        "Continue from a step at which each averaging period ends, or for more slices",
        start_step, end_step, date, multiple);
  }

  // Continues until each output pattern has matched, since a mean over several slices is written
  // only at the end of its period.
  Result<void> add_later_slices(LaunchChain& slices) {
    std::set<int64_t> end_steps(boundaries_.begin() + 2, boundaries_.end());
    size_t required_launch_count = 2;
    if (!end_steps.empty() && divisor_ != boundaries_[1]) {
      end_steps.insert(std::min(boundaries_[1] + divisor_, boundaries_.back()));
      ++required_launch_count;
    }
    for (const int64_t end_step : end_steps) {
      const size_t count = slices.launches.size();
      if (count >= required_launch_count && find_unmatched_pattern(slices) == nullptr) break;
      // A long chain repeats only launches that were the first to write a series, and its last one.
      if (count > kMaxShortChainLength && !slices.writes_new_series(count - 1))
        remove_files(slices.launches[count - 2].state);
      RETURN_IF_ERROR(slices.extend(context_, end_step));
    }
    const std::string* pattern = find_unmatched_pattern(slices);
    if (pattern == nullptr) return {};
    return make_error(ErrorCode::kInvalidArgument,
                      "model.outputs entry \"{}\" matches no file in {}; correct or remove it{}",
                      *pattern, slices.describe_steps(),
                      options_.begins_chain || boundaries_[0] == 0
                          ? ""
                          : ". A continuation inherits model.outputs unless its job sets that key");
  }

  static constexpr int64_t kMaxPartCount = 73;  // The pentads of a year.

  const SplitCheckContext& context_;
  const SplitCheckOptions& options_;
  const std::vector<int64_t>& boundaries_;
  const int64_t divisor_;  // Of the steps at which the slices start with a restart.
};

// `restart` is the outcome of the preceding slice's compare_next_restart. If its launches have
// failed, this compares the restart, which does not count as work.
Result<void> check_compared_restart(const SplitCheckContext& context, int slice_index,
                                    const LaunchChain& slice,
                                    const pb::RestartEvidence::NextRestart& restart) {
  if (restart.is_exact()) return {};
  const int64_t step_count = context.launched_step_count;
  const Result<std::string> refusal = SplitChecker(context).compare_with_predecessor(
      slice_index, slice.steps.back(), slice.launches.front());
  context.launched_step_count = step_count;
  if (!refusal && is_model_error(refusal.error())) {
    return make_error(refusal.error().code,
                      "the check of the restart at step {}, which needs two slices in one launch "
                      "(see model.check_every_restart), has failed: {}",
                      restart.step(), refusal.error().message);
  }
  RETURN_IF_ERROR(refusal);
  return refusal->empty() ? Result<void>() : Error{ErrorCode::kInvalidArgument, *refusal};
}

}  // namespace

Result<SplitCheckResult> check_split(const SplitCheckContext& context) {
  const size_t count = context.options.boundary_steps.size();
  CHECK(count >= 2, "boundary_steps has {} entries; expected at least 2", count);
  return SplitChecker(context).check_launches();
}

Result<std::string> check_later_slice(const SplitCheckContext& context, int slice_index,
                                      int64_t end_step, const LaunchFiles& files,
                                      const CheckedScope& scope) {
  RETURN_IF_ERROR(check_output_kinds(files.outputs, scope.output_kinds));
  RestartEvidence evidence(context.options.calendar);
  RETURN_IF_ERROR(evidence.load(scope.evidence));
  const int64_t start_step = context.options.boundary_steps[slice_index];
  const Result<std::string> gap = evidence.add_slice(start_step, end_step, files.outputs);
  RETURN_IF_ERROR(gap);
  LaunchChain slice{{start_step}, ""};
  slice.append_launch(end_step, files);
  if (evidence.next_restart.step() == start_step) {
    // The model of a job that samples its restarts need not be able to launch two slices.
    if (context.options.compares_every_restart || !gap->empty())
      RETURN_IF_ERROR(check_compared_restart(context, slice_index, slice, evidence.next_restart));
    // That comparison has not tested whether new outputs are repeatable. No later one covers the
    // files of the last slice, which a failed write may have truncated.
    const bool is_last =
        context.options.compares_every_restart && end_step == context.options.boundary_steps.back();
    if (!gap->empty() || is_last)
      RETURN_IF_ERROR(check_repeated_launch(context, slice, 0, /*tests_stamps=*/!gap->empty()));
  } else if (!gap->empty()) {
    const Result<std::string> refusal =
        SplitChecker(context).compare_with_predecessor(slice_index, end_step, files);
    RETURN_IF_ERROR(refusal);
    if (!refusal->empty()) {
      return make_error(ErrorCode::kInvalidArgument, "{}. This slice was checked because {}",
                        *refusal, *gap);
    }
  }
  if (!gap->empty()) evidence.add_comparison({&start_step, 1}, files.outputs);
  if (end_step == context.options.boundary_steps[slice_index + 1])
    RETURN_IF_ERROR(compare_next_restart(context, slice_index, files, scope.output_kinds,
                                         /*is_exact=*/false, evidence));
  return evidence.serialize();
}

}  // namespace parareal::restart
