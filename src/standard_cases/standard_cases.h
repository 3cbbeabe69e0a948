// The ocean-heat problems that the benchmarks and the simulated night measure.
#pragma once

#include <cstdint>
#include <span>
#include <string>

#include "scheme/problem/parameter_reader.h"

namespace parareal {

// In `case_name`, A is advective and D diffusive; L is linear and N has convection; W adds weather.
pb::ModelSpecification make_standard_model(const std::string& case_name,
                                           std::span<const int64_t> grid, int64_t seed);

// Parses KEY=VALUE, an entry of a job's table whose text value has no quotes.
pb::ModelParameter parse_parameter(const std::string& option);

}  // namespace parareal
