// A tiny model for tests and simulations. It keeps no global state.
//
// Each of `value_count` values on a ring mixes with its left neighbour and relaxes towards a target
// that changes at every step. The step is monotone, so L = 1. Its keys, with their defaults:
//
//   value_count = 4        even
//   seed = 0               varies the initial state
//   rate = 0.002           relaxation per step
//   mixing = 0.001         per step
//   growth = 1             factor per step; above 1 it contradicts L = 1
//   bounds = true          false: get_error_bounds gives an infinite L
//   failure_step = -1      advance_fine returns an error at this step
//   coarse_behavior = "accurate", "wrong" (relaxes 3 times too fast), "noise" (never converges),
//                     "nan", "error" or "absent"
//
// Coarse solver 0, "large-step", takes 10 steps at once. Solver 1, "paired", does the same on the
// means of adjacent pairs, which are its reduced state.
// Solver 2, "small-step", takes 2 steps at once.
#pragma once

#include <parareal/model.h>

#include <cstdint>
#include <vector>

#include "scheme/problem/parameter_reader.h"
#include "scheme/scheme.pb.h"

namespace parareal {

const PararealModel& get_test_model();

struct TestProblemOptions {
  int64_t step_count = 800;
  int slice_count = 8;
  double tolerance = 1e-3;
  pb::Schedule schedule = pb::SCHEDULE_THROUGHPUT;
  std::vector<pb::ModelParameter> model_parameters = {};
  std::vector<pb::ModelParameter> scheme_options = {};
  bool has_output = false;  // Means of 250 steps, with samples that skip some slices.
  int slots_per_solve = 0;
};

// A problem of the test model as a client submits it.
pb::Problem make_incomplete_test_problem(const TestProblemOptions& options = {});

// The same, completed. `options` must be valid.
pb::Problem make_test_problem(const TestProblemOptions& options = {});

}  // namespace parareal
