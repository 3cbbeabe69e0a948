#include "protocol/slices/blob_restorer.h"

#include <gtest/gtest.h>

#include "protocol/context/test_cluster.h"

namespace parareal {
namespace {

struct BlobRestorerTest : testing::Test {
  TestCluster test{2, 2};
  NodeContext& context = test.context;
  Neighbours neighbours{context};
  BlobTable blobs{context, {}};
  BlobExchange exchange{context, blobs};
  RunDirectory runs{context, blobs, exchange};
  SlotLedger ledger{context, neighbours};
  DeferredCall schedule_call{context.runtime, [] {}};
  Scheduler scheduler{context, blobs, ledger, schedule_call};
  BlobRestorer restorer{context, blobs, exchange, runs, scheduler};
};

TEST_F(BlobRestorerTest, FullNodeRefusesOnlyABlobThatItIsNotReceiving) {
  test.environment.incoming_digest = compute_digest(std::string_view("incoming"));
  std::map<std::string, bool> lacks_space_by_content;
  for (const std::string content : {"incoming", "absent"}) {
    pb::Envelope message = make_envelope("0123456789abcdef");
    message.mutable_copy_request()->set_digest(compute_digest(content));
    message.mutable_copy_request()->set_size_bytes(content.size());
    message.mutable_copy_request()->add_source_names("node1");
    context.runtime.process_event([&] {
      context.messenger.call("node0", message, [&, content](const pb::Envelope* reply) {
        lacks_space_by_content[content] = reply && reply->copy_result().lacks_space();
      });
    });
  }
  EXPECT_TRUE(lacks_space_by_content["absent"]);
  EXPECT_FALSE(lacks_space_by_content.contains("incoming"));
}

TEST_F(BlobRestorerTest, CallerOfALargeCopyWaitsWhileItsTransferOrItsFsyncIsInProgress) {
  const Digest digest = compute_digest(std::string_view("large"));
  test.environment.incoming_digest = test.environment.progressing_digest = digest;
  pb::Envelope message = make_envelope("0123456789abcdef");
  message.mutable_copy_request()->set_digest(digest);
  message.mutable_copy_request()->set_size_bytes(int64_t{4} << 30);
  message.mutable_copy_request()->set_accepts_progress(true);
  message.mutable_copy_request()->add_source_names("node1");
  // Returns how many of the calls were told to wait.
  const auto count_progress_replies = [&](int call_count) {
    const auto reply_count = std::make_shared<int>();
    for (int index = 0; index < call_count; ++index) {
      context.runtime.process_event([&] {
        context.messenger.call("node0", message, [reply_count](const pb::Envelope* reply) {
          *reply_count += reply && reply->copy_result().is_in_progress();
        });
      });
      test.advance_time({2});
      context.runtime.process_event([&] { restorer.handle_tick(); });
    }
    return *reply_count;
  };
  EXPECT_EQ(count_progress_replies(100), 100);
  test.environment.progressing_digest.clear();
  context.runtime.process_event([&] { blobs.handle_added(digest); });
  EXPECT_EQ(count_progress_replies(10), 10);
  EXPECT_LT(count_progress_replies(30), 30);  // The fsync never ends.
}

TEST_F(BlobRestorerTest, RepeatedRequestsForABlobThatNeverArrivesKeepFewHandlers) {
  pb::CopyRequest request;
  request.set_digest(compute_digest(std::string_view("input")));
  request.add_source_names("node1");
  const auto call_count = std::make_shared<int>();
  for (int index = 0; index < 100; ++index) {
    restorer.make_copy("0123456789abcdef", request, /*must_persist=*/true,
                       [call_count](bool) { ++*call_count; });
    test.advance_time(kRetryPeriod);
  }
  EXPECT_LE(call_count.use_count(), 1 + kRequestLifetime.count);
  EXPECT_EQ(*call_count, 0);
}

}  // namespace
}  // namespace parareal
