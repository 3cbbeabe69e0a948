#include "manifest/series.h"

#include <gmock/gmock.h>

namespace parareal {
namespace {

using testing::ElementsAre;
using testing::Field;
using testing::HasSubstr;

// Each value of a record is its number, and a part's summary is the number of its last record.
InputSeries encode_records(int64_t first_number, int64_t end_number,
                           int64_t record_value_count = 3) {
  SeriesEncoder encoder(
      {record_value_count},
      [](const SizedDigest& blob, std::span<const double> values) {
        EXPECT_EQ(blob.digest, compute_digest(values));
        return Result<void>();
      },
      [](std::span<const double>, std::span<const double> second) {
        return std::vector(second.begin(), second.end());
      });
  for (int64_t number = first_number; number < end_number; ++number) {
    const std::vector values(record_value_count, static_cast<double>(number));
    EXPECT_TRUE(encoder.add_record(values, number, std::span(values).first(1)));
  }
  return *encoder.finish();
}

auto has_record_count(int64_t count) { return Field(&SeriesPart::record_count, count); }

TEST(SeriesTest, OverlappingSeriesShareTheirInnerParts) {
  const InputSeries first = encode_records(10, 200);
  const InputSeries second = encode_records(63, 192);
  ASSERT_THAT(first.parts, ElementsAre(has_record_count(54), has_record_count(64),
                                       has_record_count(64), has_record_count(8)));
  EXPECT_THAT(second.parts, ElementsAre(has_record_count(1), first.parts[1], first.parts[2]));
  EXPECT_THAT(first.parts[1].summary, ElementsAre(127));
}

TEST(SeriesTest, IndexRoundTripsWithRecordsOfSeveralChunks) {
  const InputSeries series = encode_records(0, 2, kManifestChunkSizeBytes / 8 + 1);
  EXPECT_EQ(series.list_blobs().size(), 4);
  const InputSeries parsed_series = *parse_series(encode_series(series));
  EXPECT_EQ(parsed_series.list_blobs(), series.list_blobs());
  EXPECT_EQ(parsed_series.get_shape(), series.get_shape());
}

TEST(SeriesTest, IndexWithAPartialRecordOrAnInvalidShapeIsRefused) {
  Manifest manifest = *parse_manifest(encode_series(encode_records(0, 2)));
  manifest.entries[0].size_bytes -= 8;
  EXPECT_THAT(parse_series(encode_manifest(manifest)).error().message, HasSubstr("whole record"));
  manifest.attributes["record_shape"] = std::string(8, '\0');
  EXPECT_THAT(parse_series(encode_manifest(manifest)).error().message,
              HasSubstr("record_shape=[0]"));
}

}  // namespace
}  // namespace parareal
