#include "cli/results/series_file.h"

#include <cerrno>
#include <cstdio>

#include "cli/results/zarr_directory.h"
#include "cli/support/console.h"
#include "cli/support/temporary_paths.h"
#include "netcdf/file/file_checksum.h"
#include "netcdf/output/file_origin.h"
#include "netcdf/output/output_file.h"
#include "result/job_result.h"

namespace parareal::cli {
namespace {

Result<RenamableFile> create_array_file(const std::filesystem::path& path) {
  RETURN_IF_ERROR(check_named_path(path));
  if (is_zarr_path(path)) return create_zarr_directory(path);
  auto file = std::make_unique<netcdf::OutputFile>(path, register_temporary_path);
  auto set_path = std::bind_front(&netcdf::OutputFile::set_path, file.get());
  return RenamableFile{std::move(file), set_path};
}

Error refuse_other_file(const std::filesystem::path& path) {
  return make_error(ErrorCode::kConflict,
                    "the output {} exists, and is no result of parareal; move it, or choose "
                    "another path",
                    path.string());
}

bool has_file_content(const std::filesystem::path& path) {
  std::error_code error;
  return std::filesystem::is_regular_file(path, error) && !std::filesystem::is_empty(path, error);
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
  Result<RenamableFile> file = create_array_file(path);
  RETURN_IF_ERROR(file);
  const auto mark_partial = [array_file = file->file.get(), set_path = file->set_path,
                             title = description.title](const std::filesystem::path& new_path) {
    write_result_status(*array_file, title, /*is_partial=*/true);
    set_path(new_path);
  };
  auto writer = ResultWriter::create(std::move(file->file), std::move(description));
  RETURN_IF_ERROR(writer);
  return SeriesFile{path, *std::move(writer),
                    ranges->empty() ? std::vector<RegionSegment>() : list_segments(region->boxes),
                    mark_partial};
}

void write_result_status(ArrayFile& file, const std::string& title, bool is_partial) {
  file.set_text_attributes(kGlobalAttributes,
                           {{"title", is_partial ? "PARTIAL RESULT: " + title : title},
                            {"result_status", is_partial ? "partial" : "complete"}});
}

Result<void> check_named_path(const std::filesystem::path& path) {
  if (netcdf::has_checksum(path) ||
      netcdf::read_file_origin(path) != netcdf::FileOrigin::kOtherProgram) {
    return {};
  }
  return refuse_other_file(path);
}

Result<void> check_derived_path(const std::filesystem::path& path) {
  if (!has_file_content(path)) return {};
  const bool is_unmodified = netcdf::has_valid_checksum(path);
  // A damaged file is not parsed.
  if (is_unmodified || !netcdf::has_checksum(path)) {
    const netcdf::FileOrigin origin = netcdf::read_file_origin(path);
    if (origin == netcdf::FileOrigin::kEarlierResult) return {};
    if (origin != netcdf::FileOrigin::kResult) return refuse_other_file(path);
    if (is_unmodified) return {};
  }
  return make_error(ErrorCode::kConflict,
                    "the output {} was modified after parareal had written it, or is from a "
                    "development build without checksums; move it, or choose another path",
                    path.string());
}

Result<void> back_up_unverified_file(const std::filesystem::path& path) {
  if (!has_file_content(path)) return {};
  if (netcdf::has_valid_checksum(path)) {
    const netcdf::FileOrigin origin = netcdf::read_file_origin(path);
    if (origin == netcdf::FileOrigin::kResult || origin == netcdf::FileOrigin::kEarlierResult)
      return {};
  }
  // The new file replaces the target of a symbolic link.
  const std::string target = std::filesystem::weakly_canonical(path);
  std::string backup_path;
  for (int number = 1; backup_path.empty() || std::filesystem::exists(backup_path); ++number)
    backup_path = fmt::format("{}.~{}~", target, number);
  if (std::rename(target.c_str(), backup_path.c_str()) != 0)
    return errno == ENOENT ? Result<void>() : make_errno_error("rename", path);
  print_note(fmt::format("note: the earlier {} is now {}, since no checksum shows it unmodified",
                         path.string(), backup_path));
  return {};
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
