// Turns streams of records into the series inputs of a job.
#pragma once

#include "cli/jobs/loaded_job.h"
#include "cli/jobs/part_store.h"
#include "cli/support/stopwatch.h"
#include "manifest/series.h"
#include "netcdf/input/model_inputs.h"

namespace parareal::cli {

struct SeriesRecord {
  std::vector<double> values;
  std::vector<double> summary{};
};

class SeriesWriter {
 public:
  using RecordReader = std::function<Result<SeriesRecord>()>;
  using Encoder =
      std::function<Result<void>(const netcdf::RecordStreams&, const netcdf::InputArrays&)>;

  // `job` gets the arrays and the series. It must outlive the writer.
  SeriesWriter(std::shared_ptr<PartStore> parts, bool is_import, LoadedJob& job)
      : parts_(std::move(parts)), is_import_(is_import), job_(job) {}

  // `encode` calls the next functions. By default, it stores the records as they are.
  netcdf::SeriesConsumer make_consumer(const Encoder& encode = nullptr);
  // Adds the series `name`, which has the shape and the times of `stream`. With `merge_summaries`,
  // returns the summary of all records.
  Result<std::vector<double>> add_series(const std::string& name,
                                         const netcdf::RecordStream& stream,
                                         const RecordReader& read_record,
                                         const SeriesEncoder::SummaryMerger& merge_summaries);
  void add_array(const std::string& name, const std::vector<int64_t>& shape,
                 std::vector<double> values);
  // The entries of model.inputs for all that was added.
  const nlohmann::json& get_entries() const { return entries_; }

 private:
  std::shared_ptr<PartStore> parts_;
  const bool is_import_;
  LoadedJob& job_;
  nlohmann::json entries_ = nlohmann::json::object();
  Stopwatch time_since_progress_;
};

}  // namespace parareal::cli
