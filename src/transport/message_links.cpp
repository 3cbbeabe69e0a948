#include "transport/message_links.h"

#include <algorithm>
#include <boost/asio/co_spawn.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/use_awaitable.hpp>
#include <vector>

#include "transport/round_trip.h"

namespace parareal {
namespace {

// An exception from the handler is a bug, which must not pass for a failure of the connection.
void deliver_message(LinkContext& context, std::string_view message) noexcept {
  ++context.statistics.received_message_total;
  context.handlers.handle_message(message);
}

}  // namespace

MessageLinks::MessageLinks(asio::any_io_executor executor, LinkContext& context)
    : executor_(std::move(executor)), context_(context) {}

void MessageLinks::send_message(const std::string& address, std::string_view message) {
  if (message.size() > kMaxMessageSizeBytes) {
    context_.handlers.write_log(
        LogLevel::kError, fmt::format("dropped a message with size_bytes={}; expected at most {}",
                                      message.size(), kMaxMessageSizeBytes));
    return;
  }
  Link& link = links_[address];
  if (link.queued_frames.size() >= context_.options.max_queued_message_bytes) {
    ++context_.statistics.queue_overflow_total;
    return;
  }
  append_frame(message, link.queued_frames);
  ++context_.statistics.sent_message_total;
  context_.statistics.sent_message_bytes_total += std::ssize(message);
  if (!std::exchange(link.is_writing, true)) {
    asio::co_spawn(executor_, write_frames(address, link), propagate_exception);
  }
  close_excess_links();
}

void MessageLinks::add_connection(const std::string& address, std::shared_ptr<TlsStream> stream) {
  links_[address].stream = stream;
  asio::co_spawn(executor_, read_frames(address, std::move(stream)), propagate_exception);
}

std::optional<double> MessageLinks::measure_round_trip_s() const {
  constexpr size_t kMaxMeasuredLinkCount = 32;
  std::vector<double> times_s;
  for (const auto& [address, link] : links_) {
    if (!has_usable_stream(link) || times_s.size() == kMaxMeasuredLinkCount) continue;
    if (const auto time_s = read_min_round_trip_s(link.stream->get_socket().native_handle()))
      times_s.push_back(*time_s);
  }
  if (times_s.empty()) return std::nullopt;
  std::ranges::sort(times_s);
  return times_s[(times_s.size() - 1) / 2];
}

bool MessageLinks::has_usable_stream(const Link& link) const {
  return link.stream && link.stream->is_open() &&
         link.stream->get_idle_duration() < context_.options.idle_timeout;
}

asio::awaitable<void> MessageLinks::write_frames(std::string address, Link& link) {
  // The messages that one event causes share one system call.
  co_await asio::post(executor_, asio::use_awaitable);
  while (!link.queued_frames.empty()) {
    std::shared_ptr<TlsStream> stream = has_usable_stream(link) ? link.stream : nullptr;
    try {
      if (!stream) {
        stream = co_await connect_to_peer(context_, address, Channel::kMessages);
        add_connection(address, stream);
      }
      const std::string frames = std::move(link.queued_frames);
      link.queued_frames.clear();
      stream->append_output(frames);
      co_await stream->flush_output();
    } catch (const std::runtime_error& exception) {
      report_connection_failure(context_, address, exception);
      if (stream) {
        stream->close();
      } else if (!has_usable_stream(link)) {
        link.queued_frames.clear();
      }
    }
  }
  link.is_writing = false;
  erase_unused_link(address);
}

asio::awaitable<void> MessageLinks::read_frames(std::string address,
                                                std::shared_ptr<TlsStream> stream) {
  try {
    while (true) {
      // A read of buffered input does not yield, and one peer must not starve the others.
      co_await asio::post(executor_, asio::use_awaitable);
      const std::string message = co_await stream->read_frame(kMaxMessageSizeBytes);
      deliver_message(context_, message);
    }
  } catch (const std::runtime_error& exception) {
    report_connection_failure(context_, address, exception);
  }
  stream->close();
  erase_unused_link(address);
}

void MessageLinks::erase_unused_link(const std::string& address) {
  const auto link = links_.find(address);
  if (link != links_.end() && !link->second.is_writing && !has_usable_stream(link->second)) {
    links_.erase(link);
  }
}

void MessageLinks::close_excess_links() {
  const TransportOptions& options = context_.options;
  if (links_.size() <= options.max_message_link_count) return;
  const auto now = std::chrono::steady_clock::now();
  if (now < next_excess_check_time_) return;
  next_excess_check_time_ = now + options.link_timeout / 16;

  std::vector<std::pair<std::chrono::steady_clock::duration, TlsStream*>> unused_streams;
  for (const auto& [address, link] : links_) {
    if (link.is_writing || !link.stream) continue;
    const auto idle_duration = link.stream->get_idle_duration();
    if (idle_duration >= options.link_timeout / 2) {
      unused_streams.emplace_back(idle_duration, link.stream.get());
    }
  }
  std::ranges::sort(unused_streams, std::greater());
  unused_streams.resize(
      std::min(unused_streams.size(), links_.size() - options.max_message_link_count));
  // read_frames then erases the link.
  for (const auto& [idle_duration, stream] : unused_streams) stream->close();
}

}  // namespace parareal
