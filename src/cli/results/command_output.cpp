#include "cli/results/command_output.h"

#include <algorithm>

#include "cli/support/console.h"
#include "cli/support/interrupt.h"
#include "result/command_result.h"
#include "scheme/problem/problem.h"

namespace parareal::cli {
namespace {

namespace fs = std::filesystem;
using nlohmann::json;

fs::path normalize_path(const std::string& path) {
  return (fs::weakly_canonical(fs::absolute(path)) / "").parent_path();
}

}  // namespace

Result<void> CommandOutput::check_options(const OutputOptions& options) {
  const fs::path extension = fs::path(options.netcdf_path).extension();
  if (extension == ".nc" || extension == ".zarr" || !options.netcdf_selection.is_default()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the result of a command model consists of its own files; expected --output "
                      "DIRECTORY, without --series, --region and --variables");
  }
  std::set<fs::path> paths;
  for (const std::string& path :
       {options.raw_directory, options.netcdf_path, options.restart_path}) {
    if (path.empty() || paths.insert(normalize_path(path)).second) continue;
    return make_error(
        ErrorCode::kInvalidArgument,
        "{} is given twice; expected different paths for --output, --raw and --restart", path);
  }
  return {};
}

Result<std::unique_ptr<CommandOutput>> CommandOutput::create(const OutputOptions& options,
                                                             std::vector<CommandSlice> slices) {
  RETURN_IF_ERROR(check_options(options));
  std::unique_ptr<CommandOutput> output(new CommandOutput(options, std::move(slices)));
  RETURN_IF_ERROR(output->select_slices());
  RETURN_IF_ERROR(output->open_destinations());
  return output;
}

Result<void> CommandOutput::select_slices() {
  const StepSelection& steps = options_.steps;
  if (!slices_.empty()) RETURN_IF_ERROR(steps.validate(slices_.back().job->problem()));
  const bool has_directories = !options_.raw_directory.empty() || !options_.netcdf_path.empty();
  for (int index = 0; index < std::ssize(slices_); ++index) {
    const CommandSlice& slice = slices_[index];
    const auto [first_step_index, step_count] =
        get_step_range(slice.job->problem(), slice.slice_index);
    const int64_t slice_end_index = first_step_index + step_count;
    const int64_t end_step_index = steps.step_index.value_or(slice_end_index);
    if (end_step_index <= first_step_index || end_step_index > slice_end_index) continue;
    const bool is_multiple = end_step_index % steps.step_interval.value_or(1) == 0;
    const bool needs_state = steps.step_index || &slice == &slices_.back() ||
                             (is_multiple && (slice.has_state || steps.step_interval));
    selection_.push_back({index, end_step_index, needs_state, has_directories});
    if (needs_state) last_state_index_ = index;
  }
  if (last_state_index_ < 0 && steps.step_index) {
    return make_error(
        ErrorCode::kConflict,
        "--step={} is invalid; expected a step after the first, within the {} saved slices",
        *steps.step_index, slices_.size());
  }
  if (last_state_index_ < 0 && !options_.restart_path.empty())
    return make_error(ErrorCode::kConflict, "--restart needs a saved slice, and the run has none");
  if (!has_directories) {
    std::erase_if(selection_, [this](const SelectedSlice& slice) {
      return slice.source_index != last_state_index_;
    });
  }
  return {};
}

Result<void> CommandOutput::open_destinations() {
  std::set<std::string> names;
  for (const SelectedSlice& slice : selection_) names.insert(get_directory_name(slice));
  const auto open_directories = [this](const fs::path& path,
                                       const std::set<std::string>& slice_names, bool is_exclusive,
                                       auto& member) -> Result<void> {
    if (path.empty()) return {};
    auto directories = SliceDirectories::create(path, slice_names, is_exclusive, options_.inputs);
    RETURN_IF_ERROR(directories);
    member = *std::move(directories);
    return {};
  };
  const bool is_exclusive = !options_.steps.step_index;
  RETURN_IF_ERROR(open_directories(options_.raw_directory, names, is_exclusive, raw_directories_));
  RETURN_IF_ERROR(open_directories(options_.netcdf_path, names, is_exclusive, output_directories_));
  if (options_.restart_path.empty()) return {};
  const fs::path path = normalize_path(options_.restart_path);
  return open_directories(path.parent_path(), {path.filename()}, /*is_exclusive=*/false,
                          restart_directory_);
}

Result<void> CommandOutput::write_slice(const SelectedSlice& slice,
                                        const pb::Certificate& certificate, const BlobFile* state,
                                        const BlobFile* outputs) {
  const CommandSlice& source = slices_[slice.source_index];
  json description = format_slice_description(*source.job, slice.end_step_index, certificate);
  if (!source.disproving_failure_code.empty())
    description["bounds_disproved_by"] = source.disproving_failure_code;
  for (const SliceDirectories* directories : {raw_directories_.get(), output_directories_.get()}) {
    if (directories == nullptr) continue;
    RETURN_IF_ERROR(directories->write_slice(get_directory_name(slice), description,
                                             slice.needs_state ? state : nullptr, outputs));
  }
  const bool has_last_state = slice.source_index == last_state_index_;
  if (has_last_state && restart_directory_) {
    RETURN_IF_ERROR(restart_directory_->write_slice(
        normalize_path(options_.restart_path).filename(), description, state, nullptr));
  }
  const std::lock_guard lock(mutex_);
  ++written_count_;
  if (options_.shows_progress) progress_->update("slices", written_count_, std::ssize(selection_));
  if (has_last_state)
    summary_.update({{"step_index", slice.end_step_index}, {"sha256", description.at("sha256")}});
  return {};
}

Result<json> CommandOutput::finish(const json& run_description, const std::string& partial_label) {
  CHECK(written_count_ == std::ssize(selection_), "written_count={} but {} slices are selected",
        written_count_, selection_.size());
  progress_.reset();
  if (raw_directories_) {
    RETURN_IF_ERROR(raw_directories_->commit(nullptr, partial_label));
    summary_["raw_directory"] = options_.raw_directory;
  }
  if (output_directories_) {
    const auto commit =
        std::bind_front(&SliceDirectories::commit, output_directories_,
                        options_.steps.step_index ? json() : run_description, partial_label);
    RETURN_IF_ERROR(options_.deferred_commits ? output_directories_->check_replaced_slices()
                                              : commit());
    if (options_.deferred_commits) options_.deferred_commits->emplace_back(commit);
    summary_["output"] = options_.netcdf_path;
  }
  if (restart_directory_) {
    RETURN_IF_ERROR(restart_directory_->commit(nullptr, ""));
    summary_["restart"] = options_.restart_path;
  }
  summary_["state_count"] = std::ranges::count(selection_, true, &SelectedSlice::needs_state);
  if (const auto count = std::ranges::count(selection_, false, &SelectedSlice::needs_state);
      count > 0 && !options_.steps.step_interval) {
    summary_["released_slice_count"] = count;
  }
  summary_["partial"] = !partial_label.empty();
  return summary_;
}

Result<void> CommandOutput::keep_partial_result(const json& run_description,
                                                const std::string& cause) {
  progress_.reset();
  if (written_count_ == 0 || !check_interrupt()) return {};
  const std::string label =
      format_failure_label(written_count_, static_cast<int>(slices_.size()), cause);
  if (output_directories_) RETURN_IF_ERROR(output_directories_->stage_description(run_description));
  for (const SliceDirectories* directories : {raw_directories_.get(), output_directories_.get()}) {
    if (directories == nullptr) continue;
    const Result<fs::path> path = directories->commit_separately(label);
    RETURN_IF_ERROR(path);
    print_note("note: the results before the failure are in " + path->string());
  }
  return {};
}

std::string CommandOutput::get_directory_name(const SelectedSlice& slice) const {
  return options_.steps.step_index ? fmt::format("step_{:09}", slice.end_step_index)
                                   : format_slice_directory_name(slice.source_index);
}

}  // namespace parareal::cli
