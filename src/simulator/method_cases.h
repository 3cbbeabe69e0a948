// A test problem for each method, as a parameter of scenarios.
#pragma once

#include <gtest/gtest.h>

#include <algorithm>
#include <array>

#include "scheme/selection/method.h"
#include "simulator/scenario.h"

namespace parareal::simulator {

struct MethodCase {
  Method method;
  int segment_slice_count = 1;
};

inline constexpr std::array<MethodCase, 7> kMethodCases{{{Method::kSequential},
                                                         {Method::kSingleSweep, 4},
                                                         {Method::kWindowed},
                                                         {Method::kMultilevel, 4},
                                                         {Method::kTextbook, 2},
                                                         {Method::kReducedChain},
                                                         {Method::kSecant, 2}}};

inline TestProblemOptions make_problem_options(const MethodCase& method_case, int slice_count) {
  const Method method = method_case.method;
  TestProblemOptions options{
      .step_count = int64_t{100} * slice_count,
      .slice_count = slice_count,
      .tolerance = method == Method::kSingleSweep ? 1 : 1e-6,
      .scheme_options = {make_text_parameter("method", get_method_name(method))},
      .has_output = true};
  std::vector<pb::ModelParameter>& scheme = options.scheme_options;
  if (method_case.segment_slice_count > 1)
    scheme.push_back(make_number_parameter("segment_slices", method_case.segment_slice_count));
  if (method == Method::kSingleSweep) {
    scheme.insert(scheme.end(),
                  {make_number_parameter("max_work_ratio", 3),
                   make_number_parameter("initial_window", 2), make_number_parameter("window", 3)});
  } else if (method == Method::kReducedChain) {
    options.schedule = pb::SCHEDULE_LATENCY;
    // Slices settle too early, so the run needs several cycles.
    scheme.insert(scheme.end(), {make_number_parameter("first_settling_factor", 1000),
                                 make_number_parameter("settling_factor", 1000)});
    options.tolerance = 1e-2;
  } else {
    // The slices are then accepted a few at a time.
    options.model_parameters.push_back(make_text_parameter("coarse_behavior", "wrong"));
  }
  if (method == Method::kMultilevel) {
    options.model_parameters.push_back(make_boolean_parameter("middle_solver", true));
    scheme.push_back(make_text_parameter("middle_solver", "small-step"));
  }
  return options;
}

inline std::string format_case(
    const testing::TestParamInfo<std::tuple<MethodCase, bool>>& information) {
  const auto& [method_case, is_split] = information.param;
  std::string name = get_method_name(method_case.method);
  std::ranges::replace(name, '-', '_');
  return fmt::format("{}_{}_{}", name, method_case.segment_slice_count,
                     is_split ? "split" : "unsplit");
}

}  // namespace parareal::simulator
