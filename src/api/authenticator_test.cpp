#include "api/authenticator.h"

#include <gtest/gtest.h>

#include "api/fake_backend.h"

namespace parareal::api {
namespace {

using namespace std::chrono_literals;

constexpr const char* kTokenId = "00000000000000ab";

// A backend whose record reads end only when the test answers them.
class AuthenticatorTest : public testing::Test {
 protected:
  using Outcome = std::shared_ptr<std::optional<Result<Principal>>>;

  AuthenticatorTest() { backend.defers_requests = true; }

  Outcome send_token(const std::string& text) {
    auto outcome = std::make_shared<std::optional<Result<Principal>>>();
    authenticator.authenticate("Bearer " + text,
                               [outcome](const Result<Principal>& result) { *outcome = result; });
    return outcome;
  }

  void answer_read(size_t read_index) {
    pb::ClientResponse response;
    pb::DataSet& record = *response.mutable_run()->mutable_data_set()->mutable_data_set();
    record.set_name("token/laptop");
    record.set_owner("alice");
    record.mutable_access_token()->set_role(pb::TOKEN_ROLE_ANALYST);
    record.mutable_access_token()->set_secret_digest(compute_digest(secret));
    backend.deferred_requests.at(read_index)(response);
  }

  void fail_read(size_t read_index, ErrorCode code) {
    pb::ClientResponse response;
    response.set_error_code(static_cast<int>(code));
    backend.deferred_requests.at(read_index)(response);
  }

  const std::string secret = std::string(32, 's');
  const std::string token = format_token(kTokenId, secret);
  Authenticator::Clock::time_point now;
  FakeBackend backend;
  Authenticator authenticator{"cluster-token", backend, [this] { return now; }};
};

TEST_F(AuthenticatorTest, ConcurrentRequestsShareOneReadAndNeedTheSecret) {
  const Outcome valid = send_token(token);
  const Outcome invalid = send_token(format_token(kTokenId, std::string(32, 't')));
  ASSERT_EQ(backend.deferred_requests.size(), 1);
  answer_read(0);
  EXPECT_EQ(valid->value()->token_name, "laptop");
  EXPECT_EQ(valid->value()->owner, "alice");
  EXPECT_EQ(invalid->value().error().code, ErrorCode::kUnauthenticated);
}

TEST_F(AuthenticatorTest, MalformedTokenCausesNoRead) {
  for (const std::string& text :
       {std::string(), token.substr(1), token + "0", "x" + token.substr(1)})
    EXPECT_EQ(send_token(text)->value().error().code, ErrorCode::kUnauthenticated) << text;
  EXPECT_EQ(send_token("cluster-token")->value()->role, pb::TOKEN_ROLE_OPERATOR);
  EXPECT_TRUE(backend.deferred_requests.empty());
}

TEST_F(AuthenticatorTest, NodeWithoutAQuorumStopsAcceptingATokenAfterItsLease) {
  send_token(token);
  answer_read(0);
  now += kTokenLease - 1ms;
  EXPECT_TRUE(send_token(token)->value());
  fail_read(1, ErrorCode::kUnavailable);
  now += 1ms;
  const Outcome outcome = send_token(token);
  fail_read(2, ErrorCode::kUnavailable);
  EXPECT_EQ(outcome->value().error().code, ErrorCode::kUnavailable);
}

TEST_F(AuthenticatorTest, DelayedAnswerDoesNotUndoARevocation) {
  send_token(token);
  now += kTokenLease;
  const Outcome after_revocation = send_token(token);
  answer_read(0);
  EXPECT_FALSE(after_revocation->has_value());
  const Outcome after_delayed_answer = send_token(token);
  fail_read(1, ErrorCode::kNotFound);
  EXPECT_EQ(after_revocation->value().error().code, ErrorCode::kUnauthenticated);
  EXPECT_EQ(after_delayed_answer->value().error().code, ErrorCode::kUnauthenticated);
}

TEST_F(AuthenticatorTest, UnknownIdsCauseBoundedReadsAndDoNotBlockAKnownToken) {
  send_token(token);
  answer_read(0);
  for (int index = 1000; index < 2000; ++index)
    send_token(format_token(fmt::format("{:016x}", index), secret));
  ASSERT_EQ(backend.deferred_requests.size(), 33);
  now += kTokenLease;
  const Outcome outcome = send_token(token);
  answer_read(33);
  EXPECT_TRUE(outcome->value());
}

TEST_F(AuthenticatorTest, FirstUseOfATokenWaitsBehindUnknownIds) {
  constexpr int kUnknownIdCount = 100;
  for (int index = 0; index < kUnknownIdCount; ++index)
    send_token(format_token(fmt::format("{:016x}", index), secret));
  const Outcome outcome = send_token(token);
  for (int index = 0; index < kUnknownIdCount; ++index) {
    ASSERT_FALSE(outcome->has_value());
    ASSERT_LE(backend.deferred_requests.size(), index + 32);
    fail_read(index, ErrorCode::kNotFound);
  }
  answer_read(kUnknownIdCount);
  EXPECT_TRUE(outcome->value());
}

}  // namespace
}  // namespace parareal::api
