#include "protocol/slices/blob_restorer.h"

#include <gtest/gtest.h>

#include "protocol/context/test_cluster.h"

namespace parareal {
namespace {

TEST(BlobRestorerTest, RepeatedRequestsForABlobThatNeverArrivesKeepFewHandlers) {
  TestCluster test(2, 2);
  NodeContext& context = test.context;
  Neighbours neighbours(context);
  BlobTable blobs(context, {});
  BlobExchange exchange(context, blobs);
  RunDirectory runs(context, blobs, exchange);
  SlotLedger ledger(context, neighbours);
  DeferredCall schedule_call(context.runtime, [] {});
  Scheduler scheduler(context, blobs, ledger, schedule_call);
  BlobRestorer restorer(context, blobs, exchange, runs, scheduler);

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
