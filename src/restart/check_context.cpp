#include "restart/check_context.h"

#include <sys/stat.h>

#include <thread>

#include "common/file.h"

namespace parareal::restart {

Result<LaunchFiles> SplitCheckContext::run_launch(int64_t start_step, int64_t end_step,
                                                  const LaunchFiles* previous,
                                                  const std::string& time_zone,
                                                  const StateOverrides& overrides) const {
  const std::filesystem::path directory =
      scratch_directory / fmt::format("launch_{}", launch_count++);
  if (mkdir(directory.c_str(), 0755) != 0) return make_errno_error("create", directory);
  launched_step_count += end_step - start_step;
  return launch({start_step, end_step, previous, directory, time_zone, overrides});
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

void remove_files(std::span<const LaunchFile> files) {
  std::error_code error;
  for (const LaunchFile& file : files) remove(file.path, error);
}

void remove_files(const LaunchFiles& files) {
  remove_files(files.state);
  remove_files(files.outputs);
}

}  // namespace parareal::restart
