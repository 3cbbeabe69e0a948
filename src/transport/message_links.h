// The connections that carry protocol messages. Each is used in both directions.
#pragma once

#include <map>
#include <memory>
#include <optional>
#include <string>

#include "transport/connection.h"

namespace parareal {

// Use it on `executor` only.
class MessageLinks {
 public:
  MessageLinks(asio::any_io_executor executor, LinkContext& context);

  void send_message(const std::string& address, std::string_view message);
  // Reads messages from `stream`, and sends on it from now on: the newest connection is the one
  // that survived a restart of the peer.
  void add_connection(const std::string& address, std::shared_ptr<TlsStream> stream);
  // As in Transport.
  std::optional<double> measure_round_trip_s() const;

 private:
  struct Link {
    std::shared_ptr<TlsStream> stream;
    std::string queued_frames;
    bool is_writing = false;
  };

  bool has_usable_stream(const Link& link) const;
  asio::awaitable<void> write_frames(std::string address, Link& link);
  asio::awaitable<void> read_frames(std::string address, std::shared_ptr<TlsStream> stream);
  void erase_unused_link(const std::string& address);
  void close_excess_links();

  const asio::any_io_executor executor_;
  LinkContext& context_;
  std::map<std::string, Link> links_;
  std::chrono::steady_clock::time_point next_excess_check_time_;
};

}  // namespace parareal
