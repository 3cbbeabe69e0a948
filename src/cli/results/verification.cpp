#include "cli/results/verification.h"

#include "cli/results/command_run.h"
#include "cli/support/interrupt.h"
#include "cli/support/parallel.h"
#include "cli/support/progress_bars.h"
#include "common/large_blob.h"
#include "scheme/certificate/certificate.h"
#include "scheme/certificate/certificate_chain.h"
#include "scheme/certificate/inherited_error.h"
#include "scheme/model/state_description.h"
#include "scheme/output/packing.h"
#include "scheme/output/record_assembler.h"
#include "scheme/output/region.h"
#include "scheme/output/sampling.h"
#include "scheme/problem/problem.h"
#include "scheme/problem/state_algebra.h"
#include "scheme/problem/state_variables.h"
#include "scheme/selection/model_id.h"

namespace parareal::cli {
namespace {

struct SliceStates {
  const pb::Certificate* certificate;
  // Each is absent if it is released, or was verified without keeping its values.
  std::optional<std::vector<double>> start_state;
  std::optional<std::vector<double>> output;
  std::vector<double> diagnostics;
};

using Pipeline = OrderedPipeline<SliceStates>;

bool are_certified_diagnostics(const pb::Certificate& certificate,
                               std::span<const double> diagnostics) {
  return diagnostics.empty() || compute_digest(diagnostics) == certificate.diagnostics().digest();
}

// Advances `state` from the slice's start state to its output.
Result<void> recompute_output(const SavedResult& result, int slice_index,
                              std::vector<double>& state) {
  const pb::Certificate& certificate = result.get_slices()[slice_index].certificate;
  const Result<std::vector<double>> diagnostics =
      advance_and_sample(result.get_job().get_problem(), slice_index, state,
                         std::bind_front(&SolverPool::advance_fine, &result.get_solvers()));
  RETURN_IF_ERROR(diagnostics);
  if (compute_digest(state) != certificate.output().digest()) {
    RETURN_IF_ERROR(result.get_solvers().check_files());
    return make_error(ErrorCode::kDataLoss,
                      "slice_index={}: the output is not the fine solve of the start state",
                      slice_index);
  }
  if (are_certified_diagnostics(certificate, *diagnostics)) return {};
  RETURN_IF_ERROR(result.get_solvers().check_files());
  return make_error(
      ErrorCode::kDataLoss,
      "slice_index={}: the diagnostics are not those of the fine solve of the start state",
      slice_index);
}

// Recomputes the slice from its start `state`, and the following ones that start from a released
// output. Also checks the jump after such an output.
Result<void> recompute_outputs(const SavedResult& result, int slice_index,
                               std::vector<double> state) {
  const std::vector<SavedSlice>& slices = result.get_slices();
  do {
    RETURN_IF_ERROR(recompute_output(result, slice_index, state));
    if (++slice_index == std::ssize(slices)) return {};
  } while (!result.has_start_state(slice_index));
  if (result.has_output(slice_index - 1)) return {};
  const Result<std::vector<double>> start_state = result.download_start_state(slice_index);
  RETURN_IF_ERROR(start_state);
  const double certified_jump = slices[slice_index].certificate.jump();
  const double jump =
      compute_jump(compute_weighted_distance(result.get_job().get_problem(), *start_state, state));
  if (jump == certified_jump) return {};
  return make_error(ErrorCode::kDataLoss, "slice_index={} has jump={}; its states give {}",
                    slice_index, certified_jump, jump);
}

// Otherwise the digests prove all that the values would.
bool needs_values(const SavedResult& result, int slice_index, const VerificationOptions& options) {
  const std::vector<SavedSlice>& slices = result.get_slices();
  const auto has_jump = [&](int index) {
    return index < std::ssize(slices) && slices[index].certificate.start_state().digest() !=
                                             slices[index].certificate.predecessor_output_digest();
  };
  const pb::Certificate& certificate = slices[slice_index].certificate;
  return !is_large_blob(certificate.output().size_bytes()) || options.recomputes_outputs ||
         (options.compares_with_serial && certificate.error_bound() > 0) || has_jump(slice_index) ||
         has_jump(slice_index + 1);
}

Result<void> verify_digests(const SavedResult& result, int slice_index) {
  const SavedSlice& slice = result.get_slices()[slice_index];
  const auto ignore_chunk = [](int64_t, std::span<const std::byte>) { return Result<void>(); };
  // Any other start state is the output of the preceding slice.
  if (result.has_start_state(slice_index) &&
      (slice_index == 0 || !result.has_output(slice_index - 1)))
    RETURN_IF_ERROR(result.get_run().stream_blob(slice.certificate.start_state(), ignore_chunk,
                                                 slice.start_holder_urls));
  if (!result.has_output(slice_index)) return {};
  return result.get_run().stream_blob(slice.certificate.output(), ignore_chunk, slice.holder_urls);
}

Result<SliceStates> download_slice(const SavedResult& result, int slice_index,
                                   const VerificationOptions& options) {
  SliceStates slice{&result.get_slices()[slice_index].certificate, {}, {}, {}};
  const bool keeps_values = needs_values(result, slice_index, options);
  if (!keeps_values) RETURN_IF_ERROR(verify_digests(result, slice_index));
  if (keeps_values && result.has_start_state(slice_index)) {
    Result<std::vector<double>> start_state = result.download_start_state(slice_index);
    RETURN_IF_ERROR(start_state);
    slice.start_state = *std::move(start_state);
  }
  if (keeps_values && result.has_output(slice_index)) {
    Result<std::vector<double>> output = result.download_output(slice_index);
    RETURN_IF_ERROR(output);
    slice.output = *std::move(output);
  }
  Result<std::vector<double>> diagnostics = result.download_diagnostics(slice_index);
  RETURN_IF_ERROR(diagnostics);
  slice.diagnostics = *std::move(diagnostics);
  return slice;
}

// The certificates rest on the run's stored constants, which must cover those of this host's model.
Result<void> check_growth_bound(const SavedResult& result, const pb::Certificate& certificate) {
  if (certificate.error_bound() == 0 || result.get_model() == nullptr) return {};
  if (result.get_model()->get_model().get_error_bounds == nullptr) {
    return make_error(ErrorCode::kDataLoss,
                      "slice_index={} has error_bound={}; the model declares no bounds",
                      certificate.slice_index(), certificate.error_bound());
  }
  const pb::Problem& problem = result.get_job().get_problem();
  const StepRange range = get_step_range(problem, certificate.slice_index());
  const Result<GrowthBound> derived =
      result.get_model()->get_growth_bound(range.first_step_index, range.step_count);
  RETURN_IF_ERROR(derived);
  const GrowthBound stored = get_growth_bound(problem, certificate.slice_index());
  if (stored.lipschitz_bound >= derived->lipschitz_bound &&
      stored.rounding_bound >= derived->rounding_bound) {
    return {};
  }
  return make_error(
      ErrorCode::kDataLoss,
      "slice_index={} has lipschitz_bound={} and rounding_bound={}; the model gives {} and {}",
      certificate.slice_index(), stored.lipschitz_bound, stored.rounding_bound,
      derived->lipschitz_bound, derived->rounding_bound);
}

// A record of [output] holds one box of each variable.
std::vector<VariableSpan> list_record_variables(const pb::Problem& problem, int64_t value_count) {
  std::vector<VariableSpan> variables = list_variable_spans(problem, value_count);
  int64_t offset = 0;
  for (int index = 0; index < std::ssize(variables); ++index) {
    variables[index].offset = offset;
    variables[index].value_count = count_box_values(problem.output_plan().boxes(index));
    offset += variables[index].value_count;
  }
  return variables;
}

Result<void> compare_diagnostics(const pb::Problem& problem, const SliceStates& slice,
                                 int64_t value_count, std::span<const double> serial_diagnostics) {
  if (are_certified_diagnostics(*slice.certificate, serial_diagnostics)) return {};
  const pb::Certificate& certificate = *slice.certificate;
  const double magnitude_sum = slice.diagnostics.back() + serial_diagnostics.back();
  int64_t record_index = 0;
  for (const PlannedRecord& record : list_planned_records(problem, certificate.slice_index())) {
    const std::vector<double> sums = unpack_record(problem, slice.diagnostics, record_index);
    const std::vector<double> serial_sums =
        unpack_record(problem, serial_diagnostics, record_index);
    ++record_index;
    const double bound = certificate.error_bound();
    const double rounding_bound = compute_summation_bound(record.sample_count, magnitude_sum) +
                                  compute_packing_bound(problem, magnitude_sum);
    for (const VariableSpan& variable : list_record_variables(problem, value_count)) {
      const double error =
          compute_distance(variable.select_values(sums), variable.select_values(serial_sums)) /
          static_cast<double>(record.sample_count);
      if (bound > 0 && error <= bound * variable.scale + rounding_bound) continue;
      return make_error(
          ErrorCode::kDataLoss,
          "slice_index={}: the diagnostics differ from the serial solve's, by {} in the "
          "record that ends at step_index={}, which contradicts error_bound={}",
          certificate.slice_index(), error, record.end_step_index, bound);
    }
  }
  return {};
}

// Advances `serial_state` over the slice and returns the larger true error of its start and end.
// A released state's error counts as 0.
Result<double> compare_with_serial(const SavedResult& result, const SliceStates& slice,
                                   std::vector<double>& serial_state) {
  const pb::Certificate& certificate = *slice.certificate;
  const pb::Problem& problem = result.get_job().get_problem();
  const auto measure_error = [&](const std::optional<std::vector<double>>& state) {
    return state ? compute_weighted_distance(problem, *state, serial_state) : 0;
  };
  const double start_error = measure_error(slice.start_state);
  const Result<std::vector<double>> serial_diagnostics = advance_and_sample(
      problem, certificate.slice_index(), serial_state,
      std::bind_front(&ModelInstance::advance_observed, result.get_model(), /*gang=*/nullptr));
  RETURN_IF_ERROR(serial_diagnostics);
  const double end_error = measure_error(slice.output);
  const double bound = certificate.error_bound();
  if (!(start_error <= bound && end_error <= bound)) {
    return make_error(ErrorCode::kDataLoss,
                      "slice_index={}: the true error, {} at its start and {} at its end, exceeds "
                      "error_bound={}",
                      certificate.slice_index(), start_error, end_error, bound);
  }
  if (bound == 0 && compute_digest(serial_state) != certificate.output().digest()) {
    return make_error(ErrorCode::kDataLoss,
                      "slice_index={}: error_bound=0, but the bytes differ from the serial solve",
                      certificate.slice_index());
  }
  RETURN_IF_ERROR(
      compare_diagnostics(problem, slice, std::ssize(serial_state), *serial_diagnostics));
  return std::max(start_error, end_error);
}

// Also loads the model, unless the run has stored its description and no solve is requested.
Result<std::vector<double>> load_initial_state(SavedResult& result,
                                               const VerificationOptions& options) {
  const pb::Job& job = result.get_job().job;
  if (job.has_model_description() && !options.compares_with_serial && !options.recomputes_outputs) {
    if (const pb::Blob* input = find_initial_state(job.problem()))
      return result.get_run().download_blob(*input);
    if (job.model_description().has_initial_state())
      return result.get_run().download_blob(job.model_description().initial_state());
    // The checker compares it with the initial state's digest in the first certificate.
    return result.download_start_state(0);
  }
  RETURN_IF_ERROR(result.download_all_inputs());
  RETURN_IF_ERROR(result.load_model());
  std::vector<double> state(result.get_model()->get_info().value_count);
  RETURN_IF_ERROR(result.get_model()->write_initial_state(state));
  return state;
}

}  // namespace

Result<nlohmann::json> verify_result(SavedResult& result, const VerificationOptions& options) {
  const pb::Problem& problem = result.get_job().get_problem();
  const int slice_count = static_cast<int>(result.get_slices().size());
  nlohmann::json report{{"slice_count", slice_count},
                        {"partial", result.is_partial()},
                        {"tolerance", problem.tolerance()},
                        {"error_bound", 0.0}};
  // A queued run has no slices, and no initial state, which `create` may require.
  if (slice_count == 0) return report;
  RETURN_IF_ERROR(result.check_bounds_hold());
  if (has_command_model(problem)) return verify_command_result(result, options, report);
  const int thread_count = result.get_thread_count(options.recomputes_outputs);
  if (options.recomputes_outputs) RETURN_IF_ERROR(result.start_solvers(thread_count));
  Result<std::vector<double>> initial_state = load_initial_state(result, options);
  RETURN_IF_ERROR(initial_state);
  std::vector<double> serial_state;
  if (options.compares_with_serial) serial_state = *initial_state;
  CertificateChainChecker checker(problem, *std::move(initial_state));

  const auto produce = [&](int slice_index, const Pipeline::Sink& emit) -> Result<void> {
    Result<SliceStates> slice = download_slice(result, slice_index, options);
    RETURN_IF_ERROR(slice);
    if (options.recomputes_outputs && slice->start_state)
      RETURN_IF_ERROR(recompute_outputs(result, slice_index, *slice->start_state));
    return emit(*std::move(slice));
  };

  ProgressBars progress;
  double error_bound = 0;
  nlohmann::json true_errors;
  double max_true_error = 0;
  const auto consume = [&](const SliceStates& slice) -> Result<void> {
    RETURN_IF_ERROR(check_interrupt());
    RETURN_IF_ERROR(checker.check_next(*slice.certificate, slice.start_state, slice.output));
    RETURN_IF_ERROR(check_growth_bound(result, *slice.certificate));
    error_bound = std::max(error_bound, slice.certificate->error_bound());
    if (options.compares_with_serial) {
      const Result<double> true_error = compare_with_serial(result, slice, serial_state);
      RETURN_IF_ERROR(true_error);
      const bool is_measured =
          slice.start_state || slice.output || slice.certificate->error_bound() == 0;
      true_errors.push_back(is_measured ? nlohmann::json(*true_error) : nullptr);
      max_true_error = std::max(max_true_error, *true_error);
    }
    if (!result.has_output(slice.certificate->slice_index()))
      report["released_slice_count"] = report.value("released_slice_count", 0) + 1;
    progress.update("verified", slice.certificate->slice_index() + 1, slice_count);
    return {};
  };
  const Result<void> outcome = Pipeline::run(slice_count, thread_count, produce, consume);
  // A damaged file of the model is no evidence against the run. `outcome` has any other fault.
  if (ModelInstance* model = result.get_model()) {
    std::ignore = model->check_calls();
    if (const Result<void> files = model->check_results(); !files)
      return Error{ErrorCode::kIo, files.error().message};
  }
  RETURN_IF_ERROR(outcome);

  report["error_bound"] = error_bound;
  if (const double inherited_bound = result.get_job().job.inherited_error_bound();
      inherited_bound > 0 && slice_count > 0) {
    report["own_error_bound"] = error_bound;
    report["error_bound"] =
        compute_total_error_bounds(problem, inherited_bound, list_certificates(result.get_slices()))
            .back();
  }
  if (!true_errors.empty()) {
    report["true_error"] = max_true_error;
    report["slice_true_errors"] = true_errors;
  }
  return report;
}

}  // namespace parareal::cli
