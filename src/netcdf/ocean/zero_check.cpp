#include "netcdf/ocean/zero_check.h"

#include <algorithm>
#include <cmath>

namespace parareal::netcdf {

void ZeroCheck::add_chunk(const SourceChunk& chunk, const ValueMask& mask) {
  std::span<const double> values = chunk.values;
  const bool is_temperature = field_.type.quantity == Quantity::kTemperature;
  const size_t plane_size =
      values.size() / (chunk.record_indexes.size() * chunk.level_indexes.size());
  for (const size_t record_index : chunk.record_indexes) {
    RecordCounts& record = counts_[record_index];
    for (const size_t level_index : chunk.level_indexes) {
      Counts& level = record.levels[level_index];
      for (const double value : values.first(plane_size)) {
        record.has_missing_value |= std::isnan(value);
        if (!std::isnan(value)) ++level.present_count;
        if (mask.is_stored_as(value, zero_)) {
          ++level.zero_count;
        } else if (is_temperature) {
          // Both ignore a NaN in their second argument.
          level.nonzero_range = {std::min(level.nonzero_range.first, value),
                                 std::max(level.nonzero_range.last, value)};
        }
      }
      record.has_nonzero_value |= level.zero_count < level.present_count;
      has_zeros_ |= level.zero_count > 0;
      values = values.subspan(plane_size);
    }
  }
}

InputResult<void> ZeroCheck::check_levels() const {
  // Measured temperatures, also when rounded to 0.01 K, have far fewer zeros.
  constexpr double kMaxZeroShare = 0.01;
  for (const SelectedRecord& record : records_) {
    const auto counts = counts_.find(record.index);
    if (counts == counts_.end() ||
        (counts->second.has_missing_value && field_.type.quantity != Quantity::kTemperature)) {
      continue;
    }
    for (const auto& [level_index, level] : counts->second.levels) {
      const auto [minimum, maximum] = level.nonzero_range;
      const bool are_outliers =
          minimum <= maximum && std::max(minimum - zero_, zero_ - maximum) > kMaxTemperatureJumpK;
      if (level.zero_count <= (are_outliers ? 0 : kMaxZeroShare * level.present_count)) continue;
      return request_key(
          fmt::format("{} of {} values{} of {} are {:g}", level.zero_count, level.present_count,
                      field_.type.has_depth ? fmt::format(" in level {}", level_index) : "",
                      format_record(record), zero_));
    }
  }
  return {};
}

InputResult<ZeroPattern> ZeroCheck::check_land(const RegriddedField& masked,
                                               const RegriddedField& unmasked) const {
  ZeroPattern common_pattern;
  bool is_land_covered = true;
  for (size_t offset = 0; offset < masked.values.size(); offset += water_.size()) {
    const ZeroPattern pattern(masked, unmasked, offset, water_.size());
    is_land_covered = is_land_covered && pattern.covers_most_land(water_);
    common_pattern.intersect_with(pattern);
  }
  if (!is_land_covered) return common_pattern;
  return request_key(fmt::format("most values on the job's land are {:g}", zero_));
}

InputResult<void> ZeroCheck::check_neighbours(const LandValueLocator& locator) const {
  const std::optional<std::string> position = locator.find_isolated_temperature();
  if (!position) return {};
  return request_key(fmt::format("the value at {} is {:g}, over {:g} K from those around it",
                                 *position, zero_, kMaxTemperatureJumpK));
}

InputError ZeroCheck::request_key(const std::string& cause) const {
  const InputOptions& options = field_.options;
  const bool is_temperature = field_.type.quantity == Quantity::kTemperature;
  std::vector choices = {make_missing_value_choice(options, std::nullopt)};
  // A record must keep a value.
  if (std::ranges::all_of(counts_,
                          [](const auto& entry) { return entry.second.has_nonzero_value; }))
    choices.insert(is_temperature ? choices.begin() : choices.end(),
                   make_missing_value_choice(options, zero_));
  const auto is_partly_dry = [](const WaterPoint& point) { return point.wet_fraction < 1; };
  if (!is_temperature && has_known_land(water_) && std::ranges::any_of(water_, is_partly_dry)) {
    choices.insert(choices.begin(), options.make_choice("land_value", "0",
                                                        "0 marks land, and is data in open water"));
  }
  return {{ErrorCode::kInvalidArgument, cause + ", which may be an undeclared fill value"},
          choices};
}

}  // namespace parareal::netcdf
