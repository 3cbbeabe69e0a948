// Write access to a new NetCDF-4 file that appears under its name only when it is complete.
#pragma once

#include <cstdint>
#include <filesystem>
#include <functional>
#include <future>
#include <span>
#include <string>
#include <vector>

#include "common/file.h"
#include "result/array_file.h"

namespace parareal::netcdf {

class OutputFile final : public ArrayFile {
 public:
  // Calls `register_temporary_path`, unless it is empty, before it creates that file.
  OutputFile(std::filesystem::path path,
             const std::function<void(const std::filesystem::path&)>& register_temporary_path);
  // Removes the file unless `commit` succeeded.
  ~OutputFile() override;

  const Result<void>& get_status() const override { return status_; }

  int define_dimension(const std::string& name, size_t length) override;
  int define_variable(const std::string& name, ValueType type, const std::vector<int>& dimensions,
                      TextAttributes attributes) override;
  void define_record_storage(int variable, std::span<const int64_t> record_shape) override;
  void enable_compression(int variable) override;
  void set_fill_value(int variable, double value) override;
  void set_text_attributes(int variable, TextAttributes attributes) override;
  void set_array_attribute(int variable, const char* name, std::span<const double> values) override;
  void set_array_attribute(int variable, const char* name,
                           std::span<const int64_t> values) override;
  void set_array_attribute(int variable, const char* name,
                           std::span<const std::string> values) override;

  void write_values(int variable, std::span<const double> values) override;
  void write_record(int variable, size_t record_index, std::span<const int64_t> record_shape,
                    std::span<const double> values) override;

  Result<void> close_file() override;
  Result<void> commit() override;
  // Replaces the path of `commit` by another on the same file system.
  void set_path(const std::filesystem::path& path) { path_ = path; }

  // Makes a call of the library that ArrayFile has no function for. `call` returns its status.
  void call_with_file_id(std::string_view subject, const std::function<int(int file_id)>& call);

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
