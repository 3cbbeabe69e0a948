// Where a command writes a trajectory: any of raw files, NetCDF results and a restart file.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "cli/jobs/loaded_job.h"
#include "cli/jobs/restart_file.h"
#include "cli/results/raw_directory.h"
#include "cli/results/series_file.h"
#include "cli/results/step_selection.h"
#include "cli/support/command_line.h"
#include "cli/support/progress_bars.h"
#include "result/job_result.h"
#include "scheme/output/chain_assembler.h"

namespace parareal::cli {

struct OutputOptions {
  std::string raw_directory;
  std::string netcdf_path;
  StepSelection steps;
  NetcdfSelection netcdf_selection{};
  std::string restart_path{};  // Gets the last selected state.
  bool shows_progress = true;
  bool has_derived_name = false;  // The user has not given the file name of `netcdf_path`.
  ProtectedInputs inputs{};
  // If set, a command model's result is only staged and checked, and its commit is appended here.
  std::vector<std::function<Result<void>()>>* deferred_commits = nullptr;

  // Adds --raw, --output, --restart, --step, --every and the options of NetcdfSelection.
  void add_options(Command& command);
  bool needs_model() const { return !netcdf_path.empty() || !steps.is_default(); }
  // Only a single step is useful without a destination.
  Result<void> require_destination() const;
  // `netcdf_path`, and the file beside it if there are two series.
  std::vector<std::filesystem::path> list_netcdf_paths(const pb::Problem& problem) const;
};

struct StateRecord {
  int slice_index;  // Counts the slices of the earlier runs too.
  int64_t step_index;
  std::vector<double> values;
  Digest digest;
};

struct PreparedState {
  int slice_index;
  int64_t step_index;
  Digest digest;
  PreparedRecord netcdf_record;
  std::vector<double> restart_values{};  // Empty unless the restart file has this state.
};

struct ResultSource {
  const LoadedJob& job;
  const ModelDescription* model;  // Required for NetCDF output.
  std::string run_id;             // Empty unless a cluster computed the result.
  int slice_count;                // Of the slices that are available.
  bool is_partial = false;
  std::vector<EarlierRun> earlier_runs{};  // Those to write before it.
  // As in ResultDescription.
  std::string unverified_label{};
  bool is_in_process = false;
  // Of the outputs that StepSelection.released_steps omits, by the index of StateRecord.
  std::map<int, Digest> released_digests{};
};

// Nothing appears at the destinations before `finish`.
class ResultOutput {
 public:
  static Result<std::unique_ptr<ResultOutput>> create(const OutputOptions& options,
                                                      const ResultSource& source);

  // A destination may need the states, the diagnostics of the job's [output], or both.
  bool needs_states() const { return raw_directory_ || restart_file_ || !assembler_; }
  bool needs_diagnostics() const { return assembler_.has_value(); }
  // Those of the options, without the states that no destination needs.
  const StepSelection& get_steps() const { return options_.steps; }

  // Each selected state is passed to `prepare`, on any thread and in any order, and then to
  // `append`, one at a time and in step order.
  Result<PreparedState> prepare(StateRecord record) const;
  // As `prepare`, for `record` without its values. Requires has_only_raw_files.
  using FileWriter = std::function<Result<void>(const std::filesystem::path&)>;
  Result<PreparedState> prepare_file(StateRecord record, const FileWriter& write_file) const;
  bool has_only_raw_files() const {
    return raw_directory_ && !restart_file_ && !netcdf_files_.contains(ResultSeries::kStates);
  }
  Result<void> append(const PreparedState& state);
  // Call it for every available slice in order, with no values for a slice that has none.
  Result<void> append_diagnostics(std::span<const double> diagnostics);

  // `slices` are the available ones; an exact solve needs none. Returns a summary.
  Result<nlohmann::json> finish(std::span<const CertifiedSlice> slices);
  // In place of `finish`, if the solve has failed with `cause` and no write has. Writes any
  // records to the paths of partial_paths.h, and says so. `slices` are as for `finish`.
  Result<void> keep_partial_result(std::span<const CertifiedSlice> slices,
                                   const std::string& cause);

 private:
  explicit ResultOutput(OutputOptions options) : options_(std::move(options)) {}

  Result<void> open_raw_directory(const ResultSource& source);
  Result<void> open_netcdf_files(const ResultSource& source);
  Result<void> open_restart_file(const ResultSource& source);
  Result<void> finish_netcdf_files(std::span<const CertifiedSlice> slices);
  std::string get_file_name(int slice_index, int64_t step_index) const;

  OutputOptions options_;
  std::unique_ptr<RawDirectory> raw_directory_;
  std::unique_ptr<netcdf::OutputFile> restart_file_;
  RestartState restart_state_{};
  std::map<ResultSeries, SeriesFile> netcdf_files_;
  std::optional<ChainAssembler> assembler_;
  int slice_count_ = 0;
  int assembled_count_ = 0;
  std::string partial_label_;
  int64_t state_count_ = 0;
  int64_t appended_count_ = 0;
  int last_slice_index_ = 0;
  nlohmann::json summary_ = nlohmann::json::object();
  std::optional<ProgressBars> progress_{std::in_place};
};

// The text form of the summary that `finish` returns.
std::string format_output_summary(const nlohmann::json& summary);

}  // namespace parareal::cli
