#include "netcdf/file/units.h"

#include <gtest/gtest.h>

namespace parareal::netcdf {
namespace {

void expect_conversion(Quantity quantity, std::initializer_list<const char*> spellings,
                       double value, double expected) {
  for (const char* units : spellings) {
    const Result<UnitConversion> conversion = parse_units(quantity, units);
    ASSERT_TRUE(conversion) << units;
    EXPECT_NEAR(conversion->convert(value), expected, 1e-12) << units;
  }
}

TEST(UnitsTest, AcceptsCommonSpellings) {
  expect_conversion(Quantity::kTemperature,
                    {"degC", "DEG C", "Deg. C", "degrees_Celsius", "celsius", "°C", "C"}, 20, 20);
  expect_conversion(Quantity::kTemperature, {"K", "kelvin", "degK", "degrees_K"}, 293.15, 20);
  expect_conversion(Quantity::kTemperature, {"degF", "Fahrenheit"}, 68, 20);
  expect_conversion(Quantity::kLength, {"m", "METERS", "metre"}, 2, 2);
  expect_conversion(Quantity::kLength, {"km", "kilometers"}, 2, 2000);
  expect_conversion(Quantity::kSpeed,
                    {"m s-1", "M/S", "m.s-1", "m s**-1", "m s^-1", "m s⁻¹", "meters per second"}, 2,
                    2);
  expect_conversion(Quantity::kSpeed, {"cm/s", "cm s-1", "centimeter/s", "CM/SEC"}, 2, 0.02);
  expect_conversion(Quantity::kSpeed, {"mm/s", "millimetres/second"}, 2, 0.002);
}

TEST(UnitsTest, DistinguishesFluxesFromAccumulations) {
  for (const char* units :
       {"W/m2", "W m**-2", "W m^{-2}", "W/(m^2)", "W·m⁻²", "W/m²", "W m−2", "Watts/meter^2",
        "watts per square meter", "watt per metre squared", "J m-2 s-1", "J/s/m^2", "J/(m^2 s)"}) {
    expect_conversion(Quantity::kHeatFlux, {units}, 2, 2);
    EXPECT_FALSE(parse_units(Quantity::kHeatFlux, units)->is_accumulated) << units;
  }
  for (const char* units : {"J m**-2", "J/m²", "joules per square metre", "W m-2 s", "Ws/m2"}) {
    EXPECT_TRUE(parse_units(Quantity::kHeatFlux, units)->is_accumulated) << units;
  }
  for (const char* units :
       {"W", "W m2", "W/m", "mW/m2", "MJ m-2", "W m-2 K-1", "W/(m^2 s)", "W/cm2"}) {
    EXPECT_FALSE(parse_units(Quantity::kHeatFlux, units)) << units;
  }
}

TEST(UnitsTest, RefusesOtherQuantities) {
  for (const char* units : {"", "degrees", "m/s2", "m3/s", "ms", "kg m-3"}) {
    for (const Quantity quantity : {Quantity::kTemperature, Quantity::kLength, Quantity::kSpeed}) {
      EXPECT_FALSE(parse_units(quantity, units)) << units;
    }
  }
}

}  // namespace
}  // namespace parareal::netcdf
