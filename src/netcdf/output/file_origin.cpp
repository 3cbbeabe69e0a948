#include "netcdf/output/file_origin.h"

#include <netcdf.h>
#include <sys/stat.h>
#include <sys/xattr.h>

#include <cmath>
#include <cstdint>
#include <string>

#include "netcdf_library/library_lock.h"

namespace parareal::netcdf {
namespace {

constexpr const char* kTimeAttributeName = "user.parareal.mtime_ns";

int64_t get_modification_time_ns(const struct stat& status) {
  return status.st_mtim.tv_sec * int64_t{1'000'000'000} + status.st_mtim.tv_nsec;
}

bool is_modified_since_record(const std::filesystem::path& path) {
  int64_t time_ns = 0;
  struct stat status{};
  return getxattr(path.c_str(), kTimeAttributeName, &time_ns, sizeof(time_ns)) == sizeof(time_ns) &&
         stat(path.c_str(), &status) == 0 && get_modification_time_ns(status) > time_ns;
}

std::string read_global_text(int file_id, const char* name) {
  size_t length = 0;
  if (nc_inq_attlen(file_id, NC_GLOBAL, name, &length) != NC_NOERR) return "";
  std::string text(length, '\0');
  return nc_get_att_text(file_id, NC_GLOBAL, name, text.data()) == NC_NOERR ? text : "";
}

bool has_global_attribute(int file_id, const char* name) {
  return nc_inq_attid(file_id, NC_GLOBAL, name, nullptr) == NC_NOERR;
}

// xarray gives each float variable the fill value NaN. In a result, all others have a long_name.
bool is_foreign_variable(int file_id, int variable_id) {
  nc_type type = NC_NAT;
  nc_inq_vartype(file_id, variable_id, &type);
  if (type != NC_DOUBLE && nc_inq_attid(file_id, variable_id, "long_name", nullptr) != NC_NOERR)
    return true;
  size_t length = 0;
  double fill_value = 0;
  return nc_inq_attlen(file_id, variable_id, "_FillValue", &length) == NC_NOERR && length == 1 &&
         nc_get_att_double(file_id, variable_id, "_FillValue", &fill_value) == NC_NOERR &&
         std::isnan(fill_value);
}

// cdo and nco add a history by default, and a subset may lack a variable that every result has.
bool is_rewritten(int file_id) {
  int variable_count = 0;
  nc_inq_nvars(file_id, &variable_count);
  for (int variable_id = 0; variable_id < variable_count; ++variable_id) {
    if (is_foreign_variable(file_id, variable_id)) return true;
  }
  int bound_id = 0;
  return has_global_attribute(file_id, "history") ||
         nc_inq_varid(file_id, "error_bound", &bound_id) != NC_NOERR;
}

FileOrigin classify_file(int file_id) {
  // The file of an ensemble has no source if its members differ in it.
  if (!read_global_text(file_id, "source").starts_with("parareal") &&
      !has_global_attribute(file_id, "parareal_format_version")) {
    return FileOrigin::kOtherProgram;
  }
  return has_global_attribute(file_id, "result_status") && !is_rewritten(file_id)
             ? FileOrigin::kResult
             : FileOrigin::kRelatedFile;
}

}  // namespace

void record_modification_time(int descriptor) {
  struct stat status{};
  if (fstat(descriptor, &status) != 0) return;
  const int64_t time_ns = get_modification_time_ns(status);
  fsetxattr(descriptor, kTimeAttributeName, &time_ns, sizeof(time_ns), /*flags=*/0);
}

FileOrigin read_file_origin(const std::filesystem::path& path) {
  // nc_open cannot mistake a canonical path for a URL.
  std::error_code error;
  const std::filesystem::path local_path = std::filesystem::canonical(path, error);
  if (!std::filesystem::is_regular_file(local_path, error)) return FileOrigin::kUnknown;
  const auto lock = lock_netcdf_library();
  int file_id = 0;
  if (nc_open(local_path.c_str(), NC_NOWRITE, &file_id) != NC_NOERR) return FileOrigin::kUnknown;
  const FileOrigin origin = classify_file(file_id);
  nc_close(file_id);
  return origin == FileOrigin::kResult && is_modified_since_record(local_path)
             ? FileOrigin::kRelatedFile
             : origin;
}

}  // namespace parareal::netcdf
