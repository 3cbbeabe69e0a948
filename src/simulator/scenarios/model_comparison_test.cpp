// Simulated nodes never answer a request to compare model files.
#include <gtest/gtest.h>

#include <optional>

#include "simulator/scenario.h"

namespace parareal::simulator {
namespace {

using namespace std::chrono_literals;

TEST(ModelComparisonTest, NodesThatTimeOutConfirmNothing) {
  Scenario scenario({.node_count = 3});
  int request_count = 0;
  scenario.get_cluster().get_network().set_filter([&](const NetworkMessage& message) {
    request_count += parse_envelope(message).has_model_comparison_request();
    return true;
  });
  pb::Job job = scenario.get_job();
  job.mutable_state_description()->mutable_fingerprint()->add_data_files()->set_path_hash(1);
  std::optional<pb::ClientResponse> response;
  scenario.get_node(0).send_request(make_submit_request("night", job),
                                    [&](const pb::ClientResponse& result) { response = result; });
  ASSERT_TRUE(scenario.get_loop().run_until([&] { return response.has_value(); }, 5min));
  EXPECT_EQ(response->error_code(), static_cast<int>(ErrorCode::kUnavailable));
  EXPECT_TRUE(response->error_message().starts_with("only 1 of 3 live nodes have confirmed"))
      << response->error_message();
  EXPECT_GT(request_count, 2) << "a lost request must be repeated";
}

}  // namespace
}  // namespace parareal::simulator
