#include "protocol/slices/copy_queue.h"

#include <gtest/gtest.h>

#include "protocol/context/test_cluster.h"

namespace parareal {
namespace {

TEST(CopyQueueTest, LargeCopyDoesNotWaitForRecomputations) {
  TestCluster test(3, 3);
  test.kill_node("node2");
  BlobTable blobs(test.context, {});
  std::vector<std::string> served_source_names;
  CopyQueue queue(test.context, blobs, [&](const pb::Envelope& message) {
    served_source_names.push_back(message.copy_request().source_names(0));
  });
  int index = 0;
  for (const char* source_name : {"node2", "node2", "node2", "node1", "node1", "node1"}) {
    pb::Envelope message = make_envelope("0123456789abcdef");
    pb::CopyRequest& request = *message.mutable_copy_request();
    request.set_digest(compute_digest(std::to_string(index++)));
    request.set_size_bytes(int64_t{1} << 30);
    request.set_accepts_progress(true);
    request.set_may_replay(true);
    request.add_source_names(source_name);
    test.context.runtime.process_event([&] { queue.add_request(message); });
  }
  EXPECT_EQ(served_source_names,
            (std::vector<std::string>{"node2", "node2", "node2", "node1", "node1"}));
}

}  // namespace
}  // namespace parareal
