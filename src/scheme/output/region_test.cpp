#include "scheme/output/region.h"

#include <gtest/gtest.h>

namespace parareal {
namespace {

TEST(PlannedRegionTest, FollowsTheStoredBoxes) {
  const std::vector<ModelField> fields{
      {PARAREAL_FIELD_STATE, "heat", "", "", {"lon"}, {4}, {}},
      {PARAREAL_FIELD_COORDINATE, "lon", "degrees_east", "", {"lon"}, {4}, {0, 90, 180, 270}}};
  pb::Problem problem;
  pb::OutputRange& range = *problem.mutable_output_request()->add_region();
  range.set_key("lon");
  range.set_minimum(-90);
  range.set_maximum(90);
  RegionBoxes& boxes = *problem.mutable_output_plan()->mutable_boxes();
  boxes = select_region(fields, problem.output_request().region(), "")->boxes;
  EXPECT_EQ(select_planned_region(fields, problem)->fields[1].values,
            (std::vector<double>{-90, 0, 90}));

  boxes[0].set_begin_indexes(0, 0);  // As release 0.3.0 stored it.
  boxes[0].set_extents(0, 2);
  EXPECT_EQ(select_planned_region(fields, problem)->fields[1].values, (std::vector<double>{0, 90}));

  boxes[0].set_begin_indexes(0, 1);
  EXPECT_FALSE(select_planned_region(fields, problem));
}

TEST(PlannedRegionTest, LimitsOfLargeCoordinatesSelectNoFurtherCell) {
  const std::vector<double> centres{5400001.5, 5400002.5, 5400003.5, 5400004.5};
  const std::vector<ModelField> fields{
      {PARAREAL_FIELD_STATE, "heat", "", "", {"y"}, {4}, {}},
      {PARAREAL_FIELD_COORDINATE, "y", "m", "", {"y"}, {4}, centres}};
  pb::Problem problem;
  pb::OutputRange& range = *problem.mutable_output_request()->add_region();
  range.set_key("y");
  range.set_minimum(5400002);
  range.set_maximum(5400004);
  RegionBoxes& boxes = *problem.mutable_output_plan()->mutable_boxes();
  boxes = select_region(fields, problem.output_request().region(), "")->boxes;
  EXPECT_EQ(select_planned_region(fields, problem)->fields[1].values,
            (std::vector<double>{5400002.5, 5400003.5}));

  boxes[0].set_begin_indexes(0, 0);  // As release 0.5.0 stored it.
  boxes[0].set_extents(0, 4);
  EXPECT_EQ(select_planned_region(fields, problem)->fields[1].values, centres);
}

}  // namespace
}  // namespace parareal
