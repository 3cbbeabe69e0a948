#include "simulator/run_recorder.h"

#include <unistd.h>

#include <atomic>
#include <fstream>
#include <thread>

#include "ocean_heat/ocean_heat.h"
#include "scheme/problem/problem.h"
#include "simulator/recording.pb.h"

namespace parareal::simulator {
namespace {

constexpr uint32_t kFormatVersion = 1;

std::optional<InProcessRun> read_recording(const std::filesystem::path& path) {
  pb::Recording recording;
  std::ifstream stream(path, std::ios::binary);
  if (!recording.ParseFromIstream(&stream) || recording.format_version() != kFormatVersion) {
    return std::nullopt;
  }
  InProcessRun run;
  run.certificates.assign(recording.certificates().begin(), recording.certificates().end());
  for (const pb::Recording::Entry& entry : recording.entries()) {
    run.task_results.emplace(entry.serialized_task(), entry.result());
  }
  return run;
}

Result<void> write_recording(const InProcessRun& run, const std::filesystem::path& path) {
  pb::Recording recording;
  recording.set_format_version(kFormatVersion);
  recording.mutable_certificates()->Add(run.certificates.begin(), run.certificates.end());
  for (const auto& [serialized_task, result] : run.task_results) {
    pb::Recording::Entry& entry = *recording.add_entries();
    entry.set_serialized_task(serialized_task);
    *entry.mutable_result() = result;
  }
  // The rename keeps a concurrent reader from seeing a partial file.
  const std::string temporary_path = fmt::format("{}.{}", path.string(), gettid());
  std::error_code error;
  std::filesystem::create_directories(path.parent_path(), error);
  std::ofstream stream(temporary_path, std::ios::binary);
  const bool is_written = recording.SerializeToOstream(&stream) && stream.flush();
  if (is_written) std::filesystem::rename(temporary_path, path, error);
  if (!is_written || error) return make_error(ErrorCode::kIo, "cannot write {}", path.string());
  return {};
}

Result<InProcessRun> load_run(pb::Problem problem, const std::filesystem::path& cache_directory,
                              int thread_count) {
  // A simulated input is only a digest and a size, on which no result depends.
  problem.mutable_model()->clear_inputs();
  const std::filesystem::path path = cache_directory / format_hex(compute_problem_digest(problem));
  if (std::optional<InProcessRun> run = read_recording(path)) return std::move(*run);
  InProcessOptions options;
  options.thread_count = thread_count;
  Result<InProcessRun> run = run_in_process(ocean_heat::get_model(), problem, {}, options);
  RETURN_IF_ERROR(run);
  if (run->failure) return make_error(ErrorCode::kModelFailure, "{}", run->failure->message());
  RETURN_IF_ERROR(write_recording(*run, path));
  return run;
}

}  // namespace

Result<void> add_recorded_runs(ReferenceSet& references, const std::vector<pb::Problem>& problems,
                               const std::filesystem::path& cache_directory, int thread_count) {
  std::vector<std::optional<Result<InProcessRun>>> runs(problems.size());
  std::atomic<size_t> next_index = 0;
  const int parallel_run_count = std::min<int>(thread_count, problems.size());
  {
    std::vector<std::jthread> threads;
    threads.reserve(parallel_run_count);
    for (int count = 0; count < parallel_run_count; ++count) {
      threads.emplace_back([&] {
        for (size_t index = next_index++; index < problems.size(); index = next_index++) {
          runs[index] =
              load_run(problems[index], cache_directory, thread_count / parallel_run_count);
        }
      });
    }
  }
  for (size_t index = 0; index < problems.size(); ++index) {
    RETURN_IF_ERROR(*runs[index]);
    references.add_reference(problems[index], *std::move(*runs[index]));
  }
  return {};
}

}  // namespace parareal::simulator
