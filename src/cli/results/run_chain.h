// The runs that a continuation's result is joined with.
#pragma once

#include <string>
#include <vector>

#include "cli/results/result_output.h"
#include "cli/results/saved_result.h"

namespace parareal::cli {

struct ChainOptions {
  bool includes_all_runs = false;
  std::string first_run_id;

  // Adds --chain and --chain-from.
  void add_options(Command& command);
};

struct RunChain {
  std::vector<SavedResult> results;      // In time order. None has a loaded model.
  std::vector<EarlierRun> earlier_runs;  // Describes all of them but the last.
  // What cannot be verified in a NetCDF file of these runs. Usually empty.
  std::string unverified_label;
};

// Opens `run` and the predecessors that `chain_options` selects; with --step, only the one of them
// that has that step. Refuses runs that cannot share the files of `output_options`. Starts the
// solvers that --step and --every need.
Result<RunChain> open_run_chain(const RemoteRun& run, const ChainOptions& chain_options,
                                const ReadOptions& read_options,
                                const OutputOptions& output_options);

}  // namespace parareal::cli
