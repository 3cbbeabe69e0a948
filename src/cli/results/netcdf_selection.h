// Which series, region and variables a command writes as NetCDF.
#pragma once

#include <string>
#include <vector>

#include "cli/support/command_line.h"
#include "result/result_writer.h"
#include "scheme/output/region.h"

namespace parareal::cli {

struct NetcdfSelection {
  // The options as the user typed them; empty if absent.
  std::string series_name;
  std::string region;
  std::string variable_names;

  // Adds --series, --region and --variables.
  void add_options(Command& command);
  bool is_default() const {
    return series_name.empty() && region.empty() && variable_names.empty();
  }

  // One for each file: by default, those of the job's [output] table, or else the states.
  Result<std::vector<ResultSeries>> list_series(const pb::Problem& problem,
                                                bool has_step_selection) const;
  Result<RegionRanges> parse_region() const;
  std::vector<std::string> list_variable_names() const;
};

std::string_view get_series_name(ResultSeries series);

}  // namespace parareal::cli
