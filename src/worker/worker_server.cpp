#include "worker/worker_server.h"

#include <fcntl.h>
#include <sys/prctl.h>
#include <unistd.h>

#include <chrono>
#include <cstdlib>
#include <exception>
#include <fstream>
#include <new>
#include <set>

#include "common/artificial_cost.h"
#include "common/file.h"
#include "common/input_parts.h"
#include "common/steady_time.h"
#include "common/utf8.h"
#include "host/scratch_directory.h"
#include "scheme/model/sample_repetition.h"
#include "scheme/model/state_description.h"
#include "scheme/model/task_execution.h"
#include "scheme/problem/problem.h"
#include "scheme/problem/task.h"
#include "scheme/selection/model_id.h"
#include "scheme/selection/problem_completion.h"
#include "worker/command_worker.h"
#include "worker/description_files.h"
#include "worker/gang/gang_roles.h"
#include "worker/loader/built_in_model.h"
#include "worker/loader/model_loader.h"
#include "worker/process/daemon_channel.h"
#include "worker/process/input_files.h"
#include "worker/process/nice_values.h"
#include "worker/process/process_tree.h"
#include "worker/process/worker_channel.h"
#include "worker/solver_sampling.h"

namespace parareal {
namespace {

using Clock = std::chrono::steady_clock;

constexpr int kOutOfMemoryScoreAdjustment = 500;
// A node's model faults, with their messages, are gossiped.
constexpr size_t kMaxErrorSizeBytes = 8192;

// A mapping follows its file: a page that is overwritten, or evicted and read again, can change
// while it is in use. Whatever is computed from `arrays` therefore counts only if verify_inputs
// succeeds again afterwards.
struct MappedInputs {
  std::vector<BlobFile> files;
  std::vector<BlobMapping> mappings;
  std::vector<std::span<const double>> arrays;
};

Result<void> verify_inputs(MappedInputs& inputs) {
  for (size_t index = 0; index < inputs.files.size(); ++index) {
    RETURN_IF_ERROR(verify_bytes(inputs.files[index], inputs.mappings[index].bytes));
  }
  return {};
}

// Leaves the array empty for each index in `deferred_indexes`.
Result<MappedInputs> map_inputs(const WorkerInputs& inputs,
                                const std::set<size_t>& deferred_indexes = {}) {
  MappedInputs mapped_inputs;
  for (const pb::WorkerInput& input : inputs) {
    if (deferred_indexes.contains(mapped_inputs.arrays.size())) {
      mapped_inputs.arrays.emplace_back();
      continue;
    }
    mapped_inputs.files.push_back(get_blob_file(input));
    const auto mapping = map_blob_file(mapped_inputs.files.back());
    RETURN_IF_ERROR(mapping);
    mapped_inputs.mappings.push_back(*mapping);
    mapped_inputs.arrays.emplace_back(reinterpret_cast<const double*>(mapping->bytes.data()),
                                      mapping->bytes.size() / sizeof(double));
  }
  RETURN_IF_ERROR(verify_inputs(mapped_inputs));
  return mapped_inputs;
}

// Together, the later parts of split inputs may exceed the node's memory.
std::set<size_t> find_later_parts(const pb::Problem& problem) {
  std::set<size_t> indexes;
  for (int index = 0; index < problem.model().inputs_size(); ++index) {
    if (is_later_part(problem.model().inputs(index).name())) indexes.insert(index);
  }
  return indexes;
}

// Discards what a host prints while this object exists. The repetitions of a sample would otherwise
// displace the output of the run's solves in its log.
class OutputSuppression {
 public:
  OutputSuppression() {
    const FileDescriptor null_file(open("/dev/null", O_WRONLY | O_CLOEXEC));
    if (saved_file_.get() >= 0) dup2(null_file.get(), STDERR_FILENO);
  }
  OutputSuppression(const OutputSuppression&) = delete;
  ~OutputSuppression() { dup2(saved_file_.get(), STDERR_FILENO); }

 private:
  const FileDescriptor saved_file_{fcntl(STDERR_FILENO, F_DUPFD_CLOEXEC, 0)};
};

class WorkerServer {
 public:
  WorkerServer(std::filesystem::path bundle_cache_directory, DaemonChannel& channel)
      : bundle_cache_directory_(std::move(bundle_cache_directory)), channel_(channel) {
    set_hash_observer([this](const std::function<void()>& hash_files) {
      pb::WorkerResponse notice;
      notice.set_is_hashing_bundle(true);
      std::ignore = channel_.write_response(notice);  // The request's response would fail too.
      const double start_time_s = get_steady_time_s();
      gang_roles_.exclude_duration(hash_files);
      last_hash_time_s_ = get_steady_time_s() - start_time_s;
      notice.set_is_hashing_bundle(false);
      std::ignore = channel_.write_response(notice);
    });
  }

  // A damaged bundle can cause any error, which would then count against the model or the job.
  Result<void> handle_request(const pb::WorkerRequest& request, pb::WorkerResponse& response) {
    Result<void> outcome = dispatch_request(request, response);
    const pb::ModelSpecification& model = creation_request_.problem().model();
    if (outcome || outcome.error().code == ErrorCode::kDataLoss || !model.has_bundle())
      return outcome;
    const Result<ModelImage> image =
        load_model_image(model, bundle_cache_directory_, model.bundle().isolation());
    const Result<void> files = image ? image->check_files() : Result<void>();
    return !files && files.error().code == ErrorCode::kDataLoss ? files : outcome;
  }

 private:
  Result<void> dispatch_request(const pb::WorkerRequest& request, pb::WorkerResponse& response) {
    if (request.has_create_model()) creation_request_ = request.create_model();
    if (has_command_model(creation_request_.problem()) && !request.has_pay_cost()) {
      return handle_command_request(creation_request_, bundle_cache_directory_, channel_, request,
                                    response);
    }
    switch (request.request_case()) {
      case pb::WorkerRequest::kCreateModel:
        if (!creation_request_.problem().has_model()) return {};  // For a gang's driver.
        model_ = create_model(creation_request_);
        RETURN_IF_ERROR(model_);
        return {};
      case pb::WorkerRequest::kRunTask:
        if (model_ && (*model_)->has_failed_call() && keeps_solve_errors(problem_)) {
          model_->reset();  // Two instances may not fit in memory.
          model_ = create_model(creation_request_);
        }
        return run_task(request.run_task(), response);
      case pb::WorkerRequest::kDescribeInitialState:
        return describe_initial_state(request.describe_initial_state().path_prefix(), response);
      case pb::WorkerRequest::kCompleteProblem:
        return complete_and_describe_problem(request.complete_problem().path_prefix(), response);
      case pb::WorkerRequest::kSampleSolvers:
        return take_sample(response);
      case pb::WorkerRequest::kPayCost:
        RETURN_IF_ERROR(pay_artificial_cost(
            request.pay_cost().cost_s(), request.pay_cost().must_spin(), make_steady_cost_timer()));
        return {};
      case pb::WorkerRequest::kStartMember:
        gang_roles_.start_member(request.start_member());
        return {};
      case pb::WorkerRequest::kServeMember:
        return gang_roles_.serve_member(model_, problem_);
      case pb::WorkerRequest::kDriveGang:
        return gang_roles_.serve_driver(request.drive_gang());
      case pb::WorkerRequest::kProvidedInput:
      case pb::WorkerRequest::REQUEST_NOT_SET:
        break;
    }
    return make_error(ErrorCode::kInvalidArgument, "the worker request is empty");
  }

  Result<const PararealModel*> load_model(const pb::ModelSpecification& model) const {
    if (model.has_bundle())
      return load_bundled_model(model, bundle_cache_directory_, model.bundle().isolation());
    if (model.name() == get_built_in_model().name) return &get_built_in_model();
    return make_error(ErrorCode::kInvalidArgument, "model.name={:?} has no bundle", model.name());
  }

  Result<std::unique_ptr<ModelInstance>> create_model(
      const pb::WorkerRequest::CreateModel& request) {
    const double start_time_s = get_steady_time_s();
    problem_ = request.problem();
    const auto model = load_model(problem_.model());
    RETURN_IF_ERROR(model);
    auto inputs = map_inputs(request.inputs(), find_later_parts(problem_));
    RETURN_IF_ERROR(inputs);
    const InputFiles files(request.inputs(), channel_,
                           std::bind_front(&GangRoles::wait_for_input, &gang_roles_));
    auto instance = ModelInstance::create(
        **model, problem_, {inputs->arrays, std::bind_front(&InputFiles::read_part, files)},
        std::bind_front(&InputFiles::read_input, files));
    RETURN_IF_ERROR(verify_inputs(*inputs));
    creation_time_s_ = get_steady_time_s() - start_time_s;
    return instance;
  }

  Result<void> complete_and_describe_problem(const std::string& path_prefix,
                                             pb::WorkerResponse& response) {
    RETURN_IF_ERROR(model_);
    std::vector<MappedInputs> inputs;
    const auto load_input = [&](int index) -> Result<std::span<const double>> {
      const auto position = creation_request_.inputs().begin() + index;
      Result<MappedInputs> input = map_inputs({position, position + 1});
      RETURN_IF_ERROR(input);
      return inputs.emplace_back(*std::move(input)).arrays.front();
    };
    RETURN_IF_ERROR(check_built_in_job(problem_, load_input));
    if (problem_.first_step_index() > 0) {
      if (Result<void> checked = check_built_in_inputs(problem_, load_input); !checked) {
        if (checked.error().code != ErrorCode::kInvalidArgument) return checked;
        response.set_divergence_error(checked.error().message);
      }
    }
    *response.mutable_problem() = problem_;
    RETURN_IF_ERROR(complete_problem(**model_, *response.mutable_problem()));
    Result<pb::StateDescription> description = describe_state(**model_);
    RETURN_IF_ERROR(description);
    *response.mutable_state_description() = *std::move(description);
    if (!has_proved_model(problem_)) {
      for (const std::string& assignment : (*model_)->list_omitted_defaults())
        response.add_omitted_defaults(assignment);
    } else if (path_prefix.empty()) {
      return {};
    }
    Result<pb::ModelDescription> fields = write_field_files(**model_, path_prefix);
    RETURN_IF_ERROR(fields);
    if (problem_.has_initial_perturbation())
      RETURN_IF_ERROR(
          write_perturbed_state_file(**model_, response.problem(), path_prefix, *fields));
    *response.mutable_model_description() = *std::move(fields);
    return (*model_)->check_results();
  }

  Result<void> describe_initial_state(const std::string& path_prefix,
                                      pb::WorkerResponse& response) {
    RETURN_IF_ERROR(model_);
    const Result<pb::Blob> state = write_initial_state_file(**model_, path_prefix);
    RETURN_IF_ERROR(state);
    *response.mutable_model_description()->mutable_initial_state() = *state;
    return (*model_)->check_results();
  }

  Result<void> take_sample(pb::WorkerResponse& response) {
    RETURN_IF_ERROR(model_);
    const Result<SolverSample> sample = sample_solvers(**model_, problem_);
    RETURN_IF_ERROR(sample);
    // Each task ends with a hash of the bundle.
    last_hash_time_s_ = 0;
    std::ignore = (*model_)->check_results();
    const auto step_count = static_cast<double>(get_step_range(problem_, 0).step_count);
    response.set_fine_step_s(sample->fine_step_s + last_hash_time_s_ / step_count);
    response.set_coarse_work_s(sample->coarse_work_s);
    return {};
  }

  void repeat_sample(const pb::WorkerRequest::RunTask& request, std::span<const double> start_state,
                     double solve_time_s, pb::TaskResult& result) {
    const auto replace_instance = [this]() -> ModelInstance* {
      model_->reset();  // Two instances may not fit in memory.
      model_ = create_model(creation_request_);
      return model_ ? model_->get() : nullptr;
    };
    const pb::Problem problem = problem_;
    const OutputSuppression suppression;
    const int64_t step_count = find_process_dependence(
        **model_, problem, request.task(), start_state,
        {solve_time_s, creation_time_s_, request.max_repetition_s(), replace_instance});
    if (step_count > 0) result.add_scalars(static_cast<double>(step_count));
  }

  Result<void> run_task(const pb::WorkerRequest::RunTask& request, pb::WorkerResponse& response) {
    RETURN_IF_ERROR(model_);
    // A fine solve depends only on the model's version, which ModelInstance::create has checked.
    const std::string model_id = get_model_id((*model_)->get_model());
    if (request.task().kind() != pb::TASK_KIND_FINE && !problem_.model().has_bundle() &&
        get_model_id(problem_) != model_id) {
      return make_error(ErrorCode::kConflict, "the run has model_id={}; this node has {}",
                        get_model_id(problem_), model_id);
    }
    auto inputs = map_inputs(request.inputs());
    RETURN_IF_ERROR(inputs);
    if (const auto steps = find_solved_steps(problem_, request.task()))
      (*model_)->expect_steps(*steps);

    const double start_cpu_time_s = measure_process_tree().cpu_time_s;
    const auto start_time = Clock::now();
    last_hash_time_s_ = 0;
    TaskOutput output = execute_task(**model_, problem_, request.task(), inputs->arrays);
    response.set_wall_time_s(std::chrono::duration<double>(Clock::now() - start_time).count());
    response.set_cpu_time_s(measure_process_tree().cpu_time_s - start_cpu_time_s);
    if (request.max_repetition_s() > 0 && !output.result.sample_digest().empty() &&
        output.validity) {
      repeat_sample(request, inputs->arrays.front(), response.wall_time_s() - last_hash_time_s_,
                    output.result);
    }
    RETURN_IF_ERROR(verify_inputs(*inputs));
    RETURN_IF_ERROR(output.validity);
    RETURN_IF_ERROR(model_);

    for (int index = 0; index < std::ssize(output.arrays); ++index) {
      const auto checksum = write_blob_file(get_output_path(request.output_path_prefix(), index),
                                            std::as_bytes(std::span(output.arrays[index])));
      RETURN_IF_ERROR(checksum);
      response.add_output_checksums(*checksum);
    }
    *response.mutable_result() = std::move(output.result);
    return {};
  }

  const std::filesystem::path bundle_cache_directory_;
  DaemonChannel& channel_;
  pb::Problem problem_;
  pb::WorkerRequest::CreateModel creation_request_;
  Result<std::unique_ptr<ModelInstance>> model_ =
      make_error(ErrorCode::kInvalidArgument, "the worker has no model");
  double creation_time_s_ = 0;
  double last_hash_time_s_ = 0;
  GangRoles gang_roles_;
};

void install_terminate_handler() {
  static const std::terminate_handler kDefaultHandler = std::get_terminate();
  std::set_terminate([] {
    try {
      if (std::current_exception()) std::rethrow_exception(std::current_exception());
    } catch (const std::bad_alloc&) {
      std::_Exit(kOutOfMemoryExitCode);
    } catch (...) {
      kDefaultHandler();
    }
    kDefaultHandler();
  });
}

// A nice value cannot be lowered again, so the pool keeps each worker in its first role.
int get_nice_increment(const pb::WorkerRequest& first_request) {
  if (first_request.has_start_member() || first_request.is_query()) return 0;
  const bool is_driver =
      first_request.has_create_model() && !first_request.create_model().problem().has_model();
  return is_driver ? kBulkNiceIncrement : kSolveNiceIncrement;
}

// The daemon must outlive its workers when memory runs out.
void configure_process() {
  fcntl(kWorkerChannelDescriptor, F_SETFD, FD_CLOEXEC);
  fcntl(kWorkerDescriptorSocket, F_SETFD, FD_CLOEXEC);
  std::setvbuf(stdout, nullptr, _IONBF, 0);  // abort() does not flush.
  prctl(PR_SET_NAME, "parareal-worker");
  std::ofstream("/proc/self/oom_score_adj") << kOutOfMemoryScoreAdjustment;
}

}  // namespace

int serve_worker_requests(const std::filesystem::path& bundle_cache_directory,
                          const std::filesystem::path& scratch_prefix) {
  configure_process();
  if (!scratch_prefix.empty()) set_scratch_prefix(scratch_prefix);
  install_terminate_handler();
  DaemonChannel channel;
  WorkerServer server(bundle_cache_directory, channel);
  bool is_first_request = true;
  for (pb::WorkerRequest request; channel.read_request(request);) {
    if (std::exchange(is_first_request, false)) std::ignore = nice(get_nice_increment(request));
    pb::WorkerResponse response;
    if (const auto outcome = server.handle_request(request, response); !outcome) {
      response.set_error_code(static_cast<int>(outcome.error().code));
      response.set_error_message(
          escape_invalid_utf8(outcome.error().message.substr(0, kMaxErrorSizeBytes)));
    }
    response.set_resident_size_bytes(measure_process_tree().resident_size_bytes);
    if (!channel.write_response(response)) break;
  }
  return 0;
}

}  // namespace parareal
