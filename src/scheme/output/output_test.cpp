#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <cmath>
#include <random>

#include "common/digest.h"
#include "scheme/output/interval.h"
#include "scheme/output/record_assembler.h"
#include "scheme/output/sampling.h"

namespace parareal {
namespace {

using testing::ElementsAre;
using testing::FieldsAre;
using testing::HasSubstr;

constexpr int64_t kValueCount = int64_t{3} * 4 * 6;

double get_exact_value(int64_t step_index, int64_t index) {
  return 20 * std::sin(0.01 * static_cast<double>(step_index) + static_cast<double>(index));
}

class OutputTest : public testing::Test {
 protected:
  OutputTest() {
    problem_.set_step_count(2400);
    problem_.set_slice_count(1);
    set_means("month", "day");
  }

  void set_means(const std::string& means, const std::string& sampling) {
    *request_.mutable_means() = parse_interval(means).value();
    *request_.mutable_sampling() = parse_interval(sampling).value();
  }

  void add_range(const std::string& key, double minimum, double maximum) {
    pb::OutputRange& range = *request_.add_region();
    range.set_key(key);
    range.set_minimum(minimum);
    range.set_maximum(maximum);
  }

  // Returns the error's message, or an empty string.
  std::string complete_plan(double step_duration_s = 3600) {
    const Result<void> status = complete_output_plan(fields_, step_duration_s, problem_);
    return status ? "" : status.error().message;
  }

  // Advances a state that holds the values of these indexes.
  static StepFunction make_step_function(const std::vector<int64_t>& indexes) {
    return [indexes](std::span<double> state, int64_t first_step_index, int64_t step_count,
                     const StepObserver& observe_state) {
      for (int64_t count = observe_state ? 1 : step_count; count <= step_count; ++count) {
        std::ranges::transform(indexes, state.begin(),
                               std::bind_front(get_exact_value, first_step_index + count));
        if (observe_state) observe_state(state);
      }
      return Result<void>();
    };
  }

  std::vector<double> sample_slice(int slice_index) const {
    std::vector<int64_t> indexes(kValueCount);
    std::iota(indexes.begin(), indexes.end(), 0);
    std::vector<double> state(kValueCount);
    return *advance_and_sample(problem_, slice_index, state, make_step_function(indexes));
  }

  std::vector<double> sample_tile(const PararealTiling& tiling, const PararealTile& tile) const {
    std::vector<int64_t> indexes;
    for (int64_t index = 0; index < kValueCount; ++index) {
      const int64_t x = index / tiling.shape[3] % tiling.shape[2];
      const int64_t y = index / tiling.shape[3] / tiling.shape[2] % tiling.shape[1];
      if (y >= tile.begin[0] && y < tile.end[0] && x >= tile.begin[1] && x < tile.end[1]) {
        indexes.push_back(index);
      }
    }
    std::vector<double> state(indexes.size());
    return *advance_and_sample_tile(problem_, 0, tiling, tile, state, make_step_function(indexes));
  }

  pb::Problem problem_;
  pb::OutputRequest& request_ = *problem_.mutable_output_request();
  std::vector<ModelField> fields_{
      {PARAREAL_FIELD_STATE, "state", "", "", {"level", "y", "longitude"}, {3, 4, 6}, {}},
      {PARAREAL_FIELD_COORDINATE,
       "longitude",
       "",
       "longitude",
       {"longitude"},
       {6},
       {280, 290, 300, 310, 320, 330}},
      {PARAREAL_FIELD_START_TIME,
       "time",
       "seconds since 2020-01-30 00:00:00",
       "",
       {"time"},
       {1},
       {0}}};
};

TEST_F(OutputTest, MonthsFollowTheCalendarAndAreClippedToTheRun) {
  *request_.mutable_snapshots() = parse_interval("3 Months").value();
  ASSERT_EQ(complete_plan(), "");
  EXPECT_THAT(list_planned_records(problem_, 0),
              ElementsAre(FieldsAre(true, 0, 48, 2), FieldsAre(true, 48, 720, 28),
                          FieldsAre(true, 720, 1464, 31), FieldsAre(true, 1464, 2184, 30),
                          FieldsAre(true, 2184, 2400, 9), FieldsAre(false, 1464, 1464, 1)));
}

TEST_F(OutputTest, MeansAreWithinTheirRoundingBoundForAnySliceCount) {
  set_means("60 steps", "4 steps");
  problem_.set_first_step_index(7);
  problem_.set_step_count(200);
  add_range("level", 1, 1);
  add_range("y_index", 2, 2);
  add_range("longitude", -65, -55);
  for (const int slice_count : {1, 3, 17, 200}) {
    problem_.set_slice_count(slice_count);
    ASSERT_EQ(complete_plan(), "");
    RecordAssembler assembler(problem_);
    std::vector<OutputRecord> records;
    for (int index = 0; index < slice_count; ++index) {
      std::ranges::move(assembler.add_slice(sample_slice(index)), std::back_inserter(records));
    }
    std::vector<std::vector<long double>> samples(4);
    for (int step = 10; step <= 207; step += 4)
      samples[step / 60].push_back(get_exact_value(step, 38));
    ASSERT_EQ(records.size(), samples.size());
    for (size_t index = 0; index < samples.size(); ++index) {
      const long double mean =
          std::reduce(samples[index].begin(), samples[index].end()) / samples[index].size();
      EXPECT_LE(std::abs(records[index].values.at(0) - mean), records[index].rounding_bound);
      EXPECT_LT(records[index].rounding_bound, 1e-13);
    }
  }
}

TEST_F(OutputTest, TilesGiveTheBitsOfTheUnsplitSolveForRandomRegionsAndTilings) {
  std::mt19937 random(1);
  const auto draw_integer = [&](int64_t minimum, int64_t maximum) {
    return static_cast<int>(std::uniform_int_distribution(minimum, maximum)(random));
  };
  *request_.mutable_snapshots() = parse_interval("500 steps").value();
  for (int trial = 0; trial < 60; ++trial) {
    request_.clear_region();
    for (int axis = 0; axis < 3; ++axis) {
      const int first = draw_integer(0, fields_[0].shape[axis] - 1);
      if (draw_integer(0, 2) == 0) continue;
      add_range(fields_[0].dimension_names[axis] + "_index", first, first + draw_integer(0, 3));
    }
    ASSERT_EQ(complete_plan(), "");
    PararealTiling tiling{};
    std::ranges::copy(trial % 2 == 0 ? std::array{3, 4, 6, 1} : std::array{2, 3, 4, 3},
                      tiling.shape);
    const int height = static_cast<int>(tiling.shape[1]);
    const int width = static_cast<int>(tiling.shape[2]);
    const int y = draw_integer(1, height - 1);
    const int x = draw_integer(1, width - 1);
    std::vector<double> diagnostics(count_diagnostic_values(problem_, 0));
    for (const PararealTile& tile : std::vector<PararealTile>{
             {{0, 0}, {y, width}}, {{y, 0}, {height, x}}, {{y, x}, {height, width}}}) {
      ASSERT_TRUE(
          insert_tile_diagnostics(problem_, tiling, tile, sample_tile(tiling, tile), diagnostics));
    }
    EXPECT_EQ(compute_digest(diagnostics), compute_digest(sample_slice(0))) << "trial=" << trial;
  }
}

TEST_F(OutputTest, RegionAppliesToEachStateVariable) {
  fields_.push_back({PARAREAL_FIELD_STATE, "surface", "", "", {"y", "longitude"}, {4, 6}, {}});
  add_range("level", 0, 0);
  add_range("y", 1, 2);
  ASSERT_EQ(complete_plan(), "");
  EXPECT_THAT(list_segments(problem_.output_plan().boxes()),
              ElementsAre(FieldsAre(6, 0, 12), FieldsAre(kValueCount + 6, 12, 12)));
}

TEST_F(OutputTest, InvalidRequestNamesItsCause) {
  EXPECT_THAT(complete_plan(0), HasSubstr("declares no step_duration_s"));
  EXPECT_THAT(complete_plan(1e5), HasSubstr("output.sampling=\"1 day\" is invalid"));
  set_means("day", "2 days");
  EXPECT_THAT(complete_plan(), HasSubstr("at most output.means"));
  set_means("1000000000000 years", "day");
  EXPECT_THAT(complete_plan(), HasSubstr("within 500000 years"));
  set_means("year", "year");
  EXPECT_THAT(complete_plan(), HasSubstr("selects none of steps=2400"));
  set_means("day", "hour");
  fields_[0].shape[0] = 10000;
  EXPECT_THAT(complete_plan(), HasSubstr("at most 128 MiB"));
  add_range("longitude", 0, 10);
  EXPECT_THAT(complete_plan(), HasSubstr("output.region.longitude=[0, 10] selects no value"));
}

}  // namespace
}  // namespace parareal
