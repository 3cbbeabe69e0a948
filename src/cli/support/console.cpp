#include "cli/support/console.h"

#include <fcntl.h>
#include <fmt/chrono.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <cstdio>
#include <cstring>
#include <nlohmann/json.hpp>

namespace parareal::cli {
namespace {

bool is_json_output = false;
std::FILE* result_stream = stdout;
std::atomic<int> result_error_number = 0;

void write_line(std::FILE* stream, std::string_view text, std::string_view line_end = "\n") {
  std::string line = escape_control_characters(text);
  line += line_end;
  const bool is_written =
      std::fwrite(line.data(), 1, line.size(), stream) == line.size() && std::fflush(stream) == 0;
  if (!is_written && stream == result_stream) result_error_number = errno;
}

}  // namespace

void enable_json_output() { is_json_output = true; }

Result<void> check_standard_output() {
  if (result_error_number == 0) return {};
  return make_error(ErrorCode::kIo, "cannot write to standard output: {}",
                    std::strerror(result_error_number));
}

void reserve_standard_output() {
  // A result file would otherwise get the number of a closed stream, and with it that stream's
  // text.
  for (const int descriptor : {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO}) {
    if (fcntl(descriptor, F_GETFD) >= 0) continue;
    CHECK(open("/dev/null", O_RDWR) == descriptor, "cannot open /dev/null as descriptor={}",
          descriptor);
  }
  if (std::FILE* stream = fdopen(fcntl(STDOUT_FILENO, F_DUPFD_CLOEXEC, 0), "w")) {
    result_stream = stream;
    dup2(STDERR_FILENO, STDOUT_FILENO);
  }
}

void print_json_line(const nlohmann::json& value) {
  write_line(result_stream, value.dump(-1, ' ', true, nlohmann::json::error_handler_t::replace));
}

void print_result(const nlohmann::json& value, std::string_view text) {
  if (is_json_output) {
    print_json_line(value);
  } else {
    write_line(result_stream, text);
  }
}

void print_result_part(const nlohmann::json& value, std::string_view text) {
  if (!is_json_output) return write_line(result_stream, text, /*line_end=*/"");
  if (!value.is_null()) print_json_line(value);
}

void print_note(std::string_view text) { write_line(stderr, text); }

void print_warnings(std::string_view source, const std::vector<std::string>& warnings) {
  for (const std::string& warning : warnings) {
    print_note(fmt::format("warning: {}: {}", source, warning));
  }
}

void print_error(const Error& error) { print_note("error: " + error.message); }

std::string escape_control_characters(std::string_view text) {
  std::string escaped;
  for (const unsigned char byte : text) {
    // U+0080 to U+009F are control characters too.
    const bool ends_c1_character = escaped.ends_with('\xc2') && byte >= 0x80 && byte < 0xa0;
    if (ends_c1_character) escaped.pop_back();
    const bool is_control = ends_c1_character || byte == 0x7f || (byte < ' ' && byte != '\n');
    escaped += is_control ? '?' : static_cast<char>(byte);
  }
  return escaped;
}

std::string format_table(const std::vector<std::vector<std::string>>& rows) {
  std::vector<size_t> widths(rows.front().size());
  for (const auto& row : rows) {
    for (size_t column = 0; column < row.size(); ++column) {
      widths[column] = std::max(widths[column], row[column].size());
    }
  }
  std::string table;
  for (const auto& row : rows) {
    if (!table.empty()) table += '\n';
    for (size_t column = 0; column + 1 < row.size(); ++column) {
      table += fmt::format("{:{}}  ", row[column], widths[column]);
    }
    table += row.back();
  }
  return table;
}

std::string format_duration(double duration_s) {
  if (duration_s < 120) return fmt::format("{:.1f} s", duration_s);
  if (duration_s < 7200) return fmt::format("{:.1f} min", duration_s / 60);
  return fmt::format("{:.2f} h", duration_s / 3600);
}

std::string format_size(double size_bytes) {
  if (size_bytes < 1e6) return fmt::format("{:.1f} kB", size_bytes / 1e3);
  if (size_bytes < 1e9) return fmt::format("{:.1f} MB", size_bytes / 1e6);
  return fmt::format("{:.1f} GB", size_bytes / 1e9);
}

std::string format_deadline_slack(const nlohmann::json& run) {
  std::string text = "deadline " + format_time(run.at("deadline_at_ms"));
  if (run.contains("slack_s")) {
    const double slack_s = run["slack_s"];
    text += slack_s >= 0 ? ", slack " : ", MISSED by ";
    text += format_duration(std::abs(slack_s));
  } else if (!run.contains("finished_at_ms")) {
    const auto deadline = std::chrono::system_clock::time_point(
        std::chrono::milliseconds(run.at("deadline_at_ms").get<int64_t>()));
    const std::chrono::duration<double> delay = std::chrono::system_clock::now() - deadline;
    if (delay.count() > 0) text += ", MISSED by over " + format_duration(delay.count());
  }
  return run.value("deadline_accepted", true) ? text : text + " (infeasible when it was set)";
}

std::string format_time(int64_t unix_time_ms) {
  return fmt::format("{:%Y-%m-%d %H:%M:%S %Z}", fmt::localtime(unix_time_ms / 1000));
}

}  // namespace parareal::cli
