#include "cli/client/connection.h"
#include "cli/commands/commands.h"
#include "cli/support/console.h"
#include "common/digest.h"
#include "common/limits.h"

namespace parareal::cli {
namespace {

constexpr double kLongPollS = 20;

nlohmann::json format_accepted_event(const SavedSlice& slice) {
  nlohmann::json event{{"event", "accepted"},
                       {"slice_index", slice.certificate.slice_index()},
                       {"sha256", format_hex(slice.certificate.output().digest())},
                       {"error_bound", slice.total_error_bound},
                       {"holders", slice.holder_names}};
  if (slice.is_released) event["released"] = true;
  return event;
}

struct WatchCommand {
  Connection connection;
  std::string run_id;
  int next_slice_index = 0;

  void add_options(Command& command) {
    command.add_required("RUN", run_id, "Run ID, or a unique prefix of it")
        .add_number("--from-slice", next_slice_index, 0, kMaxSliceCount,
                    "The first slice to print");
    connection.add_options(command, kLongRetryTimeoutS);
  }

  Result<ExitCode> execute() {
    const Result<RemoteRun> run = connection.find_run(run_id);
    RETURN_IF_ERROR(run);
    while (true) {
      const Result<SliceList> list = run->list_slices(next_slice_index, kLongPollS);
      RETURN_IF_ERROR(list);
      for (const SavedSlice& slice : list->slices) {
        print_json_line(format_accepted_event(slice));
        next_slice_index = slice.certificate.slice_index() + 1;
      }
      if (!is_final_state(list->state)) continue;
      nlohmann::json event{{"event", list->state}};
      if (!list->error.is_null()) event["error"] = list->error;
      print_json_line(event);
      return list->state == "complete" ? ExitCode::kSuccess : ExitCode::kFailure;
    }
  }
};

}  // namespace

void add_watch_command(Command& parent) {
  parent.add_command<WatchCommand>("watch",
                                   "Print one JSON line per accepted slice, and the outcome");
}

}  // namespace parareal::cli
