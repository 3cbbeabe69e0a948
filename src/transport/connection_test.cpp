// What a node does with peers that have the wrong credentials or violate the wire format.
#include "transport/connection.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <boost/asio/read.hpp>
#include <boost/asio/ssl.hpp>
#include <boost/asio/write.hpp>

#include "common/limits.h"
#include "transport/test_peer.h"

namespace parareal {
namespace {

using namespace std::chrono_literals;
using asio::ip::tcp;
using testing::ElementsAre;
using testing::HasSubstr;

std::string make_frame(std::string_view payload) {
  std::string frame;
  append_frame(payload, frame);
  return frame;
}

std::string make_hello(Channel channel) { return make_frame(format_hello({channel, "peer:1"})); }

// Blocks until the other side closes the connection.
template <typename Stream>
std::string read_to_end(Stream& stream) {
  std::string bytes;
  boost::system::error_code error;
  asio::read(stream, asio::dynamic_buffer(bytes), error);
  return bytes;
}

class ConnectionTest : public testing::Test {
 protected:
  tcp::socket connect_socket() {
    tcp::socket socket(loop_);
    socket.connect({asio::ip::address_v4::loopback(), node_->get_port()});
    return socket;
  }

  // Sends `bytes` through an independent TLS client, and returns all plaintext that comes back.
  std::string exchange_bytes(const TestCredentials* credentials, const std::string& bytes,
                             asio::ssl::context::method method = asio::ssl::context::tlsv13) {
    asio::ssl::context context(method);
    if (credentials != nullptr) {
      context.use_certificate_chain_file(credentials->certificate_file);
      context.use_private_key_file(credentials->key_file, asio::ssl::context::pem);
    }
    asio::ssl::stream<tcp::socket> stream(connect_socket(), context);
    boost::system::error_code error;
    if (stream.handshake(asio::ssl::stream_base::client, error)) return {};
    asio::write(stream, asio::buffer(bytes), error);
    return read_to_end(stream);
  }

  void expect_rejection(const std::string& reason) {
    ASSERT_TRUE(wait_until([&] { return node_->warnings.get_count() > 0; }));
    EXPECT_THAT(node_->warnings.get_values(), ElementsAre(HasSubstr(reason)));
    EXPECT_EQ(node_->messages.get_count(), 0);
    EXPECT_EQ(node_->count_files(), 0);
    expect_service();
  }

  void expect_service() {
    TestPeer member(credentials_);
    member.send_message(node_->get_address(), "message");
    EXPECT_TRUE(wait_until([&] { return node_->messages.get_count() == 1; }));
  }

  const TestCredentials credentials_;
  const TestCredentials foreign_credentials_;
  const std::string valid_bytes_ = make_hello(Channel::kMessages) + make_frame("message");
  std::optional<TestPeer> node_{credentials_};
  asio::io_context loop_;
};

TEST_F(ConnectionTest, PeerWithoutACertificateGetsNothing) {
  EXPECT_EQ(exchange_bytes(nullptr, valid_bytes_), "");
  expect_rejection("did not return a certificate");
}

TEST_F(ConnectionTest, PeerOfAnotherClusterGetsNothing) {
  EXPECT_EQ(exchange_bytes(&foreign_credentials_, valid_bytes_), "");
  expect_rejection("certificate verify failed");
}

TEST_F(ConnectionTest, NodeSendsNothingToAListenerOfAnotherCluster) {
  // The listener trusts this cluster's public certificate, so only the node can refuse.
  std::ofstream(foreign_credentials_.certificate_file, std::ios::app)
      << std::ifstream(credentials_.certificate_file).rdbuf();
  const TestPeer listener(foreign_credentials_);
  node_->send_message(listener.get_address(), "message");
  expect_rejection("certificate verify failed");
  EXPECT_EQ(listener.messages.get_count(), 0);
}

TEST_F(ConnectionTest, NodesThatListEachOthersCertificatesConnect) {
  const std::string certificate = *read_file(credentials_.certificate_file, SIZE_MAX);
  std::ofstream(credentials_.certificate_file, std::ios::app)
      << std::ifstream(foreign_credentials_.certificate_file).rdbuf();
  std::ofstream(foreign_credentials_.certificate_file, std::ios::app) << certificate;
  node_.emplace(foreign_credentials_);
  expect_service();
}

TEST_F(ConnectionTest, Tls12IsRefused) {
  EXPECT_EQ(exchange_bytes(&credentials_, valid_bytes_, asio::ssl::context::tlsv12), "");
  expect_rejection("unsupported protocol");
}

TEST_F(ConnectionTest, PlaintextIsRefused) {
  tcp::socket socket = connect_socket();
  asio::write(socket, asio::buffer(valid_bytes_));
  EXPECT_EQ(read_to_end(socket), "");
  expect_rejection("TLS failed");
}

TEST_F(ConnectionTest, OtherWireFormatVersionIsRefused) {
  std::string bytes = valid_bytes_;
  bytes[kFrameHeaderSizeBytes + 4] = 9;
  exchange_bytes(&credentials_, bytes);
  expect_rejection("wire_format_version=9");
}

TEST_F(ConnectionTest, OversizedFrameIsRefusedBeforeItsPayload) {
  exchange_bytes(&credentials_, make_hello(Channel::kMessages) + "\xff\xff\xff\x7f");
  expect_rejection("size_bytes=2147483647");
}

TEST_F(ConnectionTest, OversizedBlobIsRefusedBeforeItsContent) {
  const BlobOffer offer{compute_digest("blob"), kMaxStreamedBlobSizeBytes + 1};
  exchange_bytes(&credentials_, make_hello(Channel::kBlobs) + make_frame(format_blob_offer(offer)));
  expect_rejection("size_bytes=17179869185");
}

TEST_F(ConnectionTest, StalledTransferTimesOutAndLeavesNoFile) {
  node_.emplace(credentials_, TransportOptions{.link_timeout = 300ms, .idle_timeout = 1ms});
  const BlobOffer offer{compute_digest("blob"), 4};
  exchange_bytes(&credentials_,
                 make_hello(Channel::kBlobs) + make_frame(format_blob_offer(offer)) + "bl");
  EXPECT_TRUE(wait_until([&] { return node_->count_files() == 0; }));
  EXPECT_EQ(node_->received_digests.get_count(), 0);
}

TEST_F(ConnectionTest, SilentConnectionTimesOut) {
  node_.emplace(credentials_, TransportOptions{.handshake_timeout = 20ms});
  tcp::socket socket = connect_socket();
  EXPECT_EQ(read_to_end(socket), "");
}

TEST_F(ConnectionTest, SilentConnectionsDoNotLockMembersOut) {
  node_.emplace(credentials_, TransportOptions{.handshake_timeout = 1h, .max_handshake_count = 2});
  std::array sockets = {connect_socket(), connect_socket(), connect_socket()};
  EXPECT_EQ(read_to_end(sockets[0]), "");
  expect_service();
}

}  // namespace
}  // namespace parareal
