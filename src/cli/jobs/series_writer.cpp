#include "cli/jobs/series_writer.h"

#include <malloc.h>

#include <algorithm>
#include <cmath>

#include "cli/support/console.h"
#include "cli/support/interrupt.h"
#include "common/calendar.h"

namespace parareal::cli {
namespace {

constexpr double kProgressPeriodS = 10;
constexpr int kMmapThresholdBytes = 4 << 20;

int64_t round_to_minutes(double time_years) {
  return std::llround(time_years * 365 * kSecondsPerDay / 60);
}

// The median, so that a gap or a selection of other dates does not change it.
int64_t compute_spacing_minutes(std::span<const double> times) {
  std::vector<double> spacings;
  for (size_t index = 1; index < times.size(); ++index)
    spacings.push_back(times[index] - times[index - 1]);
  if (spacings.empty()) return 1;
  std::ranges::sort(spacings);
  return std::max<int64_t>(round_to_minutes(spacings[spacings.size() / 2]), 1);
}

}  // namespace

netcdf::SeriesConsumer SeriesWriter::make_consumer(const Encoder& encode) {
  const auto consume = [this, encode](const netcdf::RecordStreams& streams,
                                      const netcdf::InputArrays& arrays,
                                      bool has_missing_keys) -> Result<void> {
    // Each thread's arena would otherwise keep the records that it has freed.
    mallopt(M_MMAP_THRESHOLD, kMmapThresholdBytes);
    mallopt(M_TRIM_THRESHOLD, kMmapThresholdBytes);
    if (has_missing_keys) parts_ = std::make_shared<PartStore>();
    if (encode) return encode(streams, arrays);
    const netcdf::RecordStream& stream = streams.begin()->second;
    const auto read_record = [&]() -> Result<SeriesRecord> {
      Result<std::vector<double>> values = stream.read_record();
      RETURN_IF_ERROR(values);
      return SeriesRecord{*std::move(values)};
    };
    RETURN_IF_ERROR(add_series(streams.begin()->first, stream, read_record, nullptr));
    return {};
  };
  return {consume, is_import_};
}

Result<std::vector<double>> SeriesWriter::add_series(
    const std::string& name, const netcdf::RecordStream& stream, const RecordReader& read_record,
    const SeriesEncoder::SummaryMerger& merge_summaries) {
  const auto write_part = [&](const SizedDigest& blob, std::span<const double> values) {
    return parts_->write_part(blob.digest, std::as_bytes(values));
  };
  SeriesEncoder encoder(stream.record_shape, write_part, merge_summaries);
  const int64_t spacing_minutes = compute_spacing_minutes(stream.times);
  for (int64_t index = 0; index < stream.record_count; ++index) {
    RETURN_IF_ERROR(check_interrupt());
    const Result<SeriesRecord> record = read_record();
    RETURN_IF_ERROR(record);
    const int64_t record_number =
        stream.times.empty() ? index : round_to_minutes(stream.times[index]) / spacing_minutes;
    RETURN_IF_ERROR(encoder.add_record(record->values, record_number, record->summary));
    if (time_since_progress_.get_elapsed_s() < kProgressPeriodS) continue;
    time_since_progress_ = {};
    print_note(fmt::format("{}: {} of {} records converted", name, index + 1, stream.record_count));
  }
  Result<InputSeries> series = encoder.finish();
  RETURN_IF_ERROR(series);
  std::vector<double> summary;
  for (SeriesPart& part : series->parts) {
    if (merge_summaries) summary = merge_summaries(summary, std::exchange(part.summary, {}));
  }
  std::string index = encode_series(*series);
  entries_[name] = {{"shape", series->get_shape()},
                    {"index_sha256", format_hex(compute_digest(index))},
                    {"index_size_bytes", index.size()}};
  RETURN_IF_ERROR(add_series_source(std::move(index),
                                    std::bind_front(&PartStore::read_part, parts_),
                                    /*data_set_id=*/"", job_.series));
  return summary;
}

void SeriesWriter::add_array(const std::string& name, const std::vector<int64_t>& shape,
                             std::vector<double> values) {
  entries_[name] = job_.add_array(shape, std::move(values));
}

}  // namespace parareal::cli
