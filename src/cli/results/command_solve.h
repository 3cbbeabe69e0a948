// Launches a command model on this host.
#pragma once

#include "cli/results/command_output.h"
#include "command/command_solver.h"

namespace parareal::cli {

struct SolvedSlice {
  pb::Certificate certificate;
  TemporaryBlob state;
  std::optional<BlobFile> outputs;  // Exists as long as `state` does.
  // Both are as in SliceArchives.
  std::string check_summary{};
  restart::CheckedScope checked_scope{};
};

// `job` is complete. Refuses a job of another CPU class. An interrupt ends the solver's launches.
Result<CommandSolver> create_command_solver(LoadedJob job);

// Solves the slice up to `end_step_index`.
Result<SolvedSlice> solve_command_slice(const CommandSolver& solver, const pb::Problem& problem,
                                        int slice_index, int64_t end_step_index,
                                        const BlobFile& start_state,
                                        const SliceHistory& history = {});

// Completes `job` and solves its slices in sequence. Returns the summary of CommandOutput::finish,
// and appends to `certificates`.
Result<nlohmann::json> solve_command_job(LoadedJob& job, const OutputOptions& options,
                                         std::vector<pb::Certificate>& certificates);

}  // namespace parareal::cli
