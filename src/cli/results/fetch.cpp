#include "cli/results/fetch.h"

#include "cli/results/command_run.h"
#include "cli/support/console.h"
#include "cli/support/parallel.h"
#include "common/large_blob.h"
#include "protocol/slices/thinning.h"
#include "scheme/problem/problem.h"
#include "scheme/selection/model_id.h"

namespace parareal::cli {
namespace {

using Pipeline = OrderedPipeline<PreparedState>;
using StateSink = std::function<Result<void>(StateRecord)>;

// Downloads or regenerates the states of slices that have the same find_regeneration_start.
class StateReader {
 public:
  explicit StateReader(const SavedResult& result) : result_(result) {}

  // The slices and `steps` ascend. A regenerated state is checked by solving on to its slice's end.
  Result<void> read_states(int slice_index, const std::vector<int64_t>& steps,
                           const StateSink& emit) {
    for (const int64_t step : steps) {
      if (step == get_end_step_index(problem_, slice_index) && result_.has_output(slice_index)) {
        Result<std::vector<double>> output = result_.download_output(slice_index);
        RETURN_IF_ERROR(output);
        const Digest& digest = result_.get_slices()[slice_index].certificate.output().digest();
        RETURN_IF_ERROR(emit({slice_index, step, *std::move(output), digest}));
        break;
      }
      if (state_.empty()) RETURN_IF_ERROR(download_start_state(slice_index));
      RETURN_IF_ERROR(advance_to_step(step));
      RETURN_IF_ERROR(emit({slice_index, step, state_, compute_digest(state_)}));
    }
    if (state_.empty() || step_index_ <= get_step_range(problem_, slice_index).first_step_index)
      return {};
    return advance_to_step(get_end_step_index(problem_, slice_index));
  }

 private:
  Result<void> download_start_state(int slice_index) {
    const int first_index = result_.find_regeneration_start(slice_index);
    Result<std::vector<double>> start_state = result_.download_start_state(first_index);
    RETURN_IF_ERROR(start_state);
    state_ = *std::move(start_state);
    step_index_ = get_step_range(problem_, first_index).first_step_index;
    return {};
  }

  Result<void> advance_to_step(int64_t target_step_index) {
    while (step_index_ < target_step_index) {
      const int slice_index = find_slice_index(problem_, step_index_);
      const int64_t end_step_index = get_end_step_index(problem_, slice_index);
      RETURN_IF_ERROR(end_step_index <= target_step_index
                          ? result_.regenerate_output(slice_index, step_index_, state_)
                          : result_.get_solvers().advance_fine(state_, step_index_,
                                                               target_step_index - step_index_));
      step_index_ = std::min(end_step_index, target_step_index);
    }
    return {};
  }

  const SavedResult& result_;
  const pb::Problem& problem_ = result_.get_job().get_problem();
  std::vector<double> state_;
  int64_t step_index_ = 0;
};

// The chain's last slice is regenerated instead.
std::set<int64_t> list_released_steps(const RunChain& chain) {
  std::set<int64_t> steps;
  for (const SavedResult& result : chain.results) {
    const bool is_last = &result == &chain.results.back();
    for (int index = 0; index + is_last < std::ssize(result.get_slices()); ++index) {
      if (!result.has_output(index))
        steps.insert(get_end_step_index(result.get_job().get_problem(), index));
    }
  }
  return steps;
}

std::map<int, Digest> list_released_digests(const RunChain& chain) {
  std::map<int, Digest> digests;
  int slice_offset = 0;
  for (const SavedResult& result : chain.results) {
    for (int index = 0; index < std::ssize(result.get_slices()); ++index) {
      if (!result.has_output(index))
        digests[slice_offset + index] = result.get_slices()[index].certificate.output().digest();
    }
    slice_offset += static_cast<int>(result.get_slices().size());
  }
  return digests;
}

bool can_stream_output(const SavedResult& result, const StepSelection& selection, int slice_index,
                       const ResultOutput& output) {
  const pb::Problem& problem = result.get_job().get_problem();
  return output.has_only_raw_files() && is_large_blob(problem.state_size_bytes()) &&
         result.has_output(slice_index) &&
         selection.list_steps(problem, slice_index) ==
             std::vector{get_end_step_index(problem, slice_index)};
}

Result<PreparedState> stream_output(const SavedResult& result, int slice_index, int slice_offset,
                                    const ResultOutput& output) {
  const SavedSlice& slice = result.get_slices()[slice_index];
  const pb::Blob& blob = slice.certificate.output();
  return output.prepare_file({slice_offset + slice_index,
                              get_end_step_index(result.get_job().get_problem(), slice_index),
                              {},
                              blob.digest()},
                             [&](const std::filesystem::path& path) {
                               return result.get_run().download_blob_to_file(blob, path,
                                                                             slice.holder_urls);
                             });
}

Result<void> write_states(const SavedResult& result, const StepSelection& selection,
                          int slice_offset, int thread_count, ResultOutput& output) {
  const pb::Problem& problem = result.get_job().get_problem();
  std::vector<std::vector<int>> slice_groups;  // Each has one StateReader.
  int last_start_index = -1;
  for (int index = 0; index < std::ssize(result.get_slices()); ++index) {
    if (selection.list_steps(problem, index).empty()) continue;
    const int start_index = result.find_regeneration_start(index);
    if (std::exchange(last_start_index, start_index) != start_index) slice_groups.emplace_back();
    slice_groups.back().push_back(index);
  }
  const auto produce = [&](int index, const Pipeline::Sink& emit) -> Result<void> {
    const auto prepare_and_emit = [&](StateRecord record) -> Result<void> {
      record.slice_index += slice_offset;
      Result<PreparedState> state = output.prepare(std::move(record));
      RETURN_IF_ERROR(state);
      return emit(*std::move(state));
    };
    StateReader reader(result);
    for (const int slice_index : slice_groups[index]) {
      if (can_stream_output(result, selection, slice_index, output)) {
        Result<PreparedState> state = stream_output(result, slice_index, slice_offset, output);
        RETURN_IF_ERROR(state);
        RETURN_IF_ERROR(emit(*std::move(state)));
        continue;
      }
      RETURN_IF_ERROR(reader.read_states(slice_index, selection.list_steps(problem, slice_index),
                                         prepare_and_emit));
    }
    return {};
  };
  return Pipeline::run(static_cast<int>(slice_groups.size()), thread_count, produce,
                       [&](const PreparedState& state) { return output.append(state); });
}

Result<void> write_diagnostics(const SavedResult& result, int thread_count, ResultOutput& output) {
  using DiagnosticsPipeline = OrderedPipeline<std::vector<double>>;
  const auto produce = [&](int slice_index, const DiagnosticsPipeline::Sink& emit) -> Result<void> {
    Result<std::vector<double>> diagnostics = result.download_diagnostics(slice_index);
    RETURN_IF_ERROR(diagnostics);
    return emit(*std::move(diagnostics));
  };
  return DiagnosticsPipeline::run(static_cast<int>(result.get_slices().size()), thread_count,
                                  produce, [&](const std::vector<double>& diagnostics) {
                                    return output.append_diagnostics(diagnostics);
                                  });
}

// `slice_offset` counts the slices of the earlier runs in `output`.
Result<void> write_run(SavedResult& result, const StepSelection& selection, int slice_offset,
                       ResultOutput& output) {
  const int thread_count = result.has_solvers() ? result.get_solvers().get_solver_count()
                                                : result.get_thread_count(/*is_solving=*/false);
  if (output.needs_states()) {
    RETURN_IF_ERROR(write_states(result, selection, slice_offset, thread_count, output));
  }
  if (result.has_solvers()) RETURN_IF_ERROR(result.get_solvers().check_files());
  result.stop_solvers();
  return output.needs_diagnostics() ? write_diagnostics(result, thread_count, output)
                                    : Result<void>();
}

Result<nlohmann::json> fetch_chain(const RemoteRun& run, const ReadOptions& read_options,
                                   OutputOptions output_options,
                                   const ChainOptions& chain_options) {
  Result<RunChain> chain = open_run_chain(run, chain_options, read_options, output_options);
  RETURN_IF_ERROR(chain);
  output_options.steps.released_steps = list_released_steps(*chain);
  SavedResult& last = chain->results.back();
  if (const Result<void> checked = last.check_bounds_hold(); !checked)
    print_warnings(last.get_job().source, {checked.error().message});
  if (has_command_model(last.get_job().get_problem()))
    return fetch_command_result(chain->results, output_options);
  const Result<ModelDescription> model =
      output_options.needs_model() ? last.load_model_description() : ModelDescription{};
  RETURN_IF_ERROR(model);
  if (!output_options.restart_path.empty()) RETURN_IF_ERROR(last.check_inheritable_bounds());
  ResultSource source{last.get_job(),
                      &*model,
                      last.get_run().get_id(),
                      static_cast<int>(last.get_slices().size()),
                      last.needs_partial_label(),
                      chain->earlier_runs,
                      chain->unverified_label};
  if (output_options.steps.is_default()) source.released_digests = list_released_digests(*chain);
  const Result<std::unique_ptr<ResultOutput>> output = ResultOutput::create(output_options, source);
  RETURN_IF_ERROR(output);
  last.unload_model();

  const StepSelection& selection = (*output)->get_steps();
  std::vector<CertifiedSlice> slices;
  // The later runs rest on a disproved bound, even if they predate Job.unfinished_ancestors.
  std::string failure_code;
  for (SavedResult& result : chain->results) {
    if (failure_code.empty() && !result.check_bounds_hold())
      failure_code = result.get_disproving_failure();
    const StepSelection steps = &result == &last ? selection : selection.select_in_earlier_run();
    RETURN_IF_ERROR(write_run(result, steps, static_cast<int>(slices.size()), **output));
    std::ranges::move(certify_slices(result.get_job().job, list_certificates(result.get_slices()),
                                     last.get_job().get_problem(), failure_code),
                      std::back_inserter(slices));
  }
  Result<nlohmann::json> summary = (*output)->finish(slices);
  RETURN_IF_ERROR(summary);
  summary->update({{"run_id", last.get_run().get_id()}, {"slice_count", slices.size()}});
  if ((*output)->needs_states() && selection.is_default() && !selection.released_steps.empty())
    (*summary)["released_slice_count"] = selection.released_steps.size();
  return summary;
}

}  // namespace

Result<nlohmann::json> fetch_result(const RemoteRun& run, const ReadOptions& read_options,
                                    const OutputOptions& output_options,
                                    const ChainOptions& chain_options) {
  Result<nlohmann::json> summary = fetch_chain(run, read_options, output_options, chain_options);
  if (summary || !is_released_state_error(summary.error())) return summary;
  // The run was thinned meanwhile.
  ReadOptions retry_options = read_options;
  retry_options.reads_only_kept_states = true;
  return fetch_chain(run, retry_options, output_options, chain_options);
}

}  // namespace parareal::cli
