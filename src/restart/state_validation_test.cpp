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
                              const std::map<std::string, double>& expected_values = {}) {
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
