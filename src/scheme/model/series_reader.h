// Reads ranges of a series, and tells which of its blobs will be read next. It holds at most one
// blob in memory.
#pragma once

#include <functional>
#include <optional>
#include <span>
#include <vector>

#include "common/result.h"
#include "manifest/series.h"
#include "scheme/problem/problem.h"

namespace parareal {

// Copies the blob of demand.awaited_part() to `bytes`, which has its size, and verifies it. A
// demand without that part only announces upcoming ones.
using PartReader =
    std::function<Result<void>(const pb::InputDemand& demand, std::span<std::byte> bytes)>;

class SeriesReader {
 public:
  // Reads the index of `input`, which is a series, and no part.
  static Result<SeriesReader> open(const pb::ModelInput& input, const PartReader& read_part);

  // The range lies within the series.
  Result<void> read_range(int64_t first_value_index, std::span<double> values,
                          const PartReader& read_part);
  // The next reads will be of these records, in ascending order.
  void expect_records(int64_t first_record_index, int64_t end_record_index);
  // Returns the blob that is expected after `skipped_count` others, if there is one.
  std::optional<pb::InputDemand::Part> find_upcoming_part(size_t skipped_count) const;

 private:
  SeriesReader(Digest index_digest, const InputSeries& series);
  size_t find_blob_index(int64_t value_index) const;
  pb::InputDemand::Part describe_part(size_t blob_index) const;

  Digest index_digest_;
  std::vector<SizedDigest> blobs_;
  std::vector<int64_t> first_value_indexes_ = {0};  // Of each blob, then the value count.
  int64_t record_value_count_;
  size_t next_blob_index_;
  size_t end_blob_index_;  // Of the expected ones.
  std::optional<size_t> loaded_blob_index_;
  std::vector<double> loaded_values_;
};

}  // namespace parareal
