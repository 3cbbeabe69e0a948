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

  // Returns the code with which the continuation's ancestor disproves it after a merge.
  std::string merge_ancestor_disproof() const {
    RecoveredRuns runs;
    for (const auto& [run_id, evidence] : evidence_)
      runs[run_id] = merge_run(evidence, 1, evidence_);
    check_predecessor_links(evidence_, runs);
    const pb::Job& job = runs.at("next").value.definition().job();
    const pb::Register& ancestor = runs[job.unfinished_ancestors(0).run_id()].value;
    return ancestor.summary().is_deleted() ? ancestor.summary().disproving_failure_code()
                                           : ancestor.failure().code();
  }

 private:
  const SourceCluster recovered_{.id = 3, .ancestor_ids = {1}, .has_members = true, .rank = 0};
  const SourceCluster original_{.has_members = true, .rank = 1};
  std::deque<pb::DirectoryInventory::Record> records_;
  EvidenceById evidence_;
};

// The known issue wrong-1133.
TEST_F(PredecessorLinksTest, DISABLED_AncestorThatIsLeftOutKeepsItsDisproof) {
  add_run(0, "first", 1);
  add_run(1, "first", 2, "nondeterministic_model");
  add_continuation(1, "first");
  EXPECT_EQ(merge_ancestor_disproof(), "nondeterministic_model");
}

// The known issue wrong-1136.
TEST_F(PredecessorLinksTest, DISABLED_FailureOfAnotherJobWithTheAncestorsIdDoesNotApply) {
  add_run(0, "first", 1, "nondeterministic_model");
  add_run(1, "first", 2);
  add_continuation(1, "first");
  EXPECT_EQ(merge_ancestor_disproof(), "");
}

TEST_F(PredecessorLinksTest, AncestorThatIsKeptKeepsItsDisproof) {
  add_run(1, "first", 2, "nondeterministic_model");
  add_continuation(1, "first");
  EXPECT_EQ(merge_ancestor_disproof(), "nondeterministic_model");
}

}  // namespace
}  // namespace parareal
