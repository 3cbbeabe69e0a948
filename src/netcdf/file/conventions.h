// What the attributes of a variable say about its values, by the conventions of CF, COARDS, Ferret,
// cdo and ECMWF.
#pragma once

#include <optional>

#include "common/result.h"
#include "netcdf/file/dataset.h"
#include "netcdf/file/input_options.h"

namespace parareal::netcdf {

// Inclusive, from 1 to 12. `last` is below `first` if the range contains the end of a year.
struct MonthRange {
  int first;
  int last;
};

enum class TimeMethod {
  kUndeclared,
  kInstant,
  kGribInstant,  // Tools keep this attribute when they compute daily or monthly means.
  kMean,
  kMeanBeforeStamp,  // A GRIB mean or an accumulation, unless a tool has resampled it.
};

// Whether a daily or monthly mean that is stamped at 00:00 on its limit follows that stamp.
enum class StampConvention {
  kUnknown,
  kStart,
  kImpliedStart,  // By the producer or the units, of a variable without cell_methods.
  kLostBounds,    // The producer relied on bounds, so it may have used either limit.
};

// The record of a season whose stamp `cdo yseasmean` wrote.
enum class SeasonStamps {
  kNone,  // The history lacks that operator.
  kLastRecord,
  kMiddleRecord,  // Its input came from `cdo seasmean`.
};

// The key `units`, or else the attribute.
std::string get_units(const Variable& variable, const InputOptions& options);
// Whether the units are those of an energy per area.
bool is_accumulated(const Variable& variable, const InputOptions& options);

// Whether cdo may have averaged the records. It then keeps the cell_methods of its input.
bool may_have_stale_cell_methods(const Variable& variable);
// Whether the history names a mean of cdo that can give records `spacing_days` apart (0 if
// unknown).
bool has_cdo_mean_of_spacing(const Variable& variable, double spacing_days);
// The same for an interpolation, or a selection of records that are shorter than that spacing.
bool has_sampling_of_spacing(const Variable& variable, double spacing_days);
// Whether cdo wrote the file and may have omitted a mean of `variable` from the history.
bool has_incomplete_cdo_history(const Variable& variable);
// Whether cdo processed the file, but no history shows that it summed the records.
bool has_cdo_history_without_sum(const Variable& variable);
// Whether cdo may have computed the time bounds, for a mean or a sum.
bool has_cdo_time_statistic(const Variable& variable);
// The window length in records of the last `cdo runmean` or `runsum` in the history, or 0.
int find_running_mean_count(const Variable& variable);
// Whether any of cdo's last consecutive running means has an even window, which moves the stamps by
// half a record. Two need not cancel: they may belong to different operands.
bool has_even_running_mean(const Variable& variable);
// The next six ignore an operator in the history if a later one replaces its stamps.
SeasonStamps identify_season_stamps(const Variable& variable);
// Whether cdo or NCO averaged monthly means whose attributes mark their stamps as starts.
bool has_mean_of_month_starts(const Variable& variable, const Variable& time);
// Whether the file has lost the bounds of cdo's seasonal, grouped or running mean, which has its
// default stamps and was not averaged to months afterwards.
bool has_lost_bounds_of_cdo_mean(const Variable& variable, const Variable& time);
// Whether `cdo settbounds,month` preceded cdo's last mean of several months.
bool has_mean_of_bounded_months(const Variable& variable);
// Whether cdo selected one month or season of each year, and no option gave it an off-centre stamp.
bool has_month_selection(const Variable& variable);
// The months of cdo's only selection of months, if its last mean is annual or seasonal and can
// cover all of them.
std::optional<MonthRange> find_averaged_months(const Variable& variable);
// Whether the last method of the time axis in cell_methods is "point".
bool has_instants(const Variable& variable, const Variable& time);

// `time` is the time coordinate of `variable`.
TimeMethod identify_time_method(const Variable& variable, const Variable& time,
                                const InputOptions& options);
bool is_declared_climatology(const Variable& variable, const Variable& time);
StampConvention identify_stamp_convention(const Variable& variable, const Variable& time);

// Returns the divisor that converts an energy per area to a flux. `record_period_s` is that of the
// time axis, or 0 if it gives none.
Result<double> find_accumulation_period_s(const Variable& variable, const InputOptions& options,
                                          double record_period_s);
// Whether its attributes or name suggest that a variable is one of ECMWF's heat fluxes.
bool is_ecmwf_flux(const Variable& variable, const InputOptions& options);

// Both return 1 if values are positive down, and -1 if up.
Result<double> find_flux_sign(const Variable& variable, const InputOptions& options);
std::optional<double> find_depth_sign(const Variable& variable, const InputOptions& options);

}  // namespace parareal::netcdf
