#include "cli/results/series_file.h"

#include "cli/results/zarr_directory.h"
#include "cli/support/console.h"
#include "cli/support/temporary_paths.h"
#include "netcdf/file/dataset.h"
#include "netcdf/output/output_file.h"
#include "result/job_result.h"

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

Result<void> check_derived_path(const std::filesystem::path& path) {
  if (std::error_code error;
      !std::filesystem::is_regular_file(path, error) || std::filesystem::is_empty(path))
    return {};
  if (const auto dataset = netcdf::Dataset::open(path)) {
    const Result<netcdf::Variable> time = (*dataset)->get_variable("time");
    if (time && time->get_global_attribute("source").starts_with("parareal")) return {};
  }
  return make_error(ErrorCode::kConflict,
                    "the output {} exists, and is no result of parareal; move it, or choose "
                    "another --output",
                    path.string());
}

Result<void> check_second_path(const std::filesystem::path& path, bool is_written) {
  const std::filesystem::path second_path = get_second_path(path);
  if (is_written) return check_derived_path(second_path);
  // It is not removed, because it may be the only copy of another result.
  if (std::filesystem::exists(path) && std::filesystem::exists(second_path)) {
    print_warnings(second_path.string(),
                   {"this file is not part of the new result, and was not replaced"});
  }
  return {};
}

PreparedRecord SeriesFile::prepare_record(OutputRecord record) const {
  if (!segments.empty()) record.values = extract_segments(segments, record.values);
  return writer->prepare_record(std::move(record));
}

}  // namespace parareal::cli
