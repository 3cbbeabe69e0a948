#include "netcdf/output/file_origin.h"

#include <netcdf.h>

#include <cmath>
#include <string>

#include "common/version.h"
#include "netcdf_library/library_lock.h"

namespace parareal::netcdf {
namespace {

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
  const std::string source = read_global_text(file_id, "source");
  // The file of an ensemble has no source if its members differ in it.
  if (!source.starts_with("parareal") && !has_global_attribute(file_id, "parareal_format_version"))
    return FileOrigin::kOtherProgram;
  if (!has_global_attribute(file_id, "result_status") || is_rewritten(file_id))
    return FileOrigin::kRelatedFile;
  return source.starts_with("parareal " + std::string(kReleaseVersion))
             ? FileOrigin::kResult
             : FileOrigin::kEarlierResult;
}

}  // namespace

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
  return origin;
}

}  // namespace parareal::netcdf
