#include "restart/check_context.h"

#include <sys/stat.h>

#include <string_view>
#include <thread>

#include "common/file.h"

namespace parareal::restart {
namespace {

constexpr std::string_view kProbeFailurePrefix = "a launch of the split check always fails: ";

Result<LaunchFiles> launch_once(const SplitCheckContext& context, LaunchRequest request) {
  request.directory = context.scratch_directory / fmt::format("launch_{}", context.launch_count++);
  if (mkdir(request.directory.c_str(), 0755) != 0)
    return make_errno_error("create", request.directory);
  Result<LaunchFiles> files = context.launch(request);
  if (std::error_code error; !files) remove_all(request.directory, error);
  return files;
}

}  // namespace

Result<LaunchFiles> SplitCheckContext::run_launch(int64_t start_step, int64_t end_step,
                                                  const LaunchFiles* previous,
                                                  const std::string& time_zone,
                                                  const StateOverrides& overrides) const {
  LaunchRequest request{start_step, end_step, previous, {}, time_zone, overrides};
  launched_step_count += end_step - start_step;
  Result<LaunchFiles> files = launch_once(*this, request);
  if (files && !control_steps && previous == nullptr) control_steps = {start_step, end_step};
  if (!overrides.is_probe) return files;
  const auto has_failed = [&] { return !files && files.error().code == ErrorCode::kModelFailure; };
  if (has_failed()) files = launch_once(*this, request);
  if (has_failed() && control_steps) {
    // If these steps now fail too, the cause is an outage, and the task is repeated.
    const Result<LaunchFiles> control_files = launch_once(
        *this, {control_steps->first, control_steps->second, nullptr, {}, /*time_zone=*/""});
    RETURN_IF_ERROR(control_files);
    remove_files(*control_files);
  }
  if (has_failed()) files = launch_once(*this, request);
  return !files && is_model_error(files.error()) ? make_probe_failure(files.error()) : files;
}

Result<bool> SplitCheckContext::is_identical(std::span<const LaunchFile> files,
                                             std::span<const LaunchFile> others) const {
  if (files.size() != others.size()) return false;
  const Result<std::string> difference = inspector.compare_files(
      pb::InspectionRequest::OPERATION_COMPARE_EXACTLY, scratch_directory, files, others);
  RETURN_IF_ERROR(difference);
  return difference->empty();
}

Result<std::string> SplitCheckContext::compare_files(
    pb::InspectionRequest::Operation operation, std::span<const LaunchFile> files,
    std::span<const LaunchFile> reference_files) const {
  return inspector.compare_files(operation, scratch_directory, files, reference_files,
                                 options.launch_dependent_variables);
}

Result<void> SplitCheckContext::run_added_check(const std::function<Result<void>()>& check) const {
  const int64_t other_step_count = launched_step_count - added_step_count;
  Result<void> outcome = check();
  added_step_count = launched_step_count - other_step_count;
  return outcome;
}

void SplitCheckContext::wait_for_new_stamps() const {
  std::this_thread::sleep_for(options.stamp_resolution);
}

bool is_model_error(const Error& error) {
  return error.code == ErrorCode::kModelFailure || error.code == ErrorCode::kInvalidArgument;
}

Error make_probe_failure(const Error& cause) {
  return make_error(cause.code, "{}{}", kProbeFailurePrefix, cause.message);
}

bool is_probe_failure(const Error& error) { return error.message.starts_with(kProbeFailurePrefix); }

void remove_files(std::span<const LaunchFile> files) {
  std::error_code error;
  for (const LaunchFile& file : files) remove(file.path, error);
}

void remove_files(const LaunchFiles& files) {
  remove_files(files.state);
  remove_files(files.outputs);
}

}  // namespace parareal::restart
