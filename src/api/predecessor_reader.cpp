#include "api/predecessor_reader.h"

#include <algorithm>
#include <limits>
#include <nlohmann/json.hpp>
#include <utility>

#include "api/node_client.h"
#include "api/predecessor.h"
#include "api/stored_coordinates.h"
#include "common/input_parts.h"
#include "job/initial_error.h"
#include "job/job_json.h"
#include "scheme/model/state_description.h"
#include "scheme/selection/model_id.h"

namespace parareal::api {
namespace {

constexpr double kUnknownBound = std::numeric_limits<double>::max();

// `total_bounds` start at slice 0, and `run` may list any of the slices.
void set_total_error_bounds(const std::vector<double>& total_bounds, pb::RunStatus& run) {
  const auto get_bound = [&](int slice_index) {
    return slice_index < std::ssize(total_bounds) ? total_bounds[slice_index] : kUnknownBound;
  };
  run.set_own_error_bound(run.error_bound());
  run.set_error_bound(get_bound(run.accepted_count() - 1));
  for (const pb::SavedSlice& slice : run.slices())
    run.add_total_error_bounds(get_bound(slice.certificate().slice_index()));
}

}  // namespace

pb::ClientRequest make_predecessor_request(const std::string& run_id) {
  pb::ClientRequest request;
  request.mutable_get_run()->set_run_id(run_id);
  request.mutable_get_run()->set_include_job(true);
  request.mutable_get_run()->set_include_slices(true);
  return request;
}

void PredecessorReader::read_predecessor(const std::string& run_id,
                                         const Callback<std::optional<pb::RunStatus>>& callback) {
  using OptionalRun = std::optional<pb::RunStatus>;
  if (run_id.empty()) return callback(OptionalRun());
  const auto handle_answer = [this, callback](Result<pb::ClientResponse> answer) {
    if (!answer && answer.error().code == ErrorCode::kNotFound) return callback(OptionalRun());
    if (!answer) return callback(answer.error());
    complete_predecessor(std::move(*answer->mutable_run()), [callback](Result<pb::RunStatus> run) {
      if (!run) return callback(run.error());
      callback(OptionalRun(*std::move(run)));
    });
  };
  send_node_request(backend_, make_predecessor_request(run_id), handle_answer);
}

void PredecessorReader::complete_predecessor(pb::RunStatus run,
                                             const Callback<pb::RunStatus>& callback) {
  add_inherited_error(std::move(run), [this, callback](Result<pb::RunStatus> bounded_run) {
    if (!bounded_run) return callback(std::move(bounded_run));
    add_state_description(*std::move(bounded_run), callback);
  });
}

void PredecessorReader::add_state_description(pb::RunStatus run,
                                              const Callback<pb::RunStatus>& callback) {
  if (run.job().has_state_description())
    return add_coordinate_ranges(backend_, std::move(run), callback);
  // The later parts of split inputs are large.
  if (!has_proved_model(run.job().problem()) ||
      std::ranges::any_of(run.job().problem().model().inputs(), is_later_part,
                          &pb::ModelInput::name)) {
    return callback(std::move(run));
  }
  Result<pb::Job> job = parse_job(format_submittable_job(run.job()));
  if (!job) return callback(std::move(run));
  derive_state_description(run, job->problem(), /*input_index=*/0, callback);
}

void PredecessorReader::add_inherited_error(pb::RunStatus run,
                                            const Callback<pb::RunStatus>& callback) {
  ancestors_.add_ancestor_failure(std::move(run), [this, callback](Result<pb::RunStatus> result) {
    if (!result) return callback(std::move(result));
    add_unknown_initial_error(*std::move(result), callback);
  });
}

void PredecessorReader::add_inherited_errors(const std::shared_ptr<pb::ClientResponse>& list,
                                             const std::function<void()>& callback,
                                             int first_index) {
  for (int index = first_index; index < list->runs_size(); ++index) {
    const pb::RunStatus& run = list->runs(index);
    if (!run.has_unknown_initial_error() && run.unfinished_ancestors().empty()) continue;
    // The later of the call's return and its answer continues, so that the stack does not grow.
    const auto has_first_ended = std::make_shared<bool>(false);
    add_inherited_error(
        run, [this, list, callback, index, has_first_ended](Result<pb::RunStatus> result) {
          if (result) {
            *list->mutable_runs(index) = *std::move(result);
          } else {
            list->mutable_runs(index)->set_is_unavailable(true);
          }
          if (std::exchange(*has_first_ended, true))
            add_inherited_errors(list, callback, index + 1);
        });
    if (!std::exchange(*has_first_ended, true)) return;
  }
  callback();
}

void PredecessorReader::add_unknown_initial_error(pb::RunStatus run,
                                                  const Callback<pb::RunStatus>& callback) {
  if (!run.has_unknown_initial_error()) return callback(std::move(run));
  const auto handle_answer = [this, run, callback](const Result<pb::ClientResponse>& answer) {
    if (!answer) return callback(answer.error());
    const auto handle_bound = [run, whole_run = answer->run(),
                               callback](const Result<OptionalBound>& bound) {
      if (!bound) return callback(bound.error());
      const double value = bound->value_or(kUnknownBound);
      pb::RunStatus result = run;
      if (bound->has_value() && run.has_job())
        result.mutable_job()->set_inherited_error_bound(value);
      if (value > 0 && run.accepted_count() > 0)
        set_total_error_bounds(list_total_error_bounds(whole_run, value), result);
      callback(std::move(result));
    };
    derive_inherited_bound(answer->run(), handle_bound);
  };
  send_node_request(backend_, make_predecessor_request(run.run_id()), handle_answer);
}

void PredecessorReader::derive_inherited_bound(const pb::RunStatus& run,
                                               const Callback<OptionalBound>& callback) {
  if (!lacks_inherited_error_bound(run.job()))
    return callback(OptionalBound(run.job().inherited_error_bound()));
  if (const auto entry = derived_bounds_.find(run.run_id()); entry != derived_bounds_.end())
    return callback(entry->second);
  const auto finish = [this, run_id = run.run_id(), is_final = !run.job().awaits_predecessor(),
                       callback](OptionalBound bound) {
    if (is_final) derived_bounds_[run_id] = bound;
    callback(bound);
  };
  const auto handle_answer = [this, job = run.job(), callback,
                              finish](const Result<pb::ClientResponse>& answer) {
    if (!answer && answer.error().code != ErrorCode::kNotFound) return callback(answer.error());
    if (!answer || !check_continuity(job, answer->run())) return finish(std::nullopt);
    derive_inherited_bound(answer->run(), [job, predecessor = answer->run(), callback,
                                           finish](const Result<OptionalBound>& result) mutable {
      if (!result) return callback(result.error());
      if (const OptionalBound& bound = *result)
        predecessor.mutable_job()->set_inherited_error_bound(*bound);
      finish(find_predecessor_bound(job, predecessor));
    });
  };
  send_node_request(backend_, make_predecessor_request(run.job().predecessor_run_id()),
                    handle_answer);
}

// Fetches the inputs from `input_index` on, and describes the run with this node's model.
void PredecessorReader::derive_state_description(const pb::RunStatus& run,
                                                 const pb::Problem& problem, int input_index,
                                                 const Callback<pb::RunStatus>& callback) {
  // A later version of the model may refuse the run's keys. Only the stored problem then counts.
  const auto handle_error = [run, callback](const Error& error) {
    if (error.code == ErrorCode::kUnavailable) return callback(error);
    callback(run);
  };
  const auto& inputs = run.job().problem().model().inputs();
  if (input_index < inputs.size()) {
    pb::ClientRequest request;
    request.mutable_fetch_blob()->set_run_id(run.run_id());
    request.mutable_fetch_blob()->set_digest(inputs[input_index].blob().digest());
    request.mutable_fetch_blob()->set_is_retained(true);
    const auto handle_answer = [this, run, problem, input_index, callback,
                                handle_error](const Result<pb::ClientResponse>& answer) {
      if (!answer) return handle_error(answer.error());
      derive_state_description(run, problem, input_index + 1, callback);
    };
    return send_node_request(backend_, request, handle_answer);
  }
  backend_.complete_problem(problem, [run = run, callback, handle_error](
                                         const Result<CompletedProblem>& completed) mutable {
    if (!completed) return handle_error(completed.error());
    *run.mutable_job()->mutable_state_description() =
        describe_stored_state(run.job().problem(), completed->state_description);
    callback(std::move(run));
  });
}

}  // namespace parareal::api
