#include "transport/transport.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "transport/frame.h"
#include "transport/test_peer.h"

namespace parareal {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::IsEmpty;

constexpr size_t kLargeSizeBytes = 3 * kBlobChunkSizeBytes + 5;

// Among all sockets of this process.
int find_largest_receive_buffer_size() {
  int largest_size_bytes = 0;
  for (const auto& entry : std::filesystem::directory_iterator("/proc/self/fd")) {
    int size_bytes = 0;
    socklen_t option_size = sizeof(size_bytes);
    const int descriptor = std::stoi(entry.path().filename());
    if (getsockopt(descriptor, SOL_SOCKET, SO_RCVBUF, &size_bytes, &option_size) == 0) {
      largest_size_bytes = std::max(largest_size_bytes, size_bytes);
    }
  }
  return largest_size_bytes;
}

class TransportTest : public testing::Test {
 protected:
  bool wait_for_messages(size_t count) {
    return wait_until([&] { return receiver_->messages.get_count() >= count; });
  }
  bool wait_for_blobs(size_t count) {
    return wait_until([&] { return receiver_->received_digests.get_count() >= count; });
  }
  // Repeats the message as the protocol does, since any single one may be lost.
  bool deliver_message(const std::string& message) {
    return wait_until([&] {
      sender_->send_message(address_, message);
      const auto messages = receiver_->messages.get_values();
      return !messages.empty() && messages.back() == message;
    });
  }
  Digest send_blob(const std::string& content) {
    const BlobHandle blob = sender_->add_blob(content);
    sender_->send_blob(address_, blob);
    return blob->digest;
  }
  void restart_receiver(const TransportOptions& options = {}) {
    receiver_.emplace(credentials_, options, port_);
  }

  const TestCredentials credentials_;
  std::optional<TestPeer> sender_{credentials_};
  std::optional<TestPeer> receiver_{credentials_};
  const uint16_t port_ = receiver_->get_port();
  const std::string address_ = receiver_->get_address();
};

TEST_F(TransportTest, BulkProbeDeliversOnlyItsMessage) {
  sender_->send_bulk_probe(address_, "probe");
  ASSERT_TRUE(wait_for_messages(1));
  EXPECT_THAT(receiver_->messages.get_values(), ElementsAre("probe"));
}

TEST_F(TransportTest, MessagesArriveUnaltered) {
  const std::vector<std::string> messages = {"first", "", generate_content(kMaxMessageSizeBytes),
                                             "last"};
  for (const std::string& message : messages) sender_->send_message(address_, message);
  ASSERT_TRUE(wait_for_messages(messages.size()));
  EXPECT_TRUE(receiver_->messages.get_values() == messages);
}

TEST_F(TransportTest, RoundTripIsMeasuredOnceAMessageHasBeenSent) {
  EXPECT_FALSE(sender_->measure_round_trip_s());
  ASSERT_TRUE(deliver_message("message"));
  EXPECT_THAT(sender_->measure_round_trip_s(),
              testing::Optional(testing::AllOf(testing::Gt(0), testing::Lt(1))));
}

TEST_F(TransportTest, HostNameIsResolved) {
  sender_->send_message(format_address({"localhost", port_}), "message");
  EXPECT_TRUE(wait_for_messages(1));
}

TEST_F(TransportTest, ReplyReusesTheConnection) {
  ASSERT_TRUE(deliver_message("request"));
  receiver_->send_message(sender_->get_address(), "reply");
  ASSERT_TRUE(wait_until([&] { return sender_->messages.get_count() == 1; }));
  EXPECT_EQ(receiver_->get_statistics().opened_connection_total, 0);
}

TEST_F(TransportTest, BlobConnectionStartsWithALargeReceiveBuffer) {
  send_blob("too small for autotuning");
  ASSERT_TRUE(wait_for_blobs(1));
  EXPECT_GE(find_largest_receive_buffer_size(), 2 << 20);
}

TEST_F(TransportTest, IdleConnectionIsReplacedWithoutLoss) {
  sender_.emplace(credentials_, TransportOptions{.idle_timeout = 1ms});
  for (size_t count = 1; count <= 3; ++count) {
    sender_->send_message(address_, "message");
    ASSERT_TRUE(wait_for_messages(count));
    std::this_thread::sleep_for(5ms);
  }
  EXPECT_EQ(sender_->get_statistics().opened_connection_total, 3);
}

TEST_F(TransportTest, LeastRecentlyUsedConnectionIsClosedPastTheLimit) {
  restart_receiver({.link_timeout = 400ms, .max_message_link_count = 1});
  ASSERT_TRUE(deliver_message("first"));
  TestPeer busy_peer(credentials_);
  for (int count = 0; count < 50; ++count) {
    receiver_->send_message(busy_peer.get_address(), "heartbeat");
    ASSERT_TRUE(
        wait_until([&] { return std::cmp_greater(busy_peer.messages.get_count(), count); }));
    std::this_thread::sleep_for(10ms);
  }
  EXPECT_TRUE(deliver_message("second"));
  EXPECT_GT(sender_->get_statistics().opened_connection_total, 1);
}

TEST_F(TransportTest, LinksWorkAfterThePeerRestarts) {
  ASSERT_TRUE(deliver_message("before"));
  send_blob("before");
  ASSERT_TRUE(wait_for_blobs(1));
  restart_receiver();
  const Digest digest = send_blob("after");
  EXPECT_TRUE(deliver_message("after"));
  EXPECT_TRUE(wait_until([&] { return receiver_->store->find(digest) != nullptr; }));
}

TEST_F(TransportTest, PausedPeerOverflowsOnlyItsOwnQueue) {
  sender_.emplace(credentials_, TransportOptions{.max_queued_message_bytes = 1 << 20});
  ASSERT_TRUE(deliver_message("before"));
  receiver_->event_thread.stop_thread();
  ASSERT_TRUE(wait_until([&] {
    sender_->send_message(address_, std::string(1 << 18, 'x'));
    return sender_->get_statistics().queue_overflow_total > 0;
  }));
  TestPeer other_peer(credentials_);
  sender_->send_message(other_peer.get_address(), "other");
  EXPECT_TRUE(wait_until([&] { return other_peer.messages.get_count() == 1; }));
  receiver_->event_thread.start_thread();
  EXPECT_TRUE(deliver_message("after"));
}

TEST_F(TransportTest, OversizedMessageIsDroppedAndKeepsTheLink) {
  sender_->send_message(address_, std::string(kMaxMessageSizeBytes + 1, 'x'));
  sender_->send_message(address_, "next");
  ASSERT_TRUE(wait_for_messages(1));
  EXPECT_THAT(receiver_->messages.get_values(), ElementsAre("next"));
  EXPECT_EQ(sender_->warnings.get_count(), 1);
}

TEST_F(TransportTest, BlobsArriveUnaltered) {
  const std::vector<size_t> sizes = {0, 1, kMaxInlineBlobSizeBytes, kMaxInlineBlobSizeBytes + 1,
                                     kLargeSizeBytes};
  for (const size_t size_bytes : sizes) send_blob(generate_content(size_bytes));
  ASSERT_TRUE(wait_for_blobs(sizes.size()));
  for (const size_t size_bytes : sizes) {
    const std::string content = generate_content(size_bytes);
    EXPECT_TRUE(receiver_->read_blob(compute_digest(content)) == content) << size_bytes;
  }
}

TEST_F(TransportTest, LargeBlobIsCompressedInTransit) {
  const std::string content =
      generate_content(kBlobChunkSizeBytes) + std::string(kLargeSizeBytes, 'x');
  const Digest digest = send_blob(content);
  ASSERT_TRUE(wait_for_blobs(1));
  EXPECT_TRUE(receiver_->read_blob(digest) == content);
  EXPECT_GT(sender_->get_statistics().sent_blob_encoded_bytes_total, kBlobChunkSizeBytes);
  EXPECT_LT(sender_->get_statistics().sent_blob_encoded_bytes_total, content.size() / 2);
}

TEST_F(TransportTest, MessagesDoNotWaitForAStalledBlobTransfer) {
  receiver_->transfer_thread.stop_thread();
  send_blob(generate_content(kLargeSizeBytes));
  EXPECT_TRUE(deliver_message("heartbeat"));
  EXPECT_EQ(receiver_->received_digests.get_count(), 0);
  receiver_->transfer_thread.start_thread();
  EXPECT_TRUE(wait_for_blobs(1));
}

TEST_F(TransportTest, RepeatedRequestDuringATransferIsIgnored) {
  sender_->transfer_thread.stop_thread();
  const Digest first_digest = send_blob("first");
  send_blob("first");
  const Digest second_digest = send_blob("second");
  ASSERT_TRUE(deliver_message("follows the requests on the event loop"));
  sender_->transfer_thread.start_thread();
  ASSERT_TRUE(wait_for_blobs(2));
  EXPECT_THAT(receiver_->received_digests.get_values(), ElementsAre(first_digest, second_digest));
}

TEST_F(TransportTest, SmallerBlobOvertakesWaitingOnes) {
  receiver_->transfer_thread.stop_thread();
  std::vector<Digest> digests;
  for (const size_t extra_bytes : {3, 2, 1}) {
    digests.push_back(send_blob(generate_content(kLargeSizeBytes + extra_bytes)));
  }
  ASSERT_TRUE(deliver_message("follows the requests on the event loop"));
  boost::asio::post(sender_->transfer_thread.loop,
                    [this] { receiver_->transfer_thread.start_thread(); });
  ASSERT_TRUE(wait_for_blobs(3));
  sender_->transfer_thread.stop_thread();
  EXPECT_THAT(receiver_->received_digests.get_values(),
              ElementsAre(digests[0], digests[2], digests[1]));
}

TEST_F(TransportTest, InterruptedLargeTransferResumesFromAnySender) {
  constexpr int64_t kReceivedSizeBytes = (int64_t{20} << 20) + 3;
  const std::string content = generate_content((size_t{33} << 20) + 5);
  const Digest digest = compute_digest(content);
  {
    const auto blob =
        *receiver_->store->get_incoming_blobs().open_blob(digest, std::ssize(content));
    ASSERT_TRUE(blob->write_chunk(0, std::as_bytes(std::span(content)).first(kReceivedSizeBytes)));
  }
  send_blob(content);
  ASSERT_TRUE(wait_for_blobs(1));
  EXPECT_TRUE(receiver_->read_blob(digest) == content);
  EXPECT_EQ(receiver_->get_statistics().received.bytes_total,
            std::ssize(content) - kReceivedSizeBytes);
}

TEST_F(TransportTest, BlobThatThePeerHasIsReportedWithoutATransfer) {
  const std::string content = generate_content(kLargeSizeBytes);
  receiver_->add_blob(content);
  send_blob(content);
  ASSERT_TRUE(wait_for_blobs(1));
  EXPECT_EQ(receiver_->get_statistics().received.bytes_total, 0);
}

TEST_F(TransportTest, TransferRepairsThePeersCorruptCopy) {
  const std::string content = generate_content(kLargeSizeBytes);
  corrupt_file(receiver_->get_blob_path(receiver_->add_blob(content)->digest));
  const Digest digest = send_blob(content);
  ASSERT_TRUE(wait_for_blobs(1));
  EXPECT_THAT(receiver_->losses.get_values(), ElementsAre(digest));
  EXPECT_TRUE(receiver_->read_blob(digest) == content);
}

TEST_F(TransportTest, DamagedBlobIsLostByTheSenderAndNeverStored) {
  const std::vector blobs = {sender_->add_blob("small"), sender_->add_blob("truncated"),
                             sender_->add_blob(generate_content(kLargeSizeBytes))};
  corrupt_file(sender_->get_blob_path(blobs[0]->digest));
  std::filesystem::resize_file(sender_->get_blob_path(blobs[1]->digest), 2);
  corrupt_file(sender_->get_blob_path(blobs[2]->digest));
  for (const BlobHandle& blob : blobs) sender_->send_blob(address_, blob);
  ASSERT_TRUE(wait_until([&] { return sender_->losses.get_count() == blobs.size(); }));
  EXPECT_THAT(receiver_->received_digests.get_values(), IsEmpty());
  EXPECT_EQ(receiver_->count_files(), 0);
}

TEST_F(TransportTest, PeerThatCannotWriteRefusesBlobsAndKeepsItsConnections) {
  std::filesystem::remove(receiver_->directory.get_path());
  send_blob("refused");
  send_blob(generate_content(kLargeSizeBytes));
  ASSERT_TRUE(wait_until([&] { return receiver_->warnings.get_count() == 2; }));
  std::filesystem::create_directory(receiver_->directory.get_path());
  const Digest digest = send_blob("stored");
  ASSERT_TRUE(wait_for_blobs(1));
  EXPECT_THAT(receiver_->received_digests.get_values(), ElementsAre(digest));
  EXPECT_EQ(sender_->get_statistics().opened_connection_total, 2);
  EXPECT_THAT(sender_->losses.get_values(), IsEmpty());
}

TEST_F(TransportTest, PortInUseIsAnError) {
  boost::asio::io_context loop;
  const auto tls_context = credentials_.create_context();
  LinkContext context{*tls_context, *sender_->store, {}, {}};
  EXPECT_THAT(Transport::create(loop, loop, {"127.0.0.1", port_}, context).error().message,
              testing::HasSubstr("listen_address=" + address_));
}

}  // namespace
}  // namespace parareal
