#include "manifest/series.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <cstring>
#include <numeric>
#include <utility>

#include "common/check.h"

namespace parareal {
namespace {

constexpr const char* kShapeKey = "record_shape";
constexpr size_t kMaxRecordRank = 3;
// A task fetches whole parts, so they should be shorter than a slice.
constexpr int64_t kMaxPartSizeBytes = int64_t{4} << 20;
constexpr int64_t kMaxPartRecordCount = 64;

std::string encode_shape(const std::vector<int64_t>& shape) {
  return {reinterpret_cast<const char*>(shape.data()), shape.size() * sizeof(int64_t)};
}

std::vector<int64_t> decode_shape(const ManifestAttributes& attributes) {
  const auto entry = attributes.find(kShapeKey);
  if (entry == attributes.end() || entry->second.size() < sizeof(int64_t)) return {};
  std::vector<int64_t> shape(entry->second.size() / sizeof(int64_t));
  std::memcpy(shape.data(), entry->second.data(), shape.size() * sizeof(int64_t));
  return shape;
}

int64_t compute_record_size_bytes(const InputSeries& series) {
  return std::accumulate(series.record_shape.begin(), series.record_shape.end(),
                         int64_t{sizeof(double)}, std::multiplies());
}

Result<void> validate_record_shape(const std::vector<int64_t>& shape) {
  double size_bytes = sizeof(double);
  for (const int64_t extent : shape) size_bytes *= std::max(static_cast<double>(extent), 0.0);
  if (shape.size() <= kMaxRecordRank && size_bytes > 0 && size_bytes <= kMaxRecordSizeBytes)
    return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "the index has record_shape=[{}]; expected at most {} positive extents and at "
                    "most {} MiB of float64",
                    fmt::join(std::span(shape).first(std::min(shape.size(), size_t{8})), ", "),
                    kMaxRecordRank, kMaxRecordSizeBytes >> 20);
}

}  // namespace

int64_t InputSeries::count_records() const {
  int64_t record_count = 0;
  for (const SeriesPart& part : parts) record_count += part.record_count;
  return record_count;
}

std::vector<int64_t> InputSeries::get_shape() const {
  std::vector<int64_t> shape = record_shape;
  shape.insert(shape.begin(), count_records());
  return shape;
}

std::vector<SizedDigest> InputSeries::list_blobs() const {
  std::vector<SizedDigest> blobs;
  for (const SeriesPart& part : parts)
    blobs.insert(blobs.end(), part.blobs.begin(), part.blobs.end());
  return blobs;
}

std::string encode_series(const InputSeries& series) {
  Manifest manifest{.attributes = {{kShapeKey, encode_shape(series.record_shape)}}};
  for (const SeriesPart& part : series.parts) {
    ManifestEntry entry{.path = fmt::format("{:06}", manifest.entries.size()),
                        .size_bytes = part.record_count * compute_record_size_bytes(series)};
    for (const SizedDigest& blob : part.blobs) entry.chunk_digests.push_back(blob.digest);
    manifest.entries.push_back(std::move(entry));
  }
  return encode_manifest(manifest);
}

Result<InputSeries> parse_series(std::string_view index) {
  const Result<Manifest> manifest = parse_manifest(index);
  RETURN_IF_ERROR(manifest);
  InputSeries series{.record_shape = decode_shape(manifest->attributes)};
  RETURN_IF_ERROR(validate_record_shape(series.record_shape));
  for (const ManifestEntry& entry : manifest->entries) {
    SeriesPart part{.record_count = entry.size_bytes / compute_record_size_bytes(series)};
    for (size_t chunk_index = 0; chunk_index < entry.chunk_digests.size(); ++chunk_index)
      part.blobs.push_back(entry.get_chunk(chunk_index));
    if (part.record_count > 0) series.parts.push_back(std::move(part));
  }
  if (!series.parts.empty() && encode_series(series) == index) return series;
  return make_error(ErrorCode::kInvalidArgument,
                    "the manifest is no index of a series; expected only the attribute {}, and "
                    "files 000000, 000001 and so on of at least 1 whole record each",
                    kShapeKey);
}

SeriesEncoder::SeriesEncoder(std::vector<int64_t> record_shape, BlobWriter write_blob,
                             SummaryMerger merge_summaries)
    : write_blob_(std::move(write_blob)),
      merge_summaries_(std::move(merge_summaries)),
      series_{.record_shape = std::move(record_shape)} {}

Result<void> SeriesEncoder::add_record(std::span<const double> values, int64_t record_number,
                                       std::span<const double> summary) {
  RETURN_IF_ERROR(validate_record_shape(series_.record_shape));
  const int64_t record_size_bytes = compute_record_size_bytes(series_);
  CHECK(std::cmp_equal(values.size_bytes(), record_size_bytes),
        "a record has size_bytes={}; expected {}", values.size_bytes(), record_size_bytes);
  const int64_t max_record_count =
      std::clamp(kMaxPartSizeBytes / record_size_bytes, int64_t{1}, kMaxPartRecordCount);
  const int64_t part_number = record_number / max_record_count;
  if (std::exchange(part_number_, part_number) != part_number) RETURN_IF_ERROR(write_part());
  values_.insert(values_.end(), values.begin(), values.end());
  if (!summary.empty()) part_.summary = merge_summaries_(part_.summary, summary);
  return ++part_.record_count == max_record_count ? write_part() : Result<void>();
}

Result<InputSeries> SeriesEncoder::finish() {
  RETURN_IF_ERROR(write_part());
  return std::move(series_);
}

Result<void> SeriesEncoder::write_part() {
  if (part_.record_count == 0) return {};
  if (std::ssize(series_.parts) == ManifestLimits{}.max_entry_count) {
    return make_error(ErrorCode::kResourceExhausted,
                      "the series has more than {} records; expected at most {} parts",
                      series_.count_records(), series_.parts.size());
  }
  for (std::span<const double> rest = values_; !rest.empty();) {
    const auto chunk = rest.first(std::min(rest.size(), kManifestChunkSizeBytes / sizeof(double)));
    part_.blobs.push_back({compute_digest(chunk), static_cast<int64_t>(chunk.size_bytes())});
    RETURN_IF_ERROR(write_blob_(part_.blobs.back(), chunk));
    rest = rest.subspan(chunk.size());
  }
  series_.parts.push_back(std::exchange(part_, {}));
  values_.clear();
  return {};
}

}  // namespace parareal
