#include "daemon/delivery_service.h"

#include <gmock/gmock.h>

#include <optional>

#include "api/fake_backend.h"
#include "common/test_directory.h"

namespace parareal {
namespace {

using namespace std::chrono_literals;

TEST(DeliveryServiceTest, ReportsAnErrorWhileAnAncestorIsUnavailable) {
  pb::RunStatus run;
  run.set_run_id("second");
  run.set_state(pb::RUN_STATE_RUNNING);
  run.set_deliver_to("archive");
  run.mutable_job()->set_deliver_to("archive");
  run.mutable_delivery()->set_node_name("node");
  run.add_unfinished_ancestors()->set_run_id("first");

  api::FakeBackend backend;
  bool is_ancestor_available = false;
  std::optional<std::string> reported_error;
  backend.answer_request = [&](const pb::ClientRequest& request) {
    pb::ClientResponse response;
    if (request.has_list_deliveries()) *response.add_runs() = run;
    if (request.get_run().run_id() == "second") *response.mutable_run() = run;
    if ((request.get_run().run_id() == "first" || request.has_confirm_bounds()) &&
        !is_ancestor_available) {
      response.set_error_code(static_cast<int>(ErrorCode::kUnavailable));
      response.set_error_message("no majority");
    }
    if (request.has_report_delivery())
      reported_error = request.report_delivery().progress().error();
    return response;
  };
  boost::asio::io_context event_loop;
  const auto wait_until = [&](const auto& condition) {
    const auto deadline = std::chrono::steady_clock::now() + 30s;
    while (!condition() && std::chrono::steady_clock::now() < deadline) event_loop.run_one();
  };
  Logger logger(stderr, "node", LogLevel::kError);
  NodeConfig config;
  config.heartbeat_interval = 20ms;
  const TemporaryDirectory directory;
  StoreConfigs stores;
  stores["archive"].directory = directory.get_path();
  DeliveryService service(event_loop, backend, logger, config);
  ASSERT_TRUE(service.start(stores));

  wait_until([&] { return reported_error.has_value(); });
  EXPECT_THAT(reported_error.value_or(""), testing::HasSubstr("no majority"));
  is_ancestor_available = true;
  wait_until([&] { return reported_error == ""; });
  EXPECT_EQ(reported_error, "");
}

}  // namespace
}  // namespace parareal
