#include "restart/state_validation.h"

#include <cmath>

#include "common/test_directory.h"
#include "restart/testing/test_files.h"

namespace parareal::restart {
namespace {

using testing::HasSubstr;

class StateValidationTest : public testing::Test {
 protected:
  std::string validate_series(const SeriesContent& content,
                              const ExpectedValues& expected_values = {}) {
    return get_error_message(
        validate_state_file(write_series_file(path_, content), expected_values));
  }
  std::string validate_bytes(const std::string& bytes, const std::string& type) {
    LaunchFile file = write_text_file(path_, bytes);
    file.type = type;
    return get_error_message(validate_state_file(file, {}));
  }

  const TemporaryDirectory directory_;
  const std::filesystem::path path_ = directory_.get_path() / "restart";
};

TEST_F(StateValidationTest, FindsNonFiniteValuesInEachNetcdfFormat) {
  for (const int mode : kAllModes) {
    SeriesContent content{.times = {1, 2}, .temperatures = {3, 4}, .mode = mode};
    EXPECT_EQ(validate_series(content), "");
    content.temperatures[1] = NAN;
    EXPECT_THAT(validate_series(content), HasSubstr("value nan in variable 'temperature'"));
    content.fill_value = NAN;
    EXPECT_EQ(validate_series(content), "");
    content.temperatures[0] = -INFINITY;
    EXPECT_THAT(validate_series(content), HasSubstr("value -inf"));
  }
}

TEST_F(StateValidationTest, ReadsTheLastBlockOfALargeVariable) {
  SeriesContent content{.times = std::vector(600'000, 1.0), .mode = NC_NETCDF4};
  content.temperatures = content.times;
  content.temperatures.back() = NAN;
  EXPECT_THAT(validate_series(content), HasSubstr("non-finite"));
}

TEST_F(StateValidationTest, ComparesTheLastValueOfAClock) {
  const SeriesContent content{.times = {0.1, 0.1 + 0.2}, .temperatures = {3, 4}, .step_count = 55};
  EXPECT_EQ(validate_series(content, {{"time", 0.3}, {"step_count", 55}}), "");
  EXPECT_THAT(validate_series(content, {{"step_count", 75}}),
              HasSubstr("restart has step_count=55; expected 75"));
  EXPECT_THAT(validate_series(content, {{"clock", 1}}), HasSubstr("no numeric value"));
  EXPECT_THAT(validate_series({}, {{"time", 1}}), HasSubstr("no numeric value"));
  EXPECT_THAT(get_error_message(validate_state_file(write_text_file(path_, "text"), {{"time", 1}})),
              HasSubstr("is not NetCDF"));
}

TEST_F(StateValidationTest, RejectsTruncatedNetcdf) {
  for (const int mode : kAllModes) {
    const LaunchFile file =
        write_series_file(path_, {.times = {1}, .temperatures = {2}, .mode = mode});
    resize_file(path_, file_size(path_) - 1);
    EXPECT_THAT(get_error_message(validate_state_file(file, {})), HasSubstr("truncated"));
  }
}

TEST_F(StateValidationTest, RejectsNetcdfThatEndsAtAnyOffset) {
  for (const int mode : {0, NC_64BIT_OFFSET, NC_CDF5}) {
    LaunchFile file = write_series_file(path_, {.attributes = {{"title", "text"}}, .mode = mode});
    file.name = "restart.nc";
    for (uintmax_t size_bytes = file_size(path_); size_bytes-- > 0;) {
      resize_file(path_, size_bytes);
      EXPECT_FALSE(validate_state_file(file, {})) << size_bytes;
    }
  }
}

TEST_F(StateValidationTest, AcceptsAVariableThatIsShorterThanItsTwoUnlimitedDimensions) {
  int file_id = 0;
  int dimension_ids[2] = {};
  int ids[2] = {};
  require_success(nc_create(path_.c_str(), NC_NETCDF4, &file_id));
  require_success(nc_def_dim(file_id, "time", NC_UNLIMITED, &dimension_ids[0]));
  require_success(nc_def_dim(file_id, "station", NC_UNLIMITED, &dimension_ids[1]));
  require_success(nc_def_var(file_id, "masked", NC_FLOAT, 2, dimension_ids, &ids[0]));
  require_success(nc_def_var(file_id, "short", NC_FLOAT, 2, dimension_ids, &ids[1]));
  const std::vector<float> missing_values(64, NAN);
  const std::vector<float> values(32, 1);
  require_success(nc_def_var_fill(file_id, ids[0], 0, missing_values.data()));
  const size_t start[] = {0, 0};
  const size_t counts[][2] = {{8, 8}, {8, 4}};
  require_success(nc_put_vara_float(file_id, ids[0], start, counts[0], missing_values.data()));
  require_success(nc_put_vara_float(file_id, ids[1], start, counts[1], values.data()));
  require_success(nc_close(file_id));
  EXPECT_EQ(get_error_message(validate_state_file({"restart", path_}, {})), "");
}

TEST_F(StateValidationTest, ReadsBinaryFilesInTheirDeclaredType) {
  const std::string prefix(3 << 20, '\0');
  const std::string big_endian_nan("\x7f\xf8\0\0\0\0\0\0", 8);
  EXPECT_THAT(validate_bytes(prefix + big_endian_nan, ">f8"), HasSubstr("nan at index 393216"));
  EXPECT_THAT(validate_bytes(prefix + big_endian_nan, ">f4"), HasSubstr("nan at index 786432"));
  EXPECT_EQ(validate_bytes(big_endian_nan, "<f8"), "");
  EXPECT_EQ(validate_bytes(big_endian_nan, ""), "");
  EXPECT_THAT(validate_bytes(std::string("\0\0\x80\x7f", 4), "<f4"), HasSubstr("inf at index 0"));
  EXPECT_THAT(validate_bytes("12345", "<f4"), HasSubstr("has 5 bytes"));
  EXPECT_THAT(validate_bytes("", "<f4"), HasSubstr("has 0 bytes"));
}

}  // namespace
}  // namespace parareal::restart
