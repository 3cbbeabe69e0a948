#include "netcdf/ocean/input_plan.h"

#include <algorithm>
#include <cmath>
#include <map>
#include <set>

#include "netcdf/file/value_mask.h"
#include "netcdf/time/stamp_checks.h"
#include "netcdf/time/time_axis.h"

namespace parareal::netcdf {
namespace {

std::vector<KeyChoice> list_unit_choices(const OceanField& field) {
  static const std::multimap<Quantity, std::pair<const char*, const char*>> kUnits = {
      {Quantity::kTemperature, {"degC", "degrees Celsius"}},
      {Quantity::kTemperature, {"K", "kelvins"}},
      {Quantity::kLength, {"m", "metres"}},
      {Quantity::kSpeed, {"m/s", "metres per second"}},
      {Quantity::kSpeed, {"cm/s", "centimetres per second"}},
      {Quantity::kHeatFlux, {"W/m^2", "a flux"}},
      {Quantity::kHeatFlux, {"J/m^2", "an accumulated flux, which also needs period_s"}}};
  std::vector<KeyChoice> choices;
  for (const auto& [quantity, units] : kUnits) {
    if (quantity != field.type.quantity) continue;
    choices.push_back(
        field.options.make_choice("units", fmt::format("\"{}\"", units.first), units.second));
  }
  return choices;
}

// The longest period comes first, because it gives the smallest, and so a plausible, flux.
InputError request_period(const InputOptions& options, std::span<const SelectedRecord> records) {
  const auto [shortest, longest] =
      std::ranges::minmax(records, {}, &SelectedRecord::get_interval_s);
  const double interval_s = shortest.get_interval_s();
  std::set<double, std::greater<>> periods_s = {86400, 21600, 10800, 3600};
  std::vector<KeyChoice> choices;
  if (interval_s > 0) {
    std::erase_if(periods_s, [&](double period_s) { return period_s > interval_s; });
    if (interval_s == longest.get_interval_s()) {
      periods_s.insert(interval_s);
    } else {
      choices.push_back(options.make_choice(
          "period_s", R"("interval")", "a value is the energy of its record's whole interval"));
    }
  }
  for (const double period_s : periods_s) {
    choices.push_back(
        options.make_choice("period_s", fmt::to_string(period_s),
                            fmt::format("a value is the energy of {:g} h", period_s / 3600)));
  }
  std::string remedy =
      "Any other period is valid too. Running totals must be differenced first (cdo deltat).";
  if (interval_s == 0) {
    remedy += R"( period_s = "interval" needs records that span an interval: for monthly sums, )"
              R"(also set convention = "monthly-means".)";
  }
  return {{ErrorCode::kInvalidArgument,
           "an energy in J/m^2 needs its accumulation time, which is not that of the time axis if "
           "a tool averaged or selected records"},
          choices,
          remedy};
}

// A stamp at the start or end beside a gap has the usual length, which a longer record would not.
InputResult<void> check_interval_gaps(const InputOptions& options,
                                      std::span<const SelectedRecord> records) {
  constexpr double kMinGapRatio = 1.6;
  constexpr double kMinMonthDays = 27;  // Months have no period_s.
  if (options.time_reading != TimeReading::kStampAtStart &&
      options.time_reading != TimeReading::kStampAtEnd) {
    return {};
  }
  const auto gap = std::ranges::adjacent_find(records, [](const auto& earlier, const auto& later) {
    const double days = std::max(earlier.centre.get_width_days(), later.centre.get_width_days());
    return days < kMinMonthDays && 365 * (later.time - earlier.time) > kMinGapRatio * days;
  });
  if (gap == records.end()) return {};
  InputError error = request_period(options, records);
  std::erase_if(error.choices,
                [](const KeyChoice& choice) { return choice.value == R"("interval")"; });
  error.message = fmt::format(
      "period_s = \"interval\" has two readings: records are absent after {}, or one beside that "
      "gap is longer",
      gap->date);
  error.remedy = "If the records differ in length, give them time bounds, and remove time_stamp.";
  return error;
}

class ConversionPlanner {
 public:
  explicit ConversionPlanner(InputPlan& plan) : plan_(plan) {}

  // `records` are those of `plan` that lie in `file`.
  InputResult<void> add_conversions(const OceanField& file,
                                    std::span<SelectedRecord* const> records) {
    const Variable& variable = file.source.get_variable();
    const InputOptions& options = file.options;
    InputResult<UnitConversion> conversion = decide_units(file);
    RETURN_IF_ERROR(conversion);
    if (conversion->is_accumulated) {
      RETURN_IF_ERROR(check_implied_period(file, records));
      RETURN_IF_ERROR(decide_period(options));
    }
    bool is_sign_declared = true;
    if (file.type.quantity == Quantity::kHeatFlux) {
      const InputResult<Direction> direction = find_flux_direction(variable, options);
      RETURN_IF_ERROR(direction);
      conversion->multiplier *= direction->sign;
      add_decision("sign", {fmt::format("a positive value of the file {} the ocean",
                                        direction->sign > 0 ? "warms" : "cools"),
                            direction->source});
    } else if (file.type.quantity == Quantity::kLength) {
      const std::optional<Direction> direction = find_depth_direction(variable, options);
      is_sign_declared = direction.has_value();
      if (direction) conversion->multiplier *= direction->sign;
      add_decision("sign",
                   direction
                       ? Decision{direction->sign > 0 ? "depths" : "elevations", direction->source}
                       : Decision{"the magnitude is the depth", "default for values of one sign"});
    }
    add_decision("missing_values", describe_missing_values(variable, options));
    for (SelectedRecord* record : records) {
      record->conversion = *conversion;
      record->is_sign_declared = is_sign_declared;
      if (conversion->is_accumulated)
        record->conversion.divisor *= options.period_s.value_or(record->get_interval_s());
      CHECK(record->conversion.divisor > 0, "{} has no period", format_record(*record));
    }
    return {};
  }

 private:
  // The files of one input may differ.
  void add_decision(const char* aspect, const Decision& decision) {
    const auto [entry, is_new] = plan_.decisions.emplace(aspect, decision);
    if (!is_new && entry->second.reading != decision.reading)
      plan_.decisions.emplace(fmt::format("{}_of_other_files", aspect), decision);
  }

  InputResult<UnitConversion> decide_units(const OceanField& file) {
    const Variable& variable = file.source.get_variable();
    const bool has_key = !file.options.units.empty();
    const Result<UnitConversion> conversion = parse_units(
        file.type.quantity, has_key ? file.options.units : variable.get_text_attribute("units"));
    if (!conversion && !has_key)
      return InputError(conversion.error(), list_unit_choices(file),
                        "Otherwise select another `variable`.");
    RETURN_IF_ERROR(conversion);
    const double factor = conversion->multiplier / conversion->divisor;
    add_decision(
        "units",
        {fmt::format("{} = value{}{}", conversion->is_accumulated ? "J/m^2" : file.type.units,
                     factor == 1 ? "" : fmt::format(" * {:g}", factor),
                     conversion->offset == 0 ? "" : fmt::format(" - {:g}", -conversion->offset)),
         has_key ? file.options.key_sources.at("units") : describe_attribute(variable, "units")});
    return conversion;
  }

  // Only ERA5's own monthly product holds the energy of a day.
  InputResult<void> check_implied_period(const OceanField& file,
                                         std::span<SelectedRecord* const> records) const {
    if (!file.options.has_implied_daily_period) return {};
    const Variable& variable = file.source.get_variable();
    const Result<RecordTimes> times = file.source.read_record_times(records.front()->index, 1);
    std::string evidence = times ? times->monthly_resampling
                                 : find_monthly_resampling(variable, RecordAveraging::kUnstrided);
    for (const SelectedRecord* record : records) {
      if (evidence.empty() && !record->date.empty() &&
          plan_.calendar.get_date(record->stamp).day != 1) {
        evidence = "the stamp " + format_day_number(plan_.calendar, record->stamp);
      }
    }
    if (evidence.empty()) return {};
    return request_period(file.options, plan_.records)
        .add_context(fmt::format("{} shows that this may not be the monthly product of the {}",
                                 evidence, file.options.key_sources.at("convention")));
  }

  InputResult<void> decide_period(const InputOptions& options) {
    if (plan_.decisions.contains("period")) return {};
    if (!options.period_s &&
        (!options.has_interval_period ||
         std::ranges::count(plan_.records, 0, &SelectedRecord::get_interval_s) > 0)) {
      return request_period(options, plan_.records);
    }
    if (!options.period_s) RETURN_IF_ERROR(check_interval_gaps(options, plan_.records));
    add_decision("period", {options.period_s ? fmt::format("divided by {:g} s", *options.period_s)
                                             : "divided by each record's interval",
                            options.key_sources.at("period_s")});
    return {};
  }

  InputPlan& plan_;
};

// period_s divides an energy, or is the length of a record that is stamped at a limit.
Result<void> check_period_use(const InputOptions& options, const InputPlan& plan) {
  const bool is_stamped_at_limit = options.time_reading == TimeReading::kStampAtStart ||
                                   options.time_reading == TimeReading::kStampAtEnd;
  // An ERA5 convention also serves fluxes in W/m^2, and a tool may have divided declared energies.
  if ((!options.period_s && !options.has_interval_period) || plan.decisions.contains("period") ||
      is_stamped_at_limit || options.has_implied_daily_period || !options.units.empty()) {
    return {};
  }
  return make_error(ErrorCode::kInvalidArgument,
                    "the {} has no effect; expected it only for values in J/m^2, or with "
                    "time_stamp = \"start\" or \"end\"",
                    options.key_sources.at("period_s"));
}

// The mean of a month's records lies within half a day of its middle, unless they span years. That
// of one monthly record keeps its stamp, which products put on the first, the last or a middle day.
bool is_mean_of_one_month(const Calendar& calendar, const RecordTime& record) {
  constexpr double kMaxOffsetDays = 0.51;
  const double local_stamp = record.stamp + record.zone_days;
  const int day = calendar.get_date(local_stamp).day;
  if (day == 1 || (day >= 14 && day <= 16) || calendar.get_date(local_stamp + 1).day == 1)
    return true;
  const double month = std::floor(calendar.convert_to_month_number(local_stamp));
  return std::abs(calendar.convert_from_month_number(month + 0.5) - local_stamp) < kMaxOffsetDays;
}

// Whether NCO's mean over years may have moved the stamps of `times` by half a year.
bool may_have_shifted_stamps(const OceanField& field, const RecordTimes& times) {
  const RecordAveraging averaging = times.record_averaging;
  // Times of year are the same in every averaged year.
  if (averaging == RecordAveraging::kNone || times.are_centres ||
      (averaging != RecordAveraging::kStrided && times.is_cyclic_axis)) {
    return false;
  }
  const Result<RecordTimes> all_times =
      field.source.read_record_times(0, times.max_file_record_count);
  if (const auto are_in_own_months =
          all_times ? are_stamps_in_own_months(*all_times) : std::nullopt) {
    return !*are_in_own_months;
  }
  if (times.max_file_record_count == 1 && field.options.time_reading == TimeReading::kMonth) {
    const RecordTime& record = times.records.front();
    // Leap days move a mean of first days by some hours, into the previous month.
    const Date next_date = times.calendar.get_date(record.stamp + record.zone_days + 1);
    if (next_date.day == 1 && next_date.time_of_day_s > 0) return true;
    if (averaging == RecordAveraging::kUnknownYears)
      return !is_mean_of_one_month(times.calendar, record);
  }
  // Both keys are true of a mean over whole years.
  return averaging == RecordAveraging::kStrided ||
         (averaging == RecordAveraging::kFractionalYear &&
          field.options.time_reading != TimeReading::kYear &&
          field.options.time_reading != TimeReading::kStampAtCentre);
}

// ncwa leaves the middle of the year if it averages a whole cycle.
bool is_mean_of_cycle(const RecordTimes& times) {
  const RecordTime& record = times.records.front();
  const double month = times.calendar.convert_to_month_number(record.stamp);
  return record.method == TimeMethod::kStatistic && std::abs(std::remainder(month - 6, 12)) < 0.1 &&
         !times.has_time_selection;
}

InputResult<Decision> locate_initial_record(const OceanField& field, size_t record_index,
                                            std::optional<DisplacedDate>& displaced_date) {
  // The neighbouring records show the length of the interval.
  const size_t first_index = record_index == 0 ? 0 : record_index - 1;
  const size_t end_index = std::clamp<size_t>(field.source.get_length(kTime), 1, record_index + 2);
  const size_t index = record_index - first_index;
  const Result<RecordTimes> times =
      field.source.read_record_times(first_index, end_index - first_index);
  const auto request_date = [](const Error& cause) {
    return InputError(cause,
                      {{"model", "start_date", R"("0001-01-01")", "or any other date of step 0"}});
  };
  if (!times) return request_date(times.error());
  if (may_have_shifted_stamps(field, *times)) {
    return request_date({ErrorCode::kInvalidArgument,
                         "the history has a mean by ncra or ncwa, which also averages the stamps: "
                         "that of several years can lie in another month than its records"});
  }
  const std::string stamp = format_start_date(times->calendar, times->records[index].stamp);
  const KeyChoice stamp_choice = {"model", "start_date", fmt::format("\"{}\"", stamp),
                                  "or any other date of step 0"};
  if (times->is_cyclic_axis && !field.options.time_reading && field.source.has_unnamed_time()) {
    if (is_mean_of_cycle(*times)) return Decision();
    return InputError(
        make_error(ErrorCode::kInvalidArgument,
                   "the scalar {} may be the record's time of year, or remain of a mean",
                   times->coordinate_source),
        {stamp_choice, {"model", "start_date", R"("0001-01-01")", "the record has no date"}});
  }
  const InputResult<RecordCentres> centres = locate_record_centres(*times, field.options, index);
  if (centres) {
    displaced_date = find_displaced_date(times->calendar, centres->records[index].day_number);
    return Decision{format_start_date(times->calendar, centres->records[index].day_number),
                    fmt::format("initial_temperature lies at {}: {}", centres->decision.reading,
                                centres->decision.source)};
  }
  InputError error = centres.error();
  error.choices.insert(error.choices.begin(), stamp_choice);
  error.remedy = times->record_averaging == RecordAveraging::kNone
                     ? ""
                     : "The history has a mean by ncra or ncwa, which also averages the stamps. If "
                       "it spans several years, set a start_date in the month of its records.";
  return error;
}

}  // namespace

InputResult<InputPlan> plan_input(const OceanField& field) {
  InputResult<InputPlan> plan = select_records(field);
  RETURN_IF_ERROR(plan);
  std::map<std::filesystem::path, std::vector<SelectedRecord*>> records_by_path;
  for (SelectedRecord& record : plan->records) records_by_path[record.path].push_back(&record);
  plan->file_count = records_by_path.size();
  ConversionPlanner planner(*plan);
  for (const auto& entry : records_by_path) {
    RETURN_IF_ERROR(visit_file(field, entry.first, [&](const OceanField& file) {
      return planner.add_conversions(file, entry.second);
    }));
  }
  RETURN_IF_ERROR(check_period_use(field.options, *plan));
  return plan;
}

InputResult<Decision> read_initial_date(const OceanField& field, const InputPlan& plan,
                                        std::optional<DisplacedDate>& displaced_date) {
  if (!field.source.has_time_coordinate() && !field.options.time_reading) return Decision();
  InputResult<Decision> date =
      locate_initial_record(field, plan.records.front().index, displaced_date);
  if (date) return date;
  return add_input_context(field.options,
                           date.error().add_context("the date of step 0 is unknown"));
}

}  // namespace parareal::netcdf
