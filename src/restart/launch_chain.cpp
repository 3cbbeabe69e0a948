#include "restart/launch_chain.h"

#include <algorithm>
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

// Which of these launches run may vary, so they do not count as work.
Result<LaunchFiles> run_coordinate_probe(const SplitCheckContext& context, int64_t start_step,
                                         int64_t end_step, const LaunchFiles* previous) {
  context.launched_step_count -= end_step - start_step;
  return context.run_launch(start_step, end_step, previous, "", {.is_probe = true});
}

bool has_records_of_kind(const LaunchFile& file, const std::string& kind) {
  return file.kind == kind && !file.content.first_record.digest.empty();
}

// Marks the coordinates that an earlier launch writes too: the run's first slice, or else a short
// launch from the chain's start.
Result<void> mark_constant_coordinates(const SplitCheckContext& context, const LaunchChain& chain,
                                       std::span<LaunchFile> outputs) {
  const std::vector<int64_t>& boundaries = context.options.boundary_steps;
  const bool has_earlier_slice = boundaries[1] <= chain.steps[0];
  std::set<int64_t> end_steps;
  for (const int64_t step_count : {int64_t{1}, context.options.step_multiple}) {
    if (chain.steps[0] + 2 * step_count <= chain.steps[1])
      end_steps.insert(chain.steps[0] + step_count);
  }
  if (has_earlier_slice) end_steps = {boundaries[1]};
  for (const int64_t end_step : end_steps) {
    const Result<LaunchFiles> probe =
        has_earlier_slice ? run_coordinate_probe(context, boundaries[0], end_step, nullptr)
                          : run_coordinate_probe(context, chain.steps[0], end_step, chain.start);
    if (!probe && is_probe_failure(probe.error())) continue;
    RETURN_IF_ERROR(probe);
    // The model may round a launch up to whole periods.
    const Result<bool> is_rounded = context.is_identical(probe->state, chain.launches[0].state);
    remove_files(*probe);
    RETURN_IF_ERROR(is_rounded);
    if (*is_rounded && !has_earlier_slice) continue;
    for (LaunchFile& file : outputs) {
      const auto has_same_times = [&](const LaunchFile& other) {
        return has_records_of_kind(other, file.kind) &&
               other.content.first_record.time == file.content.first_record.time &&
               other.content.last_record.time == file.content.last_record.time;
      };
      if (std::ranges::any_of(probe->outputs, has_same_times))
        file.coordinate_role = CoordinateRole::kConstant;
    }
    break;
  }
  return {};
}

// A coordinate is a time if the launch after the chain does not begin with it. Past the run's end,
// where the model may lack inputs, that launch must begin with another value.
Result<void> mark_time_coordinates(const SplitCheckContext& context, const LaunchChain& chain,
                                   std::span<LaunchFile> outputs) {
  const std::vector<int64_t>& boundaries = context.options.boundary_steps;
  const int64_t start_step = chain.steps.back();
  const auto boundary = std::ranges::upper_bound(boundaries, start_step);
  const bool is_in_run = boundary != boundaries.end();
  const Result<LaunchFiles> probe = run_coordinate_probe(
      context, start_step, is_in_run ? *boundary : start_step + chain.steps[1] - chain.steps[0],
      &chain.launches.back());
  if (!probe) return is_probe_failure(probe.error()) ? Result<void>() : probe.error();
  remove_files(*probe);
  for (LaunchFile& file : outputs) {
    bool has_kind = false;
    bool has_time = false;
    for (const LaunchFile& other : probe->outputs) {
      if (!has_records_of_kind(other, file.kind)) continue;
      has_kind = true;
      has_time |= other.content.first_record.time == file.content.first_record.time;
    }
    if (!has_time && (is_in_run || has_kind)) file.coordinate_role = CoordinateRole::kTime;
  }
  return {};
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
  std::vector<LaunchFile> outputs = split.outputs;
  const auto compare_outputs = [&] {
    return context.compare_files(Request::OPERATION_COMPARE_OUTPUTS, outputs, whole.outputs);
  };
  const auto compare_with_role = [&](CoordinateRole role) {
    for (LaunchFile& file : outputs) file.coordinate_role = role;
    return compare_outputs();
  };
  Result<std::string> difference = compare_with_role(CoordinateRole::kTime);
  if (!difference || difference->empty()) return difference;
  difference = compare_with_role(CoordinateRole::kUnknown);
  // A stored run of an earlier model version cannot declare launch_dependent_variables.
  if (!difference || !difference->empty() || !context.options.compares_every_restart)
    return difference;

  // Only their values make some coordinates constants. No launch can prove that, but a later one
  // may contradict it, unless an earlier one has that value too.
  RETURN_IF_ERROR(mark_time_coordinates(context, split, outputs));
  difference = compare_outputs();
  if (!difference || difference->empty()) return difference;
  RETURN_IF_ERROR(mark_constant_coordinates(context, split, outputs));
  return compare_outputs();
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
