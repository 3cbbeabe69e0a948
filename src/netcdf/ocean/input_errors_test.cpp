#include "netcdf/testing/test_inputs.h"

namespace parareal::netcdf {
namespace {

using InputErrorsTest = InputsTest;

TEST_F(InputErrorsTest, NamesTheInvalidKeyOfTheJob) {
  add_input("initial_temperature", make_temperature_file());
  const nlohmann::json valid_model = model;
  const std::vector<std::pair<std::string, std::string>> patches = {
      {R"({"inputs": 3})", "model.inputs=3; expected a table"},
      {R"({"inputs": {"bathymetry": "a.nc"}})",
       "model.inputs.bathymetry=\"a.nc\"; expected a table"},
      {R"({"inputs": {"salinity": {"path": "a", "variable": "b"}}})", "salinity is unknown"},
      {R"({"inputs": {"initial_temperature": {"path": null}}})", "path is missing"},
      {R"({"inputs": {"initial_temperature": {"path": "absent.nc"}}})", "No such file"},
      {R"({"inputs": {"initial_temperature": {"varible": "a"}}})",
       "varible=\"a\"; expected one of"},
      {R"({"inputs": {"initial_temperature": {"variable": "a"}}})", "depth, lat, lon, field"},
      {R"({"inputs": {"initial_temperature": {"time_index": 1}}})",
       "time_index=1; expected 0 to 0"},
      {R"({"inputs": {"initial_temperature": {"time_index": 0.5}}})", "time_index=0.5"},
      {R"({"inputs": {"initial_temperature": {"units": "K"}}})", "is implausible"},
      {R"({"inputs": {"initial_temperature": {"units": "psu"}}})", "units=\"psu\"; expected"},
      {R"({"inputs": null, "region": {}})", "expected model.inputs too"},
      {R"({"region": {"latitude": [50, 40]}})", "model.region.latitude=[50,40]"},
      {R"({"region": {"longitude": [-200, 200]}})", "at most 360 degrees apart"},
      {R"({"region": {"longitude": [50, 60]}})", "points from 10 to 12"},
      {R"({"region": {"longitude": [9, 10]}})", "contains 1 grid point"},
      {R"({"region": {"resolution_degrees": 1}})", "together with longitude and latitude"},
      {R"({"region": {"levels_m": [10, 500]}})", "the file covers depth 0 to 72.5"},
      {R"({"region": {"longitude": [0, 20], "latitude": [40, 42], "resolution_degrees": 0.5}})",
       "the file covers latitude 39.5 to 41.5"}};
  for (const auto& [patch, expected_text] : patches) {
    model = valid_model;
    model.merge_patch(nlohmann::json::parse(patch));
    expect_error(expected_text);
  }
}

TEST_F(InputErrorsTest, NamesTheAmbiguityOfTheFile) {
  const std::vector<std::pair<std::function<void(TestFile&)>, std::string>> changes = {
      {[](TestFile& file) { file.attributes.clear(); }, "units=\"\"; expected a temperature"},
      {[](TestFile& file) { file.get_value = [](auto&) { return -1e10; }; }, "_FillValue"},
      {[](TestFile& file) { file.get_value = nullptr; }, "every value in the region is missing"},
      {[](TestFile& file) { file.type = NC_INT64, file.get_value = nullptr; },
       "every value in the region is missing"},
      {[](TestFile& file) { file.attributes["scale_factor"] = "0.5"; }, "scale_factor=\"0.5\""},
      {[](TestFile& file) { file.attributes["missing_value"] = "0"; }, "missing_value=\"0\""},
      {[](TestFile& file) { file.axes.erase(file.axes.begin()); }, "has no depth axis"},
      {[](TestFile& file) { file.axes[0].attributes["units"] = "dbar"; }, "units=\"dbar\""},
      {[](TestFile& file) { file.axes[0].attributes["positive"] = "up"; }, "above the sea surface"},
      {[](TestFile& file) { file.axes[1].coordinates = {40, 40}; }, "the value 40 occurs twice"},
      {[](TestFile& file) { file.axes[1].coordinates = {40, 95}; }, "expected -90 to 90"},
      {[](TestFile& file) { file.axes[1].attributes["units"] = "degrees_east"; }, "both longitude"},
      {[](TestFile& file) { file.axes[2].attributes = {{"axis", "X"}, {"units", "km"}}; },
       "projected"},
      {[](TestFile& file) { file.axes[2] = {"i", {0, 1}, {}}; }, "\"i\" is not identifiable"},
      {[](TestFile& file) { file.axes.push_back({"time", {0, 1}, {}}); }, "2 time records"}};
  for (const auto& [change, expected_text] : changes) {
    TestFile file = make_temperature_file();
    change(file);
    add_input("initial_temperature", file);
    expect_error(expected_text);
    expect_error("model.inputs.initial_temperature (variable \"field\" of ");
  }
}

TEST_F(InputErrorsTest, DetectsATruncatedFileInEveryFormat) {
  const std::filesystem::path path = directory / "initial_temperature.nc";
  TestFile file = make_temperature_file();
  for (const int format : {NC_CLOBBER, NC_64BIT_OFFSET, NC_64BIT_DATA, NC_NETCDF4}) {
    file.format = format;
    add_input("initial_temperature", file);
    EXPECT_TRUE(read_inputs());
    resize_file(path, file_size(path) - 1);
    expect_error(format == NC_NETCDF4 ? "cannot open the file" : "the file is truncated");
  }
}

TEST_F(InputErrorsTest, RefusesOversizedInputBeforeReadingIt) {
  TestFile file = make_surface_file("m", nullptr);
  file.axes = {make_latitudes(make_sequence(0, 0.0004, 100000)),
               make_longitudes(make_sequence(0, 0.0004, 100000))};
  add_input("bathymetry", file);
  expect_error("100000 x 100000 values; expected at most 16777216");
  model["region"] = {{"longitude", {0, 39}}, {"latitude", {0, 39}}, {"resolution_degrees", 1}};
  expect_error("97501 x 97501 values of the file; expected at most 8589934592");
}

}  // namespace
}  // namespace parareal::netcdf
