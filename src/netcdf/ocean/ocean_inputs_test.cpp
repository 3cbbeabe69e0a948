#include <rapidcheck.h>

#include <algorithm>
#include <cmath>

#include "netcdf/testing/test_inputs.h"

namespace parareal::netcdf {
namespace {

using testing::DoubleNear;
using testing::Each;
using testing::ElementsAre;
using testing::IsNan;
using testing::Pointwise;

TEST_F(InputsTest, ReturnsCanonicalArraysAndRemovesTheClientKeys) {
  add_input("initial_temperature", make_temperature_file());
  model["region"] = {{"longitude", {10.5, 12.5}}, {"max_depth_m", 10}};
  const InputArrays arrays = read_ocean_inputs(model, directory)->arrays;
  EXPECT_EQ(model, nlohmann::json({{"name", "ocean-heat"}}));
  EXPECT_THAT(arrays.at("longitude").values, ElementsAre(11, 12));
  EXPECT_THAT(arrays.at("latitude").values, ElementsAre(40, 41));
  EXPECT_THAT(arrays.at("depth").values, ElementsAre(5));
  EXPECT_THAT(arrays.at("initial_temperature").shape, ElementsAre(1, 2, 2));
  EXPECT_THAT(arrays.at("initial_temperature").values, ElementsAre(30.375, 31.375, 30.875, 31.875));
}

TEST_F(InputsTest, JobWithoutInputsHasNoArrays) { EXPECT_TRUE(read_inputs()->empty()); }

TEST_F(InputsTest, LayoutOfTheFileDoesNotChangeTheArrays) {
  const auto make_file = [](double longitude_shift, double depth_sign) {
    TestFile file = make_temperature_file();
    file.axes = {make_depths({depth_sign * 5, depth_sign * 50}), make_latitudes({-0.1, 0, 0.1}),
                 make_longitudes({longitude_shift - 82.9, longitude_shift - 82.8})};
    file.axes[0].attributes["positive"] = depth_sign > 0 ? "down" : "UP";
    file.get_value = [=](TestPoint& point) {
      if (point["lat"] > 0 && std::abs(point["depth"]) > 10) return std::nan("");
      return std::round(10 * (point["lon"] - longitude_shift + 83)) + point["lat"] * 40 +
             std::abs(point["depth"]) / 8;
    };
    return file;
  };
  add_input("initial_temperature", make_file(0, 1));
  const std::string expected_digest = compute_inputs_digest();

  EXPECT_TRUE(rc::check([&] {
    TestFile file = make_file(*rc::gen::element(0, 360, -360), *rc::gen::element(1, -1));
    for (TestAxis& axis : file.axes) {
      if (*rc::gen::element(false, true)) std::ranges::reverse(axis.coordinates);
      axis.type = *rc::gen::element(NC_FLOAT, NC_DOUBLE);
    }
    file.axes.push_back({"time", {0}, {{"units", "days since 2000-01-01"}}});
    for (TestAxis& axis : file.axes) std::swap(axis, file.axes[*rc::gen::element(0, 1, 2, 3)]);
    file.type = *rc::gen::element(NC_FLOAT, NC_DOUBLE);
    file.format = *rc::gen::element(NC_CLOBBER, NC_64BIT_OFFSET, NC_64BIT_DATA, NC_NETCDF4);
    add_input("initial_temperature", file);
    RC_ASSERT(compute_inputs_digest() == expected_digest);
  }));
}

TEST_F(InputsTest, EveryEncodingOfMissingAndPackedValuesGivesTheSameArrays) {
  struct Encoding {
    nc_type type;
    TestAttributes attributes;
    double stored_value;
    double stored_missing_value;
  };
  const auto add_encoded_input = [&](const Encoding& encoding) {
    TestFile file = make_surface_file("degC", [&](TestPoint& point) {
      return point["lon"] == 10 ? encoding.stored_missing_value : encoding.stored_value;
    });
    file.type = encoding.type;
    file.attributes.insert(encoding.attributes.begin(), encoding.attributes.end());
    add_input("surface_temperature", file);
  };
  add_encoded_input({NC_DOUBLE, {}, 25, -std::nan("1")});
  EXPECT_THAT(read_values("surface_temperature"), ElementsAre(IsNan(), 25, 25, IsNan(), 25, 25));
  const std::string expected_digest = compute_inputs_digest();

  using Numbers = NumericAttribute;
  const std::vector<Encoding> encodings = {
      {NC_FLOAT, {{"_FillValue", Numbers{NC_FLOAT, {-1e34}}}}, 25, -1e34},
      {NC_FLOAT, {{"missing_value", Numbers{NC_DOUBLE, {-999, 1e20}}}}, 25, 1e20},
      {NC_FLOAT, {}, 25, NC_FILL_FLOAT},
      {NC_DOUBLE, {}, 25, INFINITY},
      {NC_DOUBLE, {{"valid_min", Numbers{NC_DOUBLE, {-3}}}}, 25, -5},
      {NC_SHORT,
       {{"scale_factor", Numbers{NC_FLOAT, {0.01}}},
        {"add_offset", Numbers{NC_FLOAT, {20}}},
        {"valid_range", Numbers{NC_SHORT, {-2000, 2000}}}},
       500,
       3000},
      {NC_SHORT,
       {{"scale_factor", Numbers{NC_DOUBLE, {0.125}}},
        {"valid_range", Numbers{NC_FLOAT, {-2, 40}}}},
       200,
       NC_FILL_SHORT},
      {NC_BYTE,
       {{"_Unsigned", "true"},
        {"scale_factor", Numbers{NC_DOUBLE, {0.125}}},
        {"_FillValue", Numbers{NC_BYTE, {-1}}}},
       200 - 256,
       -1}};
  for (size_t index = 0; index < encodings.size(); ++index) {
    add_encoded_input(encodings[index]);
    EXPECT_EQ(compute_inputs_digest(), expected_digest) << "encoding " << index;
  }
}

TEST_F(InputsTest, ConvertsUnitsFromTheFileOrTheJob) {
  add_input("surface_temperature", make_surface_file("Kelvin", [](auto&) { return 283.15; }));
  TestFile currents = make_temperature_file();
  currents.get_value = [](auto&) { return 35; };
  add_input("eastward_velocity", currents)["units"] = "cm/s";
  EXPECT_THAT(read_values("surface_temperature"), Each(DoubleNear(10, 1e-12)));
  EXPECT_THAT(read_values("eastward_velocity"), Each(0.35));
}

TEST_F(InputsTest, ElevationAndDepthGiveTheSameBathymetry) {
  const auto add_bathymetry = [&](double sign, double land_height_m,
                                  TestAttributes attributes) -> nlohmann::json& {
    TestFile file = make_surface_file("METERS", [=](TestPoint& point) {
      return sign * (point["lon"] == 10 ? -land_height_m : 100);
    });
    file.attributes.merge(attributes);
    return add_input("bathymetry", file);
  };
  const auto expected = ElementsAre(IsNan(), 100, 100, IsNan(), 100, 100);
  for (const TestAttributes& attributes : {TestAttributes{{"positive", "up"}},
                                           {{"standard_name", "height_above_mean_sea_level"}},
                                           {{"long_name", "RELIEF OF THE SURFACE OF THE EARTH"}}}) {
    add_bathymetry(-1, 500, attributes);
    EXPECT_THAT(read_values("bathymetry"), expected);
  }
  add_bathymetry(1, 500, {{"standard_name", "sea_floor_depth_below_geoid"}});
  EXPECT_THAT(read_values("bathymetry"), expected);
  for (const double sign : {-1, 1}) {
    add_bathymetry(sign, 0, {});
    EXPECT_THAT(read_values("bathymetry"), expected);
  }
  nlohmann::json& ambiguous_input = add_bathymetry(-1, 500, {});
  expect_error("positive = \"up\"");
  ambiguous_input["positive"] = "up";
  EXPECT_THAT(read_values("bathymetry"), expected);
}

TEST_F(InputsTest, RegionCrossesTheDateLineAndTheSeamOfAnyGlobalFile) {
  TestFile file = make_surface_file(
      "degC", [](TestPoint& point) { return std::fmod(point["lon"] + 360, 360) / 10; });
  // The last axis repeats its first column.
  for (const auto& longitudes : {make_sequence(5, 10, 36), make_sequence(-175, 10, 36),
                                 make_sequence(25, 10, 36), make_sequence(5, 10, 37)}) {
    file.axes[1] = make_longitudes(longitudes);
    add_input("surface_temperature", file);
    model["region"] = {{"longitude", {160, -170}}};
    EXPECT_THAT(read_values("longitude"), ElementsAre(165, 175, 185));
    EXPECT_THAT(read_values("surface_temperature"),
                ElementsAre(16.5, 17.5, 18.5, 16.5, 17.5, 18.5));
    model["region"] = {{"longitude", {350, 30}}};
    EXPECT_THAT(read_values("longitude"), ElementsAre(-5, 5, 15, 25));
    EXPECT_EQ(read_values("surface_temperature").front(), 35.5);
    model.erase("region");
    EXPECT_EQ(read_values("longitude"), make_sequence(-175, 10, 36));
  }
}

TEST_F(InputsTest, RegionalFileStaysContiguousAcrossTheDateLine) {
  TestFile file = make_surface_file("degC", [](TestPoint& point) { return point["lon"] / 10; });
  file.axes[1] = make_longitudes({-180, -170, 170});
  add_input("surface_temperature", file);
  EXPECT_THAT(read_values("longitude"), ElementsAre(170, 180, 190));
  EXPECT_THAT(read_values("surface_temperature"), ElementsAre(17, -18, -17, 17, -18, -17));
}

TEST_F(InputsTest, InterpolationReproducesALinearField) {
  add_input("initial_temperature", make_temperature_file());
  model["region"] = {{"longitude", {10, 12}},
                     {"latitude", {40, 41}},
                     {"resolution_degrees", 0.25},
                     {"levels_m", {10, 20, 45}}};
  TestFile expected_file = make_temperature_file();
  expected_file.axes = {make_depths({10, 20, 45}), make_latitudes(make_sequence(40.125, 0.25, 4)),
                        make_longitudes(make_sequence(10.125, 0.25, 8))};
  TestPoint point;
  std::vector<double> expected;
  append_test_values(expected_file, point, expected);
  EXPECT_THAT(read_values("initial_temperature"), Pointwise(DoubleNear(1e-12), expected));
}

TEST_F(InputsTest, FineBathymetryIsAveragedOverTheWaterOfEachCell) {
  add_input("initial_temperature", make_temperature_file());
  // The cells at longitudes 10, 11 and 12 have 1, 3 and 4 of 4 columns under water.
  TestFile relief = make_surface_file("m", [](TestPoint& point) {
    const bool is_land = point["lon"] < 10.25 || (point["lon"] > 11.25 && point["lon"] < 11.5);
    return is_land ? 3000 : -8 * point["lon"];
  });
  relief.axes = {make_latitudes(make_sequence(39.625, 0.25, 8)),
                 make_longitudes(make_sequence(9.625, 0.25, 12))};
  add_input("bathymetry", relief)["positive"] = "up";
  model["region"]["max_depth_m"] = 70;
  EXPECT_THAT(read_values("bathymetry"), ElementsAre(IsNan(), 87, 96, IsNan(), 87, 96));
}

TEST_F(InputsTest, OnlyRepeatedRecordsBecomeAnAnnualCycleFromJanuary) {
  // Monthly means from July 1999.
  TestFile file = make_surface_file(
      "degC", [](TestPoint& point) { return std::fmod(std::floor(point["time"] / 30.5) + 6, 12); });
  file.axes.push_back({"time", make_sequence(15, 30.5, 24), {{"units", "days since 1999-07-01"}}});
  nlohmann::json& input = add_input("surface_temperature", file);
  input["missing_value"] = nlohmann::json::array();  // January's values are 0.
  input["convention"] = "monthly-means";
  EXPECT_NEAR(read_values("surface_temperature_times").back(), 2001 + 166.0 / 365, 1e-9);
  input["time_index"] = {0, 5};
  EXPECT_NEAR(read_values("surface_temperature_times").back(), 1999 + 349.5 / 365, 1e-9);
  input["time_index"] = {12, 23};
  EXPECT_NEAR(read_values("surface_temperature_times").back(), 2001 + 166.0 / 365, 1e-9);
  input["repeat"] = true;
  const InputArray cycle = read_inputs()->at("surface_temperature");
  ASSERT_THAT(cycle.shape, ElementsAre(12, 2, 3));
  for (int month = 0; month < 12; ++month) EXPECT_EQ(cycle.values[month * 6], month);
  input["time_index"] = 1;
  EXPECT_THAT(read_values("surface_temperature"), ElementsAre(7, 7, 7, 7, 7, 7));
}

TEST_F(InputsTest, RecordsKeepTheirValuesAndTheirTimesOfYear) {
  TestFile file = make_surface_file("degC", [](TestPoint& point) { return point["time"] / 9; });
  file.axes.push_back(
      {"time", {0, 90, 180, 270}, {{"units", "days since 1-1-1"}, {"calendar", "360_day"}}});
  add_input("surface_temperature", file)
      .update({{"repeat", true},
               {"convention", "instants"},
               {"missing_value", nlohmann::json::array()}});
  const std::vector<double> values = read_values("surface_temperature");
  EXPECT_THAT((std::vector{values[0], values[6], values[12], values[18]}),
              ElementsAre(0, 10, 20, 30));
  EXPECT_THAT(read_values("surface_temperature_times"),
              Pointwise(DoubleNear(1e-6), {0.0, 90.0 / 365, 181.0 / 365, 273.0 / 365}));
}

TEST_F(InputsTest, SurfaceTemperatureOfAVolumeIsItsShallowestLevel) {
  TestFile file = make_temperature_file();
  file.axes[0] = make_depths({80, 8});
  add_input("surface_temperature", file);
  EXPECT_EQ(read_values("surface_temperature").front(), 29);
}

TEST_F(InputsTest, OtherModelsReceiveTheFileOrder) {
  model["name"] = "other";
  add_input("weights", {{{"row", {2, 1}, {}}}, {}, [](TestPoint& point) { return point["row"]; }});
  const InputArrays arrays = read_plain_inputs(model, directory)->arrays;
  EXPECT_EQ(arrays.size(), 1);
  EXPECT_THAT(arrays.at("weights").values, ElementsAre(2, 1));
}

}  // namespace
}  // namespace parareal::netcdf
