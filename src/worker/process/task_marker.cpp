#include "worker/process/task_marker.h"

#include <unistd.h>

#include <charconv>

#include "common/file.h"

namespace parareal {
namespace {

using namespace std::string_view_literals;

// Two decimal fields follow: the kind and the slice's index.
constexpr std::string_view kPrefix = "\0parareal-task:"sv;
constexpr size_t kFieldLength = 5;
constexpr size_t kMarkerLength = kPrefix.size() + 2 * kFieldLength;

// A model can print a marker too, and so mislabel its own output.
int parse_field(std::string_view marker, size_t field_index) {
  const char* begin = marker.data() + kPrefix.size() + field_index * kFieldLength;
  uint16_t value = 0;
  std::from_chars(begin, begin + kFieldLength, value);
  return value;
}

}  // namespace

void write_task_marker(const pb::Task& task) {
  const std::string marker =
      fmt::format("{0}{1:0{3}}{2:0{3}}", kPrefix, static_cast<int>(task.kind()), task.slice_index(),
                  kFieldLength);
  std::ignore = write_exactly(STDERR_FILENO, std::as_bytes(std::span(marker)));
}

std::string_view take_text_until_marker(std::string_view& output, std::optional<pb::Task>& task) {
  task.reset();
  const size_t offset = output.find(kPrefix);
  if (offset == std::string_view::npos || output.size() - offset < kMarkerLength)
    return std::exchange(output, {});
  const std::string_view text = output.substr(0, offset);
  task.emplace().set_kind(static_cast<pb::TaskKind>(parse_field(output.substr(offset), 0)));
  task->set_slice_index(parse_field(output.substr(offset), 1));
  output.remove_prefix(offset + kMarkerLength);
  return text;
}

}  // namespace parareal
