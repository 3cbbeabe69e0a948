#include "cli/results/fetch.h"

#include "cli/support/parallel.h"
#include "scheme/problem/problem.h"

namespace parareal::cli {
namespace {

using Pipeline = OrderedPipeline<PreparedState>;
using StateSink = std::function<Result<void>(StateRecord)>;

Result<void> produce_states(const SavedResult& result, int slice_index,
                            const std::vector<int64_t>& steps, const StateSink& emit) {
  const pb::Problem& problem = result.get_job().get_problem();
  std::vector<double> state;
  int64_t state_step = get_step_range(problem, slice_index).first_step_index;
  for (const int64_t step : steps) {
    if (step == get_end_step_index(problem, slice_index)) {
      Result<std::vector<double>> output = result.download_output(slice_index);
      RETURN_IF_ERROR(output);
      const Digest& digest = result.get_slices()[slice_index].certificate.output().digest();
      RETURN_IF_ERROR(emit({slice_index, step, *std::move(output), digest}));
      break;
    }
    if (state.empty()) {
      Result<std::vector<double>> start_state = result.download_start_state(slice_index);
      RETURN_IF_ERROR(start_state);
      state = *std::move(start_state);
    }
    RETURN_IF_ERROR(result.get_solvers().advance_fine(state, state_step, step - state_step));
    state_step = step;
    RETURN_IF_ERROR(emit({slice_index, step, state, compute_digest(state)}));
  }
  if (state_step == get_step_range(problem, slice_index).first_step_index) return {};
  return result.check_solvers(slice_index, state_step, std::move(state));
}

Result<void> write_states(const SavedResult& result, const StepSelection& selection,
                          int slice_offset, int thread_count, ResultOutput& output) {
  const pb::Problem& problem = result.get_job().get_problem();
  std::vector<int> slice_indexes;
  for (int index = 0; index < std::ssize(result.get_slices()); ++index) {
    if (!selection.list_steps(problem, index).empty()) slice_indexes.push_back(index);
  }
  const auto produce = [&](int index, const Pipeline::Sink& emit) {
    const auto prepare_and_emit = [&](StateRecord record) -> Result<void> {
      record.slice_index += slice_offset;
      Result<PreparedState> state = output.prepare(std::move(record));
      RETURN_IF_ERROR(state);
      return emit(*std::move(state));
    };
    const int slice_index = slice_indexes[index];
    return produce_states(result, slice_index, selection.list_steps(problem, slice_index),
                          prepare_and_emit);
  };
  return Pipeline::run(static_cast<int>(slice_indexes.size()), thread_count, produce,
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
  result.stop_solvers();
  return output.needs_diagnostics() ? write_diagnostics(result, thread_count, output)
                                    : Result<void>();
}

}  // namespace

Result<nlohmann::json> fetch_result(const RemoteRun& run, const ReadOptions& read_options,
                                    const OutputOptions& output_options,
                                    const ChainOptions& chain_options) {
  Result<RunChain> chain = open_run_chain(run, chain_options, read_options, output_options);
  RETURN_IF_ERROR(chain);
  SavedResult& last = chain->results.back();
  const Result<ModelDescription> model =
      output_options.needs_model() ? last.load_model_description() : ModelDescription{};
  RETURN_IF_ERROR(model);
  if (!output_options.restart_path.empty()) RETURN_IF_ERROR(last.check_inheritable_bounds());
  const Result<std::unique_ptr<ResultOutput>> output = ResultOutput::create(
      output_options,
      {last.get_job(), &*model, last.get_run().get_id(), static_cast<int>(last.get_slices().size()),
       last.is_partial(), chain->earlier_runs, chain->unverified_label});
  RETURN_IF_ERROR(output);
  last.unload_model();

  const StepSelection& selection = (*output)->get_steps();
  std::vector<CertifiedSlice> slices;
  for (SavedResult& result : chain->results) {
    const StepSelection steps = &result == &last ? selection : selection.select_in_earlier_run();
    RETURN_IF_ERROR(write_run(result, steps, static_cast<int>(slices.size()), **output));
    std::ranges::move(certify_slices(result.get_job().job, list_certificates(result.get_slices()),
                                     last.get_job().get_problem()),
                      std::back_inserter(slices));
  }
  Result<nlohmann::json> summary = (*output)->finish(slices);
  if (summary)
    summary->update({{"run_id", last.get_run().get_id()}, {"slice_count", slices.size()}});
  return summary;
}

}  // namespace parareal::cli
