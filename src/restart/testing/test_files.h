// Writes the files of a launch for tests.
#pragma once

#include <gmock/gmock.h>
#include <netcdf.h>

#include <fstream>
#include <map>

#include "common/file.h"
#include "restart/launch_file.h"

namespace parareal::restart {

inline void require_success(int status) { CHECK(status == NC_NOERR, "{}", nc_strerror(status)); }

inline LaunchFile write_text_file(const std::filesystem::path& path, std::string_view content) {
  std::ofstream(path, std::ios::binary) << content;
  return {path.filename(), path};
}

inline std::string read_content(const LaunchFile& file) { return *read_file(file.path, 1 << 26); }

template <typename Value>
std::string get_error_message(const Result<Value>& result) {
  return result ? "" : result.error().message;
}

// A time series with the variables `time`, `temperature` and the scalar `step_count`.
struct SeriesContent {
  std::vector<double> times{};
  std::vector<double> temperatures{};
  int step_count = 0;
  std::map<std::string, std::string> attributes{};
  std::optional<double> fill_value{};
  int mode = NC_64BIT_OFFSET;
  const char* time_name = "time";  // The dimension is "time" in any case.
};

inline LaunchFile write_series_file(const std::filesystem::path& path,
                                    const SeriesContent& content) {
  int file_id = 0;
  int dimension_id = 0;
  int time_id = 0;
  int temperature_id = 0;
  int step_count_id = 0;
  require_success(nc_create(path.c_str(), content.mode, &file_id));
  for (const auto& [name, text] : content.attributes) {
    require_success(nc_put_att_text(file_id, NC_GLOBAL, name.c_str(), text.size(), text.data()));
  }
  require_success(nc_def_dim(file_id, "time", NC_UNLIMITED, &dimension_id));
  require_success(nc_def_var(file_id, content.time_name, NC_DOUBLE, 1, &dimension_id, &time_id));
  require_success(nc_def_var(file_id, "temperature", NC_DOUBLE, 1, &dimension_id, &temperature_id));
  require_success(nc_def_var(file_id, "step_count", NC_INT, 0, nullptr, &step_count_id));
  if (content.fill_value) {
    require_success(nc_put_att_double(file_id, temperature_id, "_FillValue", NC_DOUBLE, 1,
                                      &*content.fill_value));
  }
  require_success(nc_enddef(file_id));
  const size_t start = 0;
  const size_t count = content.times.size();
  require_success(nc_put_vara(file_id, time_id, &start, &count, content.times.data()));
  require_success(
      nc_put_vara(file_id, temperature_id, &start, &count, content.temperatures.data()));
  require_success(nc_put_var(file_id, step_count_id, &content.step_count));
  require_success(nc_close(file_id));
  return {path.filename(), path};
}

inline constexpr int kAllModes[] = {0, NC_64BIT_OFFSET, NC_CDF5, NC_NETCDF4,
                                    NC_NETCDF4 | NC_CLASSIC_MODEL};

}  // namespace parareal::restart
