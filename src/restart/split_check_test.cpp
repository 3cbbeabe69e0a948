#include "restart/split_check.h"

#include <cmath>

#include "common/test_directory.h"
#include "restart/testing/test_files.h"

namespace parareal::restart {
namespace {

using testing::AllOf;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::Pair;

// Its state grows by 1 in each step. It writes means of the state, whose sums it does not restart.
class SplitCheckTest : public testing::Test {
 protected:
  Result<LaunchFiles> run_model(const LaunchRequest& request) {
    launched_steps_.emplace_back(request.start_step, request.end_step);
    if (fails_launch_(request)) return make_error(ErrorCode::kModelFailure, "a rank was killed");
    double value = request.previous ? std::stod(read_content(request.previous->state[0])) : 0;
    if (request.start_step % restart_period_ != 0) value += 2e-4;
    SeriesContent means{.step_count = static_cast<int>(request.end_step - request.start_step),
                        .time_name = time_name_};
    means.attributes[stamp_name_] = std::to_string(launched_steps_.size());
    std::string table;
    double sum = 0;
    for (int64_t step = request.start_step + 1; step <= request.end_step; ++step) {
      sum += ++value;
      if (step % averaging_period_ != 0) continue;
      means.times.push_back(step);
      means.temperatures.push_back(std::exchange(sum, 0) / averaging_period_);
      table += fmt::format("{}\n", means.temperatures.back());
    }
    LaunchFiles files{{write_text_file(request.directory / "state", std::to_string(value))}, {}};
    if (table.empty()) return files;
    const auto path =
        request.directory / fmt::format("means_{}", has_step_in_name_ ? request.start_step : 0);
    files.outputs = {is_netcdf_ ? write_series_file(path, means) : write_text_file(path, table)};
    files.outputs[0].patterns = {"means_*"};
    files.outputs[0].start_step = request.start_step;
    assign_output_kinds(files.outputs, nullptr);
    RETURN_IF_ERROR(inspector_.prepare_files(request.directory, {}, files));
    return files;
  }

  // Returns the refusal.
  std::string check_boundaries(const std::vector<int64_t>& boundary_steps) {
    const TemporaryDirectory directory;
    options_.boundary_steps = boundary_steps;
    launched_steps_.clear();
    const LaunchFunction launch = std::bind_front(&SplitCheckTest::run_model, this);
    const SplitCheckContext context{options_, directory.get_path(), launch, inspector_};
    const Result<SplitCheckResult> result = check_split(context);
    counted_step_count_ = context.launched_step_count;
    if (result) {
      EXPECT_EQ(std::stod(read_content(result->first_slice.state[0])),
                boundary_steps[1] - boundary_steps[0]);
    }
    return get_error_message(result);
  }

  const FileInspector inspector_{serve_inspection};
  SplitCheckOptions options_{.boundary_steps = {},
                             .output_patterns = {"means_*"},
                             .launch_dependent_variables = {"step_count"},
                             .stamp_resolution = {}};
  int restart_period_ = 1;
  int averaging_period_ = 1;
  bool is_netcdf_ = true;
  bool has_step_in_name_ = false;
  const char* time_name_ = "time";
  const char* stamp_name_ = "history";
  std::vector<std::pair<int64_t, int64_t>> launched_steps_;
  int64_t counted_step_count_ = 0;
  std::function<bool(const LaunchRequest&)> fails_launch_ = [](const auto&) { return false; };
};

TEST_F(SplitCheckTest, PassingFailureChangesNeitherTheVerdictNorTheWork) {
  options_.step_multiple = 45;
  options_.calendar = {Date{2001}, Calendar(Calendar::k360Day), kSecondsPerDay};
  for (const int period : {30, 15}) {
    averaging_period_ = period;
    fails_launch_ = [](const LaunchRequest&) { return false; };
    const std::string expected_refusal = check_boundaries({45, 90});
    EXPECT_EQ(expected_refusal.empty(), period == 15) << expected_refusal;
    const int64_t expected_step_count = counted_step_count_;
    const size_t launch_count = launched_steps_.size();
    for (size_t first_count = 1; first_count <= launch_count; ++first_count) {
      for (const size_t failure_count : {1, 2, 3, 9}) {
        fails_launch_ = [&](const LaunchRequest&) {
          return launched_steps_.size() - first_count < failure_count;
        };
        const std::string refusal = check_boundaries({45, 90});
        if (refusal == "a rank was killed") continue;  // The task is repeated.
        EXPECT_EQ(refusal, expected_refusal) << first_count << ", " << failure_count;
        EXPECT_EQ(counted_step_count_, expected_step_count) << first_count << ", " << failure_count;
      }
    }
  }
}

TEST_F(SplitCheckTest, AcceptsAlignedBoundariesAfterTwoSlices) {
  restart_period_ = 2;
  averaging_period_ = 5;
  EXPECT_EQ(check_boundaries({0, 10, 20, 30, 41}), "");
  EXPECT_THAT(launched_steps_, ElementsAre(Pair(0, 10), Pair(10, 20), Pair(0, 20), Pair(10, 20)));
}

TEST_F(SplitCheckTest, SplitsOnlyTheFirstSliceAtADeclaredMultiple) {
  options_.step_multiple = averaging_period_ = 5;
  EXPECT_EQ(check_boundaries({0, 30, 60, 90}), "");
  EXPECT_THAT(launched_steps_,
              ElementsAre(Pair(0, 30), Pair(0, 10), Pair(10, 15), Pair(15, 30), Pair(10, 15)));
}

TEST_F(SplitCheckTest, JudgesTheBoundariesIfTheDeclaredMultipleIsTooSmall) {
  options_.step_multiple = 2;
  averaging_period_ = 10;
  EXPECT_EQ(check_boundaries({0, 20, 40, 60}), "");
  EXPECT_THAT(check_boundaries({0, 16, 32, 48}), HasSubstr("a restart at step 16"));
}

TEST_F(SplitCheckTest, FindsAnInexactRestartAtALateBoundary) {
  restart_period_ = 2;
  EXPECT_THAT(check_boundaries({0, 10, 20, 30, 41, 52}),
              AllOf(HasSubstr("changes the model's state"), HasSubstr("steps 4 and 5"),
                    HasSubstr("step_multiple")));
}

TEST_F(SplitCheckTest, FindsABoundaryInsideAnAveragingPeriod) {
  averaging_period_ = 4;
  EXPECT_THAT(check_boundaries({0, 10, 20, 30}),
              AllOf(HasSubstr("changes the model's outputs"), HasSubstr("step_multiple"),
                    HasSubstr("'temperature' differs by up to 4.8 at time=12")));
}

TEST_F(SplitCheckTest, RefusesEveryShortContinuationThatStartsInsideAnAveragingPeriod) {
  is_netcdf_ = false;
  averaging_period_ = 4;
  for (const int64_t start_step : {5, 6, 7}) {
    for (int64_t length = 1; length <= 9; ++length) {
      std::vector<int64_t> steps{start_step};
      while (steps.size() <= 3) {
        steps.push_back(steps.back() + length);
        EXPECT_NE(check_boundaries(steps), "") << testing::PrintToString(steps);
      }
    }
  }
}

TEST_F(SplitCheckTest, AcceptsAContinuationOfOneSliceWithExactRestartsOrADeclaredMultiple) {
  EXPECT_EQ(check_boundaries({7, 10}), "");
  EXPECT_THAT(check_boundaries({7, 9}), HasSubstr("too few for the split check"));
  options_.step_multiple = averaging_period_ = 4;
  EXPECT_EQ(check_boundaries({8, 12}), "");
  EXPECT_EQ(check_boundaries({8, 24}), "");
  options_.step_multiple = 2;
  EXPECT_THAT(check_boundaries({6, 12}), HasSubstr("Set step_multiple, now 2"));
}

// `texts` are those of the pattern's placeholder in the two launches.
bool is_same_kind(const std::string& pattern, const std::string& name,
                  const std::string& later_name, const std::array<std::string, 2>& texts = {}) {
  std::array<LaunchFile, 2> files{{{name, {}, {}, {pattern}}, {later_name, {}, {}, {pattern}}}};
  for (const int index : {0, 1})
    assign_output_kinds({&files[index], 1}, [&](const std::string&) { return texts[index]; });
  return static_cast<bool>(check_output_kinds({&files[1], 1}, *list_output_kinds({&files[0], 1})));
}

TEST(OutputKindsTest, AcceptsADifferenceInDeclaredNumbers) {
  EXPECT_TRUE(is_same_kind("mean*", "mean2d_2.txt", "mean2d_10.txt"));
  EXPECT_TRUE(is_same_kind("mean.*", "mean.0000000030.data", "mean.0000000720.data"));
  EXPECT_TRUE(is_same_kind("mean.*.*.*.*", "mean.030.001.002.data", "mean.720.001.002.data"));
  EXPECT_TRUE(is_same_kind("dynDiag.*.nc", "dynDiag.0000.t001.nc", "dynDiag.0144.t001.nc"));
  EXPECT_TRUE(is_same_kind("*.nc", "out_2001-01-31_00:00:00.nc", "out_2002-02-01_06:00:00.nc"));
  EXPECT_TRUE(is_same_kind("*.nc", "20010101.ocean_month.nc", "20020101.ocean_month.nc"));
  EXPECT_TRUE(is_same_kind("ORCA1_5d_*_*_grid_?.nc", "ORCA1_5d_20010101_20010131_grid_T.nc",
                           "ORCA1_5d_20010201_20010228_grid_T.nc"));
  EXPECT_TRUE(is_same_kind("out*.nc", "out9.nc", "out10.nc"));
  EXPECT_TRUE(is_same_kind("out[0-9]?.nc", "out09.nc", "out10.nc"));
  EXPECT_TRUE(
      is_same_kind("y{{end_date:%Ym%m}}.nc", "y2001m12.nc", "y2002m01.nc", {"2001m12", "2002m01"}));
}

TEST(OutputKindsTest, RefusesADifferenceInOtherNumbers) {
  EXPECT_FALSE(is_same_kind("mean*", "mean2d_2.txt", "mean8d_8.txt"));
  EXPECT_FALSE(is_same_kind("mean*", "mean2d_1.txt", "mean8d_1.txt"));
  EXPECT_FALSE(is_same_kind("mean*", "mean2d.txt", "mean8d.txt"));
  EXPECT_FALSE(is_same_kind("mean*_*", "mean2d_2.txt", "mean8d_8.txt"));
  EXPECT_FALSE(is_same_kind("mean_*.txt", "mean_2_1.txt", "mean_8_1.txt"));
  EXPECT_FALSE(
      is_same_kind("*_{{end_step}}.txt", "mean_10d_10.txt", "mean_40d_40.txt", {"10", "40"}));
}

TEST_F(SplitCheckTest, ContinuesUntilAMeanOverSeveralSlicesIsWritten) {
  averaging_period_ = 40;
  EXPECT_THAT(check_boundaries({0, 10, 20, 30, 40, 50}),
              AllOf(HasSubstr("steps 0 to 40 with 3 restarts"), HasSubstr("at time=40")));
  EXPECT_THAT(check_boundaries({0, 10, 20}), HasSubstr("\"means_*\" matches no file"));
}

TEST_F(SplitCheckTest, MatchesRecordsWithoutTimesInFilesOfOtherNames) {
  has_step_in_name_ = true;
  time_name_ = "clock";
  averaging_period_ = 4;
  EXPECT_EQ(check_boundaries({0, 12, 24}), "");
  EXPECT_THAT(check_boundaries({0, 10, 20}), HasSubstr("in record 2"));
}

TEST_F(SplitCheckTest, ConcatenatesOtherOutputs) {
  is_netcdf_ = false;
  averaging_period_ = 4;
  EXPECT_EQ(check_boundaries({0, 12, 24}), "");
  EXPECT_THAT(check_boundaries({0, 10, 20}), HasSubstr("changes the model's outputs"));
}

TEST_F(SplitCheckTest, NamesAVariableThatDependsOnTheLaunch) {
  options_.launch_dependent_variables = {};
  EXPECT_THAT(check_boundaries({0, 10, 20}),
              AllOf(HasSubstr("'step_count' differs"), HasSubstr("launch_dependent_variables")));
}

TEST_F(SplitCheckTest, NamesAnUndeclaredStampEvenOfASingleSlice) {
  stamp_name_ = "written_at";
  for (const std::vector<int64_t>& steps : {std::vector<int64_t>{0, 10}, {0, 10, 20}}) {
    EXPECT_THAT(check_boundaries(steps), AllOf(HasSubstr("attribute 'written_at' differs"),
                                               HasSubstr("model.volatile_attributes")));
  }
}

}  // namespace
}  // namespace parareal::restart
