// The report of `parareal inputs` (docs/netcdf.md): how each input of a job is read.
#pragma once

#include <nlohmann/json_fwd.hpp>

#include "netcdf/file/input_options.h"

namespace parareal::netcdf {

// Summarizes an input on the model's grid, one record at a time.
class ValueSummary {
 public:
  // `is_wet` has the layout of `values`, or is empty if all of them count.
  void add_record(const std::string& date, std::span<const double> values,
                  const std::vector<bool>& is_wet);
  nlohmann::json describe_values() const;

 private:
  size_t present_count_ = 0;  // In the water, like the next two.
  size_t zero_count_ = 0;
  size_t filled_count_ = 0;
  size_t missing_count_ = 0;
  double sum_ = 0;
  Interval range_ = {kUnboundedInterval.last, kUnboundedInterval.first};
  Interval mean_range_ = range_;
  std::string lowest_mean_date_;
  std::string highest_mean_date_;
};

nlohmann::json describe_decision(const Decision& decision);
nlohmann::json describe_missing_key(const InputError& error);
InputError parse_missing_key(const nlohmann::json& description);
nlohmann::json describe_variable(const InputOptions& options, const Decisions& decisions,
                                 const ValueSummary& summary);
// Returns one section of text for the grid and for each input. Its first line is its name.
std::vector<std::string> format_input_report(const nlohmann::json& report);

}  // namespace parareal::netcdf
