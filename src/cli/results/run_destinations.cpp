#include "cli/results/run_destinations.h"

#include <unistd.h>

#include <algorithm>
#include <set>

#include "cli/results/command_output.h"
#include "cli/results/slice_directories.h"
#include "common/file.h"
#include "result/command_result.h"
#include "scheme/selection/model_id.h"

namespace parareal::cli {
namespace {

namespace fs = std::filesystem;

// File names without a directory part, derived from the jobs' names, that give distinct files.
std::vector<std::string> make_file_stems(std::span<const LoadedJob> jobs) {
  std::vector<std::string> stems;
  std::set<fs::path> used_paths;
  for (const LoadedJob& job : jobs) {
    std::string base = job.job.name();
    std::ranges::replace(base, '/', '_');
    if (base.empty() || base.front() == '.') base.insert(0, "run");
    for (int suffix = 1;; ++suffix) {
      const std::string stem = suffix == 1 ? base : fmt::format("{}-{}", base, suffix);
      const std::vector<fs::path> paths =
          OutputOptions{"", stem + ".nc", {}}.list_netcdf_paths(job.get_problem());
      if (std::ranges::any_of(paths,
                              [&](const fs::path& path) { return used_paths.contains(path); }))
        continue;
      used_paths.insert(paths.begin(), paths.end());
      stems.push_back(stem);
      break;
    }
  }
  return stems;
}

Result<void> check_destinations(const OutputOptions& options, const pb::Problem& problem) {
  const bool is_command = has_command_model(problem);
  if (is_command) RETURN_IF_ERROR(CommandOutput::check_options(options));
  if (!is_command && !options.netcdf_path.empty()) {
    for (const fs::path& path : options.list_netcdf_paths(problem)) {
      RETURN_IF_ERROR(options.inputs.check_replaceable(path));
      RETURN_IF_ERROR(check_derived_path(path));
    }
  }
  for (const std::string& path : {options.raw_directory, is_command ? options.netcdf_path : ""}) {
    // A path that cannot be read fails only its own job's result.
    if (std::error_code error; !fs::is_directory(path, error)) continue;
    std::set<std::string> names;
    for (int index = 0; index < problem.slice_count(); ++index)
      names.insert(is_command ? format_slice_directory_name(index) : format_slice_file_name(index));
    RETURN_IF_ERROR(
        is_command
            ? SliceDirectories::check_entries(path, names, /*is_exclusive=*/true, options.inputs)
            : RawDirectory::check_entries(path, names, /*is_single_step=*/false, options.inputs));
  }
  return {};
}

}  // namespace

Result<std::vector<OutputOptions>> prepare_run_destinations(std::span<const LoadedJob> jobs,
                                                            const std::string& output_directory,
                                                            const std::string& raw_directory) {
  for (const std::string& directory : {output_directory, raw_directory}) {
    if (directory.empty()) continue;
    fs::create_directories(directory);
    if (access(directory.c_str(), W_OK) != 0) return make_errno_error("write to", directory);
  }
  const ProtectedInputs inputs(jobs);
  std::vector<OutputOptions> outputs;
  for (const std::string& stem : make_file_stems(jobs)) {
    const pb::Problem& problem = jobs[outputs.size()].get_problem();
    OutputOptions& output = outputs.emplace_back();
    output.inputs = inputs;
    output.has_derived_name = true;
    if (!raw_directory.empty()) output.raw_directory = fs::path(raw_directory) / stem;
    if (!output_directory.empty())
      output.netcdf_path =
          fs::path(output_directory) / (stem + (has_command_model(problem) ? "/" : ".nc"));
    RETURN_IF_ERROR(check_destinations(output, problem));
  }
  return outputs;
}

}  // namespace parareal::cli
