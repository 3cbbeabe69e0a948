#include "cli/results/series_file.h"

#include "cli/support/temporary_paths.h"

namespace parareal::cli {

Result<SeriesFile> SeriesFile::create(const std::filesystem::path& path,
                                      netcdf::ResultDescription description,
                                      const NetcdfSelection& selection) {
  const Result<RegionRanges> ranges = selection.parse_region();
  RETURN_IF_ERROR(ranges);
  if (description.series != netcdf::Series::kStates) {
    Result<SelectedRegion> stored_region =
        select_planned_region(description.fields, description.problem);
    RETURN_IF_ERROR(stored_region);
    description.fields = std::move(stored_region->fields);
  }
  Result<SelectedRegion> region =
      select_region(std::move(description.fields), *ranges, "--region ");
  RETURN_IF_ERROR(region);
  description.fields = std::move(region->fields);
  description.variable_names = selection.list_variable_names();
  auto writer = netcdf::ResultWriter::create(path, std::move(description), register_temporary_path);
  RETURN_IF_ERROR(writer);
  return SeriesFile{path, *std::move(writer),
                    ranges->empty() ? std::vector<RegionSegment>() : list_segments(region->boxes)};
}

netcdf::Record SeriesFile::prepare_record(OutputRecord record) const {
  if (!segments.empty()) record.values = extract_segments(segments, record.values);
  return writer->prepare_record(std::move(record));
}

}  // namespace parareal::cli
