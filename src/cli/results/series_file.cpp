#include "cli/results/series_file.h"

#include "cli/results/zarr_directory.h"
#include "cli/support/temporary_paths.h"
#include "netcdf/output/output_file.h"

namespace parareal::cli {
namespace {

Result<std::unique_ptr<ArrayFile>> create_array_file(const std::filesystem::path& path) {
  if (is_zarr_path(path)) return create_zarr_directory(path);
  return {std::make_unique<netcdf::OutputFile>(path, register_temporary_path)};
}

}  // namespace

Result<SeriesFile> SeriesFile::create(const std::filesystem::path& path,
                                      ResultDescription description,
                                      const NetcdfSelection& selection) {
  const Result<RegionRanges> ranges = selection.parse_region();
  RETURN_IF_ERROR(ranges);
  Result<SelectedRegion> region =
      select_region(std::move(description.fields), *ranges, "--region ");
  RETURN_IF_ERROR(region);
  description.fields = std::move(region->fields);
  description.variable_names = selection.list_variable_names();
  Result<std::unique_ptr<ArrayFile>> file = create_array_file(path);
  RETURN_IF_ERROR(file);
  auto writer = ResultWriter::create(*std::move(file), std::move(description));
  RETURN_IF_ERROR(writer);
  return SeriesFile{path, *std::move(writer),
                    ranges->empty() ? std::vector<RegionSegment>() : list_segments(region->boxes)};
}

PreparedRecord SeriesFile::prepare_record(OutputRecord record) const {
  if (!segments.empty()) record.values = extract_segments(segments, record.values);
  return writer->prepare_record(std::move(record));
}

}  // namespace parareal::cli
