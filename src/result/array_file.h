// Write access to a data set of the NetCDF data model, in any format.
#pragma once

#include <cstdint>
#include <initializer_list>
#include <optional>
#include <span>
#include <string>
#include <utility>
#include <vector>

#include "common/result.h"
#include "scheme/problem/model_field.h"

namespace parareal {

inline constexpr int kGlobalAttributes = -1;  // In place of a variable ID.
inline constexpr size_t kUnlimitedLength = 0;

enum class ValueType { kFloat64, kInt64, kInt8, kFloat32 };

// Empty values are not written.
using TextAttributes = std::initializer_list<std::pair<const char*, std::string>>;

// Keeps the first failure, after which the other functions write nothing.
class ArrayFile {
 public:
  ArrayFile() = default;
  ArrayFile(const ArrayFile&) = delete;
  ArrayFile& operator=(const ArrayFile&) = delete;
  virtual ~ArrayFile() = default;

  virtual const Result<void>& get_status() const = 0;

  // Returns the dimension `name`, and defines it on first use.
  virtual int define_dimension(const std::string& name, size_t length) = 0;
  virtual int define_variable(const std::string& name, ValueType type,
                              const std::vector<int>& dimensions, TextAttributes attributes) = 0;
  // Makes each record of a variable one chunk, or several if the format divides large ones.
  virtual void define_record_storage(int variable, std::span<const int64_t> record_shape) = 0;
  // Shuffle and deflate. Requires define_record_storage.
  virtual void enable_compression(int variable) = 0;
  // Converts `value` to the variable's type.
  virtual void set_fill_value(int variable, double value) = 0;
  virtual void set_text_attributes(int variable, TextAttributes attributes) = 0;
  virtual void set_array_attribute(int variable, const char* name,
                                   std::span<const double> values) = 0;
  virtual void set_array_attribute(int variable, const char* name,
                                   std::span<const int64_t> values) = 0;
  virtual void set_array_attribute(int variable, const char* name,
                                   std::span<const std::string> values) = 0;
  void set_float_attribute(int variable, const char* name, double value) {
    set_array_attribute(variable, name, std::span(&value, 1));
  }
  void set_integer_attribute(int variable, const char* name, int64_t value) {
    set_array_attribute(variable, name, std::span(&value, 1));
  }

  // Both convert `values` to the variable's type.
  virtual void write_values(int variable, std::span<const double> values) = 0;
  virtual void write_record(int variable, size_t record_index,
                            std::span<const int64_t> record_shape,
                            std::span<const double> values) = 0;

  // As write_record, or as write_values for a variable without records. `read_values` gets
  // consecutive ranges. The default holds all values in memory.
  virtual Result<void> write_stream(int variable, std::optional<size_t> record_index,
                                    std::span<const int64_t> shape,
                                    const ValueReader& read_values) {
    std::vector<double> values(
        std::reduce(shape.begin(), shape.end(), int64_t{1}, std::multiplies()));
    RETURN_IF_ERROR(read_values(0, values));
    record_index ? write_record(variable, *record_index, shape, values)
                 : write_values(variable, values);
    return get_status();
  }

  // Makes the content durable.
  virtual Result<void> close_file() = 0;
  // Gives the data set its name. Requires a successful `close_file`.
  virtual Result<void> commit() = 0;
};

}  // namespace parareal
