#include "cli/results/result_output.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <limits>

#include "cli/results/zarr_directory.h"
#include "cli/support/console.h"
#include "cli/support/file_digest.h"
#include "cli/support/interrupt.h"
#include "cli/support/temporary_paths.h"
#include "common/file.h"
#include "common/limits.h"
#include "scheme/problem/problem.h"

namespace parareal::cli {
namespace {

namespace fs = std::filesystem;

std::string format_state_summary(const nlohmann::json& summary, bool has_netcdf_states) {
  const int64_t state_count = summary.at("state_count");
  std::string text = state_count == 1 ? fmt::format("the state at step {} (sha256 {})",
                                                    summary.at("step_index").get<int64_t>(),
                                                    summary.at("sha256").get<std::string>())
                                      : fmt::format("{} states", state_count);
  if (summary.contains("released_slice_count")) {
    text += fmt::format(" (without the {} that keep_every_slices releases)",
                        summary.at("released_slice_count").dump());
  }
  if (summary.contains("error_bound")) {
    text += fmt::format(", error bound {:.3g}", summary.at("error_bound").get<double>());
  }
  if (has_netcdf_states && summary.contains("output")) {
    text += ", written to " + summary.at("output").get<std::string>();
  }
  if (summary.contains("raw_directory")) {
    text += ", written to " + summary.at("raw_directory").get<std::string>();
  }
  if (summary.contains("restart")) {
    text += ", restart file " + summary.at("restart").get<std::string>();
  }
  return text;
}

// The selected steps of each available slice.
std::vector<std::vector<int64_t>> list_steps_by_slice(const StepSelection& selection,
                                                      const ResultSource& source) {
  std::vector<std::vector<int64_t>> steps;
  const auto add_run = [&](const StepSelection& run_selection, const pb::Problem& problem,
                           int slice_count) {
    for (int index = 0; index < slice_count; ++index)
      steps.push_back(run_selection.list_steps(problem, index));
  };
  for (const EarlierRun& run : source.earlier_runs)
    add_run(selection.select_in_earlier_run(), run.problem, run.slice_count);
  add_run(selection, source.job.get_problem(), source.slice_count);
  return steps;
}

}  // namespace

void OutputOptions::add_options(Command& command) {
  command
      .add_option(
          "--output", netcdf_path,
          "Write this CF NetCDF file, Zarr for NAME.zarr, or the directory of a command model")
      .add_option("--raw", raw_directory, "Write one float64 file per state into this directory")
      .add_option("--restart", restart_path,
                  "Write the last state as this NetCDF file, which continue_from.path takes")
      .add_number("--step", steps.step_index, 0, std::numeric_limits<int64_t>::max(),
                  "Only the state after this many steps, instead of each slice's end state")
      .add_number("--every", steps.step_interval, 1, kMaxStepCount,
                  "The state at every multiple of this many steps, and at the last step");
  netcdf_selection.add_options(command);
}

Result<void> OutputOptions::require_destination() const {
  if (netcdf_path.empty() && !netcdf_selection.is_default()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "--series, --region and --variables require --output FILE.nc");
  }
  if (steps.step_index || !raw_directory.empty() || !netcdf_path.empty() || !restart_path.empty())
    return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "expected --output FILE.nc, --restart FILE.nc or --raw DIRECTORY");
}

std::vector<fs::path> OutputOptions::list_netcdf_paths(const pb::Problem& problem) const {
  const auto series = netcdf_selection.list_series(problem, !steps.is_default());
  if (!series || series->size() < 2) return {netcdf_path};
  return {netcdf_path, get_second_path(netcdf_path)};
}

Result<std::unique_ptr<ResultOutput>> ResultOutput::create(const OutputOptions& options,
                                                           const ResultSource& source) {
  const pb::Problem& problem = source.job.get_problem();
  RETURN_IF_ERROR(options.steps.validate(problem));
  std::unique_ptr<ResultOutput> output(new ResultOutput(options));
  output->state_count_ = options.steps.count_steps(problem, source.slice_count);
  output->slice_count_ = source.slice_count;
  for (const EarlierRun& run : source.earlier_runs) {
    RETURN_IF_ERROR(options.steps.validate(run.problem));
    output->state_count_ +=
        options.steps.select_in_earlier_run().count_steps(run.problem, run.slice_count);
    output->slice_count_ += run.slice_count;
  }
  if (options.steps.step_index && output->state_count_ == 0) {
    return make_error(ErrorCode::kConflict, "--step={} lies after the {} slices that are saved",
                      *options.steps.step_index, source.slice_count);
  }
  if (source.is_partial) {
    output->partial_label_ = fmt::format("Partial result of run {}: {} of {} slices.\n",
                                         source.run_id, source.slice_count, problem.slice_count());
  }
  if (!options.raw_directory.empty()) RETURN_IF_ERROR(output->open_raw_directory(source));
  if (!options.netcdf_path.empty()) RETURN_IF_ERROR(output->open_netcdf_files(source));
  if (!options.restart_path.empty()) RETURN_IF_ERROR(output->open_restart_file(source));
  if (!output->needs_states()) output->state_count_ = 0;
  return output;
}

Result<PreparedState> ResultOutput::prepare(StateRecord record) const {
  if (raw_directory_) {
    RETURN_IF_ERROR(raw_directory_->write_file(get_file_name(record.slice_index, record.step_index),
                                               record.values));
  }
  PreparedState state{record.slice_index, record.step_index, std::move(record.digest), {}};
  if (restart_file_ && record.step_index == restart_state_.step_index)
    state.restart_values = record.values;
  if (const auto file = netcdf_files_.find(ResultSeries::kStates); file != netcdf_files_.end()) {
    state.netcdf_record =
        file->second.prepare_record(make_snapshot(record.step_index, std::move(record.values)));
  }
  return state;
}

Result<PreparedState> ResultOutput::prepare_file(StateRecord record,
                                                 const FileWriter& write_file) const {
  const fs::path path =
      raw_directory_->get_staged_path(get_file_name(record.slice_index, record.step_index));
  RETURN_IF_ERROR(write_file(path));
  RETURN_IF_ERROR(sync_path(path));
  return PreparedState{record.slice_index, record.step_index, std::move(record.digest), {}};
}

Result<void> ResultOutput::append(const PreparedState& state) {
  RETURN_IF_ERROR(check_interrupt());
  if (const auto file = netcdf_files_.find(ResultSeries::kStates); file != netcdf_files_.end()) {
    RETURN_IF_ERROR(file->second.writer->append_record(state.netcdf_record));
  }
  ++appended_count_;
  if (options_.shows_progress) progress_->update("states", appended_count_, state_count_);
  last_slice_index_ = state.slice_index;
  summary_["step_index"] = state.step_index;
  summary_["sha256"] = format_hex(state.digest);
  if (!state.restart_values.empty()) {
    restart_state_.values = state.restart_values;
    restart_state_.digest = state.digest;
  }
  if (raw_directory_ && options_.steps.step_index) {
    summary_["path"] =
        fs::path(options_.raw_directory) / get_file_name(state.slice_index, state.step_index);
  }
  return {};
}

Result<void> ResultOutput::append_diagnostics(std::span<const double> diagnostics) {
  RETURN_IF_ERROR(check_interrupt());
  for (OutputRecord& record : assembler_->add_slice(diagnostics)) {
    const auto entry =
        netcdf_files_.find(record.period.is_mean ? ResultSeries::kMeans : ResultSeries::kSnapshots);
    if (entry == netcdf_files_.end()) continue;
    const SeriesFile& file = entry->second;
    RETURN_IF_ERROR(file.writer->append_record(file.prepare_record(std::move(record))));
  }
  ++assembled_count_;
  if (options_.shows_progress) progress_->update("slices", assembled_count_, slice_count_);
  return {};
}

Result<nlohmann::json> ResultOutput::finish(std::span<const CertifiedSlice> slices) {
  CHECK(appended_count_ == state_count_, "appended_count={} but state_count={}", appended_count_,
        state_count_);
  progress_.reset();
  RETURN_IF_ERROR(finish_netcdf_files(slices));
  if (restart_file_) {
    restart_state_.error_bound = slices.empty() ? 0 : slices[last_slice_index_].error_bound;
    RETURN_IF_ERROR(write_restart_file(std::exchange(restart_state_, {}), *restart_file_));
    summary_["restart"] = options_.restart_path;
  }
  if (raw_directory_) {
    RETURN_IF_ERROR(raw_directory_->commit(partial_label_));
    summary_["raw_directory"] = options_.raw_directory;
  }
  // No NetCDF file gets its name before every write has succeeded.
  for (const auto& [series, file] : netcdf_files_) {
    if (options_.has_derived_name || file.path != options_.netcdf_path)
      RETURN_IF_ERROR(back_up_unverified_file(file.path));
    RETURN_IF_ERROR(file.writer->commit_file());
  }
  if (restart_file_) RETURN_IF_ERROR(restart_file_->commit());
  summary_["state_count"] = state_count_;
  summary_["partial"] = !partial_label_.empty();
  if (!slices.empty()) {
    if (needs_states()) slices = slices.first(last_slice_index_ + 1);
    summary_["error_bound"] =
        std::ranges::max(slices, {}, &CertifiedSlice::error_bound).error_bound;
  }
  return summary_;
}

Result<void> ResultOutput::keep_partial_result(std::span<const CertifiedSlice> slices,
                                               const std::string& cause) {
  progress_.reset();
  std::vector<std::string> paths;
  if (raw_directory_ && appended_count_ > 0) {
    const Result<fs::path> path = raw_directory_->commit_separately(
        format_failure_label(last_slice_index_ + 1, slice_count_, cause));
    RETURN_IF_ERROR(path);
    paths.push_back(*path);
  }
  const fs::path first_path =
      netcdf_files_.empty() ? fs::path() : choose_partial_file_path(options_.netcdf_path);
  for (const auto& [series, file] : netcdf_files_) {
    if (file.writer->get_record_count() == 0) continue;
    paths.push_back(file.path == options_.netcdf_path ? first_path : get_second_path(first_path));
    file.mark_partial(paths.back());
    RETURN_IF_ERROR(file.writer->finish(slices));
    RETURN_IF_ERROR(file.writer->commit_file());
  }
  if (!paths.empty())
    print_note(
        fmt::format("note: the results before the failure are in {}", fmt::join(paths, " and ")));
  return {};
}

Result<void> ResultOutput::open_raw_directory(const ResultSource& source) {
  std::set<std::string> file_names;
  const auto steps_by_slice = list_steps_by_slice(options_.steps, source);
  for (int index = 0; index < std::ssize(steps_by_slice); ++index) {
    for (const int64_t step : steps_by_slice[index]) file_names.insert(get_file_name(index, step));
  }
  // An earlier fetch has written these before the cluster released them.
  std::vector<std::string> kept_names;
  for (const auto& [index, digest] : source.released_digests) {
    const std::string name = format_slice_file_name(index);
    const Result<Digest> file_digest = compute_file_digest(fs::path(options_.raw_directory) / name);
    if (file_digest && *file_digest == digest && file_names.insert(name).second)
      kept_names.push_back(name);
  }
  Result<std::unique_ptr<RawDirectory>> directory = RawDirectory::create(
      options_.raw_directory, file_names, options_.steps.step_index.has_value(), options_.inputs);
  RETURN_IF_ERROR(directory);
  raw_directory_ = *std::move(directory);
  raw_directory_->set_kept_names({kept_names.begin(), kept_names.end()});
  return {};
}

Result<void> ResultOutput::open_netcdf_files(const ResultSource& source) {
  const pb::Problem& problem = source.job.get_problem();
  // A shell completes the name of a directory with a slash.
  if (const fs::path path = options_.netcdf_path;
      !path.has_filename() && is_zarr_path(path.parent_path()))
    options_.netcdf_path = path.parent_path();
  for (const fs::path& path : options_.list_netcdf_paths(problem))
    RETURN_IF_ERROR(options_.inputs.check_replaceable(path));
  const auto series_list =
      options_.netcdf_selection.list_series(problem, !options_.steps.is_default());
  RETURN_IF_ERROR(series_list);
  RETURN_IF_ERROR(check_second_path(options_.netcdf_path, /*is_written=*/series_list->size() > 1));
  for (const ResultSeries series : *series_list) {
    Result<std::vector<ModelField>> fields = describe_checked_fields(source.job, *source.model);
    RETURN_IF_ERROR(fields);
    Result<ResultDescription> description = describe_result(
        source.job.job, source.run_id, series, *std::move(fields), source.model->step_duration_s);
    RETURN_IF_ERROR(description);
    description->is_partial = source.is_partial;
    description->earlier_runs = source.earlier_runs;
    description->unverified_label = source.unverified_label;
    description->is_in_process = source.is_in_process;
    const fs::path path = options_.netcdf_path;
    Result<SeriesFile> file =
        SeriesFile::create(netcdf_files_.empty() ? path : get_second_path(path),
                           *std::move(description), options_.netcdf_selection);
    RETURN_IF_ERROR(file);
    netcdf_files_.emplace(series, *std::move(file));
  }
  if (netcdf_files_.contains(ResultSeries::kStates)) return {};
  std::vector<pb::Problem> problems(source.earlier_runs.size() + 1, problem);
  std::ranges::transform(source.earlier_runs, problems.begin(), &EarlierRun::problem);
  assembler_.emplace(std::move(problems));
  return {};
}

Result<void> ResultOutput::open_restart_file(const ResultSource& source) {
  const fs::path path = options_.restart_path;
  RETURN_IF_ERROR(options_.inputs.check_replaceable(path));
  RETURN_IF_ERROR(check_named_path(path));
  for (const auto& [series, file] : netcdf_files_) {
    if (fs::weakly_canonical(fs::absolute(file.path)) != fs::weakly_canonical(fs::absolute(path)))
      continue;
    return make_error(ErrorCode::kInvalidArgument,
                      "--restart={} is also a file of --output; expected another path",
                      path.string());
  }
  auto steps_by_slice = list_steps_by_slice(options_.steps, source);
  // A state of an earlier run would need that run's job.
  steps_by_slice.erase(steps_by_slice.begin(), steps_by_slice.end() - source.slice_count);
  std::erase(steps_by_slice, std::vector<int64_t>());
  if (steps_by_slice.empty()) {
    return make_error(ErrorCode::kConflict,
                      "--restart selects no state in the {} saved slices of run {}",
                      source.slice_count, source.run_id);
  }
  restart_state_ = {source.job.job, source.run_id, steps_by_slice.back().back()};
  if (!raw_directory_ && !netcdf_files_.contains(ResultSeries::kStates)) {
    options_.steps = {restart_state_.step_index, std::nullopt};
    state_count_ = 1;
  }
  restart_file_ = std::make_unique<netcdf::OutputFile>(path, register_temporary_path);
  return restart_file_->get_status();
}

Result<void> ResultOutput::finish_netcdf_files(std::span<const CertifiedSlice> slices) {
  for (const auto& [series, file] : netcdf_files_) {
    RETURN_IF_ERROR(file.writer->finish(slices));
    summary_["output"] = options_.netcdf_path;
    if (series == ResultSeries::kStates) continue;
    summary_[get_series_name(series)] = {{"output", file.path},
                                         {"record_count", file.writer->get_record_count()},
                                         {"error_bound", file.writer->get_max_error_bound()}};
  }
  return {};
}

std::string ResultOutput::get_file_name(int slice_index, int64_t step_index) const {
  return options_.steps.is_default() ? format_slice_file_name(slice_index)
                                     : fmt::format("step_{:09}.f64", step_index);
}

std::string format_output_summary(const nlohmann::json& summary) {
  std::vector<std::string> lines;
  for (const char* name : {"means", "snapshots"}) {
    if (!summary.contains(name)) continue;
    const nlohmann::json& series = summary.at(name);
    lines.push_back(fmt::format(
        "{} {}, error bound {:.3g}, written to {}", series.at("record_count").dump(), name,
        series.at("error_bound").get<double>(), series.at("output").get<std::string>()));
  }
  if (lines.empty() || summary.contains("raw_directory") || summary.contains("restart")) {
    lines.push_back(format_state_summary(summary, /*has_netcdf_states=*/lines.empty()));
  }
  return fmt::format("{}{}", summary.at("partial") ? "PARTIAL result: " : "",
                     fmt::join(lines, "; "));
}

}  // namespace parareal::cli
