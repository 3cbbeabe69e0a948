// g++ 12 miscompiles temporary lambdas and aggregates inside co_await expressions, so every such
// operand here is a named variable.
#include "api/connection.h"

#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/socket.h>

#include <boost/asio/as_tuple.hpp>
#include <boost/asio/co_spawn.hpp>
#include <boost/asio/read.hpp>
#include <boost/asio/ssl/stream.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/asio/use_awaitable.hpp>
#include <boost/asio/write.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http.hpp>
#include <sstream>

#include "api/buffer_reservation.h"
#include "api/byte_range.h"
#include "api/limits.h"
#include "common/limits.h"
#include "job/json_reader.h"

namespace parareal::api {
namespace {

namespace asio = boost::asio;
namespace http = boost::beast::http;
using asio::awaitable;
using asio::use_awaitable;
using asio::ip::tcp;
using Clock = std::chrono::steady_clock;
using Parser = http::request_parser<http::string_body>;
using TlsStream = asio::ssl::stream<tcp::socket>;

constexpr size_t kChunkSizeBytes = 1 << 20;
// Stays in the L2 cache between the read and the write.
constexpr size_t kDownloadChunkSizeBytes = 256 << 10;
constexpr std::chrono::seconds kDeadlineCheckInterval{1};
// How long the unread rest of a refused request is discarded. Closing earlier would reset the
// connection, and a client that is still sending would never see the response.
constexpr std::chrono::seconds kLingerTimeout{5};
// A client that only shuts down its output still awaits the response, and a node that runs has
// begun its change by then.
constexpr uint32_t kMinAbandonedRequestAgeMs = 100;
constexpr auto kReturnError = asio::as_tuple(use_awaitable);

// The completion condition asio::transfer_all, without its limit of 64 KiB per system call.
size_t transfer_chunk(const boost::system::error_code& error, size_t /*transferred_size_bytes*/) {
  return error ? 0 : kChunkSizeBytes;
}

// Calls `start` with a Callback, and resumes with the result that the Callback gets.
template <typename Value>
awaitable<Result<Value>> await_callback(const std::function<void(Callback<Value>)>& start) {
  struct Rendezvous {
    asio::steady_timer timer;
    std::optional<Result<Value>> result;
  };
  const auto executor = co_await asio::this_coro::executor;
  const auto rendezvous = std::make_shared<Rendezvous>(
      Rendezvous{asio::steady_timer(executor, Clock::time_point::max()), std::nullopt});
  // A weak reference lets the backend keep the callback beyond the life of the io_context.
  start([weak_rendezvous = std::weak_ptr(rendezvous)](Result<Value> result) {
    if (const auto locked_rendezvous = weak_rendezvous.lock()) {
      locked_rendezvous->result = std::move(result);
      locked_rendezvous->timer.cancel();
    }
  });
  if (!rendezvous->result) co_await rendezvous->timer.async_wait(kReturnError);
  co_return *std::move(rendezvous->result);
}

// The kernel also receives the request and the end of the stream while this process is paused.
Result<void> check_client_waits(tcp::socket& socket) {
  tcp_info info{};
  socklen_t size_bytes = sizeof(info);
  if (getsockopt(socket.native_handle(), IPPROTO_TCP, TCP_INFO, &info, &size_bytes) != 0 ||
      info.tcpi_state == TCP_ESTABLISHED || info.tcpi_last_data_recv < kMinAbandonedRequestAgeMs) {
    return {};
  }
  return make_error(ErrorCode::kUnavailable,
                    "the request was not executed, since its connection is closed and it was sent "
                    "{} ms ago; repeat it, and keep the connection open",
                    info.tcpi_last_data_recv);
}

Response refuse_body_size(uint64_t limit_bytes) {
  return make_error_response(
      413, "too_large", fmt::format("the request body exceeds the limit of {} bytes", limit_bytes));
}

// Throws if `error` is a failure of the connection rather than of the request's syntax or size.
Response refuse_unparsed_request(const boost::system::error_code& error) {
  if (error == http::error::body_limit) return refuse_body_size(kMaxJsonSizeBytes);
  if (error == http::error::header_limit || error == http::error::buffer_overflow) {
    return make_error_response(
        431, "too_large",
        fmt::format("a header exceeds the limit of {} bytes", kMaxHeaderSizeBytes));
  }
  if (error.category() != make_error_code(http::error::bad_method).category() ||
      error == http::error::end_of_stream || error == http::error::partial_message) {
    throw boost::system::system_error(error);
  }
  return make_error_response(
      make_error(ErrorCode::kInvalidArgument, "malformed HTTP request: {}", error.message()));
}

// Restricts a blob's response to the range in `range_header`, if that has one.
Response select_range(Response response, std::string_view range_header) {
  if (!response.blob) return response;
  const size_t size_bytes = response.blob->size_bytes;
  const std::optional<ByteRange> range = parse_byte_range(range_header, size_bytes);
  if (!range) return response;
  if (range->size_bytes == 0) {
    response = make_error_response(
        416, "invalid_argument",
        fmt::format("the range {:.60} has none of the blob's {} bytes", range_header, size_bytes));
    response.content_range = fmt::format("bytes */{}", size_bytes);
    return response;
  }
  response.status = 206;
  response.content_range = fmt::format("bytes {}-{}/{}", range->offset_bytes,
                                       range->offset_bytes + range->size_bytes - 1, size_bytes);
  response.blob->next_offset_bytes = range->offset_bytes;
  response.blob->size_bytes = range->size_bytes;
  return response;
}

std::string format_response_header(const Response& response, size_t body_size_bytes,
                                   bool keeps_alive) {
  http::response<http::empty_body> message;
  message.result(response.status);
  message.content_length(body_size_bytes);
  message.keep_alive(keeps_alive);
  message.set(http::field::content_type, response.content_type);
  if (response.blob) message.set(http::field::accept_ranges, "bytes");
  if (!response.content_range.empty())
    message.set(http::field::content_range, response.content_range);
  message.set(http::field::cache_control, "no-store");
  message.set("X-Content-Type-Options", "nosniff");
  // The status page loads the icon of other nodes to find one that answers.
  message.set("Content-Security-Policy",
              "default-src 'self'; img-src http: https:; base-uri 'none'; form-action 'none'; "
              "frame-ancestors 'none'");
  if (response.status == 401) message.set(http::field::www_authenticate, "Bearer");
  std::ostringstream text;
  text << message.base();
  return std::move(text).str();
}

// An I/O error, including one caused by a timeout, is an exception that ends the connection.
template <typename Stream>
class Connection {
 public:
  Connection(Stream stream, std::shared_ptr<ServerState> state)
      : state_(std::move(state)),
        stream_(std::move(stream)),
        timer_(stream_.get_executor()),
        is_over_limit_(++state_->service.statistics.connection_count > kMaxConnectionCount) {}
  ~Connection() { --state_->service.statistics.connection_count; }

  static void start(Stream stream, std::shared_ptr<ServerState> state) {
    const auto executor = stream.get_executor();
    const auto connection = std::make_shared<Connection>(std::move(stream), std::move(state));
    check_deadline(connection);
    asio::co_spawn(executor, connection->serve_requests(),
                   [connection](const std::exception_ptr&) {});
  }

 private:
  // A periodic check costs less than re-arming a timer for each TLS record.
  static void check_deadline(const std::shared_ptr<Connection>& connection) {
    if (Clock::now() >= connection->deadline_) {
      boost::system::error_code ignored_error;
      if (!connection->is_reading_header_) {
        connection->get_socket().close(ignored_error);  // NOLINT(bugprone-unused-return-value)
        return;
      }
      connection->get_socket().cancel(ignored_error);  // NOLINT(bugprone-unused-return-value)
    }
    connection->timer_.expires_after(kDeadlineCheckInterval);
    connection->timer_.async_wait([weak_connection = std::weak_ptr(connection)](const auto&) {
      if (const auto locked_connection = weak_connection.lock()) check_deadline(locked_connection);
    });
  }

  tcp::socket& get_socket() {
    if constexpr (std::is_same_v<Stream, TlsStream>) {
      return stream_.next_layer();
    } else {
      return stream_;
    }
  }

  void set_timeout(Clock::duration timeout) { deadline_ = Clock::now() + timeout; }

  awaitable<void> serve_requests() {
    if constexpr (std::is_same_v<Stream, TlsStream>) {
      co_await stream_.async_handshake(TlsStream::server, use_awaitable);
    }
    do {
      keeps_alive_ = false;
      std::optional<Response> response = co_await handle_request();
      if (!response) co_return co_await close_output();
      BufferReservation reservation(state_->reserved_response_size_bytes, kMaxResponseMemoryBytes);
      // The response to a change is always sent.
      if (!reservation.try_reserve(std::min(response->body.size(), kMaxResponseMemoryBytes)) &&
          is_read_request_) {
        response.emplace(make_error_response(
            make_error(ErrorCode::kUnavailable,
                       "this node has reached its limit of {} MiB for unsent responses",
                       kMaxResponseMemoryBytes >> 20)));
      }
      co_await write_response(*response);
      set_timeout(kKeepAliveTimeout);
    } while (keeps_alive_);

    co_await close_output();
    buffer_.clear();
    const auto discard_buffer = buffer_.prepare(kMaxHeaderSizeBytes);
    while (true) co_await get_socket().async_read_some(discard_buffer, use_awaitable);
  }

  // Without the close_notify alert, a TLS client cannot tell the end of the stream from truncation.
  awaitable<void> close_output() {
    set_timeout(kLingerTimeout);
    if constexpr (std::is_same_v<Stream, TlsStream>) {
      // Does not wait for the client's alert, which may follow the unread rest of a request.
      SSL_set_shutdown(stream_.native_handle(), SSL_RECEIVED_SHUTDOWN);
      co_await stream_.async_shutdown(kReturnError);
    }
    get_socket().shutdown(tcp::socket::shutdown_send);
    co_return;
  }

  // Replaces http::async_read_header, whose limit does not count the fields that it has parsed.
  awaitable<boost::system::error_code> read_header(Parser& parser) {
    size_t remaining_size_bytes = kMaxHeaderSizeBytes;
    while (true) {
      if (buffer_.size() > 0) {
        boost::system::error_code error;
        const size_t size_bytes =
            parser.put(asio::buffer(buffer_.data(), remaining_size_bytes), error);
        buffer_.consume(size_bytes);
        remaining_size_bytes -= size_bytes;
        if (error != http::error::need_more) co_return error;
      }
      if (buffer_.size() >= remaining_size_bytes) co_return http::error::header_limit;
      const asio::mutable_buffer free_space =
          buffer_.prepare(remaining_size_bytes - buffer_.size());
      const auto outcome = co_await stream_.async_read_some(free_space, kReturnError);
      if (std::get<0>(outcome)) co_return std::get<0>(outcome);
      buffer_.commit(std::get<1>(outcome));
    }
  }

  // Returns nothing if the client has closed the connection, or has sent no header in time.
  awaitable<std::optional<Response>> handle_request() {
    Parser parser;
    parser.header_limit(kMaxHeaderSizeBytes);
    parser.body_limit(std::numeric_limits<uint64_t>::max());  // Set once the route is known.
    is_reading_header_ = true;
    const boost::system::error_code error = co_await read_header(parser);
    is_reading_header_ = false;
    omits_body_ = parser.get().method() == http::verb::head;
    is_read_request_ = omits_body_ || parser.get().method() == http::verb::get;
    if (error == asio::error::eof || error == asio::error::operation_aborted) {
      co_return std::nullopt;
    }
    if (error) co_return refuse_unparsed_request(error);
    if (is_over_limit_) {
      co_return make_error_response(make_error(ErrorCode::kUnavailable,
                                               "this node has reached its limit of {} connections",
                                               kMaxConnectionCount));
    }
    const auto& message = parser.get();
    const RequestHeader header{message.method_string(), message.target(),
                               message[http::field::authorization], message["Parareal-Cluster-Id"]};
    deadline_ = Clock::time_point::max();  // The backend always answers.
    const std::function route = [&](const Callback<RoutedRequest>& callback) {
      state_->router.route_request(header, callback);
    };
    Result<RoutedRequest> routed = co_await await_callback<RoutedRequest>(route);
    if (!routed) co_return make_error_response(routed.error());
    routed->request.guarantees_uploads = message["Parareal-Releasable"] != "1";
    if (routed->endpoint == nullptr) co_return co_await receive_blob(parser, routed->request);
    co_return co_await call_endpoint(parser, *routed);
  }

  awaitable<Response> call_endpoint(Parser& parser, RoutedRequest& routed) {
    // A client without the token can hold neither memory nor a connection.
    const bool is_authenticated = routed.request.is_authenticated;
    BufferReservation reservation(state_->reserved_buffer_size_bytes);
    if (is_authenticated && !parser.is_done()) {
      const uint64_t size_bytes = parser.content_length().value_or(kMaxJsonSizeBytes);
      if (size_bytes > routed.max_body_size_bytes)
        co_return refuse_body_size(routed.max_body_size_bytes);
      if (!reservation.try_reserve(size_bytes)) {
        co_return make_error_response(make_error(
            ErrorCode::kUnavailable,
            "this node has reached its limit of {} bytes for the bodies of unanswered requests",
            kMaxReservedBufferSizeBytes));
      }
      parser.body_limit(size_bytes);
      co_await invite_body(parser);
      const auto outcome = co_await http::async_read(stream_, buffer_, parser, kReturnError);
      if (std::get<0>(outcome)) co_return refuse_unparsed_request(std::get<0>(outcome));
      routed.request.body = std::move(parser.get().body());
    }
    keeps_alive_ = is_authenticated && allows_reuse(parser);
    // An endpoint's callbacks may outlive this connection.
    const auto socket = std::make_shared<tcp::socket*>(&get_socket());
    routed.request.check_client = [weak_socket = std::weak_ptr(socket)]() -> Result<void> {
      if (const auto locked_socket = weak_socket.lock()) return check_client_waits(**locked_socket);
      return Error{ErrorCode::kUnavailable, "the connection is closed"};
    };
    if (!is_read_request_) {
      const Result<void> checked = routed.request.check_client();
      if (!checked) co_return make_error_response(checked.error());
    }

    deadline_ = Clock::time_point::max();  // The backend always answers.
    const std::function start = [&](const Responder& respond) {
      const Result<void> started = routed.endpoint(state_->service, routed.request, respond);
      if (!started) respond(started.error());
    };
    Result<Response> response = co_await await_callback<Response>(start);
    if (!response) co_return make_error_response(response.error());
    co_return select_range(*std::move(response), parser.get()[http::field::range]);
  }

  awaitable<Response> receive_blob(const Parser& parser, const Request& request) {
    JsonReader path(request.path_parameters, "the path");
    const Digest digest = path.get_digest("sha256");
    if (!path.get_result()) co_return make_error_response(path.get_result().error());
    if (!parser.content_length()) {
      co_return make_error_response(
          make_error(ErrorCode::kInvalidArgument, "a blob upload requires Content-Length"));
    }
    const uint64_t size_bytes = *parser.content_length();
    const nlohmann::json parameters = parse_numeric_query(request);
    JsonReader query(parameters, "the query");
    const uint64_t offset_bytes =
        query.get_integer("offset_bytes", 0, kMaxStreamedBlobSizeBytes, 0);
    if (!query.get_result()) co_return make_error_response(query.get_result().error());
    if (size_bytes > kMaxStreamedBlobSizeBytes - offset_bytes)
      co_return refuse_body_size(kMaxStreamedBlobSizeBytes);
    const auto upload =
        state_->service.backend.create_blob_upload(digest, offset_bytes + size_bytes, offset_bytes);
    if (!upload) co_return refuse_upload(upload.error());

    co_await invite_body(parser);
    const Result<void> copied = co_await copy_body(size_bytes, **upload);
    if (!copied) co_return refuse_upload(copied.error());
    keeps_alive_ = allows_reuse(parser);
    const std::function commit = [&](Callback<void> callback) {
      (*upload)->commit(request.guarantees_uploads, std::move(callback));
    };
    const Result<void> committed = co_await await_callback<void>(commit);
    co_return make_upload_response(committed, digest, offset_bytes + size_bytes);
  }

  static Response make_upload_response(const Result<void>& committed, const Digest& digest,
                                       uint64_t size_bytes) {
    if (committed) {
      return make_json_response({{"sha256", format_hex(digest)}, {"size_bytes", size_bytes}});
    }
    return refuse_upload(committed.error());
  }

  // A digest mismatch is the client's mistake. Another node may not have a fault of this one's
  // disk.
  static Response refuse_upload(Error error) {
    if (error.code == ErrorCode::kConflict) return make_error_response(error);
    const bool is_final =
        error.code == ErrorCode::kDataLoss || error.code == ErrorCode::kInvalidArgument;
    error.code = is_final ? ErrorCode::kInvalidArgument : ErrorCode::kUnavailable;
    return make_error_response(error);
  }

  // Reads from the stream straight into one chunk, because the parser would copy every byte.
  awaitable<Result<void>> copy_body(uint64_t size_bytes, BlobUpload& upload) {
    BufferReservation reservation(state_->reserved_buffer_size_bytes);
    const uint64_t chunk_size_bytes =
        reservation.try_reserve(std::min<uint64_t>(kChunkSizeBytes, size_bytes))
            ? kChunkSizeBytes
            : kMaxUnreservedBufferSizeBytes;
    std::vector<std::byte> chunk;
    const std::function append = [&](Callback<void> callback) {
      upload.append(chunk, std::move(callback));
    };
    for (uint64_t offset = 0; offset < size_bytes; offset += chunk.size()) {
      chunk.resize(std::min(chunk_size_bytes, size_bytes - offset));
      const size_t buffered_size_bytes = asio::buffer_copy(asio::buffer(chunk), buffer_.data());
      buffer_.consume(buffered_size_bytes);
      const asio::mutable_buffer rest = asio::buffer(chunk) + buffered_size_bytes;
      set_timeout(kTransferTimeout);
      co_await asio::async_read(stream_, rest, transfer_chunk, use_awaitable);
      const Result<void> appended = co_await await_callback<void>(append);
      if (!appended) co_return appended;
      state_->service.statistics.uploaded_bytes_total += std::ssize(chunk);
    }
    co_return Result<void>();
  }

  static bool allows_reuse(const Parser& parser) {
    return parser.get().version() >= 11 && parser.get().keep_alive();
  }

  // Answers "Expect: 100-continue", and starts the timeout of the body.
  awaitable<void> invite_body(const Parser& parser) {
    static constexpr std::string_view kContinue = "HTTP/1.1 100 Continue\r\n\r\n";
    set_timeout(kTransferTimeout);
    if (boost::beast::iequals(parser.get()[http::field::expect], "100-continue")) {
      co_await write_bytes(std::as_bytes(std::span(kContinue)));
    }
  }

  awaitable<void> write_response(const Response& response) {
    ServerStatistics& statistics = state_->service.statistics;
    ++statistics.response_totals[response.status];
    const size_t size_bytes = response.blob ? response.blob->size_bytes : response.body.size();
    std::string text = format_response_header(response, size_bytes, keeps_alive_);
    const std::string_view body = omits_body_ ? std::string_view() : response.body;
    const std::string_view first_chunk = body.substr(0, kMaxUnreservedBufferSizeBytes);
    text += first_chunk;
    co_await write_bytes(std::as_bytes(std::span(text)));
    co_await write_bytes(std::as_bytes(std::span(body).subspan(first_chunk.size())));
    if (response.blob && !omits_body_) {
      co_await write_blob(*response.blob);
      statistics.downloaded_bytes_total += static_cast<int64_t>(size_bytes);
    }
  }

  // A read error ends the connection, so the client gets fewer bytes than Content-Length.
  awaitable<void> write_blob(const BlobContent& blob) {
    std::vector<std::byte> chunk;
    for (size_t offset = 0; offset < blob.size_bytes; offset += chunk.size()) {
      chunk.resize(std::min(kDownloadChunkSizeBytes, blob.size_bytes - offset));
      if (!blob.read_next(chunk)) throw boost::system::system_error(asio::error::eof);
      co_await write_bytes(chunk);
    }
  }

  // Each chunk returns to the event loop, so a fast reader does not delay heartbeats.
  awaitable<void> write_bytes(std::span<const std::byte> bytes) {
    while (!bytes.empty()) {
      const asio::const_buffer chunk(bytes.data(), std::min(bytes.size(), kChunkSizeBytes));
      set_timeout(kTransferTimeout);
      co_await asio::async_write(stream_, chunk, transfer_chunk, use_awaitable);
      bytes = bytes.subspan(chunk.size());
    }
  }

  std::shared_ptr<ServerState> state_;
  Stream stream_;
  asio::steady_timer timer_;
  Clock::time_point deadline_ = Clock::now() + kFirstRequestTimeout;
  boost::beast::flat_buffer buffer_{4 * kMaxHeaderSizeBytes};
  bool is_over_limit_;
  bool is_reading_header_ = false;
  // These describe the current request and its response.
  bool is_read_request_ = false;
  bool keeps_alive_ = false;
  bool omits_body_ = false;
};

}  // namespace

void start_connection(tcp::socket socket, std::shared_ptr<ServerState> state) {
  if (state->tls_context) {
    TlsStream stream(std::move(socket), *state->tls_context);
    Connection<TlsStream>::start(std::move(stream), std::move(state));
  } else {
    Connection<tcp::socket>::start(std::move(socket), std::move(state));
  }
}

}  // namespace parareal::api
