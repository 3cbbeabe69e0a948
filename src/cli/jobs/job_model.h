// Loads a job's model on this host.
#pragma once

#include "cli/jobs/loaded_job.h"
#include "cli/support/command_line.h"
#include "host/isolation.h"

namespace parareal::cli {

// Adds --model, which gives the model of the runs that an earlier release stored.
void add_model_option(Command& command);

// Applies each job's timeouts to its model from now on. The commands that recompute a stored run do
// not, since this host may be slower than the run's nodes and gangs.
void enable_model_timeouts();
ModelTimeouts get_model_timeouts(const LoadedJob& job);

// Unpacks the job's bundle, if it has one, into the user's cache. A plug-in run without one uses
// --model, or else this host's model of its name. Thread-safe.
Result<const PararealModel*> load_job_model(const LoadedJob& job);
// Likewise for a command model.
Result<ModelImage> load_job_image(const LoadedJob& job);

// Prepares a job that this host will solve: gives it this host's CPU class if its model needs one,
// and refuses it if it names another.
Result<void> assign_local_cpu_class(LoadedJob& job);

}  // namespace parareal::cli
