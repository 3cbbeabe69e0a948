#include "cli/client/connection.h"
#include "cli/commands/commands.h"
#include "cli/results/ensemble_fetch.h"
#include "cli/support/console.h"
#include "cli/support/temporary_paths.h"
#include "job/slice_selector.h"

namespace parareal::cli {
namespace {

struct FetchCommand {
  Connection connection;
  std::string run_id;
  std::string ensemble;
  std::string slice;
  ReadOptions read_options;
  OutputOptions output_options;
  ChainOptions chain_options;

  void add_options(Command& command) {
    command.add_option("RUN", run_id, "Run ID, or a unique prefix of it")
        .add_option("--ensemble", ensemble,
                    "Instead of RUN: all members of the ensemble with this name or ID");
    output_options.add_options(command);
    command.add_option("--slice", slice,
                       "For --restart: the index of a saved slice, or \"last\", of any run");
    chain_options.add_options(command);
    read_options.add_options(command);
    command.add_flag("--unverified", read_options.allows_unverified,
                     "For --output: accept a plug-in's run from before release 0.4.0");
    connection.add_options(command);
  }

  Result<void> parse_slice_option() {
    if (slice.empty()) return {};
    if (output_options.restart_path.empty() || output_options.needs_model() ||
        !output_options.raw_directory.empty()) {
      return make_error(
          ErrorCode::kInvalidArgument,
          "--slice requires --restart, and excludes --output, --raw, --step and --every");
    }
    const Result<nlohmann::json> number = parse_json(slice);
    const nlohmann::json options{{"--slice", number ? *number : nlohmann::json(slice)}};
    JsonReader reader(options, "the command line");
    read_options.slice_selector = read_slice_selector(reader, "--slice");
    return reader.get_result();
  }

  Result<ExitCode> fetch_members() {
    const Result<ClusterClient*> client = connection.get_client();
    RETURN_IF_ERROR(client);
    const Result<nlohmann::json> summary =
        fetch_ensemble(**client, ensemble, {read_options, output_options, chain_options});
    RETURN_IF_ERROR(summary);
    print_result(*summary, format_ensemble_summary(*summary));
    return ExitCode::kSuccess;
  }

  Result<ExitCode> execute() {
    const CleanupProcess cleanup_process;
    if (run_id.empty() == ensemble.empty())
      return make_error(ErrorCode::kInvalidArgument, "expected either RUN or --ensemble");
    RETURN_IF_ERROR(parse_slice_option());
    if (!ensemble.empty()) return fetch_members();
    RETURN_IF_ERROR(output_options.require_destination());
    const Result<RemoteRun> run = connection.find_run(run_id);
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
  parent.add_command<FetchCommand>("fetch", "Download the result of a run or an ensemble");
}

}  // namespace parareal::cli
