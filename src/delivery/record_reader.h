// Reads the records of one series from a run's saved slices, as these arrive.
#pragma once

#include <optional>

#include "result/result_writer.h"
#include "scheme/model/model_description.h"

namespace parareal {

class RecordReader {
 public:
  using RecordHandler = std::function<Result<void>(OutputRecord)>;

  // `problem` outlives the reader. With `keeps_partial_mean`, it holds one record's values between
  // calls. Otherwise it reads a mean's slices only once all of them are saved.
  RecordReader(const pb::Problem& problem, ResultSeries series, bool keeps_partial_mean)
      : problem_(problem), series_(series), keeps_partial_mean_(keeps_partial_mean) {}

  // Passes on, in order, the records that end within `certificates` and after `last_step_index`.
  Result<void> read_records(std::span<const pb::Certificate> certificates, int64_t last_step_index,
                            const ArrayReader& read_array, const RecordHandler& handle_record);

 private:
  // Counts the slices up to the last of the first `slice_count` in which a new mean ends.
  int count_slices_of_whole_means(int slice_count) const;
  bool needs_slice(int slice_index) const;
  std::vector<OutputRecord> assemble_records(RecordAssembler& mean_assembler, int slice_index,
                                             std::vector<double> values) const;

  const pb::Problem& problem_;
  ResultSeries series_;
  bool keeps_partial_mean_;
  // Where `mean_assembler_` continues, and the end of the last record that was passed on.
  int next_slice_index_ = 0;
  int64_t assembled_step_index_ = 0;
  std::optional<RecordAssembler> mean_assembler_;
};

}  // namespace parareal
