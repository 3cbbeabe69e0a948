#include "netcdf/zero_fill.h"

#include <algorithm>
#include <numeric>

namespace parareal::netcdf {

bool ZeroComparison::are_zeros_on_land(const RegriddedField& bathymetry,
                                       std::span<const double> depths_m) const {
  const size_t column_count = bathymetry.values.size();
  double dry_sum = 0, dry_zero_sum = 0, wet_sum = 0, wet_zero_sum = 0;
  for (size_t index = 0; index < with_zeros.values.size(); ++index) {
    const size_t column = index % column_count;
    const bool is_below_floor =
        !depths_m.empty() && !(depths_m[index / column_count] < bathymetry.values[column]);
    // Fractions of the cell. Its missing values, and then its zeros, lie in its dry part.
    const double valid = with_zeros.valid_fractions[index];
    const double zero = valid - without_zeros.valid_fractions[index];
    const double wet =
        is_below_floor ? 0 : std::min<double>(valid, bathymetry.valid_fractions[column]);
    const double dry_zero = std::min(zero, valid - wet);
    dry_sum += valid - wet;
    dry_zero_sum += dry_zero;
    wet_sum += wet;
    wet_zero_sum += zero - dry_zero;
  }
  return 2 * dry_zero_sum > dry_sum && 2 * wet_zero_sum < wet_sum;
}

double ZeroComparison::compute_zero_share() const {
  const auto sum_fractions = [](const RegriddedField& field) {
    return std::accumulate(field.valid_fractions.begin(), field.valid_fractions.end(), 0.0);
  };
  return 1 - sum_fractions(without_zeros) / sum_fractions(with_zeros);
}

}  // namespace parareal::netcdf
