#include <gtest/gtest.h>

#include "simulator/scenario.h"

namespace parareal::simulator {
namespace {

using namespace std::chrono_literals;

TEST(FullDiskTest, IdleNodesWithoutSpaceAdmitNoRunUntilTheyHaveSpaceAgain) {
  Scenario scenario({.node_count = 3});
  for (const int index : {1, 2}) scenario.get_node(index).get_disk().set_full(true);
  scenario.get_loop().run_for(5s);
  const pb::ClientResponse response = scenario.get_cluster().execute_request(
      scenario.get_node(0), make_submit_request("refused", scenario.get_job()));
  EXPECT_TRUE(has_error(response, ErrorCode::kResourceExhausted)) << response.error_message();
  for (const int index : {1, 2}) scenario.get_node(index).get_disk().set_full(false);
  scenario.submit_job();
  scenario.wait_until_complete();
  EXPECT_EQ(scenario.get_violation(), "");
}

}  // namespace
}  // namespace parareal::simulator
