#include <boost/algorithm/string/replace.hpp>
#include <map>

#include "cli/client/connection.h"
#include "cli/client/run_selector.h"
#include "cli/commands/commands.h"
#include "cli/support/console.h"
#include "common/limits.h"

namespace parareal::cli {
namespace {

using nlohmann::json;

constexpr double kLongPollS = 20;
// The last output of an ended run may still be on its way to the holders.
constexpr double kFinalPollS = 1;

// Prints the entries of one run once, each stream under a header.
class LogPrinter {
 public:
  LogPrinter(std::string run_id, bool prints_run_id)
      : run_id_(std::move(run_id)), prints_run_id_(prints_run_id) {}

  void print_entry(json entry) {
    const std::string stream_id = entry.at("stream_id");
    const int64_t offset_bytes = entry.at("offset_bytes");
    const int64_t end_offset_bytes = offset_bytes + entry.at("size_bytes").get<int64_t>();
    int64_t& printed_offset_bytes = offsets_by_stream_id_[stream_id];
    if (end_offset_bytes <= printed_offset_bytes) return;
    std::string text;
    if (std::exchange(last_stream_id_, stream_id) != stream_id) text = format_header(entry);
    if (offset_bytes > printed_offset_bytes)
      text += fmt::format("[{} bytes omitted]\n", offset_bytes - printed_offset_bytes);
    if (!text.empty()) end_line();
    printed_offset_bytes = end_offset_bytes;
    text = expand_white_space(text + entry.at("text").get<std::string>());
    if (!text.empty()) is_line_open_ = !text.ends_with('\n');
    entry["run_id"] = run_id_;
    print_result_part(entry, text);
  }

  // An entry may end within a line, which the stream's next entry continues.
  void end_line() {
    if (std::exchange(is_line_open_, false)) print_result_part(nullptr, "\n");
  }

  bool has_printed() const { return !last_stream_id_.empty(); }

 private:
  std::string format_header(const json& entry) const {
    return fmt::format("--- {}slice {}, {}{} on {}, {}\n", prints_run_id_ ? run_id_ + ", " : "",
                       entry.at("slice_index").get<int>(), entry.at("task").get<std::string>(),
                       entry.at("tile") ? " (tile)" : "", entry.at("node").get<std::string>(),
                       format_time(entry.at("started_at_ms")));
  }

  // The console replaces all other control characters.
  static std::string expand_white_space(std::string text) {
    boost::replace_all(text, "\r\n", "\n");
    boost::replace_all(text, "\t", "    ");
    std::ranges::replace(text, '\r', '\n');
    return text;
  }

  const std::string run_id_;
  const bool prints_run_id_;
  std::map<std::string, int64_t> offsets_by_stream_id_;
  std::string last_stream_id_;
  bool is_line_open_ = false;
};

struct LogsCommand {
  Connection connection;
  RunSelector selector;
  std::optional<int> slice_index;
  bool should_follow = false;

  void add_options(Command& command) {
    selector.add_options(command);
    command.add_number("--slice", slice_index, 0, kMaxSliceCount - 1, "Only this slice's output")
        .add_flag("--follow", should_follow, "Print new output until the run has ended");
    connection.add_options(command, kLongRetryTimeoutS);
  }

  Result<ExitCode> execute() {
    const Result<ClusterClient*> client = connection.get_client();
    RETURN_IF_ERROR(client);
    const Result<std::vector<std::string>> run_ids = selector.select_run_ids(**client);
    RETURN_IF_ERROR(run_ids);
    if (should_follow && run_ids->size() > 1) {
      return make_error(ErrorCode::kInvalidArgument,
                        "{} runs are selected; expected 1 for --follow", run_ids->size());
    }
    for (const std::string& run_id : *run_ids) {
      LogPrinter printer(run_id, /*prints_run_id=*/run_ids->size() > 1);
      const Result<void> printed = print_log(**client, run_id, printer);
      printer.end_line();
      RETURN_IF_ERROR(printed);
      if (!printer.has_printed()) print_note(fmt::format("run {} has no such output", run_id));
    }
    return ExitCode::kSuccess;
  }

  Result<void> print_log(ClusterClient& client, const std::string& run_id,
                         LogPrinter& printer) const {
    const std::string slice_query = slice_index ? fmt::format("&slice={}", *slice_index) : "";
    std::string cursor;
    for (double wait_s = 0;;) {
      const Result<json> log =
          client.call("GET", fmt::format("/v1/runs/{}/logs?cursor={}&wait_s={}{}", run_id, cursor,
                                         wait_s, slice_query));
      RETURN_IF_ERROR(log);
      for (const json& entry : log->at("entries")) printer.print_entry(entry);
      RETURN_IF_ERROR(check_standard_output());
      if (!should_follow || (wait_s == kFinalPollS && log->at("entries").empty())) return {};
      cursor = log->at("cursor");
      wait_s = is_final_state(log->at("state").get<std::string>()) ? kFinalPollS : kLongPollS;
    }
  }
};

}  // namespace

void add_logs_command(Command& parent) {
  parent.add_command<LogsCommand>("logs", "Print the model's output, by slice");
}

}  // namespace parareal::cli
