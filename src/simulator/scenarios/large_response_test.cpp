// A compute node passes on a response that exceeds the size of a message.
#include <gtest/gtest.h>

#include "common/limits.h"
#include "simulator/scenario.h"

namespace parareal::simulator {
namespace {

TEST(LargeResponseTest, ComputeNodeListsTheSameRunsAsAStorageNode) {
  constexpr int kRunCount = 9;
  Scenario scenario({.node_count = 3});
  SimulatedCluster& cluster = scenario.get_cluster();
  cluster.add_node({.failure_domain = "compute", .role = pb::NODE_ROLE_COMPUTE});
  cluster.wait_until_formed();
  pb::Job job = scenario.get_job();
  job.mutable_ensemble()->mutable_settings_json()->assign(kMaxMessageSizeBytes / (kRunCount - 1),
                                                          'x');
  for (int index = 0; index < kRunCount; ++index) {
    const pb::ClientRequest request = make_submit_request(std::to_string(index), job);
    ASSERT_EQ(cluster.execute_request(request).error_message(), "");
  }
  const pb::ClientResponse list =
      cluster.execute_request(scenario.get_node(3), make_list_request());
  ASSERT_EQ(list.error_message(), "");
  ASSERT_EQ(list.runs_size(), kRunCount);
  for (const pb::RunStatus& run : list.runs())
    EXPECT_TRUE(run.ensemble().settings_json() == job.ensemble().settings_json());
}

}  // namespace
}  // namespace parareal::simulator
