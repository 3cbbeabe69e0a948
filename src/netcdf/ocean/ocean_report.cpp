#include "netcdf/ocean/ocean_report.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <set>

namespace parareal::netcdf {
namespace {

using nlohmann::json;

json describe_records(const InputPlan& plan) {
  const std::vector<SelectedRecord>& records = plan.records;
  const double first_year = records.front().time, last_year = records.back().time;
  if (first_year == last_year) return {{"kind", "steady"}, {"count", 1}};
  double max_gap_years = first_year < 1 ? first_year + 1 - last_year : 0;
  size_t count = 1;
  for (size_t index = 1; index < records.size(); ++index) {
    max_gap_years = std::max(max_gap_years, records[index].time - records[index - 1].time);
    if (records[index].time != records[index - 1].time) ++count;
  }
  const auto format_time = [&](double time) { return format_date(plan.calendar.get_date(time)); };
  json examples = json::array();
  for (const size_t index : std::set<size_t>{0, 1, records.size() - 1}) {
    const SelectedRecord& record = records[index];
    json& example =
        examples.emplace_back(json{{"stamp", format_time(record.stamp)}, {"date", record.date}});
    if (const std::optional<Interval>& interval = record.centre.interval)
      example["interval"] =
          json::array({format_time(interval->first), format_time(interval->last)});
  }
  json description{{"kind", first_year < 1 ? "cyclic" : "dated"},
                   {"count", count},
                   {"max_gap_days", round_coordinate(365 * max_gap_years)},
                   {"examples", examples}};
  if (plan.calendar.get_kind() == Calendar::k360Day) {
    std::vector<double> years(records.size());
    std::ranges::transform(records, years.begin(), &SelectedRecord::time);
    description["spacing_360_days"] = 365 * compute_median_spacing(years);
  }
  return description;
}

}  // namespace

json describe_grid(const TargetGrid& grid) {
  json description;
  for (const AxisKind kind : {kLongitude, kLatitude, kDepth}) {
    const std::vector<double>& axis = grid[kind];
    if (!axis.empty())
      description[kAxisNames[kind]] = {
          {"count", axis.size()}, {"first", axis.front()}, {"last", axis.back()}};
  }
  return description;
}

json describe_ocean_input(const OceanField& field, const InputPlan& plan,
                          const ValueSummary& summary) {
  const InputOptions& options = field.options;
  Decisions decisions = plan.decisions;
  const auto add_decision = [&](const char* aspect, std::string reading, const char* key) {
    decisions[aspect] = {std::move(reading), options.key_sources.contains(key)
                                                 ? options.key_sources.at(key)
                                                 : "default"};
  };
  if (field.type.is_on_edges) {
    std::vector<std::string_view> names;
    for (size_t edge = 0; edge < kEdgeNames.size(); ++edge) {
      if (options.is_edge_open[edge]) names.push_back(kEdgeNames[edge]);
    }
    add_decision("open_edges", fmt::to_string(fmt::join(names, ", ")), "edges");
  }
  if (const std::optional<Interval>& indexes = options.time_indexes)
    add_decision("selection", fmt::format("records {} to {}", indexes->first, indexes->last),
                 "time_index");
  if (options.land_value)
    add_decision("land", fmt::format("{:g} is missing on land", *options.land_value), "land_value");
  if (options.allows_missing)
    add_decision("missing_water", std::string(field.type.get_missing_value_meaning()),
                 "allow_missing");
  json input = describe_variable(options, decisions, summary);
  input.update({{"file_count", plan.file_count}, {"units", field.type.units}});
  if (field.type.can_vary_in_time) input["records"] = describe_records(plan);
  return input;
}

}  // namespace parareal::netcdf
