#include "gang_runtime/mesh/link_table.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <thread>

#include "protocol/core/timing.h"
#include "transport/test_peer.h"

namespace parareal {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::Pair;

constexpr PeerId kDriverId = 1000;
constexpr int kTimeoutTickCount = static_cast<int>(kFailureTimeout.count);

struct TestWorker {
  TestWorker(PeerId id, const TlsContext& tls_context)
      : links({id, id == kDriverId}, session[0].get(), tls_context, poller,
              {[this](PeerId peer_id, const GangFrame&) -> Result<void> {
                 frame_sender_ids.push_back(peer_id);
                 return {};
               },
               [this](PeerId peer_id, const Error& error) {
                 failures.emplace_back(peer_id, error.message);
               }}) {}

  const std::array<FileDescriptor, 2> session = *create_socket_pair(SOCK_SEQPACKET);
  SocketPoller poller{std::chrono::microseconds(0)};
  LinkTable links;
  bool is_paused = false;
  std::vector<PeerId> frame_sender_ids;
  std::vector<std::pair<PeerId, std::string>> failures;
};

// Plays the daemons and all pollers' threads, so no test depends on time. The parameter is whether
// the links are local.
class LinkTableTest : public testing::TestWithParam<bool> {
 protected:
  TestWorker& get_worker(PeerId id) {
    return workers_.try_emplace(id, id, *tls_context_).first->second;
  }

  void start_attempt(PeerId id, uint64_t attempt_id, const std::vector<PeerId>& member_ids) {
    pb::GangControl::MemberList member_list;
    for (const PeerId member_id : member_ids) member_list.add_members()->set_member_id(member_id);
    get_worker(id).links.start_attempt(attempt_id, member_list);
  }

  void start_attempt(uint64_t attempt_id, const std::vector<PeerId>& member_ids) {
    for (const PeerId id : member_ids) start_attempt(id, attempt_id, member_ids);
  }

  void answer_connection_requests(TestWorker& worker) {
    while (std::optional<SessionPacket> request = *receive_packet(worker.session[1].get())) {
      ++connection_count_;
      auto sockets = *create_socket_pair(GetParam() ? SOCK_SEQPACKET : SOCK_STREAM);
      pb::GangSessionMessage message;
      message.mutable_connection()->set_is_local(GetParam());
      get_worker(request->message.connection_request().peer().member_id())
          .links.add_connection({message, std::move(sockets[0])});
      *message.mutable_connection()->mutable_request() = request->message.connection_request();
      worker.links.add_connection({message, std::move(sockets[1])});
    }
  }

  // Enough rounds for a handshake.
  void dispatch_events() {
    for (int round_index = 0; round_index < 8; ++round_index) {
      for (auto& [id, worker] : workers_) {
        if (worker.is_paused) continue;
        answer_connection_requests(worker);
        worker.poller.dispatch_events();
      }
    }
  }

  void run_ticks(int tick_count, const std::function<void()>& handle_interval = [] {}) {
    for (int index = 0; index < tick_count; ++index) {
      handle_interval();
      for (auto& [id, worker] : workers_) {
        if (!worker.is_paused) worker.links.handle_tick();
      }
      dispatch_events();
    }
  }

  void send_text(PeerId sender_id, PeerId receiver_id, const FrameTag& tag,
                 const std::string& text) {
    ASSERT_TRUE(get_worker(sender_id).links.send_frame(
        receiver_id, {FrameKind::kMessage, tag, std::as_bytes(std::span(text))}));
    dispatch_events();
  }

  std::string receive_text(PeerId sender_id, PeerId receiver_id, const FrameTag& tag) {
    LinkTable& links = get_worker(receiver_id).links;
    CHECK(wait_until([&] {
            dispatch_events();
            return *links.has_frame(sender_id, tag);
          }),
          "no frame of sender_id={} arrived", sender_id);
    const ReceivedFrame frame = *links.receive_frame(sender_id, tag);
    return {reinterpret_cast<const char*>(frame.payload.data()), frame.payload.size()};
  }

  void expect_exchange(PeerId first_id, PeerId second_id, const FrameTag& tag) {
    send_text(second_id, first_id, tag, "west");
    send_text(first_id, second_id, tag, "east");
    EXPECT_EQ(receive_text(first_id, second_id, tag), "east");
    EXPECT_EQ(receive_text(second_id, first_id, tag), "west");
  }

  const TestCredentials credentials_;
  const std::unique_ptr<TlsContext> tls_context_ = credentials_.create_context();
  std::map<PeerId, TestWorker> workers_;
  int connection_count_ = 0;
};

INSTANTIATE_TEST_SUITE_P(TlsAndSharedMemory, LinkTableTest, testing::Bool());

TEST_P(LinkTableTest, ResizeOpensOnlyTheLinksOfNewPairs) {
  start_attempt(1, {1, 2});
  expect_exchange(1, 2, {1, 1});
  start_attempt(2, {3, 2, 1});
  expect_exchange(1, 2, {2, 1});
  expect_exchange(3, 2, {2, 1});
  EXPECT_EQ(connection_count_, 2);
}

TEST_P(LinkTableTest, MemberInAnOlderAttemptCannotFeedANewerOne) {
  start_attempt(1, {1, 2});
  start_attempt(2, 2, {1, 2});
  send_text(1, 2, {1, 1}, "stale");
  EXPECT_FALSE(*get_worker(2).links.has_frame(1, {2, 1}));
  start_attempt(1, 2, {1, 2});
  EXPECT_FALSE(get_worker(1).links.send_frame(2, {FrameKind::kMessage, {1, 1}}));
  expect_exchange(1, 2, {2, 1});
}

TEST_P(LinkTableTest, FrameOfANewerAttemptWaitsForIt) {
  start_attempt(1, {1, 2});
  start_attempt(1, 2, {1, 2});
  send_text(1, 2, {2, 1}, "early");
  EXPECT_FALSE(*get_worker(2).links.has_frame(1, {1, 1}));
  start_attempt(2, 2, {1, 2});
  EXPECT_EQ(receive_text(1, 2, {2, 1}), "early");
}

TEST_P(LinkTableTest, ResizeDropsQueuedDataAndCompletesThePartialFrame) {
  const std::string text(size_t{2} << 20, 'x');
  start_attempt(1, {1, 2});
  for (int index = 0; index < 3; ++index) send_text(1, 2, {1, 1}, text);
  start_attempt(1, 2, {1, 2});
  EXPECT_THAT(get_worker(1).links.get_queued_size(2),
              testing::AllOf(testing::Gt(0), testing::Lt(text.size())));
  start_attempt(2, 2, {1, 2});
  expect_exchange(1, 2, {2, 1});
}

TEST_P(LinkTableTest, EndOfTheAttemptInterruptsAReceive) {
  start_attempt(1, {1, 2});
  expect_exchange(1, 2, {1, 1});
  LinkTable& links = get_worker(1).links;
  const std::jthread thread(
      [&] { EXPECT_THAT(links.receive_frame(2, {1, 2}).error().message, HasSubstr("ended")); });
  run_ticks(2);
  links.end_attempt();
}

TEST_P(LinkTableTest, OnlyALinkOfTheCurrentAttemptFailsIt) {
  start_attempt(1, {1, 2, 3});
  expect_exchange(1, 2, {1, 1});
  expect_exchange(1, 3, {1, 1});
  start_attempt(2, {1, 2});
  workers_.erase(3);
  run_ticks(2 * kTimeoutTickCount);
  expect_exchange(1, 2, {2, 1});
  EXPECT_THAT(get_worker(1).failures, IsEmpty());
  workers_.erase(2);
  run_ticks(1);
  EXPECT_THAT(get_worker(1).failures, ElementsAre(Pair(2, HasSubstr("connection"))));
  EXPECT_FALSE(get_worker(1).links.send_frame(2, {FrameKind::kMessage, {2, 2}}));
}

TEST_P(LinkTableTest, AwaitedPeerFailsOnlyIfItIsSilentAndIsThenReconnected) {
  start_attempt(1, {1, 2});
  expect_exchange(1, 2, {1, 1});
  const auto await_frame = [this] { std::ignore = get_worker(2).links.has_frame(1, {1, 2}); };
  run_ticks(3 * kTimeoutTickCount, await_frame);
  EXPECT_THAT(get_worker(2).failures, IsEmpty());
  get_worker(1).is_paused = true;
  run_ticks(kTimeoutTickCount, await_frame);
  EXPECT_THAT(get_worker(2).failures, ElementsAre(Pair(1, HasSubstr("silent"))));
  get_worker(1).is_paused = false;
  start_attempt(2, {1, 2});
  expect_exchange(1, 2, {2, 1});
  EXPECT_THAT(get_worker(1).failures, IsEmpty());
}

TEST_P(LinkTableTest, SenderThatNeverReceivesNoticesASilentPeer) {
  start_attempt(1, {1, 2});
  send_text(1, 2, {1, 1}, "first");
  run_ticks(2 * kTimeoutTickCount);
  get_worker(2).is_paused = true;
  run_ticks(2 * kTimeoutTickCount);
  EXPECT_THAT(get_worker(1).failures, IsEmpty());
  send_text(1, 2, {1, 1}, "second");
  run_ticks(kTimeoutTickCount);
  EXPECT_THAT(get_worker(1).failures, ElementsAre(Pair(2, HasSubstr("silent"))));
}

TEST_P(LinkTableTest, DriverGetsFramesByItsHandlerAndWatchesOnlyDuringAnAttempt) {
  start_attempt(1, {1});
  start_attempt(kDriverId, 1, {1});
  send_text(kDriverId, 1, {1}, "command");
  send_text(1, kDriverId, {1}, "report");
  TestWorker& driver = get_worker(kDriverId);
  EXPECT_THAT(get_worker(1).frame_sender_ids, ElementsAre(kDriverId));
  EXPECT_THAT(driver.frame_sender_ids, ElementsAre(1));
  driver.links.end_attempt();
  get_worker(1).is_paused = true;
  run_ticks(2 * kTimeoutTickCount);
  start_attempt(kDriverId, 2, {1});
  send_text(kDriverId, 1, {2}, "command");
  run_ticks(kTimeoutTickCount - 1);
  EXPECT_THAT(driver.failures, IsEmpty());
  run_ticks(1);
  EXPECT_THAT(driver.failures, ElementsAre(Pair(1, HasSubstr("silent"))));
  EXPECT_EQ(connection_count_, 1);
}

TEST_P(LinkTableTest, OldestLinkToAFormerPeerIsClosedPastTheLimit) {
  constexpr PeerId kLastId = LinkTable::kMaxFormerPeerCount + 2;
  for (PeerId id = 1; id <= kLastId; ++id) {
    start_attempt(id, {0, id});
    expect_exchange(0, id, {id, 1});
  }
  start_attempt(100, {0, 1, 2});
  expect_exchange(0, 2, {100, 1});
  EXPECT_EQ(connection_count_, kLastId);
  expect_exchange(0, 1, {100, 1});
  EXPECT_EQ(connection_count_, kLastId + 1);
}

}  // namespace
}  // namespace parareal
