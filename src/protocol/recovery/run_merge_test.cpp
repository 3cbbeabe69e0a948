#include "protocol/recovery/run_merge.h"

#include <gtest/gtest.h>

#include <deque>

namespace parareal {
namespace {

class RunMergeTest : public testing::Test {
 protected:
  static pb::Register make_register(uint64_t version, pb::RunState state = pb::RUN_STATE_RUNNING) {
    pb::Register value;
    value.mutable_summary()->set_version(version);
    value.mutable_summary()->set_state(state);
    value.mutable_definition()->mutable_job()->mutable_problem()->set_slice_count(2);
    return value;
  }

  static pb::Register make_failed_register(const std::string& failure_code) {
    pb::Register value = make_register(3, pb::RUN_STATE_FAILED);
    value.mutable_failure()->set_code(failure_code);
    return value;
  }

  pb::StoredRecord& add_record(const pb::Register& decided, const std::vector<int>& slice_indexes,
                               bool is_recovered = false, const std::string& trajectory = "") {
    pb::DirectoryInventory::Record& record = records_.emplace_back();
    for (const int index : slice_indexes) {
      pb::Certificate& certificate = *record.add_slices()->mutable_certificate();
      certificate.set_slice_index(index);
      certificate.mutable_output()->set_digest(trajectory + std::to_string(index));
      certificate.set_predecessor_output_digest(trajectory + std::to_string(index - 1));
    }
    *record.mutable_stored()->mutable_decided() = decided;
    get_evidence(is_recovered ? recovered_ : original_).records.push_back(&record);
    return *record.mutable_stored();
  }

  void add_vote(const pb::Register& value, uint64_t round) {
    pb::AcceptorState& acceptor =
        *add_record(make_register(value.summary().version() - 1), {0, 1}).mutable_acceptor();
    *acceptor.mutable_accepted_value() = value;
    acceptor.mutable_accepted()->set_round(round);
  }

  pb::RunSummary& add_summary(const pb::Register& value) {
    pb::RunSummary& summary = summaries_.emplace_back(value.summary());
    get_evidence(original_).summaries.push_back(&summary);
    return summary;
  }

  RecoveredRun merge_evidence() const { return merge_run(evidence_, /*wall_time_ms=*/1); }
  pb::RunState get_merged_state() const { return merge_evidence().value.summary().state(); }

 private:
  ClusterEvidence& get_evidence(const SourceCluster& cluster) {
    return evidence_.try_emplace(cluster.rank, &cluster).first->second;
  }

  const SourceCluster recovered_{.id = 3, .ancestor_ids = {1}, .has_members = true, .rank = 0};
  const SourceCluster original_{.has_members = true, .rank = 1};
  std::deque<pb::DirectoryInventory::Record> records_;
  std::deque<pb::RunSummary> summaries_;
  RunEvidence evidence_;
};

TEST_F(RunMergeTest, DamagedRecordOfFormat1IsOutvoted) {
  for (const char* name : {"c", "a", "a"}) {
    pb::Register value = make_register(2, pb::RUN_STATE_COMPLETE);
    value.mutable_definition()->mutable_job()->set_name(name);
    add_record(value, {0, 1}).set_is_unverified(true);
  }
  EXPECT_EQ(merge_evidence().value.definition().job().name(), "a");
}

TEST_F(RunMergeTest, TimeAndReleaseOfASubmissionDoNotChangeItsJob) {
  pb::Register cancelled = make_register(3, pb::RUN_STATE_CANCELLED);
  pb::Job& job = *cancelled.mutable_definition()->mutable_job();
  job.set_deadline_at_ms(7);
  job.set_sampled_step_s(0.5);
  job.set_lists_ancestors(true);
  job.set_replaced_state_digest("");
  pb::StoredRecord& record = add_record(cancelled, {}, /*is_recovered=*/true);
  add_record(make_register(2, pb::RUN_STATE_COMPLETE), {0, 1});
  EXPECT_EQ(merge_evidence().slices.size(), 2);
  EXPECT_FALSE(merge_evidence().has_other_job);
  record.mutable_decided()->mutable_definition()->mutable_job()->set_inherited_error_bound(1);
  EXPECT_TRUE(merge_evidence().has_other_job);
}

TEST_F(RunMergeTest, OtherPredecessorOrAncestorsMakeAnotherJob) {
  pb::Job& job = *add_record(make_register(1), {}, /*is_recovered=*/true)
                      .mutable_decided()
                      ->mutable_definition()
                      ->mutable_job();
  pb::RunDefinition& other = *add_record(make_register(2, pb::RUN_STATE_COMPLETE), {0, 1})
                                  .mutable_decided()
                                  ->mutable_definition();
  other.set_submitted_at_ms(7);
  job.set_predecessor_run_id("spin-up");
  EXPECT_TRUE(merge_evidence().has_other_job);
  job.clear_predecessor_run_id();
  job.add_unfinished_ancestors()->set_run_id("spin-up");
  job.set_lists_ancestors(true);
  EXPECT_FALSE(merge_evidence().has_other_job);  // Release 0.5.0 listed none.
  other.mutable_job()->set_lists_ancestors(true);
  EXPECT_TRUE(merge_evidence().has_other_job);
}

TEST_F(RunMergeTest, OnlyAnotherClusterRaisesTheFinalSavedCount) {
  pb::Register cancelled = make_register(3, pb::RUN_STATE_CANCELLED);
  cancelled.mutable_summary()->set_final_saved_count(0);
  add_record(cancelled, {0}, /*is_recovered=*/true);
  EXPECT_EQ(merge_evidence().value.summary().final_saved_count(), 0);
  add_record(make_register(1), {0});
  EXPECT_EQ(merge_evidence().value.summary().final_saved_count(), 1);
}

TEST_F(RunMergeTest, SlicesBeyondEveryFinalSavedCountStayUnsaved) {
  pb::Register cancelled = make_register(3, pb::RUN_STATE_CANCELLED);
  cancelled.mutable_summary()->set_final_saved_count(0);
  add_record(cancelled, {0, 1}, /*is_recovered=*/true);
  cancelled.mutable_summary()->set_final_saved_count(1);
  add_record(cancelled, {0, 1});
  EXPECT_EQ(merge_evidence().value.summary().final_saved_count(), 1);
}

TEST_F(RunMergeTest, FinalSavedCountInACatalogIsKept) {
  add_record(make_register(1), {0, 1});
  add_summary(make_register(3, pb::RUN_STATE_CANCELLED)).set_final_saved_count(1);
  EXPECT_EQ(merge_evidence().value.summary().final_saved_count(), 1);
}

TEST_F(RunMergeTest, AcceptedCreationIsKept) {
  add_vote(make_register(1), 1);
  EXPECT_TRUE(merge_evidence().value.has_definition());
}

TEST_F(RunMergeTest, HighestBallotWinsUnlessItsVersionWasDecidedOtherwise) {
  add_vote(make_register(2, pb::RUN_STATE_CANCELLED), 1);
  add_vote(make_register(2, pb::RUN_STATE_COMPLETE), 3);
  add_vote(make_register(2, pb::RUN_STATE_CANCELLED), 2);
  EXPECT_EQ(get_merged_state(), pb::RUN_STATE_COMPLETE);
  add_summary(make_register(2));
  EXPECT_EQ(get_merged_state(), pb::RUN_STATE_RUNNING);
}

TEST_F(RunMergeTest, RunIsCompleteOnlyWithAllCertificates) {
  add_summary(make_register(2, pb::RUN_STATE_COMPLETE));
  add_record(make_register(1), {0});
  EXPECT_EQ(get_merged_state(), pb::RUN_STATE_RUNNING);
  EXPECT_TRUE(merge_evidence().is_reopened);
  add_record(make_register(1), {1});
  EXPECT_EQ(get_merged_state(), pb::RUN_STATE_COMPLETE);
}

TEST_F(RunMergeTest, CancellationInACatalogIsKept) {
  add_record(make_register(1), {0});
  add_summary(make_register(2, pb::RUN_STATE_CANCELLED));
  EXPECT_EQ(get_merged_state(), pb::RUN_STATE_CANCELLED);
}

TEST_F(RunMergeTest, RetentionAndHoldInANewerCatalogAreKept) {
  pb::Register value = make_register(1);
  value.mutable_definition()->mutable_job()->set_retention_days(1);
  add_record(value, {0});
  pb::RunControl& control = *add_summary(make_register(3)).mutable_control();
  control.set_version(2);
  control.set_retention_days(0);
  control.set_is_held(true);
  const pb::RunSummary summary = merge_evidence().value.summary();
  EXPECT_EQ(summary.control().SerializeAsString(), control.SerializeAsString());
  EXPECT_TRUE(summary.awaits_resume());
}

TEST_F(RunMergeTest, RecordLostIsNoOutcome) {
  pb::Register lost = make_register(5, pb::RUN_STATE_FAILED);
  lost.mutable_failure()->set_code("record_lost");
  add_record(lost, {0});
  add_summary(lost);
  EXPECT_EQ(get_merged_state(), pb::RUN_STATE_RUNNING);
  add_record(make_register(2, pb::RUN_STATE_CANCELLED), {0});
  EXPECT_EQ(get_merged_state(), pb::RUN_STATE_CANCELLED);
}

TEST_F(RunMergeTest, DeletionHoldsUnlessALaterClusterHasTheRun) {
  add_summary(make_register(3, pb::RUN_STATE_COMPLETE)).set_is_deleted(true);
  add_record(make_register(2, pb::RUN_STATE_COMPLETE), {0, 1});
  EXPECT_TRUE(merge_evidence().value.summary().is_deleted());
  add_record(make_register(3, pb::RUN_STATE_COMPLETE), {0, 1}, /*is_recovered=*/true);
  EXPECT_FALSE(merge_evidence().value.summary().is_deleted());
}

TEST_F(RunMergeTest, OnlyADisprovingFailureOfAnotherClusterEndsTheRun) {
  add_record(make_register(1), {0}, /*is_recovered=*/true);
  pb::Register& failed = *add_record(make_failed_register("worker_failure"), {0}).mutable_decided();
  EXPECT_EQ(get_merged_state(), pb::RUN_STATE_RUNNING);
  failed = make_failed_register("error_bound_contradicted");
  EXPECT_EQ(get_merged_state(), pb::RUN_STATE_FAILED);
  add_record(make_register(2, pb::RUN_STATE_CANCELLED), {0}, /*is_recovered=*/true);
  const RecoveredRun run = merge_evidence();
  EXPECT_EQ(run.value.summary().state(), pb::RUN_STATE_FAILED);
  EXPECT_EQ(run.value.failure().code(), "error_bound_contradicted");
  EXPECT_EQ(run.merged_failure_code, "error_bound_contradicted");
}

TEST_F(RunMergeTest, DisproofOutlivesTheUndoneDeletionOfItsRun) {
  add_record(make_register(1), {0}, /*is_recovered=*/true);
  pb::RunSummary& tombstone = add_summary(make_register(4, pb::RUN_STATE_FAILED));
  tombstone.set_is_deleted(true);
  tombstone.set_disproving_failure_code("split_changes_result");
  EXPECT_EQ(merge_evidence().value.failure().code(), "split_changes_result");
}

TEST_F(RunMergeTest, TombstoneGetsTheDisproofOfAnotherCluster) {
  pb::Register deleted = make_register(2, pb::RUN_STATE_CANCELLED);
  deleted.mutable_summary()->set_is_deleted(true);
  add_record(deleted, {}, /*is_recovered=*/true);
  add_record(make_failed_register("split_changes_result"), {0});
  const pb::RunSummary summary = merge_evidence().value.summary();
  EXPECT_TRUE(summary.is_deleted());
  EXPECT_EQ(summary.disproving_failure_code(), "split_changes_result");
}

TEST_F(RunMergeTest, CompleteTrajectoryIsNotMixedWithAnother) {
  add_record(make_register(1), {0}, /*is_recovered=*/true, "restored");
  add_record(make_register(2, pb::RUN_STATE_COMPLETE), {0, 1});
  const RecoveredRun run = merge_evidence();
  EXPECT_EQ(run.value.summary().state(), pb::RUN_STATE_COMPLETE);
  EXPECT_EQ(run.slices.at(0).certificate().output().digest(), "0");
  EXPECT_EQ(run.merged_failure_code, "nondeterministic_model");
}

TEST_F(RunMergeTest, CompleteTrajectoryReplacesThatOfACancelledRun) {
  pb::Register cancelled = make_register(3, pb::RUN_STATE_CANCELLED);
  cancelled.mutable_summary()->set_final_saved_count(1);
  add_record(cancelled, {0}, /*is_recovered=*/true, "restored");
  add_record(make_register(2, pb::RUN_STATE_COMPLETE), {0, 1});
  const RecoveredRun run = merge_evidence();
  EXPECT_EQ(run.value.failure().code(), "nondeterministic_model");
  EXPECT_EQ(run.value.summary().final_saved_count(), 2);
  EXPECT_EQ(run.slices.at(0).certificate().output().digest(), "0");
}

TEST_F(RunMergeTest, TwoUnfinishedTrajectoriesFailTheRun) {
  add_record(make_register(1), {0}, /*is_recovered=*/true, "restored");
  add_record(make_register(1), {1});
  const RecoveredRun run = merge_evidence();
  EXPECT_EQ(run.value.failure().code(), "nondeterministic_model");
  EXPECT_EQ(run.slices.size(), 1);
}

TEST_F(RunMergeTest, CertificatesOfAnotherJobAreLeftOut) {
  pb::Register other = make_register(2, pb::RUN_STATE_COMPLETE);
  other.mutable_definition()->mutable_job()->mutable_problem()->set_step_count(7);
  add_record(other, {0, 1});
  add_record(make_register(1), {0}, /*is_recovered=*/true);
  const RecoveredRun run = merge_evidence();
  EXPECT_EQ(run.slices.size(), 1);
  EXPECT_TRUE(run.has_other_job);
}

}  // namespace
}  // namespace parareal
