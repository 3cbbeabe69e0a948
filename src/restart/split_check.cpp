#include "restart/split_check.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <chrono>
#include <deque>
#include <numeric>
#include <set>
#include <thread>

#include "common/file.h"
#include "restart/file_comparison.h"

namespace parareal::restart {
namespace {

// 24 hours ahead of UTC, so that a stamp of the local date differs too.
constexpr const char* kOtherTimeZone = "AAA-24";
constexpr std::chrono::seconds kStampResolution{1};

// The steps at which the split launches end, of which the check needs at least the first
// `required_count`. A model that restarts exactly at the multiples of some period does so at all
// boundaries if the period divides their greatest common divisor. That holds exactly if it divides
// both the first boundary and that boundary plus the divisor.
struct SplitPlan {
  explicit SplitPlan(const std::vector<int64_t>& boundary_steps)
      : end_steps(boundary_steps.begin() + 1, boundary_steps.end()),
        required_count(std::min<size_t>(2, end_steps.size())) {
    const int64_t divisor = std::reduce(boundary_steps.begin(), boundary_steps.end() - 1,
                                        int64_t{0}, std::gcd<int64_t, int64_t>);
    if (end_steps.size() == 1 || divisor == end_steps[0]) return;
    const int64_t second_step = end_steps[0] + divisor;
    if (second_step < end_steps[1]) end_steps.insert(end_steps.begin() + 1, second_step);
    required_count = std::min<size_t>(3, end_steps.size());
  }

  std::vector<int64_t> end_steps;
  size_t required_count;
};

class SplitChecker {
 public:
  SplitChecker(const SplitCheckOptions& options, const std::filesystem::path& scratch_directory,
               const LaunchFunction& launch)
      : options_(options), scratch_directory_(scratch_directory), launch_(launch) {}

  Result<SplitCheckResult> check_launches() {
    RETURN_IF_ERROR(run_split_launches());
    std::this_thread::sleep_for(kStampResolution);  // Later launches get other stamps.
    const Result<OutputKinds> kinds = list_output_kinds(outputs_);
    RETURN_IF_ERROR(kinds);
    if (launches_.size() == 1) {
      RETURN_IF_ERROR(check_repeated_launch());
      return SplitCheckResult{
          launches_.front(), fmt::format("two launches of {} are equal", describe_steps()), *kinds};
    }
    const Result<LaunchFiles> whole =
        run_launch(steps_.front(), steps_.back(), nullptr, kOtherTimeZone);
    RETURN_IF_ERROR(whole);
    // Equal bytes also show that the launches are repeatable. Otherwise that is checked first,
    // because it would explain any difference.
    if (!is_identical(whole->state, launches_.back().state) ||
        !is_identical(whole->outputs, outputs_)) {
      RETURN_IF_ERROR(check_repeated_launch());
      RETURN_IF_ERROR(check_restarts(*whole));
    }
    return SplitCheckResult{
        launches_.front(),
        fmt::format("{} give the same state and outputs with {} as in one launch", describe_steps(),
                    describe_restarts()),
        *kinds};
  }

 private:
  static bool is_identical(std::span<const LaunchFile> files, std::span<const LaunchFile> others) {
    if (files.size() != others.size()) return false;
    const Result<std::string> difference = compare_exactly(files, others);
    return difference && difference->empty();
  }

  std::string describe_steps() const {
    return fmt::format("steps {} to {}", steps_.front(), steps_.back());
  }
  std::string describe_restarts() const {
    const std::span steps = std::span(steps_).subspan(1, steps_.size() - 2);
    if (steps.size() == 1) return fmt::format("a restart at step {}", steps[0]);
    if (steps.size() == 2) return fmt::format("restarts at steps {} and {}", steps[0], steps[1]);
    return fmt::format("{} restarts from step {} on", steps.size(), steps[0]);
  }

  Result<LaunchFiles> run_launch(int64_t start_step, int64_t end_step, const LaunchFiles* previous,
                                 const std::string& time_zone) {
    const std::filesystem::path directory =
        scratch_directory_ / fmt::format("launch_{}", launch_count_++);
    RETURN_IF_ERROR(create_directories_durably(directory));
    return launch_({start_step, end_step, previous, directory, time_zone});
  }

  // Continues until each output pattern has matched, since a mean over several slices is written
  // only at the end of its period.
  Result<void> run_split_launches() {
    const SplitPlan plan(options_.boundary_steps);
    std::set<std::string> unmatched_patterns(options_.output_patterns.begin(),
                                             options_.output_patterns.end());
    steps_ = {options_.boundary_steps.front()};
    for (const int64_t end_step : plan.end_steps) {
      if (launches_.size() >= plan.required_count && unmatched_patterns.empty()) break;
      // Only the first slice's state and the start state of the last launch are used again.
      if (launches_.size() >= 3) remove_files(launches_[launches_.size() - 2].state);
      Result<LaunchFiles> files =
          run_launch(steps_.back(), end_step, launches_.empty() ? nullptr : &launches_.back(), "");
      RETURN_IF_ERROR(files);
      for (const LaunchFile& file : files->outputs) {
        for (const std::string& pattern : file.patterns) unmatched_patterns.erase(pattern);
        outputs_.push_back(file);
      }
      launches_.push_back(*std::move(files));
      steps_.push_back(end_step);
    }
    if (unmatched_patterns.empty()) return {};
    return make_error(ErrorCode::kInvalidArgument,
                      "model.outputs entry \"{}\" matches no file in {}; correct or remove it",
                      *unmatched_patterns.begin(), describe_steps());
  }

  static void remove_files(std::span<const LaunchFile> files) {
    std::error_code error;
    for (const LaunchFile& file : files) std::filesystem::remove(file.path, error);
  }

  Result<void> check_repeated_launch() {
    const size_t index = launches_.size() - 1;
    const Result<LaunchFiles> files = run_launch(
        steps_[index], steps_.back(), index == 0 ? nullptr : &launches_[index - 1], kOtherTimeZone);
    RETURN_IF_ERROR(files);
    for (const auto member : {&LaunchFiles::state, &LaunchFiles::outputs}) {
      const Result<std::string> difference =
          compare_exactly((*files).*member, launches_.back().*member);
      RETURN_IF_ERROR(difference);
      if (difference->empty()) continue;
      return make_error(
          ErrorCode::kInvalidArgument,
          "two equal launches of steps {} to {} wrote different files: {}. Add a NetCDF attribute "
          "with a wall-clock stamp to model.volatile_attributes, and move an output with dates or "
          "timings to model.logs. Otherwise make the model repeatable: fix its random seeds and "
          "the order of its sums",
          steps_[index], steps_.back(), *difference);
    }
    return {};
  }

  Result<void> check_restarts(const LaunchFiles& whole) const {
    const std::vector<std::string>& ignored_variables = options_.launch_dependent_variables;
    const auto refuse = [this](const char* subject, const std::string& difference,
                               const char* remedy) {
      return make_error(ErrorCode::kInvalidArgument,
                        "restarting changes the model's {}: {} with {} differ from one launch: {}. "
                        "Set step_multiple, now {}, {}. Add a NetCDF variable that only describes "
                        "the launch to model.launch_dependent_variables",
                        subject, describe_steps(), describe_restarts(), difference,
                        options_.step_multiple, remedy);
    };
    Result<std::string> difference =
        compare_states(launches_.back().state, whole.state, ignored_variables);
    RETURN_IF_ERROR(difference);
    if (!difference->empty()) {
      return refuse("state", *difference,
                    "to a step count at whose multiples the model restarts exactly; enable its "
                    "exact restarts; and list all its restart files in model.state");
    }
    difference = compare_outputs(outputs_, whole.outputs, ignored_variables);
    RETURN_IF_ERROR(difference);
    if (difference->empty()) return {};
    return refuse("outputs", *difference,
                  "to a multiple of the steps in each averaging period, or move a file that is no "
                  "result to model.logs");
  }

  const SplitCheckOptions& options_;
  const std::filesystem::path& scratch_directory_;
  const LaunchFunction& launch_;
  int launch_count_ = 0;
  // Of the split launches: their boundaries, their files, and all their outputs in order.
  std::vector<int64_t> steps_;
  std::deque<LaunchFiles> launches_;
  std::vector<LaunchFile> outputs_;
};

}  // namespace

Result<SplitCheckResult> check_split(const SplitCheckOptions& options,
                                     const std::filesystem::path& scratch_directory,
                                     const LaunchFunction& launch) {
  CHECK(options.boundary_steps.size() >= 2, "boundary_steps has {} entries; expected at least 2",
        options.boundary_steps.size());
  return SplitChecker(options, scratch_directory, launch).check_launches();
}

}  // namespace parareal::restart
