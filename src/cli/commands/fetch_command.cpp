#include "cli/client/connection.h"
#include "cli/commands/commands.h"
#include "cli/results/fetch.h"
#include "cli/support/console.h"

namespace parareal::cli {
namespace {

struct FetchCommand {
  Connection connection;
  std::string run_id;
  ReadOptions read_options;
  OutputOptions output_options;
  ChainOptions chain_options;

  void add_options(Command& command) {
    command.add_required("RUN", run_id, "Run ID");
    output_options.add_options(command);
    chain_options.add_options(command);
    read_options.add_options(command);
    connection.add_options(command);
  }

  Result<ExitCode> execute() {
    RETURN_IF_ERROR(output_options.require_destination());
    const Result<RemoteRun> run = connection.get_run(run_id);
    RETURN_IF_ERROR(run);
    const Result<nlohmann::json> summary =
        fetch_result(*run, read_options, output_options, chain_options);
    RETURN_IF_ERROR(summary);
    print_result(*summary, format_output_summary(*summary));
    return ExitCode::kSuccess;
  }
};

}  // namespace

void add_fetch_command(Command& parent) {
  parent.add_command<FetchCommand>("fetch", "Download a run's result");
}

}  // namespace parareal::cli
