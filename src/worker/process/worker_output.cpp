#include "worker/process/worker_output.h"

#include <unistd.h>

#include <algorithm>
#include <array>
#include <cctype>
#include <set>
#include <sstream>
#include <vector>

#include "worker/process/task_marker.h"

namespace parareal {
namespace {

// The default capacity of a pipe, so one read empties it.
constexpr size_t kMaxTailSizeBytes = size_t{64} << 10;
// A node's model faults, with their messages, are gossiped.
constexpr size_t kMaxExcerptSizeBytes = 2000;
constexpr std::chrono::milliseconds kChunkInterval{500};

void keep_last_bytes(std::string& text, size_t size_bytes) {
  text.erase(0, text.size() - std::min(text.size(), size_bytes));
}

// The rules and Fortran stack frames of several ranks would displace the cause.
bool is_informative_line(const std::string& line) {
  const bool is_stack_frame = line.starts_with('#') && line.find(" 0x") != std::string::npos;
  return !is_stack_frame &&
         std::ranges::any_of(line, [](unsigned char byte) { return std::isalnum(byte) != 0; });
}

}  // namespace

void WorkerOutput::start_forwarding() {
  pipe_.async_wait(boost::asio::posix::descriptor_base::wait_read,
                   [weak_self = weak_from_this()](boost::system::error_code error) {
                     const auto self = weak_self.lock();
                     if (!error && self && self->forward_pending_output()) self->start_forwarding();
                   });
}

bool WorkerOutput::forward_pending_output() {
  std::array<char, kMaxTailSizeBytes> buffer;
  const ssize_t size_bytes = read(pipe_.native_handle(), buffer.data(), buffer.size());
  if (size_bytes <= 0) return size_bytes < 0 && errno == EAGAIN;
  std::optional<pb::Task> task;
  for (std::string_view output(buffer.data(), size_bytes); !output.empty();) {
    append_text(take_text_until_marker(output, task));
    if (!task || !make_sink_) continue;
    end_stream();
    sink_ = make_sink_(*task);
  }
  schedule_chunk();
  return true;
}

void WorkerOutput::append_text(std::string_view text) {
  std::ignore = write_exactly(STDERR_FILENO, std::as_bytes(std::span(text)));
  tail_ += text;
  keep_last_bytes(tail_, kMaxTailSizeBytes);
  buffer_.append_text(text);
}

void WorkerOutput::begin_capture(OutputSink sink) {
  end_capture();
  sink_ = sink ? std::move(sink) : [](int64_t, const std::string&) {};
  schedule_chunk();
}

void WorkerOutput::begin_marked_capture(OutputSinkFactory make_sink) {
  end_capture();
  make_sink_ = std::move(make_sink);
}

void WorkerOutput::flush_capture() {
  if (sink_ || make_sink_) forward_pending_output();
  while (sink_ && buffer_.has_line()) buffer_.send_chunk(sink_);
}

void WorkerOutput::end_capture() {
  flush_capture();
  end_stream();
  make_sink_ = nullptr;
}

void WorkerOutput::end_stream() {
  while (sink_ && !buffer_.is_empty()) buffer_.send_chunk(sink_);
  if (std::exchange(sink_, nullptr)) buffer_ = {};
}

void WorkerOutput::schedule_chunk() {
  if (!sink_ || buffer_.is_empty() || std::exchange(is_chunk_scheduled_, true)) return;
  chunk_timer_.expires_after(kChunkInterval);
  chunk_timer_.async_wait([weak_self = weak_from_this()](boost::system::error_code) {
    const auto self = weak_self.lock();
    if (!self) return;
    self->is_chunk_scheduled_ = false;
    if (self->sink_ && self->buffer_.has_character()) self->buffer_.send_chunk(self->sink_);
    self->schedule_chunk();
  });
}

std::string WorkerOutput::take_message_suffix() {
  forward_pending_output();
  std::istringstream tail(std::exchange(tail_, {}));
  std::vector<std::string> lines;
  for (std::string line; std::getline(tail, line);) lines.push_back(line);
  // Every rank prints the same error and backtrace, so only a line's last occurrence is kept.
  std::set<std::string_view> kept_lines;
  std::string excerpt;
  for (auto line = lines.rbegin(); line != lines.rend() && excerpt.size() < kMaxExcerptSizeBytes;
       ++line) {
    if (is_informative_line(*line) && kept_lines.insert(*line).second)
      excerpt.insert(0, excerpt.empty() ? *line : *line + " | ");
  }
  keep_last_bytes(excerpt, kMaxExcerptSizeBytes);
  // The format escapes control characters and invalid UTF-8.
  return excerpt.empty() ? "" : fmt::format("; its output ends with {:?}", excerpt);
}

}  // namespace parareal
