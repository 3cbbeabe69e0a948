// Policy: the settings of the latency schedule.
#pragma once

#include <parareal/model.h>

#include "scheme/problem/parameter_reader.h"
#include "scheme/scheme.pb.h"

namespace parareal {

// Sets scheme.latency from the model's solvers and the job's [scheme] table, if the model has both
// a solver with a reduced state and one without. Otherwise the run is a two-level one.
void read_latency_parameters(const PararealModelInfo& info, ParameterReader& reader,
                             pb::SchemeParameters& scheme);

}  // namespace parareal
