#pragma once

#include <string>

#include "cli/client/connection.h"

namespace parareal::cli {

// A command whose only argument is a run.
template <Result<ExitCode> (*kExecute)(const RemoteRun& run)>
struct SingleRunCommand {
  Connection connection;
  std::string run_id;

  void add_options(Command& command) {
    command.add_required("RUN", run_id, "Run ID, or a unique prefix of it");
    connection.add_options(command);
  }

  Result<ExitCode> execute() {
    const Result<RemoteRun> run = connection.find_run(run_id);
    RETURN_IF_ERROR(run);
    return kExecute(*run);
  }
};

}  // namespace parareal::cli
