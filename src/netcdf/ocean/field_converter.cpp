#include "netcdf/ocean/field_converter.h"

#include <algorithm>
#include <cmath>
#include <limits>

#include "netcdf/file/value_mask.h"
#include "netcdf/ocean/field_regridder.h"
#include "netcdf/ocean/fill_patch.h"
#include "netcdf/ocean/land_constant.h"
#include "netcdf/ocean/land_value.h"
#include "netcdf/ocean/zero_check.h"

namespace parareal::netcdf {
namespace {

Interval convert_to_file_units(Interval range, const UnitConversion& conversion) {
  const double scale = conversion.divisor / conversion.multiplier;
  const auto [minimum, maximum] = std::minmax(
      {(range.first - conversion.offset) * scale, (range.last - conversion.offset) * scale});
  return {minimum, maximum};
}

class FieldConverter {
 public:
  FieldConverter(const OceanField& field, std::span<const SelectedRecord> records,
                 const TargetGrid& grid)
      : field_(field),
        records_(records),
        grid_(grid),
        conversion_(records.front().conversion),
        mask_(field.source.get_variable(), field.options,
              convert_to_file_units(field.type.realistic_range, conversion_)) {
    if (is_in_kelvins()) mask_.add_missing_value(0);
  }

  // Land becomes missing, so that mountains do not enter the mean depth of a coastal cell.
  InputResult<RegriddedField> read_water_depths() {
    const bool is_sign_declared = records_.front().is_sign_declared;
    bool has_negative_value = false, has_positive_value = false;
    InputResult<RegriddedField> depths = read_values(nullptr, [&](double& value) {
      has_negative_value |= value < 0;
      has_positive_value |= value > 0;
      if (!is_sign_declared) value = std::abs(value);
      if (!(value > 0)) value = std::numeric_limits<double>::quiet_NaN();
    });
    RETURN_IF_ERROR(depths);
    if (!is_sign_declared && has_negative_value && has_positive_value) {
      return InputError(
          {ErrorCode::kInvalidArgument,
           "the values have both signs, and no attribute says which lie under water"},
          {field_.options.make_choice("positive", R"("up")", "elevations: water is negative"),
           field_.options.make_choice("positive", R"("down")", "depths: water is positive")});
    }
    if (has_positive_value || (has_negative_value && !is_sign_declared)) return depths;
    return make_error(ErrorCode::kInvalidArgument,
                      "read as positive = \"{}\", the region has no point below sea level; check "
                      "model.region and the key `positive`",
                      conversion_.multiplier > 0 ? "down" : "up");
  }

  InputResult<RegriddedField> read_water_property(const WaterMask& water) {
    const InputOptions& options = field_.options;
    // A conversion to kelvins turns zeros on land into 273.15.
    ZeroCheck zeros(field_, records_, water, is_in_kelvins() ? -conversion_.offset : 0);
    const bool are_zeros_declared = options.missing_values || options.land_value;
    InputResult<RegriddedField> unmasked =
        read_values(are_zeros_declared ? nullptr : &zeros, [](double) {});
    if (unmasked && !are_zeros_declared)
      RETURN_IF_ERROR(check_land_constant(*unmasked, water, zeros));
    if (!unmasked) return unmasked;
    if (!options.land_value && !zeros.has_zeros()) {
      if (!are_zeros_declared) RETURN_IF_ERROR(check_fill_patches(*unmasked, water));
      return unmasked;
    }
    RETURN_IF_ERROR(zeros.check_levels());
    if (options.land_value && !has_known_land(water)) {
      return make_error(
          ErrorCode::kInvalidArgument,
          "land_value needs the land within the cells, which the continued run does "
          "not record; repeat its model.inputs.bathymetry, or set missing_value instead");
    }
    const double marker = options.land_value.value_or(zeros.get_zero());
    mask_.add_missing_value(marker);
    InputResult<RegriddedField> masked = read_values(nullptr, [](double) {});
    RETURN_IF_ERROR(masked);
    const LandValueLocator locator(field_.type, grid_, water, *masked, *unmasked,
                                   conversion_.convert(marker), records_);
    if (options.land_value) return locator.restore_water_values();
    InputResult<ZeroPattern> zero_pattern = zeros.check_land(*masked, *unmasked);
    RETURN_IF_ERROR(zero_pattern);
    zero_pattern_ = *std::move(zero_pattern);
    RETURN_IF_ERROR(zeros.check_neighbours(locator));
    RETURN_IF_ERROR(check_fill_patches(*unmasked, water));
    // The mean of a cell with several of the file's points does not show the values beside a zero.
    const bool has_means =
        measure_spacing_ratio(kLongitude) * measure_spacing_ratio(kLatitude) < 0.5;
    if (field_.type.quantity == Quantity::kHeatFlux && !has_means)
      series_land_ = locator.locate_islands(compute_large_flux_step(grid_, measure_file_cell()));
    return unmasked;
  }

  const ZeroPattern& get_zero_pattern() const { return zero_pattern_; }
  const SeriesLand& get_series_land() const { return series_land_; }

 private:
  bool is_in_kelvins() const { return conversion_.offset < -273; }
  bool is_plausible(double value) const {
    return field_.type.plausible_range.contains(conversion_.convert(value));
  }

  InputResult<void> check_land_constant(const RegriddedField& records, const WaterMask& water,
                                        const ZeroCheck& zeros) const {
    const auto constant = find_land_constant(field_.type, grid_, water, records.values);
    if (!constant) return {};
    if (mask_.is_stored_as(convert_to_file_value(*constant), zeros.get_zero())) return {};
    return request_missing_value("most values on the job's land", *constant);
  }

  // The spacing of the file over that of the grid.
  double measure_spacing_ratio(AxisKind kind) const {
    const Result<Axis> axis = field_.source.read_axis(kind);
    if (!axis || grid_[kind].size() < 2) return 1;
    return compute_median_spacing(axis->coordinates) / compute_median_spacing(grid_[kind]);
  }

  size_t count_cells_per_file_cell(AxisKind kind) const {
    return static_cast<size_t>(std::clamp(std::ceil(measure_spacing_ratio(kind) - 0.01), 1.0, 1e6));
  }

  FileCellSize measure_file_cell() const {
    return {count_cells_per_file_cell(kLongitude), count_cells_per_file_cell(kLatitude)};
  }

  InputResult<void> check_fill_patches(const RegriddedField& records,
                                       const WaterMask& water) const {
    const std::optional<FillPatch> patch =
        find_fill_patch(field_.type, grid_, water, records.values, measure_file_cell());
    if (!patch) return {};
    return request_missing_value(
        fmt::format("unlike the values around them, those of {} cells from {}", patch->cell_count,
                    format_point(field_.type, grid_, patch->point)),
        patch->value);
  }

  double convert_to_file_value(double value) const {
    // Adding 0 removes the sign of a zero.
    return (value - conversion_.offset) * conversion_.divisor / conversion_.multiplier + 0.0;
  }

  // `value` is in the model's units.
  InputError request_missing_value(const std::string& subject, double value) const {
    const std::string text = fmt::format("{:.9g}", convert_to_file_value(value));
    return {make_error(ErrorCode::kInvalidArgument,
                       "{} are {}, which may be an undeclared fill value", subject, text),
            {make_missing_value_choice(field_.options, std::strtod(text.c_str(), nullptr)),
             make_missing_value_choice(field_.options, std::nullopt)}};
  }

  // Calls `adjust` with a reference to each of the file's values, in the model's units. `zeros` may
  // be null.
  template <typename Adjustment>
  InputResult<RegriddedField> read_values(ZeroCheck* zeros, const Adjustment& adjust) const {
    InputResult<void> status;
    Result<RegriddedField> result =
        regrid_records(field_, records_, grid_, [&](const SourceChunk& chunk) -> Result<void> {
          status = mask_.mask_values(chunk.values);
          if (status && zeros != nullptr) zeros->add_chunk(chunk, mask_);
          if (status) status = convert_units(chunk.values);
          if (!status) return Error{status.error().code, status.error().message};
          std::ranges::for_each(chunk.values, adjust);
          return {};
        });
    RETURN_IF_ERROR(status);
    return result;
  }

  InputResult<void> convert_units(std::span<double> values) const {
    for (const double value : values) {
      if (!std::isnan(value) && !is_plausible(value)) return refuse_value(value, values);
    }
    for (double& value : values) {
      if (!std::isnan(value)) value = conversion_.convert(value);
    }
    return {};
  }

  // The only implausible one of several `values` may be an undeclared fill value.
  InputError refuse_value(double value, std::span<const double> values) const {
    InputError error = make_error(
        ErrorCode::kInvalidArgument,
        "the value {0:g}, read as {1:g} {2}, is implausible; expected {3} to {4} {2}: check the "
        "attributes units, _FillValue and scale_factor, and the input's keys units{5} and "
        "missing_value",
        value, conversion_.convert(value), field_.type.units, field_.type.plausible_range.first,
        field_.type.plausible_range.last, conversion_.is_accumulated ? ", period_s" : "");
    const auto plausible_count =
        std::ranges::count_if(values, [&](double other) { return is_plausible(other); });
    const auto fill_count = std::ranges::count_if(
        values, [&](double other) { return other == value || std::isnan(other); });
    if (!field_.options.missing_values && plausible_count > 0 &&
        plausible_count + fill_count == std::ssize(values))
      error.choices = {make_missing_value_choice(field_.options, value)};
    return error;
  }

  const OceanField& field_;
  std::span<const SelectedRecord> records_;
  const TargetGrid& grid_;
  UnitConversion conversion_;
  ValueMask mask_;
  ZeroPattern zero_pattern_;
  SeriesLand series_land_;
};

// `cdo divc` keeps the attribute `units`, and a second division would remove the flux.
InputResult<void> check_accumulations(const OceanField& field, std::span<const double> fluxes,
                                      double period_s) {
  double max_energy = 0;
  for (const double flux : fluxes) max_energy = std::fmax(max_energy, std::abs(flux) * period_s);
  if (max_energy == 0 || !field.type.plausible_range.contains(max_energy)) return {};
  return InputError(
      make_error(ErrorCode::kInvalidArgument,
                 "the attribute `units` says J/m^2, but no value exceeds {:g} in magnitude",
                 max_energy),
      {field.options.make_choice("units", R"("W/m^2")",
                                 "a tool has divided the values by their period"),
       field.options.make_choice("units", R"("J/m^2")", "the values are energies")});
}

}  // namespace

InputResult<ConvertedRecords> convert_records(const OceanField& field,
                                              std::span<const SelectedRecord> records,
                                              const TargetGrid& grid, const WaterMask& water) {
  FieldConverter converter(field, records, grid);
  InputResult<RegriddedField> result = field.type.quantity == Quantity::kLength
                                           ? converter.read_water_depths()
                                           : converter.read_water_property(water);
  RETURN_IF_ERROR(result);
  const UnitConversion& conversion = records.front().conversion;
  if (conversion.is_accumulated && field.options.units.empty())
    RETURN_IF_ERROR(check_accumulations(field, result->values, conversion.divisor));
  const double max_magnitude = field.type.realistic_range.last + std::abs(conversion.offset);
  return ConvertedRecords{*std::move(result),
                          field.source.get_variable().get_packing_error() *
                                  std::abs(conversion.multiplier) / conversion.divisor +
                              std::numeric_limits<float>::epsilon() * max_magnitude,
                          converter.get_zero_pattern(), converter.get_series_land()};
}

}  // namespace parareal::netcdf
