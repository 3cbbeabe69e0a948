#include "cli/results/run_chain.h"

#include <algorithm>
#include <boost/algorithm/string/predicate.hpp>
#include <cstdint>

#include "job/job_conditions.h"
#include "job/output_json.h"
#include "scheme/model/state_description.h"
#include "scheme/problem/problem.h"
#include "scheme/selection/model_id.h"

namespace parareal::cli {
namespace {

using nlohmann::json;

constexpr int kMaxSolverCount = 256;  // Of all runs together, unless there are more runs.

struct RunDescription {
  EarlierRun run;
  json layout;  // What all runs of one file must share, by a name for messages.
};

json describe_series(const pb::Problem& problem, std::span<const ResultSeries> series_list) {
  const json request = format_output_request(problem.output_request());
  json layout = json::object();
  for (const ResultSeries series : series_list) {
    if (series == ResultSeries::kStates) continue;
    const std::string name(get_series_name(series));
    layout["output." + name] = request.value(name, "");
    for (const pb::OutputBox& box : problem.output_plan().boxes()) {
      layout["output.region"].push_back(format_hex(box.SerializeAsString()));
    }
  }
  return layout;
}

Result<RunDescription> describe_run(SavedResult& result, std::span<const ResultSeries> series_list,
                                    const OutputOptions& options) {
  const pb::Problem& problem = result.get_job().get_problem();
  RunDescription description{
      {result.get_run().get_id(), problem, static_cast<int>(result.get_slices().size()), 0, 0},
      json::object()};
  if (!options.needs_model()) return description;
  const Result<ModelDescription> model = result.load_model_description();
  RETURN_IF_ERROR(model);
  const Result<std::vector<ModelField>> fields =
      options.netcdf_path.empty() ? std::vector<ModelField>()
                                  : describe_checked_fields(result.get_job(), *model);
  description.run.step_duration_s = model->step_duration_s;
  result.unload_model();
  RETURN_IF_ERROR(fields);
  if (options.netcdf_path.empty()) return description;

  description.layout = describe_series(problem, series_list);
  const std::vector<std::string> names = options.netcdf_selection.list_variable_names();
  for (const ModelField& field : *fields) {
    if (field.role == PARAREAL_FIELD_START_TIME) {
      if (!field.values.empty()) description.run.start_time_s = field.values.front();
      description.layout["the start date"] = field.units;
    } else if (field.role != PARAREAL_FIELD_INTEGRAL || names.empty() ||
               std::ranges::count(names, field.name) > 0) {
      description.layout["the field " + field.name] = {field.units, field.shape,
                                                       format_hex(compute_digest(field.values))};
    }
  }
  return description;
}

Result<void> check_layouts(const RunDescription& earlier, const RunDescription& later) {
  for (const auto& [name, value] : later.layout.items()) {
    if (earlier.layout.value(name, json()) == value) continue;
    return make_error(ErrorCode::kConflict,
                      "{0} differs between run {1} and its continuation {2}; expected --chain-from "
                      "{2}, or a --series or --variables that both share",
                      name, earlier.run.run_id, later.run.run_id);
  }
  return {};
}

// Whether the run was submitted with a changed state of its predecessor, as by a perturbation.
// The cluster compares the state only if it is the final one. Otherwise, another job that a
// restored cluster has given the predecessor's ID is recognized by its later submission.
Result<bool> has_modified_state(const RemoteRun& run, const RemoteRun& predecessor,
                                bool continues_final_state) {
  const Result<json> status = run.get_status("?job=1");
  RETURN_IF_ERROR(status);
  if (status->contains(json::json_pointer("/ensemble/settings/perturbation.realization")))
    return true;
  if (continues_final_state) return status->value("has_other_initial_state", false);
  const Result<json> predecessor_status = predecessor.get_status("");
  RETURN_IF_ERROR(predecessor_status);
  return predecessor_status->value("submitted_at_ms", INT64_MAX) <=
         status->value("submitted_at_ms", int64_t{0});
}

// Empty at the first run that `options` selects.
Result<std::optional<SavedResult>> open_predecessor(const SavedResult& result,
                                                    const ChainOptions& options,
                                                    const ReadOptions& read_options) {
  const std::string& run_id = result.get_run().get_id();
  const std::string& predecessor_id = result.get_job().job.predecessor_run_id();
  if (options.first_run_id.empty() ? !options.includes_all_runs || predecessor_id.empty()
                                   : boost::iequals(options.first_run_id, run_id)) {
    return std::optional<SavedResult>();
  }
  if (predecessor_id.empty()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "--chain-from={} is not in the chain, which starts with run {}",
                      options.first_run_id, run_id);
  }
  const Result<RemoteRun> run = RemoteRun::create(result.get_run().get_client(), predecessor_id);
  RETURN_IF_ERROR(run);
  Result<SavedResult> predecessor = SavedResult::open(*run, {true, read_options.parallelism, ""});
  if (!predecessor && predecessor.error().code != ErrorCode::kNotFound) return predecessor.error();
  const auto refuse_predecessor = [&](const std::string& reason) {
    return make_error(ErrorCode::kConflict,
                      "run {0}, which run {1} continues, {2}; --chain-from {1} starts after it",
                      predecessor_id, run_id, reason);
  };
  if (!predecessor) return refuse_predecessor("is deleted or unknown");
  const int64_t step_index = result.get_job().get_problem().first_step_index();
  const std::vector<SavedSlice>& slices = predecessor->get_slices();
  const auto last_slice = std::ranges::find(slices, step_index, [&](const SavedSlice& slice) {
    return get_end_step_index(predecessor->get_job().get_problem(),
                              slice.certificate.slice_index());
  });
  if (last_slice == slices.end()) {
    return refuse_predecessor(fmt::format("{}has no saved slice that ends at first_step={}",
                                          predecessor->is_partial() ? "is not complete and " : "",
                                          step_index));
  }
  // After a restore, another job can have the predecessor's ID.
  const pb::Blob* initial_state = find_initial_state(result.get_job().get_problem());
  const Digest& saved_digest = last_slice->certificate.output().digest();
  if (initial_state != nullptr && initial_state->digest() != saved_digest) {
    const int slice_count = predecessor->get_job().get_problem().slice_count();
    const Result<bool> is_modified = has_modified_state(
        result.get_run(), *run, last_slice->certificate.slice_index() == slice_count - 1);
    RETURN_IF_ERROR(is_modified);
    if (!*is_modified) {
      return refuse_predecessor(fmt::format(
          "has the state sha256={} at first_step={}, not the continued one with sha256={}",
          format_hex(saved_digest), step_index, format_hex(initial_state->digest())));
    }
  }
  predecessor->truncate_slices(last_slice->certificate.slice_index() + 1);
  predecessor->set_continuation(result);
  return std::optional(*std::move(predecessor));
}

Result<std::vector<SavedResult>> open_results(const RemoteRun& run, const ChainOptions& options,
                                              const ReadOptions& read_options,
                                              std::optional<int64_t> step_index) {
  Result<SavedResult> last = SavedResult::open(run, read_options);
  RETURN_IF_ERROR(last);
  std::vector<SavedResult> results;
  results.push_back(*std::move(last));
  while (!step_index || *step_index <= results.back().get_job().get_problem().first_step_index()) {
    auto predecessor = open_predecessor(results.back(), options, read_options);
    RETURN_IF_ERROR(predecessor);
    std::optional<SavedResult> result = *std::move(predecessor);
    if (!result) break;
    if (step_index) results.clear();
    results.push_back(*std::move(result));
  }
  std::ranges::reverse(results);
  return results;
}

Result<std::vector<EarlierRun>> describe_earlier_runs(std::span<SavedResult> results,
                                                      const OutputOptions& options) {
  if (results.size() == 1) return std::vector<EarlierRun>();
  const auto series_list = options.netcdf_selection.list_series(
      results.back().get_job().get_problem(), !options.steps.is_default());
  RETURN_IF_ERROR(series_list);
  Result<RunDescription> later = describe_run(results.back(), *series_list, options);
  RETURN_IF_ERROR(later);
  std::vector<EarlierRun> runs(results.size() - 1);
  for (size_t index = runs.size(); index-- > 0;) {
    Result<RunDescription> earlier = describe_run(results[index], *series_list, options);
    RETURN_IF_ERROR(earlier);
    RETURN_IF_ERROR(check_layouts(*earlier, *later));
    runs[index] = earlier->run;
    later = std::move(earlier);
  }
  return runs;
}

std::string format_unverified_label(std::span<const SavedResult> results) {
  for (const SavedResult& result : results) {
    if (!has_unverifiable_model(result.get_job().job)) continue;
    return fmt::format(
        "run {} predates release 0.4.0, so its times and coordinates cannot be checked against the "
        "given "
        "model, and any means may have been summed in that model's floating-point mode",
        result.get_run().get_id());
  }
  return "";
}

}  // namespace

void ChainOptions::add_options(Command& command) {
  command.add_flag("--chain", includes_all_runs, "Join the run with all runs that it continues")
      .add_option("--chain-from", first_run_id, "As --chain, from the run with this ID on");
}

Result<RunChain> open_run_chain(const RemoteRun& run, const ChainOptions& chain_options,
                                const ReadOptions& read_options,
                                const OutputOptions& output_options) {
  const StepSelection& steps = output_options.steps;
  auto results = open_results(run, chain_options, read_options, steps.step_index);
  RETURN_IF_ERROR(results);
  if (has_command_model(results->back().get_job().get_problem()))
    return RunChain{*std::move(results), {}, ""};
  std::string unverified_label = format_unverified_label(*results);
  if (!unverified_label.empty() && !output_options.netcdf_path.empty() &&
      !read_options.allows_unverified) {
    return make_error(ErrorCode::kConflict,
                      "{}; expected --unverified, which labels the file so, or --raw alone",
                      unverified_label);
  }
  const int max_solver_count =
      steps.step_index ? 1 : std::max(1, kMaxSolverCount / static_cast<int>(results->size()));
  for (SavedResult& result : *results) {
    const bool ends_with_released_slice =
        &result == &results->back() && !result.get_slices().empty() &&
        !result.has_output(static_cast<int>(result.get_slices().size()) - 1);
    if (steps.is_default() && !ends_with_released_slice) continue;
    RETURN_IF_ERROR(result.start_solvers(
        std::min(max_solver_count, result.get_thread_count(/*is_solving=*/true))));
  }
  auto earlier_runs = describe_earlier_runs(*results, output_options);
  RETURN_IF_ERROR(earlier_runs);
  return RunChain{*std::move(results), *std::move(earlier_runs), std::move(unverified_label)};
}

}  // namespace parareal::cli
