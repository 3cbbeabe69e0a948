#include "api/server.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <sys/resource.h>
#include <unistd.h>

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/read.hpp>
#include <boost/asio/ssl.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http.hpp>
#include <filesystem>
#include <list>
#include <thread>

#include "api/fake_backend.h"
#include "api/limits.h"
#include "common/limits.h"
#include "transport/credentials.h"

namespace parareal::api {
namespace {

namespace asio = boost::asio;
namespace http = boost::beast::http;
using asio::ip::tcp;
using testing::HasSubstr;
using HttpResponse = http::response<http::string_body>;

constexpr std::string_view kAuthorization = "Authorization: Bearer secret\r\n";

std::string format_request(std::string_view method_and_target, std::string_view body = "",
                           std::string_view headers = kAuthorization) {
  return fmt::format("{} HTTP/1.1\r\nHost: test\r\n{}Content-Length: {}\r\n\r\n{}",
                     method_and_target, headers, body.size(), body);
}

std::string format_upload(const std::string& content) {
  return format_request("PUT /v1/blobs/" + format_hex(compute_digest(content)), content);
}

std::string format_download(const std::string& content, const std::string& query = "") {
  return format_request("GET /v1/runs/00000000000000ab/blobs/" +
                        format_hex(compute_digest(content)) + query);
}

// Longer than one chunk, and not a multiple of one.
std::string make_blob() {
  std::string content;
  for (int index = 0; content.size() < 2'500'000; ++index) content += std::to_string(index);
  return content;
}

template <typename Stream>
HttpResponse read_response(Stream& stream, boost::beast::flat_buffer& buffer) {
  http::response_parser<http::string_body> parser;
  parser.body_limit(kMaxBlobSizeBytes);
  http::read(stream, buffer, parser);
  return parser.release();
}

template <typename Stream>
HttpResponse send_request(Stream&& stream, const std::string& request) {
  asio::write(stream, asio::buffer(request));
  boost::beast::flat_buffer buffer;
  return read_response(stream, buffer);
}

// Throws if a TLS stream ends without the close_notify alert.
template <typename Stream>
std::string read_to_end(Stream& stream) {
  std::string text;
  boost::system::error_code error;
  asio::read(stream, asio::dynamic_buffer(text), error);
  if (error != asio::error::eof) throw boost::system::system_error(error);
  return text;
}

class ServerTest : public testing::Test {
 protected:
  ~ServerTest() override {
    stop_server();
    std::filesystem::remove_all(directory);
  }

  void start_server(const std::string& listen_host = "127.0.0.1", bool requires_tls = false) {
    server = *Server::start(server_context,
                            {"node", listen_host, 0, "secret", directory / kCertificateFileName,
                             directory / kKeyFileName, requires_tls},
                            backend);
    thread = std::thread([this] { server_context.run(); });
  }

  // Afterwards the test may read `backend`.
  void stop_server() {
    server_context.stop();
    if (thread.joinable()) thread.join();
  }

  tcp::socket open_connection() {
    tcp::socket socket(client_context);
    socket.connect({asio::ip::address_v4::loopback(), server->get_port()});
    return socket;
  }

  void start_tls_server() {
    ASSERT_TRUE(generate_credentials(directory));
    start_server("127.0.0.1", /*requires_tls=*/true);
  }

  asio::ssl::stream<tcp::socket> open_tls_connection() {
    asio::ssl::context context(asio::ssl::context::tls_client);
    context.load_verify_file(directory / kCertificateFileName);
    context.set_verify_mode(asio::ssl::verify_peer);
    asio::ssl::stream<tcp::socket> stream(open_connection(), context);
    stream.handshake(asio::ssl::stream_base::client);
    return stream;
  }

  const std::filesystem::path directory =
      std::filesystem::path(testing::TempDir()) / fmt::format("api_server_test_{}", getpid());
  FakeBackend backend;
  asio::io_context server_context;
  asio::io_context client_context;
  std::unique_ptr<Server> server;
  std::thread thread;
};

TEST_F(ServerTest, RequestWithoutTheTokenNeverReachesTheBackend) {
  start_server();
  for (const char* headers :
       {"", "Authorization: Bearer\r\n", "Authorization: Bearer secre\r\n",
        "Authorization: Bearer secret2\r\n", "Authorization: Basic secret\r\n"}) {
    for (const std::string& target :
         {std::string("GET /v1/runs"), std::string("GET /metrics"), std::string("GET /absent"),
          std::string("GET /page/../v1/runs"), std::string("GET /v1/cluster?token=secret"),
          "PUT /v1/blobs/" + format_hex(compute_digest("x"))}) {
      const HttpResponse response =
          send_request(open_connection(), format_request(target, "x", headers));
      EXPECT_EQ(response.result_int(), 401) << target << " " << headers;
      EXPECT_FALSE(response.keep_alive());
    }
  }
  EXPECT_EQ(send_request(open_connection(), format_request("GET /v1/health", "", "")).body(),
            "{\"status\":\"ready\"}\n");
  stop_server();
  EXPECT_TRUE(backend.requests.empty());
  EXPECT_TRUE(backend.blobs.empty());
}

TEST_F(ServerTest, PipelinedUploadsAndDownloadsShareOneConnection) {
  start_server();
  const std::string blob = make_blob();
  tcp::socket socket = open_connection();
  asio::write(socket, asio::buffer(format_upload("small") + format_upload(blob) +
                                   format_download(blob, "?size_bytes=4") + format_download(blob)));
  boost::beast::flat_buffer buffer;
  EXPECT_THAT(read_response(socket, buffer).body(), HasSubstr("\"size_bytes\":5"));
  EXPECT_EQ(read_response(socket, buffer).result_int(), 200);
  EXPECT_EQ(read_response(socket, buffer).body(), "0123");
  EXPECT_TRUE(read_response(socket, buffer).body() == blob);
}

TEST_F(ServerTest, WrongOrTruncatedUploadIsNotStored) {
  start_server();
  const std::string upload = format_upload("content");
  const std::string truncated_upload = upload.substr(0, upload.size() - 1);
  asio::write(*std::make_unique<tcp::socket>(open_connection()), asio::buffer(truncated_upload));
  EXPECT_EQ(send_request(open_connection(), truncated_upload + "X").result_int(), 400);
  stop_server();
  EXPECT_TRUE(backend.blobs.empty());
}

TEST_F(ServerTest, RequestPastALimitIsRefusedWithThatLimit) {
  start_server();
  const std::string large_body(8 * kMaxJsonSizeBytes, ' ');
  const std::vector<std::tuple<std::string, unsigned, std::string>> cases{
      {format_request("GET /" + std::string(kMaxHeaderSizeBytes, 'a')), 431, "16384"},
      {format_request("POST /v1/runs", large_body), 413, "1048576"},
      {fmt::format("POST /v1/runs HTTP/1.1\r\n{}Transfer-Encoding: chunked\r\n\r\n{:x}\r\n{}",
                   kAuthorization, large_body.size(), large_body),
       413, "1048576"},
      {fmt::format("PUT /v1/blobs/{} HTTP/1.1\r\n{}Content-Length: {}\r\n\r\n",
                   std::string(64, 'a'), kAuthorization, kMaxStreamedBlobSizeBytes + 1),
       413, "17179869184"},
      {format_request("POST /v1/runs", std::string(1000, '[')), 400, "16 levels"},
      {"not HTTP\r\n\r\n", 400, "malformed"},
  };
  for (const auto& [request, expected_status, expected_text] : cases) {
    const HttpResponse response = send_request(open_connection(), request);
    EXPECT_EQ(response.result_int(), expected_status) << request.substr(0, 100);
    EXPECT_THAT(response.body(), HasSubstr(expected_text));
  }
}

// Beast reads 512 bytes at a time, and each such block ends one byte into a field.
TEST_F(ServerTest, HeaderLimitCountsTheFieldsOfAllReads) {
  start_server();
  for (const auto& [block_count, expected_status] : {std::pair(31, 200), {32, 431}, {256, 431}}) {
    std::string request = fmt::format("{:x<509}\r\na", "GET /v1/health HTTP/1.1\r\nHost: ");
    for (int index = 1; index < block_count; ++index) request += fmt::format("{:x<509}\r\na", ":");
    EXPECT_EQ(send_request(open_connection(), request + ":\r\n\r\n").result_int(), expected_status)
        << "block_count=" << block_count;
  }
}

TEST_F(ServerTest, ConnectionPastTheLimitIsRefusedAndTheOthersAreServed) {
  rlimit descriptor_limit{};
  ASSERT_EQ(getrlimit(RLIMIT_NOFILE, &descriptor_limit), 0);
  descriptor_limit.rlim_cur = descriptor_limit.rlim_max;
  ASSERT_EQ(setrlimit(RLIMIT_NOFILE, &descriptor_limit), 0);
  start_server();
  const std::string request = format_request("GET /v1/health");
  std::list<tcp::socket> sockets;
  for (int index = 0; index < kMaxConnectionCount; ++index) {
    ASSERT_EQ(send_request(sockets.emplace_back(open_connection()), request).result_int(), 200);
  }
  EXPECT_THAT(send_request(open_connection(), request).body(), HasSubstr("512 connections"));
  EXPECT_EQ(send_request(sockets.front(), request).result_int(), 200);
}

TEST_F(ServerTest, IncompleteHeaderIsClosedAfterTheTimeout) {
  start_tls_server();
  auto stream = open_tls_connection();
  asio::write(stream, asio::buffer(std::string_view("GET /v1/health HTTP/1.1\r\n")));
  tcp::socket socket_without_handshake = open_connection();
  EXPECT_EQ(read_to_end(stream), "");
  EXPECT_EQ(read_to_end(socket_without_handshake), "");
}

TEST_F(ServerTest, TlsStreamEndsWithCloseNotify) {
  start_tls_server();
  for (const auto& [request, expected_text] :
       {std::pair(format_request("GET /v1/health", "", ""), "ready"),
        std::pair(format_request("POST /v1/runs", std::string(8 * kMaxJsonSizeBytes, ' ')),
                  "too_large")}) {
    auto stream = open_tls_connection();
    asio::write(stream, asio::buffer(request));
    EXPECT_THAT(read_to_end(stream), HasSubstr(expected_text));
  }
  auto stream = open_tls_connection();
  EXPECT_TRUE(send_request(stream, format_request("GET /v1/health")).keep_alive());
  EXPECT_NO_THROW(stream.shutdown());
}

TEST_F(ServerTest, HeadIsAnsweredWithTheHeaderOfGet) {
  start_server();
  send_request(open_connection(), format_upload("content"));
  const auto read_answer = [&](const std::string& method_and_target) {
    tcp::socket socket = open_connection();
    const std::string headers = std::string(kAuthorization) + "Connection: close\r\n";
    asio::write(socket, asio::buffer(format_request(method_and_target, "", headers)));
    return read_to_end(socket);
  };
  for (const std::string& target : std::vector<std::string>{
           "/", "/v1/health", "/v1/runs/absent",
           "/v1/runs/00000000000000ab/blobs/" + format_hex(compute_digest("content"))}) {
    const std::string response = read_answer("GET " + target);
    EXPECT_EQ(read_answer("HEAD " + target), response.substr(0, response.find("\r\n\r\n") + 4));
  }
}

TEST_F(ServerTest, UnfinishedBodiesAreBoundedAndBlockNoSmallRequestOrBlob) {
  start_server();
  std::string body = R"({"mode": "active"})";
  const std::string small_request = format_request("PUT /v1/nodes/a/mode", body);
  body.resize(kMaxJsonSizeBytes, ' ');
  const std::string request = format_request(
      "PUT /v1/nodes/a/mode", body, std::string(kAuthorization) + "Expect: 100-continue\r\n");
  const std::string header = request.substr(0, request.find('{'));
  std::list<tcp::socket> sockets;
  while (sockets.size() < kMaxReservedBufferSizeBytes / kMaxJsonSizeBytes) {
    ASSERT_EQ(send_request(sockets.emplace_back(open_connection()), header).result_int(), 100);
  }
  const HttpResponse refusal = send_request(open_connection(), header);
  EXPECT_EQ(refusal.result_int(), 503);
  EXPECT_THAT(refusal.body(), HasSubstr("33554432 bytes"));
  EXPECT_EQ(send_request(open_connection(), small_request).result_int(), 200);
  EXPECT_EQ(send_request(open_connection(), format_upload(make_blob())).result_int(), 200);

  EXPECT_EQ(send_request(sockets.front(), body).result_int(), 200);
  EXPECT_EQ(send_request(open_connection(), header).result_int(), 100);
}

TEST_F(ServerTest, ExpectContinueIsAnsweredBeforeTheBody) {
  start_server();
  const std::string request =
      format_request("PUT /v1/nodes/a/mode", R"({"mode": "active"})",
                     std::string(kAuthorization) + "Expect: 100-continue\r\n");
  const size_t body_offset = request.find('{');
  tcp::socket socket = open_connection();
  EXPECT_EQ(send_request(socket, request.substr(0, body_offset)).result_int(), 100);
  EXPECT_EQ(send_request(socket, request.substr(body_offset)).result_int(), 200);
}

TEST_F(ServerTest, AddressOtherThanLoopbackServesOnlyHttps) {
  ASSERT_TRUE(generate_credentials(directory));
  start_server("0.0.0.0");
  EXPECT_TRUE(server->uses_tls());
  EXPECT_THROW(send_request(open_connection(), format_request("GET /v1/health")),
               boost::system::system_error);

  auto stream = open_tls_connection();
  const std::string blob = make_blob();
  EXPECT_EQ(send_request(stream, format_upload(blob)).result_int(), 200);
  EXPECT_TRUE(send_request(stream, format_download(blob)).body() == blob);
}

TEST_F(ServerTest, StartFailsWithoutTheCertificateOrTheToken) {
  EXPECT_FALSE(Server::start(server_context, {"node", "0.0.0.0", 0, "secret", "", ""}, backend));
  EXPECT_FALSE(Server::start(server_context, {"node", "127.0.0.1", 0, "", "", ""}, backend));
}

}  // namespace
}  // namespace parareal::api
