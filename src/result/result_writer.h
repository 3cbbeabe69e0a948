// Writes a trajectory as a CF data set, one state at a time, in memory that does not grow with it.
#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "common/result.h"
#include "result/array_file.h"
#include "scheme/model/model_instance.h"
#include "scheme/output/record_assembler.h"
#include "scheme/scheme.pb.h"

namespace parareal {

// Means and snapshots are those of the job's [output] table, which also sets their encoding.
enum class ResultSeries { kStates, kMeans, kSnapshots };

// A run that precedes the described one in the same file.
struct EarlierRun {
  std::string run_id;
  pb::Problem problem;
  int slice_count;      // Up to the slice that the next run continues.
  double start_time_s;  // Of step index 0.
  double step_duration_s;
};

struct CertifiedSlice {
  pb::Certificate certificate;
  int64_t end_step_index;
  double error_bound;  // With any inherited error, in the norm of the described problem.
};

struct ResultDescription {
  pb::Problem problem;             // Complete, as after complete_problem.
  std::vector<ModelField> fields;  // From ModelInstance::describe_fields or select_region.
  double step_duration_s = 0;      // From PararealModelInfo.
  std::string title;               // The job's name.
  std::string job_json;            // The job, as the API formats it.
  std::string run_id;              // Empty for a local solve.
  bool is_partial = false;         // The run is not complete.
  ResultSeries series = ResultSeries::kStates;
  std::vector<std::string> variable_names{};  // Of state variables and integrals; empty for all.
  std::vector<EarlierRun> earlier_runs{};     // In time order.
  std::string unverified_label{};             // What could not be verified, if anything.
  std::string predecessor_run_id{};           // Empty unless the run is a continuation.
  std::optional<double> inherited_error_bound{};
  bool is_in_process = false;               // A local solve that uses the job's method.
  std::vector<std::string> input_report{};  // As in pb::Job.

  bool is_serial() const { return run_id.empty() && !is_in_process; }
};

// What the error bounds of a record need besides the certificates.
struct RecordSummary {
  PlannedRecord period{};
  double summation_bound = 0;
  std::vector<double> float32_errors{};            // Of each state variable.
  std::vector<double> integral_rounding_bounds{};  // Empty for ResultSeries::kStates.
};

// A state or a mean as the file stores it.
struct PreparedRecord {
  RecordSummary summary;
  std::vector<double> values;  // With the fill value where the mask is 0.
  std::vector<double> integrals;
};

class ResultWriter {
 public:
  static Result<std::unique_ptr<ResultWriter>> create(std::unique_ptr<ArrayFile> file,
                                                      ResultDescription description);
  ~ResultWriter();

  // Thread-safe, also beside `append_record`. Requires fields without `read_values`.
  PreparedRecord prepare_record(OutputRecord source) const;
  // Any steps may be written, in ascending order.
  Result<void> append_record(const PreparedRecord& record);
  // As prepare_record and append_record, for ResultSeries::kStates with all variables, with only a
  // part of the state in memory. Returns the record without its values.
  Result<PreparedRecord> append_streamed_state(int64_t step_index, const ValueReader& read_values);
  // As append_record, for a record whose `values` the file has already.
  Result<void> append_stored_record(const PreparedRecord& record);

  // Writes the certificates and fsyncs the file. `slices` are in time
  // order and include the slice of every appended step; an exact solve needs none.
  Result<void> finish(std::span<const CertifiedSlice> slices);
  // Gives the file its name. Requires a successful `finish`.
  Result<void> commit_file();

  int64_t get_record_count() const;
  // Of all records, with their rounding. Valid after `finish`.
  double get_max_error_bound() const;

 private:
  struct State;
  explicit ResultWriter(std::unique_ptr<State> state);

  std::unique_ptr<State> state_;
};

}  // namespace parareal
