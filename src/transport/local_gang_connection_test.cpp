#include "transport/local_gang_connection.h"

#include <gtest/gtest.h>
#include <sys/socket.h>

#include <boost/asio/co_spawn.hpp>

#include "common/random_hex.h"
#include "transport/connection.h"
#include "transport/test_peer.h"

namespace parareal {
namespace {

class LocalGangConnectionTest : public testing::Test, public TestStore {
 protected:
  // Returns once the connector has an outcome, which follows that of the listener.
  std::optional<FileDescriptor> connect_with(const TestCredentials& credentials) {
    const std::unique_ptr<TlsContext> tls_context = credentials.create_context();
    LinkContext context{*tls_context, *store, {}, {}};
    std::optional<FileDescriptor> result;
    asio::co_spawn(loop_, open_local_gang_connection(context, address_, /*member_id=*/7),
                   [&](const std::exception_ptr& exception, std::optional<FileDescriptor> socket) {
                     propagate_exception(exception);
                     result = std::move(socket);
                     loop_.stop();
                   });
    loop_.restart();
    loop_.run();
    return result;
  }

  const std::string address_ = generate_random_hex(8);
  const TestCredentials credentials_;
  const std::unique_ptr<TlsContext> tls_context_ = credentials_.create_context();
  std::map<uint64_t, FileDescriptor> accepted_sockets_;
  LinkContext context_{*tls_context_,
                       *store,
                       {.advertised_address = address_},
                       {{}, {}, {}, [this](uint64_t member_id, FileDescriptor socket) {
                          accepted_sockets_[member_id] = std::move(socket);
                        }}};
  asio::io_context loop_;
};

TEST_F(LocalGangConnectionTest, ConnectsOnlyAPeerWithTheSameKey) {
  asio::co_spawn(loop_,
                 accept_local_gang_connections(context_, *open_local_gang_listener(address_)),
                 propagate_exception);
  EXPECT_FALSE(connect_with(TestCredentials()));
  EXPECT_TRUE(accepted_sockets_.empty());

  const std::optional<FileDescriptor> socket = connect_with(credentials_);
  ASSERT_TRUE(socket);
  ASSERT_EQ(send(socket->get(), "halo", 4, 0), 4);
  std::string packet(99, '\0');
  EXPECT_EQ(recv(accepted_sockets_.at(7).get(), packet.data(), packet.size(), 0), 4);
}

TEST_F(LocalGangConnectionTest, RefusesAListenerWithoutTheKey) {
  const FileDescriptor listener = *open_local_gang_listener(address_);
  FileDescriptor socket;
  const std::jthread thread([&] {
    wait_until([&] {
      socket = FileDescriptor(accept(listener.get(), nullptr, nullptr));
      return socket.get() >= 0;
    });
    // As the nonce and as the proof.
    const std::string packet(32, 'a');
    for (int index = 0; index < 2; ++index) send(socket.get(), packet.data(), packet.size(), 0);
  });
  EXPECT_FALSE(connect_with(credentials_));
}

}  // namespace
}  // namespace parareal
