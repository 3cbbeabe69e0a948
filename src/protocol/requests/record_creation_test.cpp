#include "protocol/requests/record_creation.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <string>

#include "protocol/context/test_cluster.h"
#include "protocol/core/environment.h"

namespace parareal {
namespace {

TEST(RecordCreationTest, RegisterThatNoChangeCouldSendIsRefused) {
  TestCluster test(/*node_count=*/3, /*domain_count=*/3);
  pb::Register value;
  value.mutable_definition()->mutable_job()->set_name(std::string(kMaxMessageSizeBytes / 2, 'a'));
  bool is_aborted = false;
  std::string message;
  create_record(
      test.context, value, {}, [&] { is_aborted = true; },
      [&](const pb::ClientResponse& response) { message = response.error_message(); });
  EXPECT_TRUE(is_aborted);
  EXPECT_THAT(message, testing::HasSubstr("would have size_bytes="));
}

}  // namespace
}  // namespace parareal
