#include "restart/launch_logs.h"

#include <algorithm>
#include <boost/algorithm/string.hpp>
#include <deque>
#include <vector>

#include "common/utf8.h"
#include "restart/binary_file.h"

namespace parareal::restart {
namespace {

constexpr size_t kMaxLineSizeBytes = 240;
constexpr size_t kMaxExcerptSizeBytes = 3500;
// The first error is usually the cause, and the last ones say how the launch ended.
constexpr size_t kFirstErrorLineCount = 8;
constexpr size_t kLastLineCount = 5;

// Whether a word starts with a term of failure. MPI and Fortran runtimes use the same ones.
bool is_error_line(const std::string& line) {
  const std::string text = boost::to_lower_copy(line, std::locale::classic());
  for (const std::string_view term :
       {"abnormal", "abort", "blow", "cannot", "could not", "does not exist", "error", "fail",
        "fatal", "illegal", "invalid", "no such file", "not found", "segmentation", "unable"}) {
    for (size_t index = 0; (index = text.find(term, index)) != std::string::npos; ++index) {
      if (index == 0 || std::isalpha(static_cast<unsigned char>(text[index - 1])) == 0) return true;
    }
  }
  return false;
}

// Visits each line that is not blank, shortened and without control characters.
Result<void> visit_lines(const LaunchFile& log,
                         const std::function<void(const std::string&)>& visit) {
  std::string line;
  const auto finish_line = [&] {
    if (line.ends_with(' ')) line.pop_back();
    if (!line.empty()) visit(line);
    line.clear();
  };
  RETURN_IF_ERROR(visit_file_blocks(log, [&](std::string_view bytes, int64_t) -> Result<void> {
    for (const char character : bytes) {
      if (character == '\n') finish_line();
      if (line.size() == kMaxLineSizeBytes) continue;
      if (static_cast<unsigned char>(character) > ' ' && character != '\x7f') {
        line += character;
      } else if (!line.empty() && !line.ends_with(' ')) {
        line += ' ';
      }
    }
    return {};
  }));
  finish_line();
  return {};
}

void keep_last_line(std::deque<std::string>& lines, const std::string& line) {
  lines.push_back(line);
  if (lines.size() > kLastLineCount) lines.pop_front();
}

std::vector<std::string> select_lines(std::span<const LaunchFile> logs) {
  std::vector<std::string> error_lines;
  std::deque<std::string> last_error_lines;
  std::vector<std::string> last_lines;
  for (const LaunchFile& log : logs) {
    const auto add_name = [&log](const std::string& line) { return log.name + ": " + line; };
    std::deque<std::string> log_end;
    // An unreadable log must not hide the launch's error.
    std::ignore = visit_lines(log, [&](const std::string& line) {
      keep_last_line(log_end, line);
      const auto is_repeated = [&line](const std::string& other) { return other.ends_with(line); };
      if (!is_error_line(line) || std::ranges::any_of(error_lines, is_repeated) ||
          std::ranges::any_of(last_error_lines, is_repeated)) {
        return;
      }
      if (error_lines.size() < kFirstErrorLineCount) {
        error_lines.push_back(add_name(line));
      } else {
        keep_last_line(last_error_lines, add_name(line));
      }
    });
    std::ranges::transform(log_end, std::back_inserter(last_lines), add_name);
  }
  std::ranges::copy(last_error_lines, std::back_inserter(error_lines));
  return error_lines.empty() ? last_lines : error_lines;
}

}  // namespace

Result<void> check_success_text(std::span<const LaunchFile> logs, std::string_view success_text) {
  bool is_found = success_text.empty();
  for (const LaunchFile& log : logs) {
    if (is_found) break;
    std::string window;  // The text may span two blocks.
    RETURN_IF_ERROR(visit_file_blocks(log, [&](std::string_view bytes, int64_t) -> Result<void> {
      window.erase(0, window.size() - std::min(window.size(), success_text.size())).append(bytes);
      is_found |= window.find(success_text) != std::string::npos;
      return {};
    }));
  }
  if (is_found) return {};
  return make_error(ErrorCode::kModelFailure,
                    "the command exited with code 0, but no log contains model.success=\"{}\"",
                    success_text);
}

Error append_log_excerpt(Error error, std::span<const LaunchFile> logs) {
  std::string excerpt;
  for (const std::string& line : select_lines(logs)) {
    const std::string quotation = "\n  " + escape_invalid_utf8(line);
    if (excerpt.size() + quotation.size() <= kMaxExcerptSizeBytes) excerpt += quotation;
  }
  error.message += excerpt;
  return error;
}

}  // namespace parareal::restart
