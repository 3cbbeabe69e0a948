#include "restart/launch_chain.h"

#include <algorithm>
#include <cmath>
#include <set>

#include "restart/carried_files.h"
#include "restart/output_kinds.h"
#include "restart/restart_evidence.h"

namespace parareal::restart {
namespace {

using Request = pb::InspectionRequest;

// The shortest restarted launch that has written each kind of output, or else the last one.
size_t choose_repeated_launch(const LaunchChain& chain) {
  const size_t last_index = chain.launches.size() - 1;
  if (chain.launches.size() != kMaxShortChainLength ||
      chain.steps[2] - chain.steps[1] >= chain.steps[3] - chain.steps[2]) {
    return last_index;
  }
  const Result<OutputKinds> kinds = list_output_kinds(chain.launches[1].outputs);
  const Result<OutputKinds> last_kinds = list_output_kinds(chain.launches.back().outputs);
  return kinds && last_kinds && std::ranges::includes(*kinds, *last_kinds) ? 1 : last_index;
}

std::set<uint64_t> list_series(std::span<const LaunchFile> outputs) {
  std::set<uint64_t> keys;
  for (const LaunchFile& file : outputs) keys.insert(compute_series_key(file));
  return keys;
}

// Each series must come out equal twice: in a repeated launch, or in `whole`.
Result<void> check_repeatability(const SplitCheckContext& context, const LaunchChain& split,
                                 const LaunchFiles& whole) {
  const size_t chosen_index = choose_repeated_launch(split);
  RETURN_IF_ERROR(check_repeated_launch(context, split, chosen_index));
  std::set<uint64_t> covered_keys = list_series(split.launches[chosen_index].outputs);
  for (size_t index = 0; index < split.launches.size(); ++index) {
    std::vector<LaunchFile> files, reference_files;
    std::set<std::string> names;
    for (const LaunchFile& file : split.launches[index].outputs) {
      if (covered_keys.contains(compute_series_key(file))) continue;
      files.push_back(file);
      names.insert(file.name);
    }
    std::ranges::copy_if(whole.outputs, std::back_inserter(reference_files),
                         [&](const LaunchFile& file) { return names.contains(file.name); });
    const Result<bool> is_repeated = context.is_identical(files, reference_files);
    RETURN_IF_ERROR(is_repeated);
    if (!*is_repeated)
      RETURN_IF_ERROR(
          context.run_added_check([&] { return check_repeated_launch(context, split, index); }));
    covered_keys.merge(list_series(files));
  }
  return {};
}

// Launches that neither start nor end at a restart of `chain`, and so write no record of its time.
// A model that can run the first needs no other.
std::vector<LaunchChain> plan_coordinate_probes(const SplitCheckOptions& options,
                                                const LaunchChain& chain) {
  const std::vector<int64_t>& steps = chain.steps;
  const int64_t multiple = options.step_multiple;
  std::vector<LaunchChain> probes{
      {{steps.back(), steps.back() + steps[1] - steps[0]}, "", &chain.launches.back()}};
  if (options.boundary_steps[1] <= steps[0])
    probes.push_back({{options.boundary_steps[0], options.boundary_steps[1]}, ""});
  if (steps[0] + multiple < steps[1])
    probes.push_back({{steps[0], steps[0] + multiple}, "", chain.start});
  return probes;
}

// Sets has_constant_coordinate of each of `outputs` whose first value one of `others` repeats.
void mark_constant_coordinates(std::span<const LaunchFile> others, std::span<LaunchFile> outputs) {
  std::set<std::pair<std::string, double>> kind_times;
  for (const LaunchFile& file : others) {
    const RecordSummary& record = file.content.first_record;
    if (!record.digest.empty() && !std::isnan(record.time))
      kind_times.emplace(file.kind, record.time);
  }
  for (LaunchFile& file : outputs) {
    const double time = file.content.first_record.time;
    file.has_constant_coordinate |= !std::isnan(time) && kind_times.contains({file.kind, time});
  }
}

// Returns the refusal of a difference in the values, or an empty string.
Result<std::string> compare_values(const SplitCheckContext& context, const LaunchChain& split,
                                   const LaunchFiles& whole) {
  const std::vector<LaunchFile>& state = split.launches.back().state;
  const auto describe_refusal = [&](const char* subject, const std::string& difference,
                                    const char* remedy) {
    return fmt::format(
        "restarting changes the model's {}: {} with {} differ from one launch: {}. Set "
        "step_multiple, now {}, {}. Add a NetCDF variable or attribute that only describes the "
        "launch to model.launch_dependent_variables{}",
        subject, split.describe_steps(), split.describe_restarts(), difference,
        context.options.step_multiple, remedy,
        has_carried_files(state) ? fmt::format(". {}", kCarriedFileRemedy) : "");
  };
  Result<std::string> difference =
      context.compare_files(Request::OPERATION_COMPARE_STATES, state, whole.state);
  RETURN_IF_ERROR(difference);
  if (!difference->empty()) {
    return describe_refusal("state", *difference,
                            "to a step count at whose multiples the model restarts exactly; "
                            "enable its exact restarts; and list all its restart files in "
                            "model.state");
  }
  difference = compare_chain_outputs(context, split, whole);
  if (!difference || difference->empty()) return difference;
  return describe_refusal("outputs", *difference,
                          "to a multiple of the steps in each averaging period, or move a file "
                          "that is no result to model.logs");
}

}  // namespace

Result<void> LaunchChain::extend(const SplitCheckContext& context, int64_t end_step) {
  const Result<LaunchFiles> files =
      context.run_launch(steps.back(), end_step, get_previous_launch(launches.size()), time_zone,
                         {.is_probe = is_probe});
  RETURN_IF_ERROR(files);
  append_launch(end_step, *files);
  return {};
}

Result<LaunchFiles> LaunchChain::run_as_one_launch(const SplitCheckContext& context,
                                                   const std::string& zone) const {
  const auto is_final = [&](const std::string& name) {
    return std::ranges::count(launches.back().state, name, &LaunchFile::name) > 0;
  };
  return context.run_launch(steps.front(), steps.back(), start, zone,
                            {.is_probe = is_probe, .is_final = is_final});
}

bool LaunchChain::writes_new_series(size_t index) const {
  std::set<uint64_t> keys = list_series(launches[index].outputs);
  for (size_t earlier_index = 0; earlier_index < index && !keys.empty(); ++earlier_index) {
    for (const uint64_t key : list_series(launches[earlier_index].outputs)) keys.erase(key);
  }
  return !keys.empty();
}

Result<void> check_repeated_launch(const SplitCheckContext& context, const LaunchChain& chain,
                                   size_t index, bool tests_stamps) {
  if (tests_stamps) context.wait_for_new_stamps();
  const Result<LaunchFiles> files = context.run_launch(
      chain.steps[index], chain.steps[index + 1], chain.get_previous_launch(index),
      chain.time_zone.empty() ? kOtherTimeZone : "");
  RETURN_IF_ERROR(files);
  for (const auto member : {&LaunchFiles::state, &LaunchFiles::outputs}) {
    const Result<std::string> difference = context.inspector.compare_files(
        Request::OPERATION_COMPARE_EXACTLY, context.scratch_directory, (*files).*member,
        chain.launches[index].*member);
    RETURN_IF_ERROR(difference);
    if (difference->empty()) continue;
    return make_error(
        ErrorCode::kInvalidArgument,
        "two equal launches of steps {} to {} wrote different files: {}. Add a NetCDF attribute "
        "with a wall-clock stamp to model.volatile_attributes, and move an output with dates or "
        "timings to model.logs. Otherwise make the model repeatable: fix its random seeds and "
        "the order of its sums",
        chain.steps[index], chain.steps[index + 1], *difference);
  }
  return {};
}

Result<std::string> compare_chain_outputs(const SplitCheckContext& context,
                                          const LaunchChain& split, const LaunchFiles& whole) {
  const auto compare_outputs = [&](std::span<const LaunchFile> files) {
    return context.compare_files(Request::OPERATION_COMPARE_OUTPUTS, files, whole.outputs);
  };
  Result<std::string> difference = compare_outputs(split.outputs);
  if (!difference || difference->empty()) return difference;
  std::vector<LaunchFile> outputs = split.outputs;
  for (LaunchFile& file : outputs) file.has_constant_coordinate = true;
  if (Result<std::string> other = compare_outputs(outputs); !other || !other->empty()) return other;

  // The outcome depends on whether a record coordinate is a time.
  outputs = split.outputs;
  std::string failure;
  bool has_launched = false;
  for (const LaunchChain& probe : plan_coordinate_probes(context.options, split)) {
    const Result<LaunchFiles> files =
        context.run_launch(probe.steps[0], probe.steps[1], probe.start, "", {.is_probe = true});
    context.launched_step_count -= probe.steps[1] - probe.steps[0];  // Which ones run may vary.
    if (!files && is_probe_failure(files.error())) {
      failure = files.error().message;
      continue;
    }
    RETURN_IF_ERROR(files);
    has_launched = true;
    mark_constant_coordinates(files->outputs, outputs);
    remove_files(*files);
    difference = compare_outputs(outputs);
    if (!difference || difference->empty() || failure.empty()) return difference;
  }
  if (has_launched) return difference;
  return make_error(
      ErrorCode::kModelFailure,
      "after {}, {}. If that record coordinate is no time, add the variable to "
      "model.launch_dependent_variables. The launch that would show it has failed: {}",
      split.describe_restarts(), *difference, failure);
}

Result<std::string> find_difference(const SplitCheckContext& context, const LaunchChain& split,
                                    const LaunchFiles& whole, RepeatabilityTest test) {
  Result<bool> is_equal = context.is_identical(whole.state, split.launches.back().state);
  if (is_equal && *is_equal) is_equal = context.is_identical(whole.outputs, split.outputs);
  RETURN_IF_ERROR(is_equal);
  if (*is_equal) return std::string();
  Result<std::string> refusal = compare_values(context, split, whole);
  if (test == RepeatabilityTest::kIfBytesDiffer || (refusal && !refusal->empty()))
    RETURN_IF_ERROR(check_repeatability(context, split, whole));
  return refusal;
}

Result<std::string> compare_with_one_launch(const SplitCheckContext& context,
                                            const LaunchChain& chain) {
  const Result<LaunchFiles> whole = chain.run_as_one_launch(context, "");
  RETURN_IF_ERROR(whole);
  return find_difference(context, chain, *whole, RepeatabilityTest::kIfValuesDiffer);
}

}  // namespace parareal::restart
