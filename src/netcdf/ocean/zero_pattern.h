// Where a file has undeclared zeros. The mean of a cell does not show them, so an import records
// them for jobs with other land.
#pragma once

#include <nlohmann/json_fwd.hpp>
#include <vector>

#include "netcdf/ocean/water_mask.h"

namespace parareal::netcdf {

class ZeroPattern {
 public:
  ZeroPattern() = default;
  // Of the record at `offset`, with and without zero as a missing value.
  ZeroPattern(const RegriddedField& masked, const RegriddedField& unmasked, size_t offset,
              size_t point_count);

  // Returns a point for each of `water`. Beyond a truncated `description`, the land of a partly wet
  // point counts as zeros, because its mean cannot exclude them. A dry point shows its own value.
  static ZeroPattern parse_description(const nlohmann::json& description, const WaterMask& water);
  // A run-length encoding of limited size, so it may cover only the first points.
  nlohmann::json format_description() const;

  // Keeps the zeros that both have. A default-constructed pattern becomes `other`.
  void intersect_with(const ZeroPattern& other);
  bool has_zeros() const;
  bool covers_most_land(const WaterMask& water) const;

 private:
  // Fractions of the point's cell.
  struct Point {
    float valid_fraction;
    float zero_fraction;

    bool operator==(const Point&) const = default;
  };

  std::vector<Point> points_;
};

}  // namespace parareal::netcdf
