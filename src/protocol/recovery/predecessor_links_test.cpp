#include "protocol/recovery/predecessor_links.h"

#include <gtest/gtest.h>

#include <deque>

namespace parareal {
namespace {

class PredecessorLinksTest : public testing::Test {
 protected:
  // `submitted_at_ms` also distinguishes the jobs.
  pb::Register& add_run(int rank, const std::string& run_id, int submitted_at_ms,
                        const std::string& failure_code = "") {
    pb::Register& value = *records_.emplace_back().mutable_stored()->mutable_decided();
    value.mutable_summary()->set_run_id(run_id);
    value.mutable_summary()->set_version(2);
    value.mutable_summary()->set_state(failure_code.empty() ? pb::RUN_STATE_CANCELLED
                                                            : pb::RUN_STATE_FAILED);
    value.mutable_failure()->set_code(failure_code);
    value.mutable_definition()->set_submitted_at_ms(submitted_at_ms);
    value.mutable_definition()->mutable_job()->mutable_problem()->set_step_count(submitted_at_ms);
    evidence_[run_id]
        .try_emplace(rank, rank == 0 ? &recovered_ : &original_)
        .first->second.records.push_back(&records_.back());
    return value;
  }

  void add_continuation(int rank, const std::string& ancestor_id) {
    pb::Job& job = *add_run(rank, "next", 9).mutable_definition()->mutable_job();
    job.add_unfinished_ancestors()->set_run_id(ancestor_id);
  }

  RecoveredRuns merge_runs() const {
    RecoveredRuns runs;
    for (const auto& [run_id, evidence] : evidence_)
      runs[run_id] = merge_run(evidence, 1, evidence_);
    check_predecessor_links(evidence_, runs);
    return runs;
  }

  // Returns the merged register of the continuation's ancestor.
  pb::Register merge_ancestor() const {
    const RecoveredRuns runs = merge_runs();
    return runs.at(runs.at("next").value.definition().job().unfinished_ancestors(0).run_id()).value;
  }

 private:
  const SourceCluster recovered_{.id = 3, .ancestor_ids = {1}, .has_members = true, .rank = 0};
  const SourceCluster original_{.has_members = true, .rank = 1};
  std::deque<pb::DirectoryInventory::Record> records_;
  EvidenceById evidence_;
};

TEST_F(PredecessorLinksTest, AncestorThatIsLeftOutKeepsItsDisproof) {
  add_run(0, "first", 1);
  add_run(1, "first", 2, "nondeterministic_model");
  add_continuation(1, "first");
  EXPECT_EQ(merge_ancestor().summary().disproving_failure_code(), "nondeterministic_model");
}

TEST_F(PredecessorLinksTest, FailureOfAnotherJobWithTheAncestorsIdDoesNotApply) {
  add_run(0, "first", 1, "nondeterministic_model");
  add_run(1, "first", 2);
  add_continuation(1, "first");
  EXPECT_TRUE(merge_ancestor().summary().is_deleted());
  EXPECT_EQ(merge_ancestor().summary().disproving_failure_code(), "");
}

TEST_F(PredecessorLinksTest, DeletedRetryFollowsItsSourceThatIsLeftOut) {
  add_run(0, "first", 1);
  add_run(1, "first", 2);
  add_continuation(1, "first");
  pb::RunSummary& tombstone = *add_run(1, "again", 3).mutable_summary();
  tombstone.set_is_deleted(true);
  tombstone.set_deleted_retry_source_id("first");
  EXPECT_EQ(merge_runs().at("again").value.summary().deleted_retry_source_id(),
            merge_ancestor().summary().run_id());
}

TEST_F(PredecessorLinksTest, RetryThatIsLeftOutKeepsItsDisproof) {
  add_run(0, "again", 1);
  add_run(1, "first", 2);
  pb::Job& job =
      *add_run(1, "again", 3, "nondeterministic_model").mutable_definition()->mutable_job();
  job.mutable_retry_source()->set_run_id("first");
  job.mutable_retry_source()->set_reused_slice_count(1);
  std::string code;
  for (const auto& [run_id, run] : merge_runs()) {
    if (run.value.summary().deleted_retry_source_id() == "first")
      code = run.value.summary().disproving_failure_code();
  }
  EXPECT_EQ(code, "nondeterministic_model");
}

TEST_F(PredecessorLinksTest, TwoJobsThatAreLeftOutShareNoTombstone) {
  pb::RunSummary& earlier = *add_run(0, compute_replacement_id("first"), 3).mutable_summary();
  earlier.set_is_deleted(true);
  earlier.set_disproving_failure_code("nondeterministic_model");
  add_run(0, "first", 1);
  add_run(1, "first", 2);
  add_continuation(1, "first");
  EXPECT_EQ(merge_ancestor().summary().disproving_failure_code(), "");
}

TEST_F(PredecessorLinksTest, MergeThatKeepsTheAncestorRestoresItsId) {
  add_run(1, "first", 2);
  add_continuation(0, compute_replacement_id("first"));
  add_continuation(1, "first");
  EXPECT_EQ(merge_ancestor().summary().run_id(), "first");
}

}  // namespace
}  // namespace parareal
