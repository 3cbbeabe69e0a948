#include "cli/jobs/series_source.h"

#include "manifest/series.h"

namespace parareal::cli {

Result<void> add_series_source(std::string index, BlobReader read_part, std::string data_set_id,
                               SeriesSources& sources) {
  const Result<InputSeries> series = parse_series(index);
  RETURN_IF_ERROR(series);
  const Digest index_digest = compute_digest(index);
  SeriesSource source{std::move(index), {}, std::move(read_part), std::move(data_set_id)};
  for (const SizedDigest& blob : series->list_blobs())
    source.part_sizes_bytes[blob.digest] = blob.size_bytes;
  sources.emplace(index_digest, std::make_shared<const SeriesSource>(std::move(source)));
  return {};
}

}  // namespace parareal::cli
