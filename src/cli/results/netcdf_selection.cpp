#include "cli/results/netcdf_selection.h"

#include <fmt/ranges.h>

#include <boost/algorithm/string.hpp>
#include <charconv>
#include <cmath>
#include <sstream>

#include "result/job_result.h"

namespace parareal::cli {
namespace {

std::vector<std::string> split_text(const std::string& text, char separator) {
  std::vector<std::string> parts;
  std::istringstream stream(text);
  for (std::string part; std::getline(stream, part, separator);) {
    parts.push_back(boost::trim_copy(part));
  }
  return parts;
}

// NaN unless `text` is a finite number.
double parse_limit(const std::string& text) {
  double value = NAN;
  const char* end = text.data() + text.size();
  return std::from_chars(text.data(), end, value).ptr == end && std::isfinite(value) ? value : NAN;
}

}  // namespace

void NetcdfSelection::add_options(Command& command) {
  command
      .add_option("--series", series_name,
                  "For --output: means, snapshots or states. Default: those of the job's [output]")
      .add_option("--region", region,
                  "For --output: inclusive ranges, such as latitude=30:45,depth_index=0")
      .add_option("--variables", variable_names,
                  "For --output: the state variables and integrals, separated by commas");
}

Result<std::vector<ResultSeries>> NetcdfSelection::list_series(const pb::Problem& problem,
                                                               bool has_step_selection) const {
  std::vector<ResultSeries> available;
  if (!has_step_selection) available = list_default_series(problem);
  if (series_name.empty() && !available.empty()) return available;
  if (std::ranges::count(available, ResultSeries::kStates) == 0)
    available.push_back(ResultSeries::kStates);
  std::vector<std::string_view> names;
  for (const ResultSeries series : available) {
    names.push_back(get_series_name(series));
    if (series_name.empty() || boost::iequals(series_name, names.back()))
      return std::vector{series};
  }
  return make_error(ErrorCode::kInvalidArgument, "--series={} is invalid {}; expected one of [{}]",
                    series_name,
                    has_step_selection ? "with --step or --every" : "for the job's [output] table",
                    fmt::join(names, ", "));
}

Result<RegionRanges> NetcdfSelection::parse_region() const {
  RegionRanges ranges;
  for (const std::string& text : split_text(region, ',')) {
    const std::vector<std::string> sides = split_text(text, '=');
    const std::vector<std::string> limits = split_text(sides.size() == 2 ? sides[1] : "", ':');
    if (limits.empty() || limits.size() > 2 || text.ends_with(':') ||
        std::isunordered(parse_limit(limits.front()), parse_limit(limits.back()))) {
      return make_error(
          ErrorCode::kInvalidArgument,
          "--region has the range {:?}; expected NAME=NUMBER, or NAME=MINIMUM:MAXIMUM", text);
    }
    pb::OutputRange& range = *ranges.Add();
    range.set_key(sides[0]);
    range.set_minimum(parse_limit(limits.front()));
    range.set_maximum(parse_limit(limits.back()));
  }
  return ranges;
}

std::vector<std::string> NetcdfSelection::list_variable_names() const {
  return split_text(variable_names, ',');
}

std::string_view get_series_name(ResultSeries series) {
  if (series == ResultSeries::kStates) return "states";
  return series == ResultSeries::kMeans ? "means" : "snapshots";
}

}  // namespace parareal::cli
