#include "netcdf/input/zero_fill.h"

#include <algorithm>
#include <cmath>

namespace parareal::netcdf {
namespace {

// Measured temperatures, also when rounded to 0.01 K, have far fewer zeros.
constexpr double kMaxTemperatureZeroShare = 0.01;

// The differences from 0 beyond which a neighbour in space, or in time or depth, contradicts a
// zero.
constexpr double kMaxHorizontalJumpK = 5;
constexpr double kMaxLevelJumpK = 1;
// The share of a level's water in which zeros may be so contradicted.
constexpr double kMaxContradictedShare = 0.25;

// The shares of zeros among the values; 0 where there are no values.
struct ZeroShares {
  double dry;
  double wet;
  double max_dry;  // If the zeros in the water lay on unknown land.
};

ZeroShares compute_zero_shares(const RegriddedField& with_zeros,
                               const RegriddedField& without_zeros, const WaterMask& mask,
                               size_t record_index) {
  double dry_sum = 0, dry_zero_sum = 0, wet_sum = 0, wet_zero_sum = 0;
  for (size_t point = 0; point < mask.size(); ++point) {
    // Fractions of the cell. Its missing values, and then its zeros, lie in its dry part.
    const size_t index = record_index * mask.size() + point;
    const double valid = with_zeros.valid_fractions[index];
    const double zero = valid - without_zeros.valid_fractions[index];
    const double wet = std::min<double>(valid, mask[point].wet_fraction);
    const double dry_zero = std::min(zero, valid - wet);
    dry_sum += valid - wet;
    dry_zero_sum += dry_zero;
    wet_sum += wet;
    wet_zero_sum += zero - dry_zero;
  }
  const auto compute_share = [](double part, double total) { return total > 0 ? part / total : 0; };
  return {compute_share(dry_zero_sum, dry_sum), compute_share(wet_zero_sum, wet_sum),
          compute_share(dry_zero_sum + wet_zero_sum, dry_sum + wet_zero_sum)};
}

// Whether a cell that may contain land mixes zeros with other values in every record.
bool has_ambiguous_zeros(const RegriddedField& with_zeros, const RegriddedField& without_zeros,
                         const WaterMask& mask) {
  for (size_t point = 0; point < mask.size(); ++point) {
    bool is_ambiguous = mask[point].may_be_partly_dry;
    for (size_t index = point; is_ambiguous && index < with_zeros.values.size();
         index += mask.size()) {
      const float nonzero_fraction = without_zeros.valid_fractions[index];
      is_ambiguous = nonzero_fraction > 0 && nonzero_fraction < with_zeros.valid_fractions[index];
    }
    if (is_ambiguous) return true;
  }
  return false;
}

// A real zero has neighbours near 0, and a fill value has those of the surrounding water.
bool has_discontinuous_zeros(const RegriddedField& with_zeros, const RegriddedField& without_zeros,
                             const WaterMask& mask) {
  const size_t nx = with_zeros.shape[kLongitude];
  const size_t column_count = with_zeros.shape[kLatitude] * nx;
  for (size_t offset = 0; offset < with_zeros.values.size(); offset += column_count) {
    size_t jump_count = 0, smooth_count = 0;
    const auto is_water = [&](size_t index) {
      return mask[index % mask.size()].wet_fraction > 0 && !std::isnan(with_zeros.values[index]);
    };
    const auto count_neighbour = [&](size_t index) {
      const double nonzero_fraction = without_zeros.valid_fractions[index];
      if (!is_water(index) || nonzero_fraction == 0) return;
      const double mean =
          with_zeros.values[index] * with_zeros.valid_fractions[index] / nonzero_fraction;
      ++(std::abs(mean) > kMaxHorizontalJumpK ? jump_count : smooth_count);
    };
    for (size_t column = 0; column < column_count; ++column) {
      const size_t index = offset + column;
      const float nonzero_fraction = without_zeros.valid_fractions[index];
      if (!is_water(index) || nonzero_fraction == with_zeros.valid_fractions[index]) continue;
      count_neighbour(index);
      if (nonzero_fraction > 0) continue;
      if (column % nx > 0) count_neighbour(index - 1);
      if (column % nx + 1 < nx) count_neighbour(index + 1);
      if (column >= nx) count_neighbour(index - nx);
      if (column + nx < column_count) count_neighbour(index + nx);
    }
    if (jump_count >= (smooth_count == 0 ? 2 : smooth_count + 4)) return true;
  }
  return false;
}

}  // namespace

Result<RegriddedField> remove_zeros_on_land(RegriddedField with_zeros, RegriddedField without_zeros,
                                            const WaterMask& mask, Quantity quantity,
                                            bool has_missing_values, double zero,
                                            bool uses_earlier_rules) {
  const auto refuse_zeros = [&](std::string_view cause) {
    return make_error(ErrorCode::kInvalidArgument,
                      "{}; set missing_value = {:g} if they stand for land or absent data, and "
                      "missing_value = [] if they are data",
                      cause, zero);
  };
  const bool is_temperature = quantity == Quantity::kTemperature;
  bool are_zeros_on_land = true, may_zeros_mark_land = true;
  std::vector<ZeroShares> shares;
  for (size_t record_index = 0; record_index < with_zeros.shape[kTime]; ++record_index) {
    shares.push_back(compute_zero_shares(with_zeros, without_zeros, mask, record_index));
    are_zeros_on_land &= shares.back().dry > 0.5;
    may_zeros_mark_land &=
        shares.back().max_dry > 0.5 && (!has_missing_values || zero != 0 || shares.back().dry > 0);
  }
  if (may_zeros_mark_land && !uses_earlier_rules &&
      has_ambiguous_zeros(with_zeros, without_zeros, mask)) {
    return refuse_zeros(
        "the file has zeros in parts of cells, and the continued run does not record their land "
        "unless this job repeats model.inputs.bathymetry");
  }
  // Land has its zeros in every record.
  const double wet_share = std::ranges::min(shares, {}, &ZeroShares::wet).wet;
  if (wet_share == 1) return with_zeros;
  if (!are_zeros_on_land) {
    if (is_temperature && !uses_earlier_rules &&
        has_discontinuous_zeros(with_zeros, without_zeros, mask)) {
      return refuse_zeros(fmt::format(
          "the water has zeros next to values that differ by over {:g} K", kMaxHorizontalJumpK));
    }
    if (!is_temperature || has_missing_values || wet_share <= kMaxTemperatureZeroShare)
      return with_zeros;
    return refuse_zeros(
        fmt::format("{:.0f}% of the values in the water are zeros", 100 * wet_share));
  }
  for (size_t index = 0; index < with_zeros.values.size(); ++index) {
    const WaterPoint& point = mask[index % mask.size()];
    const float nonzero_fraction = without_zeros.valid_fractions[index];
    if (point.wet_fraction == 0 || nonzero_fraction == with_zeros.valid_fractions[index] ||
        std::isnan(with_zeros.values[index])) {
      continue;
    }
    const bool is_offshore = point.is_interior && point.wet_fraction == 1;
    if (!is_offshore && !std::isnan(without_zeros.values[index])) continue;
    // A current is 0 at a coast too. A flux is 0 under ice, and sunlight everywhere at night.
    const bool is_data = quantity == Quantity::kSpeed ||
                         (!is_temperature && ((is_offshore && nonzero_fraction == 0) ||
                                              shares[index / mask.size()].wet == 1));
    if (!is_data) return refuse_zeros("the file has zeros on land, and further zeros in the water");
    without_zeros.values[index] = with_zeros.values[index];
  }
  return without_zeros;
}

Result<void> check_zero_levels(const Shape& shape, const WaterMask& mask,
                               std::span<const SelectedRecord> records,
                               std::span<const double> values, double precision) {
  const size_t column_count = shape[kLatitude] * shape[kLongitude];
  const auto is_far_from_zero = [&](size_t index) {
    return std::abs(values[index]) > kMaxLevelJumpK;
  };
  // `step` is the offset of the next or the previous record. Its trend may lead to 0.
  const auto is_contradicted = [&](size_t index, ptrdiff_t step) {
    const size_t adjacent = index + step, second = adjacent + step;
    return adjacent < values.size() && is_far_from_zero(adjacent) &&
           !(second < values.size() &&
             std::abs(2 * values[adjacent] - values[second]) <= kMaxLevelJumpK);
  };
  for (size_t offset = 0; offset < values.size(); offset += column_count) {
    const size_t record_index = offset / mask.size(), first_point = offset % mask.size();
    size_t wet_count = 0, zero_count = 0;
    for (size_t column = 0; column < column_count; ++column) {
      const size_t index = offset + column;
      if (mask[first_point + column].wet_fraction == 0 || std::isnan(values[index])) continue;
      ++wet_count;
      zero_count +=
          std::abs(values[index]) <= precision &&
          (is_contradicted(index, -std::ssize(mask)) || is_contradicted(index, std::ssize(mask)) ||
           (first_point > 0 && is_far_from_zero(index - column_count)));
    }
    if (zero_count < 4 || zero_count <= kMaxContradictedShare * wet_count) continue;
    return make_error(ErrorCode::kInvalidArgument,
                      "{} has zeros at {} of {} points in the water of level {}, unlike the record "
                      "or level next to it; select other records with `path` or time_index, set "
                      "missing_value to the file's value for 0 degC if they are fill values, or "
                      "missing_value = [] if they are data",
                      format_record(records[record_index]), zero_count, wet_count,
                      first_point / column_count);
  }
  return {};
}

}  // namespace parareal::netcdf
