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

TEST(FullDiskTest, JobWithInputsIsRefusedWithTheNamesOfAFullMajority) {
  Scenario scenario({.has_input = true});
  for (const int index : {2, 3, 4}) scenario.get_node(index).get_disk().set_full(true);
  scenario.get_loop().run_for(5s);
  const pb::ClientResponse response = scenario.get_cluster().execute_request(
      scenario.get_node(0), make_submit_request("refused", scenario.get_job()));
  EXPECT_TRUE(has_error(response, ErrorCode::kResourceExhausted));
  EXPECT_NE(response.error_message().find("n2, n3, n4 are full"), std::string::npos)
      << response.error_message();
}

}  // namespace
}  // namespace parareal::simulator
