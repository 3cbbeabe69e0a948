#include "netcdf/ocean/zero_pattern.h"

#include <algorithm>
#include <cmath>
#include <nlohmann/json.hpp>

namespace parareal::netcdf {
namespace {

using nlohmann::json;

// Three inputs then need under 160 KiB of kMaxDataSetDescriptionSizeBytes.
constexpr size_t kMaxRunCount = 2000;

double round_fraction(float fraction) { return std::round(1e6 * fraction) / 1e6; }

}  // namespace

ZeroPattern::ZeroPattern(const RegriddedField& masked, const RegriddedField& unmasked,
                         size_t offset, size_t point_count) {
  for (size_t index = offset; index < offset + point_count; ++index) {
    const float valid_fraction = unmasked.valid_fractions[index];
    points_.push_back({valid_fraction, valid_fraction - masked.valid_fractions[index]});
  }
}

ZeroPattern ZeroPattern::parse_description(const json& description, const WaterMask& water) {
  const size_t point_count = water.size();
  ZeroPattern pattern;
  for (const json& run : description) {
    if (!run.is_array() || run.size() != 3 || !run[0].is_number_unsigned() || !run[1].is_number() ||
        !run[2].is_number()) {
      break;
    }
    pattern.points_.insert(pattern.points_.end(),
                           std::min(run[0].get<size_t>(), point_count - pattern.points_.size()),
                           Point{run[1].get<float>(), run[2].get<float>()});
  }
  const bool is_truncated = description.size() == kMaxRunCount;
  for (const WaterPoint& point : std::span(water).subspan(pattern.points_.size())) {
    const bool may_hide_zeros = is_truncated && point.wet_fraction > 0;
    pattern.points_.push_back(
        {.valid_fraction = 1, .zero_fraction = may_hide_zeros ? 1 - point.wet_fraction : 0});
  }
  return pattern;
}

json ZeroPattern::format_description() const {
  json runs = json::array();
  for (auto first = points_.begin(); first != points_.end() && runs.size() < kMaxRunCount;) {
    const auto end =
        std::find_if(first, points_.end(), [&](const Point& point) { return point != *first; });
    runs.push_back({static_cast<size_t>(end - first), round_fraction(first->valid_fraction),
                    round_fraction(first->zero_fraction)});
    first = end;
  }
  return runs;
}

void ZeroPattern::intersect_with(const ZeroPattern& other) {
  if (points_.empty()) points_ = other.points_;
  for (size_t index = 0; index < other.points_.size(); ++index) {
    Point& point = points_[index];
    point.valid_fraction = std::max(point.valid_fraction, other.points_[index].valid_fraction);
    point.zero_fraction = std::min(point.zero_fraction, other.points_[index].zero_fraction);
  }
}

bool ZeroPattern::has_zeros() const {
  return std::ranges::any_of(points_, [](const Point& point) { return point.zero_fraction > 0; });
}

bool ZeroPattern::covers_most_land(const WaterMask& water) const {
  double dry_sum = 0, dry_zero_sum = 0;
  for (size_t index = 0; index < points_.size(); ++index) {
    // A cell's missing values, and then its zeros, lie in its dry part.
    const double dry =
        std::max(0.0, double{points_[index].valid_fraction} - water[index].wet_fraction);
    dry_sum += dry;
    dry_zero_sum += std::min<double>(dry, points_[index].zero_fraction);
  }
  return 2 * dry_zero_sum > dry_sum;
}

}  // namespace parareal::netcdf
