// Write access to a new NetCDF-4 file that appears under its name only when it is complete.
#pragma once

#include <cstdint>
#include <filesystem>
#include <functional>
#include <future>
#include <initializer_list>
#include <span>
#include <string>
#include <utility>
#include <vector>

#include "common/file.h"
#include "common/result.h"

namespace parareal::netcdf {

inline constexpr int kGlobalAttributes = -1;  // In place of a variable ID.
inline constexpr size_t kUnlimitedLength = 0;

enum class ValueType { kFloat64, kInt64, kInt8, kFloat32 };

// Empty values are not written.
using TextAttributes = std::initializer_list<std::pair<const char*, std::string>>;

// Keeps the first failure, after which the other functions do nothing.
class OutputFile {
 public:
  // Calls `register_temporary_path`, unless it is empty, before it creates that file.
  OutputFile(std::filesystem::path path,
             const std::function<void(const std::filesystem::path&)>& register_temporary_path);
  OutputFile(const OutputFile&) = delete;
  OutputFile& operator=(const OutputFile&) = delete;
  // Removes the file unless `commit` succeeded.
  ~OutputFile();

  const Result<void>& get_status() const { return status_; }

  // Returns the dimension `name`, and defines it on first use.
  int define_dimension(const std::string& name, size_t length);
  int define_variable(const std::string& name, ValueType type, const std::vector<int>& dimensions,
                      TextAttributes attributes);
  // Makes each record of a variable one chunk that is written without an extra copy.
  void define_record_storage(int variable, std::span<const int64_t> record_shape);
  // Shuffle and deflate, which every NetCDF-4 reader supports.
  void enable_compression(int variable);
  // Converts `value` to the variable's type.
  void set_fill_value(int variable, double value);
  void set_text_attributes(int variable, TextAttributes attributes);
  void set_float_attribute(int variable, const char* name, double value);
  void set_integer_attribute(int variable, const char* name, int64_t value);
  void set_array_attribute(int variable, const char* name, std::span<const double> values);
  void set_array_attribute(int variable, const char* name, std::span<const int64_t> values);
  void set_array_attribute(int variable, const char* name, std::span<const std::string> values);

  // Converts `values` to the variable's type.
  void write_values(int variable, std::span<const double> values);
  void write_record(int variable, size_t record_index, std::span<const int64_t> record_shape,
                    std::span<const double> values);

  // Closes and fsyncs the file.
  Result<void> close_file();
  // Gives the file its name. Requires a successful `close_file`.
  Result<void> commit();

 private:
  template <typename Call>
  void call_library(std::string_view subject, Call call);
  void advance_writeback(size_t written_bytes);

  std::filesystem::path path_;
  std::filesystem::path temporary_path_;
  FileDescriptor descriptor_;
  int file_id_ = -1;
  size_t bytes_since_writeback_ = 0;
  std::future<void> writeback_;  // Its destructor waits, before `descriptor_` is closed.
  Result<void> status_;
};

}  // namespace parareal::netcdf
