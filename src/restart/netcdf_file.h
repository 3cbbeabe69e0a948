// The stored values of a NetCDF file that a model has written, without unpacking or masking.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "common/result.h"
#include "netcdf_library/library_lock.h"
#include "restart/launch_file.h"

namespace parareal::restart {

inline constexpr size_t kClassicBufferSizeBytes = size_t{64} << 10;

// Converts the library's status. Any failure to read is the model's.
Result<void> check_read_status(int status, std::string_view subject);

// Gives a small cache to the variables that are opened or defined while it exists. Each keeps its
// cache until its file is closed, and blocks consist of whole chunks. nc_set_var_chunk_cache is no
// alternative: version 4.9.0 reopens the wrong dataset for some variables. Requires the lock.
class ChunkCacheLimit {
 public:
  ChunkCacheLimit();
  ChunkCacheLimit(const ChunkCacheLimit&) = delete;
  ~ChunkCacheLimit();

 private:
  size_t size_bytes_ = 0;
  size_t slot_count_ = 0;
  float preemption_ = 0;
};

struct Hyperslab {
  std::vector<size_t> start;
  std::vector<size_t> count;

  size_t count_values() const;
};

struct NetcdfVariable {
  Hyperslab get_extent() const;
  // Requires `has_records`.
  Hyperslab get_record(size_t record_index) const;
  bool is_numeric() const;
  // Divides `region` into blocks of a few MiB, or of one chunk if that is larger.
  Result<void> visit_blocks(const Hyperslab& region,
                            const std::function<Result<void>(const Hyperslab&)>& visit) const;
  // In the machine's byte order. Each string ends with a zero byte.
  Result<std::string> read_bytes(const Hyperslab& block) const;
  // Requires is_numeric.
  Result<std::vector<double>> read_numbers(const Hyperslab& block) const;

  int group_id;
  int id;
  std::string name;  // With its groups, as in "ocean/temp".
  int type = 0;
  std::vector<size_t> shape{};
  std::vector<size_t> chunk_shape{};  // Empty if it is not chunked.
  bool has_records = false;           // Its first dimension is unlimited.
  std::string first_dimension_name{};
};

// Whether NetcdfFile::open would pass the file to a library. Parses nothing itself.
Result<bool> needs_netcdf_library(const LaunchFile& file);

// Other threads wait for the library while it exists.
class NetcdfFile {
 public:
  // Returns null for another format. That includes any file with a declared type, and HDF5 for
  // which list_netcdf_objects returns nothing. The library takes a backslash in the path for a
  // slash. With `allows_foreign_objects`, the library judges whether HDF5 is NetCDF.
  static Result<std::unique_ptr<NetcdfFile>> open(const LaunchFile& file,
                                                  bool allows_foreign_objects = false);
  NetcdfFile(const NetcdfFile&) = delete;
  ~NetcdfFile();

  int get_id() const { return id_; }
  // A parent precedes its children.
  const std::vector<int>& get_group_ids() const { return group_ids_; }
  const std::vector<NetcdfVariable>& get_variables() const { return variables_; }
  const NetcdfVariable* find_variable(std::string_view name) const;

 private:
  explicit NetcdfFile(int id) : id_(id) {}
  void add_group(int group_id, const std::string& prefix, std::vector<int> unlimited_ids);

  const std::unique_lock<std::recursive_mutex> lock_ = lock_netcdf_library();
  const int id_;
  std::vector<int> group_ids_;
  std::vector<NetcdfVariable> variables_;
};

// `variable_id` may be NC_GLOBAL.
std::vector<std::string> list_attribute_names(int group_id, int variable_id);

// Calls a function such as nc_inq_grps, first for the count and then for the IDs.
template <typename Inquire>
std::vector<int> list_ids(const Inquire& inquire) {
  int count = 0;
  inquire(&count, nullptr);
  std::vector<int> ids(count);
  if (count > 0) inquire(&count, ids.data());
  return ids;
}

}  // namespace parareal::restart
