#include "netcdf/zero_fill.h"

#include <algorithm>
#include <cmath>

namespace parareal::netcdf {
namespace {

// Measured temperatures, also when rounded to 0.01 K, have far fewer zeros.
constexpr double kMaxTemperatureZeroShare = 0.01;

// The shares of zeros among the values; 0 where there are no values.
struct ZeroShares {
  double dry;
  double wet;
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
  return {dry_sum > 0 ? dry_zero_sum / dry_sum : 0, wet_sum > 0 ? wet_zero_sum / wet_sum : 0};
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

Error refuse_zeros(std::string_view cause) {
  return make_error(ErrorCode::kInvalidArgument,
                    "{}; set missing_value = 0 if they stand for land, and missing_value = [] if "
                    "they are data",
                    cause);
}

}  // namespace

Result<RegriddedField> remove_zeros_on_land(RegriddedField with_zeros, RegriddedField without_zeros,
                                            const WaterMask& mask, Quantity quantity,
                                            bool has_missing_values) {
  if (has_ambiguous_zeros(with_zeros, without_zeros, mask)) {
    return refuse_zeros(
        "the file has zeros in parts of cells, and the continued run does not record their land "
        "unless this job repeats model.inputs.bathymetry");
  }
  const bool is_temperature = quantity == Quantity::kTemperature;
  bool are_zeros_on_land = true;
  std::vector<ZeroShares> shares;
  for (size_t record_index = 0; record_index < with_zeros.shape[kTime]; ++record_index) {
    shares.push_back(compute_zero_shares(with_zeros, without_zeros, mask, record_index));
    are_zeros_on_land &= shares.back().dry > 0.5;
  }
  // Land has its zeros in every record.
  const double wet_share = std::ranges::min(shares, {}, &ZeroShares::wet).wet;
  if (wet_share == 1) return with_zeros;
  if (!are_zeros_on_land) {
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

}  // namespace parareal::netcdf
