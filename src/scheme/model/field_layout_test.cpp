#include "scheme/model/field_layout.h"

#include <gtest/gtest.h>

#include "scheme/output/region.h"

namespace parareal {
namespace {

ModelField make_field(PararealFieldRole role, const std::string& name, int64_t value_count) {
  return {role, name, "", "", {"x"}, {value_count}, {}};
}

TEST(FieldLayoutTest, MaskAndIntegralBelongToPrecedingVariable) {
  const auto fields = arrange_fields(
      {make_field(PARAREAL_FIELD_STATE, "temperature", 3),
       make_field(PARAREAL_FIELD_MASK, "wet", 3), make_field(PARAREAL_FIELD_STATE, "salinity", 3),
       make_field(PARAREAL_FIELD_INTEGRAL, "salt", 3)},
      6);
  ASSERT_TRUE(fields);
  EXPECT_EQ(fields->at(1).name, "salinity");
  EXPECT_EQ(find_state_field(*fields, fields->at(2))->name, "temperature");
  EXPECT_EQ(find_state_field(*fields, fields->at(3))->name, "salinity");
}

TEST(FieldLayoutTest, VariablesMustPartitionState) {
  const ModelField salinity = make_field(PARAREAL_FIELD_STATE, "salinity", 3);
  EXPECT_FALSE(arrange_fields({salinity}, 6));
  EXPECT_FALSE(arrange_fields({salinity, salinity}, 6));
  EXPECT_FALSE(arrange_fields({salinity, make_field(PARAREAL_FIELD_MASK, "wet", 6)}, 3));
}

}  // namespace
}  // namespace parareal
