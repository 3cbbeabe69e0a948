#include "restart/output_comparison.h"

#include <sys/resource.h>

#include "common/test_directory.h"
#include "restart/file_comparison.h"
#include "restart/output_kinds.h"
#include "restart/testing/test_files.h"

namespace parareal::restart {
namespace {

using testing::HasSubstr;

class OutputComparisonTest : public testing::Test {
 protected:
  template <typename Content>
  LaunchFile write_output(const std::string& name, int64_t start_step, const Content& content) {
    const std::filesystem::path path = directory_.get_path() / std::to_string(file_count_++);
    if constexpr (std::is_same_v<Content, SeriesContent>) {
      write_series_file(path, content);
    } else {
      write_text_file(path, content);
    }
    LaunchFile file{.name = name, .path = path, .patterns = {"out.*"}, .start_step = start_step};
    assign_output_kinds({&file, 1}, nullptr);
    return file;
  }

  static void set_attribute(const LaunchFile& file, int variable_id, const char* name,
                            double value) {
    int file_id = 0;
    require_success(nc_open(file.path.c_str(), NC_WRITE, &file_id));
    require_success(nc_redef(file_id));
    require_success(nc_put_att_double(file_id, variable_id, name, NC_DOUBLE, 1, &value));
    require_success(nc_close(file_id));
  }

  static std::string compare(const std::vector<LaunchFile>& split_files,
                             const std::vector<LaunchFile>& reference_files,
                             const std::vector<std::string>& ignored_variables = {}) {
    return *compare_outputs(split_files, reference_files, ignored_variables);
  }

  const TemporaryDirectory directory_;
  int file_count_ = 0;
};

TEST_F(OutputComparisonTest, FindsAWrongRecordInAFileOfAnotherName) {
  // The other tile has that wrong value at that time.
  const std::vector reference{write_output("out.0.t1", 0, SeriesContent{{0, 3, 6}, {0, 5, 7}}),
                              write_output("out.0.t2", 0, SeriesContent{{0, 3, 6}, {0, 0, 0}})};
  const auto write_split = [&](double value) {
    return std::vector{write_output("out.0.t1", 0, SeriesContent{{0, 3}, {0, 5}}),
                       write_output("out.0.t2", 0, SeriesContent{{0, 3}, {0, 0}}),
                       write_output("out.3.t1", 3, SeriesContent{{3, 6}, {value, 7}}),
                       write_output("out.3.t2", 3, SeriesContent{{3, 6}, {0, 0}})};
  };
  EXPECT_EQ(compare(write_split(5), reference), "");
  EXPECT_EQ(compare(write_split(0), reference),
            "in out.3.t1, variable 'temperature' differs by up to 5 at time=3");
  EXPECT_EQ(compare(write_split(0), reference, {"temperature"}), "");
}

TEST_F(OutputComparisonTest, ComparesTheRecordsOfATimeThatOneLaunchLacks) {
  const std::vector reference{write_output("out.0", 0, SeriesContent{{0, 6}, {0, 7}})};
  const LaunchFile first = write_output("out.0", 0, SeriesContent{{0, 3}, {0, 5}});
  EXPECT_EQ(compare({first, write_output("out.3", 3, SeriesContent{{3, 6}, {5, 7}})}, reference),
            "");
  EXPECT_THAT(compare({first, write_output("out.3", 3, SeriesContent{{3, 6}, {4, 7}})}, reference),
              HasSubstr("differs by up to 1 at time=3"));
}

TEST_F(OutputComparisonTest, PairsByNameIfEveryFileBeginsWithOneCoordinate) {
  const auto write_snapshot = [&](int step, int64_t start_step, double value) {
    return write_output(fmt::format("out.{}", step), start_step, SeriesContent{{0}, {value}});
  };
  const std::vector reference{write_snapshot(2, 0, 2), write_snapshot(6, 0, 6)};
  std::vector split{write_snapshot(2, 0, 2), write_snapshot(3, 0, 3), write_snapshot(6, 3, 6)};
  EXPECT_EQ(compare(split, reference), "");
  split.push_back(write_snapshot(3, 3, 4));
  EXPECT_THAT(compare(split, reference), HasSubstr("in out.3, variable 'temperature' differs"));
}

TEST_F(OutputComparisonTest, FindsAWrongRepetitionOfTheOnlyRecordBeforeARestart) {
  const auto compare_repetition = [&](double time, double value,
                                      CoordinateRole role = CoordinateRole::kUnknown) {
    LaunchFile first = write_output("out.10", 10, SeriesContent{{time}, {5}});
    first.coordinate_role = role;
    return compare({first, write_output("out.20", 20, SeriesContent{{time}, {value}})}, {first});
  };
  EXPECT_EQ(compare_repetition(20, 5), "");
  EXPECT_THAT(compare_repetition(20, 0), HasSubstr("in out.20, variable 'temperature' differs"));
  EXPECT_NE(compare_repetition(-20, 0), "");
  EXPECT_NE(compare_repetition(0.5, 0), "");
  EXPECT_EQ(compare_repetition(0, 7), "");  // Each launch writes its start state at time 0.
  for (const double time : {-20.0, 0.0, 0.5, 1.0, 1800.0}) {
    EXPECT_NE(compare_repetition(time, 0, CoordinateRole::kTime), "") << time;
    EXPECT_EQ(compare_repetition(time, 7, CoordinateRole::kConstant), "") << time;
  }
}

TEST_F(OutputComparisonTest, ComparesTheCopiesOfASnapshot) {
  std::vector reference{write_output("out.0", 0, "a"), write_output("out.6", 0, "c")};
  const auto write_split = [&](const char* first_copy, const char* second_copy) {
    return std::vector{write_output("out.0", 0, "a"), write_output("out.3", 0, first_copy),
                       write_output("out.3", 3, second_copy), write_output("out.6", 3, "c")};
  };
  EXPECT_EQ(compare(write_split("b", "b"), reference), "");
  EXPECT_THAT(compare(write_split("b", "x"), reference),
              HasSubstr("out.3 of the launch from step 3"));
  reference.push_back(write_output("out.3", 0, "b"));
  EXPECT_EQ(compare(write_split("b", "b"), reference), "");
  EXPECT_THAT(compare(write_split("x", "b"), reference),
              HasSubstr("out.3 of the launch from step 3"));
}

TEST_F(OutputComparisonTest, OpensOneFileAtATime) {
  std::vector<LaunchFile> files;
  files.reserve(100);
  for (int step = 0; step < 100; ++step)
    files.push_back(write_output(fmt::format("out.{}", step), step, SeriesContent{{1}, {2}}));
  const LaunchFile reference = write_output("out.0", 0, SeriesContent{{1}, {2}});
  rlimit original_limit{};
  getrlimit(RLIMIT_NOFILE, &original_limit);
  const rlimit limit{64, original_limit.rlim_max};
  setrlimit(RLIMIT_NOFILE, &limit);
  const Result<std::string> difference = compare_outputs(files, {&reference, 1}, {});
  setrlimit(RLIMIT_NOFILE, &original_limit);
  EXPECT_EQ(difference ? *difference : difference.error().message, "");
}

TEST_F(OutputComparisonTest, AcceptsAFileThatEachLaunchReplaces) {
  EXPECT_EQ(compare({write_output("out.3", 0, "a"), write_output("out.3", 3, "b")},
                    {write_output("out.3", 0, "b")}),
            "");
}

TEST_F(OutputComparisonTest, ComparesTheAttributesThatHaveMeaning) {
  const std::vector files{write_output("out.nc", 0, SeriesContent{{1}, {2}})};
  const std::vector reference{write_output("out.nc", 0, SeriesContent{{1}, {2}})};
  set_attribute(files[0], NC_GLOBAL, "total", 5);
  set_attribute(reference[0], NC_GLOBAL, "total", 20);
  EXPECT_EQ(*compare_states(files, reference, {}), "in out.nc, attribute ':total' differs");
  EXPECT_EQ(*compare_states(files, reference, std::vector<std::string>{":total"}), "");
  constexpr int kTemperatureId = 1;
  set_attribute(files[0], kTemperatureId, "add_offset", 5);
  set_attribute(reference[0], kTemperatureId, "add_offset", 20);
  EXPECT_THAT(compare(files, reference), HasSubstr("attribute 'temperature:add_offset'"));
}

}  // namespace
}  // namespace parareal::restart
