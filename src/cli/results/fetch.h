#pragma once

#include "cli/client/remote_run.h"
#include "cli/results/result_output.h"
#include "cli/results/run_chain.h"
#include "cli/results/saved_result.h"

namespace parareal::cli {

// Downloads the selected states from their holders in parallel, and regenerates those inside a
// slice from its accepted start state. Returns the summary of ResultOutput::finish.
Result<nlohmann::json> fetch_result(const RemoteRun& run, const ReadOptions& read_options,
                                    const OutputOptions& output_options,
                                    const ChainOptions& chain_options = {});

}  // namespace parareal::cli
