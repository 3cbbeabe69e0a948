// Reads a result file of this program as it is stored, in order to copy it.
#pragma once

#include <filesystem>
#include <map>
#include <string>
#include <vector>

#include "common/result.h"
#include "netcdf_library/library_lock.h"

namespace parareal::netcdf {

inline constexpr const char* kTimeName = "time";

struct StoredVariable {
  int id = 0;
  int type = 0;
  size_t value_size_bytes = 0;
  bool has_time_axis = false;
  // Of one record: both omit the time axis.
  std::vector<std::string> dimension_names{};
  std::vector<size_t> shape{};
  std::map<std::string, std::string> attributes{};  // The bytes of each.
};

// Keeps the first failure, after which the other functions return empty values.
class ResultReader {
 public:
  explicit ResultReader(std::filesystem::path path);
  ResultReader(const ResultReader&) = delete;
  ~ResultReader();

  const Result<void>& get_status() const { return status_; }
  int get_file_id() const { return file_id_; }
  // By name.
  std::map<std::string, StoredVariable> list_variables();
  // The bytes of each attribute, except arrays of strings.
  std::map<std::string, std::string> list_attributes(int variable_id);
  std::vector<double> read_times();
  // The bytes of one record or, without a time axis, of the whole variable.
  std::string read_record(const StoredVariable& variable, size_t record_index);

 private:
  bool check_call(int status);

  std::unique_lock<std::recursive_mutex> lock_ = lock_netcdf_library();
  std::filesystem::path path_;
  int file_id_ = -1;
  Result<void> status_;
};

}  // namespace parareal::netcdf
