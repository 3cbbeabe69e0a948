#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <openssl/err.h>
#include <poll.h>
#include <sys/wait.h>

#include <csignal>
#include <fstream>
#include <numeric>
#include <random>
#include <thread>

#include "gang_runtime/mesh/gang_link.h"
#include "gang_runtime/mesh/session_socket.h"
#include "gang_runtime/mesh/shared_memory_channel.h"
#include "gang_runtime/mesh/tls_channel.h"
#include "transport/test_peer.h"

namespace parareal {
namespace {

using testing::HasSubstr;

constexpr int kPollTimeoutMs = 60'000;

std::vector<std::byte> make_random_bytes(size_t size_bytes) {
  std::mt19937 generator(size_bytes);
  std::vector<std::byte> bytes(size_bytes);
  for (std::byte& value : bytes) value = static_cast<std::byte>(generator());
  return bytes;
}

void wait_for_events(const ByteChannel& channel, uint32_t events) {
  pollfd descriptor{channel.get_descriptor(), static_cast<short>(events), 0};
  CHECK(poll(&descriptor, 1, kPollTimeoutMs) == 1, "the wake-up for events={} was lost", events);
}

// Writes `output` and reads as many bytes, in parts of random sizes, and waits only as the
// interface allows.
std::vector<std::byte> exchange_bytes(ByteChannel& channel, std::span<const std::byte> output,
                                      int seed) {
  std::mt19937 generator(seed);
  const auto cut_part = [&](auto bytes) {
    const size_t max_size_bytes = size_t{1} << generator() % 21;
    return bytes.first(std::min(bytes.size(), 1 + generator() % max_size_bytes));
  };
  std::vector<std::byte> input(output.size());
  std::span missing_input(input);
  while (true) {
    const size_t read_size = missing_input.empty() ? *channel.read_bytes(input)
                                                   : *channel.read_bytes(cut_part(missing_input));
    missing_input = missing_input.subspan(read_size);
    const std::span first_part = cut_part(output);
    const size_t written_size =
        *channel.write_bytes({first_part, cut_part(output.subspan(first_part.size()))});
    output = output.subspan(written_size);
    if (missing_input.empty() && output.empty() && channel.get_write_events() == 0) return input;
    if (read_size == 0 && written_size == 0) {
      wait_for_events(channel, POLLIN | channel.get_write_events());
    }
  }
}

int count_link_mappings() {
  std::ifstream mappings("/proc/self/maps");
  int count = 0;
  for (std::string line; std::getline(mappings, line);) {
    count += line.find("parareal-gang-link") != std::string::npos ? 1 : 0;
  }
  return count;
}

// The parameter is whether the channel is local.
class ByteChannelTest : public testing::TestWithParam<bool> {
 protected:
  ByteChannelTest() {
    auto sockets = *create_socket_pair(GetParam() ? SOCK_SEQPACKET : SOCK_STREAM);
    client_ = create_end(std::move(sockets[0]), /*is_client=*/true);
    server_ = create_end(std::move(sockets[1]), /*is_client=*/false);
  }

  std::unique_ptr<ByteChannel> create_end(FileDescriptor socket, bool is_client) const {
    if (GetParam()) return *create_shared_memory_channel(std::move(socket), is_client);
    return create_tls_channel(std::move(socket), *tls_context_, is_client);
  }

  void expect_transfer(size_t size_bytes) {
    const std::vector<std::byte> request = make_random_bytes(size_bytes);
    const std::vector<std::byte> response(request.rbegin(), request.rend());
    const std::jthread thread(
        [&] { EXPECT_TRUE(exchange_bytes(*server_, response, 1) == request); });
    EXPECT_TRUE(exchange_bytes(*client_, request, 2) == response);
  }

  const TestCredentials credentials_;
  const std::unique_ptr<TlsContext> tls_context_ = credentials_.create_context();
  std::shared_ptr<ByteChannel> client_;
  std::shared_ptr<ByteChannel> server_;
};

INSTANTIATE_TEST_SUITE_P(TlsAndSharedMemory, ByteChannelTest, testing::Bool());

TEST_P(ByteChannelTest, StreamsLargerThanTheBuffersArriveInBothDirections) {
  expect_transfer(20'000'003);
}

TEST_P(ByteChannelTest, BytesWrittenBeforeTheCloseAreReadBeforeTheError) {
  expect_transfer(1);
  std::vector<std::byte> bytes = make_random_bytes(100);
  ASSERT_EQ(*client_->write_bytes({bytes}), bytes.size());
  client_ = nullptr;
  EXPECT_EQ(*server_->read_bytes(bytes), bytes.size());
  EXPECT_THAT(server_->read_bytes(bytes).error().message, HasSubstr("closed"));
}

TEST_P(ByteChannelTest, InputIsVisibleUntilItsLastByteIsRead) {
  expect_transfer(1);
  std::array<std::byte, 1> bytes{};
  ASSERT_EQ(*client_->write_bytes({make_random_bytes(2)}), 2);
  for (int index = 0; index < 2; ++index) {
    EXPECT_TRUE(server_->has_input());
    EXPECT_EQ(*server_->read_bytes(bytes), 1);
  }
  EXPECT_FALSE(server_->has_input());
}

TEST_P(ByteChannelTest, OpensslErrorOfTheModelIsNoFailure) {
  expect_transfer(1);
  ERR_raise(ERR_LIB_USER, 1);
  std::array<std::byte, 1> bytes{};
  EXPECT_TRUE(server_->read_bytes(bytes));
}

TEST_P(ByteChannelTest, LinkRejectsAnExcessiveFrameSize) {
  expect_transfer(1);
  const std::vector<std::byte> header(32, std::byte{0xff});
  ASSERT_EQ(*client_->write_bytes({header}), header.size());
  GangLink link;
  link.set_channel(server_);
  EXPECT_THAT(link.read_frame().error().message, HasSubstr("size_bytes=4294967295"));
}

TEST_P(ByteChannelTest, LinkCompressesSmoothValuesOnlyBetweenNodes) {
  expect_transfer(1);
  std::vector<double> values(1001);
  std::iota(values.begin(), values.end(), 1024.1);
  const std::span payload = std::as_bytes(std::span(values));
  GangLink sender;
  GangLink receiver;
  sender.set_channel(client_);
  receiver.set_channel(server_);
  ASSERT_TRUE(sender.send_frame({FrameKind::kTile, {}, payload}));
  const auto frame = receiver.read_frame();
  ASSERT_TRUE(frame && *frame);
  EXPECT_TRUE(std::ranges::equal((*frame)->payload, payload));
  EXPECT_EQ(server_->get_received_size() > payload.size(), GetParam());
}

TEST(TlsChannelTest, PeerWithOtherCredentialsExchangesNoByte) {
  const std::array<TestCredentials, 2> credentials;
  const std::array contexts{credentials[0].create_context(), credentials[1].create_context()};
  auto sockets = *create_socket_pair(SOCK_STREAM);
  const std::array channels{create_tls_channel(std::move(sockets[0]), *contexts[0], true),
                            create_tls_channel(std::move(sockets[1]), *contexts[1], false)};
  std::array<std::byte, 1> bytes{};
  for (const auto& channel : channels) {
    ASSERT_EQ(*channel->read_bytes(bytes), 0);
    ASSERT_EQ(*channel->write_bytes({bytes}), 0);
  }
  EXPECT_EQ(channels[0]->read_bytes(bytes).error().code, ErrorCode::kUnauthenticated);
}

TEST(SharedMemoryChannelTest, KilledPeerIsNoticedAndLeavesNoMemory) {
  auto sockets = *create_socket_pair(SOCK_SEQPACKET);
  const pid_t process_id = fork();
  ASSERT_GE(process_id, 0);
  if (process_id == 0) {
    const auto client = create_shared_memory_channel(std::move(sockets[0]), /*is_client=*/true);
    raise(SIGKILL);
  }
  sockets[0] = FileDescriptor();
  ASSERT_EQ(waitpid(process_id, nullptr, 0), process_id);
  auto server = *create_shared_memory_channel(std::move(sockets[1]), /*is_client=*/false);
  std::array<std::byte, 1> bytes{};
  EXPECT_THAT(server->read_bytes(bytes).error().message, HasSubstr("closed"));
  EXPECT_EQ(count_link_mappings(), 1);
  server = nullptr;
  EXPECT_EQ(count_link_mappings(), 0);
}

}  // namespace
}  // namespace parareal
