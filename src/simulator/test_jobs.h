// Jobs of the test model, with their reference runs.
#pragma once

#include "protocol/job.pb.h"
#include "scheme/oracles/test_model.h"
#include "simulator/random.h"
#include "simulator/reference_run.h"

namespace parareal::simulator {

// Solves the problem in this process and adds it to `references`. With `has_input`, the problem
// also names an input blob, which the cluster has to replicate like any other. Simulated gangs
// may split its fine and chain solvers into `max_tile_count` tiles.
const pb::Problem& add_test_problem(ReferenceSet& references, const TestProblemOptions& options,
                                    bool has_input = false, int max_tile_count = 0);

// A job whose fine solve of one slice takes `solve_duration` at speed 1.
pb::Job make_job(const pb::Problem& problem, Duration solve_duration);

// Small problems that cover both schedules, segments, zero tolerance, bad coarse solvers and a
// failing model.
struct ProblemCatalog {
  ReferenceSet references;
  std::vector<const pb::Problem*> problems;
  // The provisional problem of a queued continuation, by the digest of its predecessor's problem.
  std::map<Digest, const pb::Problem*> continuations;
};

const ProblemCatalog& get_problem_catalog();

}  // namespace parareal::simulator
