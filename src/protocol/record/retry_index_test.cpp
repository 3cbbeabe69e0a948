#include "protocol/record/retry_index.h"

#include <gtest/gtest.h>

#include "common/run_id.h"
#include "protocol/context/test_cluster.h"
#include "protocol/queue/index_entry.h"
#include "protocol/record/register_changes.h"

namespace parareal {
namespace {

class RetryIndexTest : public testing::Test {
 protected:
  static pb::Register make_run(const std::string& name, pb::RunState state,
                               const std::string& failure_code = "",
                               const std::string& predecessor_name = "") {
    pb::Register value;
    value.mutable_summary()->set_run_id(compute_run_id(name));
    value.mutable_summary()->set_version(2);
    value.mutable_summary()->set_state(state);
    value.mutable_failure()->set_code(failure_code);
    if (!predecessor_name.empty()) {
      value.mutable_definition()->mutable_job()->set_predecessor_run_id(
          compute_run_id(predecessor_name));
    }
    return value;
  }
  static pb::Register make_retry(const std::string& name, const std::string& failure_code,
                                 const std::string& source_name) {
    pb::Register value = make_run(name, pb::RUN_STATE_FAILED, failure_code);
    pb::RetrySource& source = *value.mutable_definition()->mutable_job()->mutable_retry_source();
    source.set_run_id(compute_run_id(source_name));
    source.set_reused_slice_count(1);
    return value;
  }
  void publish_run(pb::Register value) {
    update_index_entry(value);
    test_.context.catalog.merge(value.summary(), /*is_rumor=*/false);
  }
  std::optional<std::string> find_disproof(const std::string& name, double error_bound) const {
    pb::UnfinishedAncestor ancestor;
    ancestor.set_run_id(compute_run_id(name));
    ancestor.set_error_bound(error_bound);
    return retries_.find_disproof(ancestor);
  }
  bool rules_out_disproof(const std::string& name) const { return find_disproof(name, 1) == ""; }

  TestCluster test_{1, 1};
  RetryIndex retries_{test_.context.catalog};
};

TEST_F(RetryIndexTest, OnlyAKnownHarmlessOutcomeRulesOutADisproof) {
  publish_run(make_run("complete", pb::RUN_STATE_COMPLETE));
  publish_run(make_run("cancelled", pb::RUN_STATE_CANCELLED));
  publish_run(make_run("failed", pb::RUN_STATE_FAILED, "worker_failure"));
  for (const char* name : {"complete", "cancelled", "failed"})
    EXPECT_TRUE(rules_out_disproof(name)) << name;

  publish_run(make_run("running", pb::RUN_STATE_RUNNING));
  publish_run(make_run("disproved", pb::RUN_STATE_FAILED, "nondeterministic_model"));
  pb::RunSummary older = make_run("older", pb::RUN_STATE_FAILED).summary();
  older.mutable_index_entry()->set_name("without a failure code");
  test_.context.catalog.merge(older, /*is_rumor=*/false);
  for (const std::string name : {"running", "disproved", "older", "unknown"}) {
    EXPECT_FALSE(rules_out_disproof(name)) << name;
    publish_run(make_run("after " + name, pb::RUN_STATE_COMPLETE, "", name));
    EXPECT_FALSE(rules_out_disproof("after " + name)) << name;
  }
}

TEST_F(RetryIndexTest, CatalogDecidesWhetherADisproofAppliesToABound) {
  publish_run(make_run("random", pb::RUN_STATE_FAILED, "nondeterministic_model"));
  publish_run(make_run("growing", pb::RUN_STATE_FAILED, "error_bound_contradicted"));
  publish_run(make_run("source", pb::RUN_STATE_CANCELLED));
  publish_run(make_retry("retry", "error_bound_contradicted", "source"));
  publish_run(make_retry("duplicate", "duplicate_run", "source"));
  for (const std::string name : {"random", "growing"})
    publish_run(make_run("after " + name, pb::RUN_STATE_CANCELLED, "", name));
  for (const char* name : {"random", "after random"})
    EXPECT_EQ(find_disproof(name, 0), "nondeterministic_model") << name;
  for (const char* name : {"growing", "after growing", "source"})
    EXPECT_EQ(find_disproof(name, 0), "") << name;
  for (const char* name : {"growing", "source"})
    EXPECT_EQ(find_disproof(name, 1e-9), "error_bound_contradicted") << name;
  EXPECT_EQ(find_disproof("duplicate", 0), "duplicate_run");
  // That run may have inherited a bound of 0.
  EXPECT_EQ(find_disproof("after growing", 1e-9), std::nullopt);
}

TEST_F(RetryIndexTest, RetryOfARetryRestsOnTheOtherRetriesOfTheFirstSource) {
  publish_run(make_run("source", pb::RUN_STATE_CANCELLED));
  publish_run(make_retry("first", "worker_failure", "source"));
  const pb::Register second = make_retry("second", "worker_failure", "first");
  publish_run(second);
  publish_run(make_retry("other", "error_bound_contradicted", "source"));
  pb::RunStatus status;
  status.set_run_id(second.summary().run_id());
  status.set_accepted_count(1);
  *status.mutable_retry_source() = second.definition().job().retry_source();
  retries_.add_ended_retries(status);
  EXPECT_EQ(std::ranges::count(status.unfinished_ancestors(), compute_run_id("other"),
                               &pb::UnfinishedAncestor::run_id),
            1);
  EXPECT_EQ(retries_.find_retry_failure_code(status.run_id()), "error_bound_contradicted");
}

TEST_F(RetryIndexTest, DisprovedRetryLeavesItsSourceAndOtherRetriesInDoubt) {
  publish_run(make_run("source", pb::RUN_STATE_CANCELLED));
  publish_run(make_retry("first", "worker_failure", "source"));
  EXPECT_TRUE(rules_out_disproof("source"));
  publish_run(make_retry("second", "error_bound_contradicted", "source"));
  EXPECT_FALSE(rules_out_disproof("source"));
  EXPECT_FALSE(rules_out_disproof("first"));
}

// The index has never seen these runs before their deletion, as after a restart.
TEST_F(RetryIndexTest, TombstonesKeepTheDisproofOfARetry) {
  const auto publish_tombstone = [this](pb::Register value) {
    ASSERT_TRUE(set_deleted(value, /*wall_time_ms=*/1));
    value.mutable_summary()->set_version(3);
    publish_run(value);
  };
  const auto find_code = [this](const std::string& name) {
    return retries_.find_retry_failure_code(compute_run_id(name));
  };
  publish_run(make_run("source", pb::RUN_STATE_CANCELLED));
  publish_tombstone(make_retry("first", "worker_failure", "source"));
  publish_tombstone(make_retry("duplicate", "duplicate_run", "first"));
  EXPECT_EQ(find_code("first"), "");
  publish_tombstone(make_retry("second", "error_bound_contradicted", "first"));
  EXPECT_FALSE(rules_out_disproof("source"));
  publish_tombstone(make_run("source", pb::RUN_STATE_CANCELLED));
  for (const char* name : {"source", "first"}) {
    EXPECT_EQ(find_code(name), "error_bound_contradicted") << name;
    EXPECT_FALSE(rules_out_disproof(name)) << name;
  }
}

}  // namespace
}  // namespace parareal
