// A TLS connection on an Asio socket.
//
// Unlike asio::ssl::stream, it writes many records per system call and keeps no buffers while idle;
// see journal/blob-transfer.md.
#pragma once

#include <boost/asio/awaitable.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/steady_timer.hpp>
#include <chrono>
#include <memory>
#include <span>
#include <stdexcept>
#include <string>
#include <string_view>

#include "transport/tls_context.h"

namespace parareal {

namespace asio = boost::asio;

// The peer has the wrong credentials or violates the wire format, which its operator should learn.
// Every other failure of a connection is routine, and is thrown as boost::system::system_error.
class PeerError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

template <typename Value>
Value get_or_throw(Result<Value> result) {
  if (!result) throw PeerError(result.error().message);
  return *std::move(result);
}

// Allows one read and one write at a time, on the socket's executor. The caller of an asynchronous
// function holds a shared_ptr to the stream until it completes.
class TlsStream : public std::enable_shared_from_this<TlsStream> {
 public:
  using Clock = std::chrono::steady_clock;
  enum class Role { kClient, kServer };

  TlsStream(asio::ip::tcp::socket socket, OpensslPointer<SSL> session);

  // Closes the stream once no plaintext has been read or written for `timeout`.
  void set_idle_timeout(Clock::duration timeout);
  Clock::duration get_idle_duration() const { return Clock::now() - last_activity_time_; }

  asio::awaitable<void> perform_handshake(Role role);
  asio::awaitable<void> read_exactly(std::span<char> bytes);
  // Returns the size of the payload that follows.
  asio::awaitable<size_t> read_frame_header(size_t max_size_bytes);
  // Returns the payload of the next frame.
  asio::awaitable<std::string> read_frame(size_t max_size_bytes);
  // Encrypts `bytes` into a buffer for `flush_output`.
  void append_output(std::string_view bytes);
  asio::awaitable<void> flush_output();

  // Moves the connection to a new stream on `executor`. No operation may be pending.
  std::shared_ptr<TlsStream> move_to(const asio::any_io_executor& executor);
  void close();
  bool is_open() const { return socket_.is_open(); }
  asio::ip::tcp::socket& get_socket() { return socket_; }

 private:
  void start_idle_timer();
  // Throws unless the OpenSSL call that returned `status` only lacks input.
  void check_retryable(int status);

  asio::ip::tcp::socket socket_;
  OpensslPointer<SSL> session_;
  std::string ciphertext_;
  asio::steady_timer idle_timer_;
  Clock::duration idle_timeout_{};
  Clock::time_point last_activity_time_ = Clock::now();
};

}  // namespace parareal
