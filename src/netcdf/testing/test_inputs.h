// A fixture that reads generated files as a job's inputs.
#pragma once

#include <gmock/gmock.h>

#include <nlohmann/json.hpp>

#include "common/digest.h"
#include "netcdf/ocean/ocean_inputs.h"
#include "netcdf/testing/test_file.h"

namespace parareal::netcdf {

inline TestAxis make_longitudes(std::vector<double> values = {10, 11, 12}) {
  return {"lon", std::move(values), {{"units", "degrees_east"}}};
}

inline TestAxis make_latitudes(std::vector<double> values = {40, 41}) {
  return {"lat", std::move(values), {{"units", "degrees_north"}}};
}

inline TestAxis make_depths(std::vector<double> values = {5, 50}) {
  return {"depth", std::move(values), {{"units", "m"}, {"positive", "down"}}};
}

// Its values are multiples of 1/8, which every encoding represents exactly.
inline TestFile make_temperature_file() {
  return {{make_depths(), make_latitudes(), make_longitudes()},
          {{"units", "degC"}},
          [](TestPoint& point) { return point["lon"] + point["lat"] / 2 - point["depth"] / 8; }};
}

inline TestFile make_surface_file(const std::string& units,
                                  std::function<double(TestPoint&)> get_value) {
  return {{make_latitudes(), make_longitudes()}, {{"units", units}}, std::move(get_value)};
}

class InputsTest : public TemporaryDirectoryTest {
 protected:
  // Returns the input's table.
  nlohmann::json& add_input(const std::string& name, const TestFile& file) {
    write_test_file(directory / (name + ".nc"), file);
    return model["inputs"][name] = {{"path", name + ".nc"}, {"variable", "field"}};
  }

  Result<InputArrays> read_inputs() {
    nlohmann::json table = model;
    const Result<ModelInputs> inputs = read_ocean_inputs(table, directory);
    RETURN_IF_ERROR(inputs);
    if (!inputs->missing_keys.empty())
      return refuse_missing_keys(inputs->missing_keys, inputs->status);
    return inputs->arrays;
  }

  std::vector<double> read_values(const std::string& name) {
    return read_inputs()->at(name).values;
  }

  // Equal digests mean equal names, shapes and bits, also of NaNs and zeros.
  std::string compute_inputs_digest() {
    std::string text;
    for (const InputArrays arrays = *read_inputs(); const auto& [name, array] : arrays) {
      text += name + testing::PrintToString(array.shape) + compute_digest(array.values);
    }
    return format_hex(compute_digest(text));
  }

  void expect_error(const std::string& expected_text) {
    const Result<InputArrays> arrays = read_inputs();
    ASSERT_FALSE(arrays) << "expected the error: " << expected_text;
    EXPECT_THAT(arrays.error().message, testing::HasSubstr(expected_text));
  }

  nlohmann::json model = {{"name", "ocean-heat"}};
};

}  // namespace parareal::netcdf
