#include "worker/command_worker.h"

#include "command/command_completion.h"
#include "command/command_solver.h"
#include "common/steady_time.h"
#include "worker/loader/model_loader.h"
#include "worker/process/input_files.h"
#include "worker/process/process_tree.h"
#include "worker/process/worker_channel.h"
#include "worker/solver_sampling.h"

namespace parareal {
namespace {

std::vector<BlobFile> list_blob_files(const WorkerInputs& inputs) {
  std::vector<BlobFile> files(inputs.size());
  std::ranges::transform(inputs, files.begin(), get_blob_file);
  return files;
}

Result<void> run_task(const CommandSolver& solver, const pb::WorkerRequest::RunTask& request,
                      const BlobFile* initial_state, pb::WorkerResponse& response) {
  response.set_quotes_model_output(true);
  const double start_cpu_time_s = measure_process_tree().cpu_time_s;
  const double start_time_s = get_steady_time_s();
  const Result<CommandTaskOutput> output =
      solver.run_task(request.task(), list_blob_files(request.inputs()), initial_state,
                      std::bind_front(get_output_path, request.output_path_prefix()));
  RETURN_IF_ERROR(output);
  response.set_wall_time_s(get_steady_time_s() - start_time_s);
  response.set_cpu_time_s(measure_process_tree().cpu_time_s - start_cpu_time_s);
  for (const BlobFile& file : output->files) response.add_output_checksums(file.checksum);
  *response.mutable_result() = output->result;
  return {};
}

// Short launches need not write a valid state.
Result<void> time_launches(const ModelImage& image, const pb::Problem& problem,
                           const BlobFile* initial_state, pb::WorkerResponse& response) {
  const StepRange slice = get_step_range(problem, 0);
  const auto time_launch = [&](int64_t step_count) -> Result<double> {
    const double start_time_s = get_steady_time_s();
    const Result<std::unique_ptr<Launch>> launch =
        Launch::create(image, problem, {slice.first_step_index, step_count}, initial_state);
    RETURN_IF_ERROR(launch);
    RETURN_IF_ERROR((*launch)->run([](pid_t) { return Result<void>(); }));
    RETURN_IF_ERROR(image.check_files());  // As after each launch of a task.
    return get_steady_time_s() - start_time_s;
  };
  const Result<CallCost> cost = fit_call_cost(time_launch, slice.step_count);
  RETURN_IF_ERROR(cost);
  // A slice's time includes the launches that check the next restart.
  const double ratio = std::max(problem.scheme().predicted_work_ratio(), 1.0);
  response.set_fine_step_s(
      ratio * (cost->step_s + cost->startup_s / static_cast<double>(slice.step_count)));
  response.set_launch_s(cost->startup_s);
  response.set_coarse_work_s(response.fine_step_s());
  return {};
}

}  // namespace

Result<void> handle_command_request(const pb::WorkerRequest::CreateModel& creation,
                                    const std::filesystem::path& bundle_cache_directory,
                                    const DaemonChannel& channel, const pb::WorkerRequest& request,
                                    pb::WorkerResponse& response) {
  const pb::Problem& problem = creation.problem();
  const Result<ModelImage> image = load_model_image(problem.model(), bundle_cache_directory,
                                                    problem.model().bundle().isolation());
  RETURN_IF_ERROR(image);
  // parse_job allows no other input.
  const std::vector<BlobFile> inputs = list_blob_files(creation.inputs());
  const BlobFile* initial_state = inputs.empty() ? nullptr : &inputs.front();
  if (request.has_create_model()) return {};
  if (request.has_run_task()) {
    CommandSolver solver(*image, problem);
    solver.set_launch_observer([&channel](int slice_count) {
      pb::WorkerResponse notice;
      notice.set_launched_slice_count(slice_count);
      std::ignore = channel.write_response(notice);  // The task's response would fail too.
    });
    return run_task(solver, request.run_task(), initial_state, response);
  }
  if (request.has_sample_solvers()) return time_launches(*image, problem, initial_state, response);
  if (!request.has_complete_problem()) {
    return make_error(ErrorCode::kInvalidArgument, "a command model has no request of kind={}",
                      static_cast<int>(request.request_case()));
  }
  const Result<CompletedProblem> completed =
      complete_command_problem(*image, problem, initial_state);
  RETURN_IF_ERROR(completed);
  *response.mutable_problem() = completed->problem;
  *response.mutable_state_description() = completed->state_description;
  return {};
}

}  // namespace parareal
