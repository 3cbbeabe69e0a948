// Creates NetCDF files for tests.
#pragma once

#include <gtest/gtest.h>
#include <netcdf.h>

#include <filesystem>
#include <functional>
#include <map>
#include <string>
#include <variant>
#include <vector>

#include "common/test_directory.h"

namespace parareal::netcdf {

struct NumericAttribute {
  nc_type type;
  std::vector<double> values;
};

using TestAttributes = std::map<std::string, std::variant<std::string, NumericAttribute>>;

struct TestAxis {
  std::string name;
  std::vector<double> coordinates;
  TestAttributes attributes;
  nc_type type = NC_DOUBLE;
};

// A point's coordinates by axis name.
using TestPoint = std::map<std::string, double>;

// A file with the one data variable "field".
struct TestFile {
  std::vector<TestAxis> axes;
  TestAttributes attributes;
  // Without it the values stay unwritten.
  std::function<double(TestPoint&)> get_value;
  nc_type type = NC_DOUBLE;
  int format = NC_NETCDF4;
};

inline void write_test_attributes(int file_id, int variable_id, const TestAttributes& attributes) {
  for (const auto& [name, value] : attributes) {
    if (const auto* text = std::get_if<std::string>(&value)) {
      ASSERT_EQ(nc_put_att_text(file_id, variable_id, name.c_str(), text->size(), text->data()), 0);
    } else {
      const auto& [type, values] = std::get<NumericAttribute>(value);
      ASSERT_EQ(
          nc_put_att_double(file_id, variable_id, name.c_str(), type, values.size(), values.data()),
          0);
    }
  }
}

inline void append_test_values(const TestFile& file, TestPoint& point, std::vector<double>& values,
                               size_t axis_index = 0) {
  if (axis_index == file.axes.size()) return values.push_back(file.get_value(point));
  for (const double coordinate : file.axes[axis_index].coordinates) {
    point[file.axes[axis_index].name] = coordinate;
    append_test_values(file, point, values, axis_index + 1);
  }
}

inline void write_test_file(const std::filesystem::path& path, const TestFile& file) {
  int file_id = 0;
  ASSERT_EQ(nc_create(path.c_str(), file.format, &file_id), 0);
  std::vector<int> dimension_ids;
  int variable_id = 0;
  for (const TestAxis& axis : file.axes) {
    int& dimension_id = dimension_ids.emplace_back();
    nc_def_dim(file_id, axis.name.c_str(), axis.coordinates.size(), &dimension_id);
    nc_def_var(file_id, axis.name.c_str(), axis.type, 1, &dimension_id, &variable_id);
    write_test_attributes(file_id, variable_id, axis.attributes);
  }
  nc_def_var(file_id, "field", file.type, static_cast<int>(dimension_ids.size()),
             dimension_ids.data(), &variable_id);
  write_test_attributes(file_id, variable_id, file.attributes);
  ASSERT_EQ(nc_enddef(file_id), 0);
  for (int axis_id = 0; axis_id < variable_id; ++axis_id) {
    ASSERT_EQ(nc_put_var_double(file_id, axis_id, file.axes[axis_id].coordinates.data()), 0);
  }
  if (file.get_value) {
    TestPoint point;
    std::vector<double> values;
    append_test_values(file, point, values);
    ASSERT_EQ(nc_put_var_double(file_id, variable_id, values.data()), 0);
  }
  ASSERT_EQ(nc_close(file_id), 0);
}

inline std::vector<double> make_sequence(double first, double step, int count) {
  std::vector<double> values(count);
  for (int index = 0; index < count; ++index) values[index] = first + index * step;
  return values;
}

class TemporaryDirectoryTest : public testing::Test {
 protected:
  const TemporaryDirectory temporary_directory;
  const std::filesystem::path directory = temporary_directory.get_path();
};

}  // namespace parareal::netcdf
