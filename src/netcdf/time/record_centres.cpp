#include "netcdf/time/record_centres.h"

#include <algorithm>
#include <cmath>
#include <functional>
#include <map>
#include <set>

#include "netcdf/file/file_checksum.h"
#include "netcdf/time/stamp_checks.h"
#include "netcdf/time/time_bounds.h"

namespace parareal::netcdf {
namespace {

using Centres = std::vector<RecordCentre>;

constexpr double kHourDays = 1.0 / 24;
constexpr double kSecondDays = 1 / kSecondsPerDay;
// Up to this spacing, a mean lies at most 1.5 hours from its stamp.
constexpr double kMaxInstantSpacingDays = 3 * kHourDays;
// The distances up to which a stamp lies in the middle of its period. Months are stamped on the
// 15th or 16th, and in a cycle also on the days 15, 45, ..., 345 of any calendar.
constexpr double kMiddayToleranceDays = kHourDays;
constexpr double kMidmonthToleranceDays = 1.5;
constexpr double kCycleMidmonthToleranceDays = 6;
// Twice the median spacing is what absent records commonly leave.
constexpr double kMaxGapRatio = 2.5;

class TimeRules {
 public:
  TimeRules(const RecordTimes& times, const InputOptions& options, bool is_climatology)
      : times_(times),
        options_(options),
        is_climatology_(is_climatology),
        locator_(times, options),
        sparse_records_(list_sparse_records(times)) {}

  InputResult<RecordCentres> locate_records(size_t example_index) const {
    if (options_.time_reading) return apply_key(*options_.time_reading);
    InputResult<RecordCentres> centres = locate_without_key(example_index);
    if (centres || !are_unmodified_states()) return centres;
    return use_stamps({"its stamp", "checksum of an unmodified result"});
  }

 private:
  // Tools keep `time: point` on a mean, but not the checksum. Parareal's own means have bounds.
  // This reads each whole file that has a checksum.
  bool are_unmodified_states() const {
    return std::ranges::none_of(times_.records,
                                [](const RecordTime& record) {
                                  return record.bounds || record.method == TimeMethod::kStatistic;
                                }) &&
           !times_.paths.empty() && std::ranges::all_of(times_.paths, has_valid_checksum);
  }

  InputResult<RecordCentres> locate_without_key(size_t example_index) const {
    if (times_.are_centres)
      return use_stamps({"the middle of the day or month that it names", times_.coordinate_source});
    if (times_.has_running_mean_history) {
      return request_key(
          "the history has a running mean, which may have displaced the stamps and "
          "bounds",
          example_index);
    }
    const Result<void> bounds_status = check_bounds(times_, is_climatology_);
    if (bounds_status) {
      return make_result(
          *locator_.locate_records(TimeReading::kBounds),
          {std::string(get_time_key(TimeReading::kBounds).meaning), times_.bounds_source});
    }
    for (const SparseRecord& sparse : sparse_records_) {
      if (sparse.has_only_file_evidence) continue;
      const RecordTime& record = times_.records[sparse.index];
      // The rules below take stamps only for centres, which needs no length.
      if (sparse.may_adjoin_gaps &&
          sparse.spacing_days <= kMaxGapRatio * locator_.get_spacing_days()) {
        continue;
      }
      // The first and last sparse record may lie closer to the shorter ones.
      if (is_unambiguous(record, sparse.spacing_days) ||
          is_unambiguous(record, sparse.longer_gap_days)) {
        continue;
      }
      if (record.method != TimeMethod::kStatistic || sparse.may_adjoin_gaps)
        return request_key(describe_sparse_record(sparse), sparse.index);
      return make_error(ErrorCode::kInvalidArgument,
                        "{}. It is a mean without time bounds; expected bounds on those records "
                        "(cdo settbounds), or stamps in the middle of their intervals",
                        describe_sparse_record(sparse));
    }
    if (std::optional<RecordCentres> centres = locate_unambiguous_stamps()) return *centres;
    return request_key(bounds_status.error().message, example_index);
  }

  RecordCentres make_result(Centres centres, Decision decision) const {
    CHECK(centres.size() == times_.records.size(), "{} centres for {} records", centres.size(),
          times_.records.size());
    return {times_.calendar, std::move(centres), locator_.get_spacing_days(), is_climatology_,
            std::move(decision)};
  }

  RecordCentres use_stamps(Decision decision) const {
    Centres centres;
    for (const RecordTime& record : times_.records) centres.push_back({record.stamp});
    return make_result(std::move(centres), std::move(decision));
  }

  bool is_hourly() const { return std::abs(locator_.get_spacing_days() / kHourDays - 1) < 0.01; }

  std::string describe_sparse_record(const SparseRecord& sparse) const {
    return fmt::format(
        "the record of {} lies {:.4g} days from the nearest one, but most have a "
        "spacing of {:.4g} days",
        format_day_number(times_.calendar, times_.records[sparse.index].stamp), sparse.spacing_days,
        locator_.get_spacing_days());
  }

  // A reading that takes the length of a record from the median spacing does not fit sparse ones.
  Result<Centres> locate_by_key(TimeReading reading) const {
    const bool is_shifted =
        reading == TimeReading::kStampAtStart || reading == TimeReading::kStampAtEnd;
    const bool ignores_spacing = reading == TimeReading::kStampAtCentre ||
                                 reading == TimeReading::kBounds ||
                                 reading == TimeReading::kMonthsOfBounds;
    const bool uses_bounds =
        is_shifted && !std::ranges::all_of(times_.records, &RecordTime::has_bounds);
    for (const SparseRecord& sparse : sparse_records_) {
      // A calendar period, or a period_s below a day, states the length of every record.
      if (sparse.may_adjoin_gaps && (!is_shifted || locator_.has_stated_length())) continue;
      if (!ignores_spacing && !(uses_bounds && times_.records[sparse.index].bounds))
        return Error{ErrorCode::kInvalidArgument, describe_sparse_record(sparse)};
    }
    return locator_.locate_records(reading);
  }

  // Whether an instant and a mean over `spacing_days` agree.
  bool is_unambiguous(const RecordTime& record, double spacing_days) const {
    const double local_stamp = record.stamp + record.zone_days;
    if (record.method == TimeMethod::kInstant || record.bounds) return true;
    if (spacing_days < kMaxInstantSpacingDays + kSecondDays) return !options_.is_flux();
    if (spacing_days > 27 && spacing_days < 32) {
      const double month = std::floor(times_.calendar.convert_to_month_number(local_stamp));
      return std::abs(times_.calendar.convert_from_month_number(month + 0.5) - local_stamp) <
             kMidmonthToleranceDays + kSecondDays;
    }
    return std::abs(spacing_days - 1) < 0.01 &&
           std::abs(std::remainder(local_stamp - 0.5, 1)) < kMiddayToleranceDays + kSecondDays;
  }

  Result<RecordCentres> apply_key(TimeReading reading) const {
    Result<Centres> centres = locate_by_key(reading);
    if (options_.expects_hourly_stamps && !is_hourly()) {
      centres =
          make_error(ErrorCode::kInvalidArgument, "the stamps are {:.4g} hours apart; expected 1",
                     locator_.get_spacing_days() / kHourDays);
    }
    const std::string& source = options_.key_sources.at("time_stamp");
    if (centres)
      return make_result(*std::move(centres), {std::string(get_time_key(reading).meaning), source});
    return make_error(ErrorCode::kInvalidArgument,
                      "the {} does not fit: {}. Remove it to list the readings that fit", source,
                      centres.error().message);
  }

  // Bounds that do not adjoin cannot locate a record, but can contradict its stamp.
  bool has_contradicting_bounds() const {
    return !times_.bounds_error.empty() ||
           std::ranges::any_of(times_.records, [&](const RecordTime& record) {
             const auto [first, last] =
                 record.bounds.value_or(Interval{record.stamp, record.stamp});
             return std::abs((first + last) / 2 - record.stamp) > kSecondDays ||
                    last - first > (1 + kMonthTolerance) * locator_.get_spacing_days();
           });
  }

  bool are_stamps_near(const Centres& centres, double tolerance_days) const {
    return std::ranges::equal(times_.records, centres, [&](const auto& record, const auto& centre) {
      return std::abs(record.stamp - centre.day_number) < tolerance_days + kSecondDays;
    });
  }

  // The 15th and the 16th are both names for the middle of a month, unless the file has a more
  // exact statement. An initial state keeps its date, unless it is a declared mean.
  bool has_exact_stamp(const RecordTime& record) const {
    return record.bounds || record.method == TimeMethod::kInstant ||
           (options_.name == "initial_temperature" && record.method == TimeMethod::kUndeclared &&
            times_.climatology_source.empty());
  }

  // A cyclic axis declares the repetition, and not where a stamp lies in its interval. The
  // intervals of a cycle start with the year, or with a month if they are longer than one.
  bool are_cyclic_stamps_centres() const {
    const double spacing_days = locator_.get_spacing_days();
    const RecordTime& record = *std::ranges::min_element(times_.records, {}, &RecordTime::stamp);
    if (spacing_days == 0 || record.method == TimeMethod::kInstant || record.bounds) return true;
    const Calendar& calendar = times_.calendar;
    const double local_stamp = record.stamp + record.zone_days;
    const double month = calendar.convert_to_month_number(local_stamp);
    if (spacing_days > 80 && spacing_days < 100)  // Seasons or quarters.
      return std::abs(std::remainder(month, 1)) > 0.25;
    const double year_start = calendar.convert_from_month_number(12 * std::floor(month / 12));
    const double phase = std::abs(std::remainder((local_stamp - year_start) / spacing_days, 1));
    return phase > (record.method == TimeMethod::kStatistic ? 0.35 : 0.15);
  }

  std::optional<RecordCentres> locate_unambiguous_stamps() const {
    const double spacing_days = locator_.get_spacing_days();
    if (has_contradicting_bounds() || (spacing_days == 0 && !times_.is_cyclic_axis))
      return std::nullopt;
    if (const auto days = locator_.locate_records(TimeReading::kDay); days && spacing_days > 0) {
      if (!are_stamps_near(*days, kMiddayToleranceDays)) return std::nullopt;
      return use_stamps({"its stamp", "default for stamps in the middle of each day"});
    }
    if (auto months = locator_.locate_records(TimeReading::kMonth); months && spacing_days > 0) {
      if (!are_stamps_near(*months, times_.is_cyclic_axis ? kCycleMidmonthToleranceDays
                                                          : kMidmonthToleranceDays)) {
        return std::nullopt;
      }
      constexpr const char* kSource = "default for stamps in the middle of each month";
      if (std::ranges::any_of(times_.records, std::bind_front(&TimeRules::has_exact_stamp, this)))
        return use_stamps({"its stamp", kSource});
      return make_result(*std::move(months), {"the middle of its month", kSource});
    }
    if (times_.is_cyclic_axis && are_cyclic_stamps_centres())
      return use_stamps({"its stamp", times_.climatology_source});
    if (options_.is_flux() || spacing_days > kMaxInstantSpacingDays + kSecondDays)
      return std::nullopt;
    return use_stamps({"its stamp", "default for stamps at most 3 hours apart"});
  }

  std::string describe_effect(const RecordCentre& centre) const {
    const auto format_time = [&](double time) { return format_day_number(times_.calendar, time); };
    if (!centre.interval)
      return fmt::format("the state at {}, or a mean centred there",
                         format_time(centre.day_number));
    return fmt::format("the mean from {} to {}", format_time(centre.interval->first),
                       format_time(centre.interval->last));
  }

  bool may_be_era5_flux() const {
    if (!options_.is_flux() || times_.is_upward || times_.has_running_mean_history ||
        !std::ranges::all_of(sparse_records_, &SparseRecord::has_only_file_evidence)) {
      return false;
    }
    // The flux of an hour has the stamp of its end.
    const auto is_stamped_at_end = [](const RecordTime& record) {
      return !record.bounds || std::abs(record.bounds->last - record.stamp) < kSecondDays;
    };
    if (is_hourly()) return std::ranges::all_of(times_.records, is_stamped_at_end);
    return times_.monthly_resampling.empty() && locator_.locate_records(TimeReading::kMonth) &&
           std::ranges::all_of(times_.records, [&](const RecordTime& record) {
             return times_.calendar.get_date(record.stamp).day == 1;
           });
  }

  // One choice for each distinct reading that fits the records.
  std::vector<KeyChoice> list_choices(size_t example_index) const {
    const std::optional<Interval>& bounds = times_.records[example_index].bounds;
    const size_t stamp_count = list_stamps(times_).size();
    std::vector<KeyChoice> choices;
    std::set<std::map<double, double>> listed_widths;
    for (const TimeKey& key : kTimeKeys) {
      const Result<Centres> centres = locate_by_key(key.reading);
      if (!centres || (key.reading == TimeReading::kMonthsOfBounds && bounds &&
                       bounds->last - bounds->first < 28)) {
        continue;
      }
      std::map<double, double> widths;  // By the centre of each interval.
      for (const RecordCentre& centre : *centres)
        widths[round_to_second(centre.day_number)] = round_to_second(centre.get_width_days());
      if (widths.size() < stamp_count || !listed_widths.insert(widths).second) continue;
      choices.push_back(options_.make_choice(key.name, fmt::format("\"{}\"", key.value),
                                             describe_effect((*centres)[example_index])));
    }
    if (may_be_era5_flux()) {
      const char* frequency = is_hourly() ? "hourly" : "monthly";
      choices.push_back(options_.make_choice(
          "convention", fmt::format("\"era5-{}-flux\"", frequency),
          fmt::format("ERA5's {} flux; also sets period_s, positive and missing_value",
                      frequency)));
    }
    return choices;
  }

  InputError request_key(std::string_view cause, size_t example_index) const {
    // time_stamp applies to the records without bounds, if there are any.
    const auto unbounded = std::ranges::find_if_not(times_.records, &RecordTime::has_bounds);
    if (times_.records[example_index].bounds && unbounded != times_.records.end())
      example_index = unbounded - times_.records.begin();
    return {make_error(ErrorCode::kInvalidArgument, "{}. State what the stamp {} stands for", cause,
                       format_day_number(times_.calendar, times_.records[example_index].stamp)),
            list_choices(example_index),
            "If none is true, give the original records bounds before averaging them (cdo "
            "settbounds), and keep the bounds."};
  }

  const RecordTimes& times_;
  const InputOptions& options_;
  bool is_climatology_;
  IntervalLocator locator_;
  std::vector<SparseRecord> sparse_records_;
};

}  // namespace

bool fits_annual_cycle(const RecordTimes& times, double spacing_days) {
  constexpr double kMaxSubannualDays = 330;
  return spacing_days < kMaxSubannualDays &&
         (static_cast<double>(times.max_file_record_count) - 2) * spacing_days < 380;
}

InputResult<RecordCentres> locate_record_centres(RecordTimes times, const InputOptions& options,
                                                 size_t example_index) {
  const double spacing_days = compute_median_spacing(list_stamps(times));
  const bool is_climatology =
      fits_annual_cycle(times, spacing_days) &&
      (!times.climatology_source.empty() ||
       options.repeat.value_or(spacing_days > 0 && has_multiyear_bounds(times, spacing_days)));
  normalize_bounds(is_climatology, spacing_days, times);
  return TimeRules(times, options, is_climatology).locate_records(example_index);
}

}  // namespace parareal::netcdf
