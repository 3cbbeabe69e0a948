// An array of float64 that is stored in parts along its first axis, whose elements are its records.
// Its index is a manifest; docs/internals/input-series.md has the format.
#pragma once

#include <cstdint>
#include <functional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "manifest/manifest.h"

namespace parareal {

inline constexpr int64_t kMaxSeriesSizeBytes = ManifestLimits{}.max_content_size_bytes;
inline constexpr int64_t kMaxRecordSizeBytes = int64_t{128} << 20;

// Consecutive whole records.
struct SeriesPart {
  int64_t record_count = 0;
  std::vector<SizedDigest> blobs{};  // Its chunks: one, unless a record exceeds a chunk.
  std::vector<double> summary{};     // Defined by the model. The index omits it.

  bool operator==(const SeriesPart&) const = default;
};

struct InputSeries {
  std::vector<int64_t> record_shape{};  // Empty if a record is one value.
  std::vector<SeriesPart> parts{};

  int64_t count_records() const;
  // The record count, followed by `record_shape`.
  std::vector<int64_t> get_shape() const;
  // In the order of the values, and so possibly with repetitions.
  std::vector<SizedDigest> list_blobs() const;
  bool operator==(const InputSeries&) const = default;
};

// Returns the index of a series with at least one part.
std::string encode_series(const InputSeries& series);
// Decodes and validates an untrusted index. Fails with kInvalidArgument.
Result<InputSeries> parse_series(std::string_view index);

// Cuts a stream of records into parts. It buffers at most 4 MiB, or one record.
class SeriesEncoder {
 public:
  using BlobWriter =
      std::function<Result<void>(const SizedDigest& blob, std::span<const double> values)>;
  using SummaryMerger =
      std::function<std::vector<double>(std::span<const double>, std::span<const double>)>;

  // `merge_summaries` gets an empty first argument for a part's first record. It may be null if no
  // record has a summary.
  SeriesEncoder(std::vector<int64_t> record_shape, BlobWriter write_blob,
                SummaryMerger merge_summaries = nullptr);

  // Parts begin at fixed multiples of `record_number` >= 0. Overlapping series therefore share
  // their inner parts if it counts from a common origin, such as a fixed date.
  Result<void> add_record(std::span<const double> values, int64_t record_number,
                          std::span<const double> summary = {});
  Result<InputSeries> finish();

 private:
  Result<void> write_part();

  const BlobWriter write_blob_;
  const SummaryMerger merge_summaries_;
  InputSeries series_;
  SeriesPart part_;
  int64_t part_number_ = 0;
  std::vector<double> values_;  // Of `part_`.
};

}  // namespace parareal
