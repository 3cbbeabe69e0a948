// Two random histories descend from one backup, and are merged in either direction.
#include "protocol/recovery/recovery_plan.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <limits>
#include <optional>
#include <random>
#include <set>

#include "common/run_id.h"
#include "protocol/blobs/stored_pins.h"
#include "protocol/membership/catalog.h"
#include "protocol/membership/run_control.h"
#include "protocol/queue/index_entry.h"
#include "protocol/record/job_identity.h"
#include "protocol/record/register_changes.h"
#include "protocol/requests/data_set_names.h"
#include "protocol/runs/run_directory.h"
#include "protocol/slices/slice.h"
#include "scheme/model/model_instance.h"

namespace parareal {
namespace {

constexpr int kSeedCount = 2000;
constexpr int kSliceCount = 2;
constexpr int kRequestIdCount = 4;
constexpr int kNameCount = 2;
constexpr ClusterId kFirstClusterId = 1;

using Record = pb::DirectoryInventory::Record;

const pb::Register& get_register(const Record& record) { return record.stored().decided(); }
const pb::Job& get_job(const pb::Register& value) { return value.definition().job(); }
const pb::DataSet& get_data_set(const pb::Register& value) { return value.definition().data_set(); }

std::string get_ensemble_id(const Record& record) {
  const pb::EnsembleMember* member = find_ensemble_member(get_register(record).definition());
  return member ? member->ensemble_id() : "";
}

// Stands for the serial solve.
Digest compute_output(const pb::Problem& problem, int slice_index) {
  return compute_digest(problem.SerializeAsString() + std::to_string(slice_index));
}

void add_input(const std::string& name, const Digest& digest, pb::Problem& problem) {
  pb::ModelInput& input = *problem.mutable_model()->add_inputs();
  input.set_name(name);
  input.mutable_blob()->set_digest(digest);
  input.set_is_series(name != kInitialStateInputName);
}

double get_retention_limit_days(const pb::Register& value) {
  const double retention_days = get_retention_days(value.summary(), get_job(value));
  return retention_days > 0 ? retention_days : std::numeric_limits<double>::infinity();
}

// What all histories of one seed share.
struct World {
  int draw_index(int count) { return static_cast<int>(random() % count); }

  std::mt19937_64 random;
  int64_t time_ms = 0;
  std::set<Digest> revoked_secrets = {};
  std::map<int64_t, pb::RunDefinition> predecessors_by_submission = {};  // At the submission.
};

// A cluster of one node, whose clients choose among few request IDs, names and contents.
class History {
 public:
  explicit History(World& world) : world_(&world) { identity_.set_id(kFirstClusterId); }

  const std::map<std::string, Record>& get_records() const { return records_; }

  void recover() {
    identity_.add_ancestor_ids(identity_.id());
    identity_.set_id(world_->random() | 1);
  }

  void apply_operations(int max_count) {
    for (int count = world_->draw_index(max_count); count > 0; --count) {
      ++world_->time_ms;
      const std::string run_id = draw_run_id();
      const int choice = world_->draw_index(13);
      if (choice == 0) {
        toggle_name(fmt::format("token/user-{}", world_->draw_index(kNameCount)));
      } else if (choice <= 3) {
        toggle_name(draw_data_set_name());
      } else if (!records_.contains(run_id)) {
        submit_run(run_id);
      } else if (!get_register(records_[run_id]).summary().is_deleted()) {
        change_run(choice, records_[run_id]);
      }
    }
  }

  // Null if the name has no record.
  const pb::Register* resolve_name(const std::string& name) const {
    const auto record = records_.find(find_id(name));
    return record == records_.end() ? nullptr : &get_register(record->second);
  }

  // The problem that the run has once it has started. Empty if it lacks a predecessor for that.
  std::optional<pb::Problem> resolve_problem(const std::string& run_id) const {
    const auto record = records_.find(run_id);
    if (record == records_.end() || !get_register(record->second).has_definition())
      return std::nullopt;
    const pb::Job& job = get_job(get_register(record->second));
    pb::Problem problem = job.problem();
    if (!job.awaits_predecessor()) return problem;
    const std::optional<pb::Problem> earlier_problem = resolve_problem(job.predecessor_run_id());
    if (!earlier_problem) return std::nullopt;
    add_input(kInitialStateInputName, compute_output(*earlier_problem, kSliceCount - 1), problem);
    return problem;
  }

  // Submits some members of an ensemble whose jobs have `variant` as their tolerance, with retries.
  void submit_members(int variant) {
    for (int index = 0; index < kRequestIdCount; ++index) {
      std::string run_id = compute_run_id(fmt::format("member/{}", index));
      if (records_.contains(run_id) || world_->draw_index(4) == 0) continue;
      ++world_->time_ms;
      submit_run(run_id);
      pb::Register* value = records_[run_id].mutable_stored()->mutable_decided();
      pb::Job job = get_job(*value);
      job.mutable_ensemble()->set_ensemble_id("ensemble");
      job.mutable_ensemble()->set_member_index(index);
      job.mutable_problem()->set_tolerance(variant);
      *value->mutable_definition()->mutable_job() = job;
      for (int count = world_->draw_index(3); count > 0; --count) {
        set_outcome(*value, pb::RUN_STATE_CANCELLED, world_->time_ms++);
        pb::RetrySource& retry = *job.mutable_retry_source();
        retry.set_run_id(run_id);
        retry.set_definition_hash(compute_definition_hash(value->definition()));
        retry.set_retry_count(retry.retry_count() + 1);
        run_id = compute_run_id(format_retry_request_id(run_id));
        value = &create_record(run_id);
        *value->mutable_definition()->mutable_job() = job;
        world_->predecessors_by_submission[world_->time_ms] =
            world_->predecessors_by_submission[world_->time_ms - 1];
      }
    }
  }

  void delete_run(const std::string& run_id) { delete_record(records_.at(run_id)); }

  // As for a perturbation, after which the digests of the states need not be equal.
  void mark_initial_states_changed() {
    for (auto& [id, record] : records_) {
      pb::Register& value = *record.mutable_stored()->mutable_decided();
      if (!get_initial_state_digest(get_job(value).problem()).empty())
        value.mutable_definition()->mutable_job()->set_has_other_initial_state(true);
    }
  }

  // Gives the tombstones the fields of release 0.5.0.
  void clear_deleted_submissions() {
    for (auto& [id, record] : records_) {
      pb::RunSummary& summary = *record.mutable_stored()->mutable_decided()->mutable_summary();
      summary.clear_deleted_submitted_at_ms();
      summary.clear_deleted_import_id();
    }
  }

  pb::DirectoryInventory make_directory() const {
    pb::DirectoryInventory directory;
    *directory.mutable_cluster() = identity_;
    for (const auto& [id, record] : records_) {
      *directory.add_runs() = get_register(record).summary();
      if (get_register(record).has_definition()) *directory.add_records() = record;
      for (const pb::Blob& blob : get_data_set(get_register(record)).content().blobs())
        directory.add_blob_digests(blob.digest());
    }
    return directory;
  }

  void adopt_plan(const RecoveryPlan& plan) {
    identity_ = plan.identity;
    records_.clear();
    for (const RecoveredRun& run : plan.runs) {
      Record& record = records_[run.value.summary().run_id()];
      *record.mutable_stored()->mutable_decided() = run.value;
      record.mutable_slices()->Assign(run.slices.begin(), run.slices.end());
    }
  }

 private:
  std::string draw_run_id() {
    return compute_run_id(std::to_string(world_->draw_index(kRequestIdCount)));
  }
  std::string draw_data_set_name() {
    return fmt::format("forcing-{}", world_->draw_index(kNameCount));
  }

  std::string find_id(const std::string& name) const {
    for (int generation = 0;; ++generation) {
      std::string id = compute_data_set_id(name, generation);
      const auto record = records_.find(id);
      if (record == records_.end() || !get_register(record->second).summary().is_deleted())
        return id;
    }
  }

  pb::Register& create_record(const std::string& id) {
    pb::Register& value = *records_[id].mutable_stored()->mutable_decided();
    value.mutable_summary()->set_run_id(id);
    value.mutable_summary()->set_version(1);
    value.mutable_definition()->set_submitted_at_ms(world_->time_ms);
    return value;
  }

  void delete_record(Record& record) {
    pb::Register& value = *record.mutable_stored()->mutable_decided();
    set_deleted(value, world_->time_ms);
    value.mutable_summary()->set_deleted_submitted_at_ms(value.definition().submitted_at_ms());
    value.clear_definition();
    record.clear_slices();
  }

  // Creates or deletes the data set or token.
  void toggle_name(const std::string& name) {
    const std::string id = find_id(name);
    if (records_.contains(id)) {
      const auto needs_data_set = [&](const auto& entry) {
        return std::ranges::count(get_job(get_register(entry.second)).data_set_ids(), id) > 0;
      };
      if (std::ranges::any_of(records_, needs_data_set)) return;
      world_->revoked_secrets.insert(
          get_data_set(get_register(records_[id])).access_token().secret_digest());
      return delete_record(records_[id]);
    }
    pb::Register& value = create_record(id);
    value.mutable_summary()->set_is_data_set(true);
    value.mutable_summary()->set_state(pb::RUN_STATE_COMPLETE);
    pb::DataSet& data_set = *value.mutable_definition()->mutable_data_set();
    data_set.set_name(name);
    if (name.starts_with("token/")) {
      data_set.mutable_access_token()->set_secret_digest(std::to_string(world_->time_ms));
    } else {
      data_set.mutable_content()->add_blobs()->set_digest(
          compute_digest(name + std::to_string(world_->draw_index(3))));
    }
  }

  void submit_run(const std::string& run_id) {
    pb::Job job;
    job.set_retention_days(world_->draw_index(3));
    job.mutable_problem()->set_slice_count(kSliceCount);
    job.mutable_problem()->set_step_count(kSliceCount + world_->draw_index(2));
    if (const pb::Register* data_set = resolve_name(draw_data_set_name())) {
      job.add_data_set_ids(data_set->summary().run_id());
      add_input("forcing", get_data_set(*data_set).content().blobs(0).digest(),
                *job.mutable_problem());
    }
    const auto predecessor = records_.find(draw_run_id());
    if (predecessor != records_.end() && get_register(predecessor->second).has_definition()) {
      job.set_predecessor_run_id(predecessor->first);
      job.set_awaits_predecessor(true);
      world_->predecessors_by_submission[world_->time_ms] =
          get_register(predecessor->second).definition();
    }
    *create_record(run_id).mutable_definition()->mutable_job() = job;
  }

  void advance_run(Record& record) {
    pb::Register& value = *record.mutable_stored()->mutable_decided();
    if (!is_active(value.summary()) || is_held(value.summary())) return;
    pb::Job& job = *value.mutable_definition()->mutable_job();
    if (job.awaits_predecessor()) {
      const Record& predecessor = records_.at(job.predecessor_run_id());
      if (predecessor.slices_size() < kSliceCount) return;
      add_input(kInitialStateInputName,
                predecessor.slices(kSliceCount - 1).certificate().output().digest(),
                *job.mutable_problem());
      job.clear_awaits_predecessor();
      job.set_replaced_state_digest("");
    }
    const int slice_index = record.slices_size();
    pb::Certificate& certificate = *record.add_slices()->mutable_certificate();
    certificate.set_slice_index(slice_index);
    certificate.mutable_output()->set_digest(compute_output(job.problem(), slice_index));
    certificate.set_predecessor_output_digest(compute_output(job.problem(), slice_index - 1));
    if (slice_index == kSliceCount - 1) set_outcome(value, pb::RUN_STATE_COMPLETE, world_->time_ms);
  }

  void change_run(int choice, Record& record) {
    pb::Register& value = *record.mutable_stored()->mutable_decided();
    value.mutable_summary()->set_version(value.summary().version() + 1);
    if (choice == 4) return delete_record(record);
    if (choice == 12) {
      set_outcome(value, pb::RUN_STATE_CANCELLED, world_->time_ms);
      return;
    }
    if (choice > 6) return advance_run(record);
    pb::RunControl change;
    change.set_version(value.summary().control().version());
    if (choice == 5) change.set_retention_days(world_->draw_index(4));
    if (choice == 6) change.set_is_held(!is_held(value.summary()));
    update_control(value, change);
  }

  World* world_;
  pb::ClusterIdentity identity_;
  std::map<std::string, Record> records_;
};

class Merge {
 public:
  Merge(const World& world, const History& members, const History& merged)
      : world_(world), members_(members), merged_(merged), result_(members) {
    pb::NodeInventory inventory;
    inventory.set_name("node");
    inventory.set_inventory_id(members.make_directory().cluster().id());
    *inventory.add_directories() = members.make_directory();
    *inventory.add_directories() = merged.make_directory();
    plan_ = *plan_recovery({inventory});
    rows_ = make_recovered_rows(plan_, inventory, {{std::string(kSliceKeyPrefix) + "log", ""}});
    result_.adopt_plan(plan_);
  }

  const History& get_result() const { return result_; }
  const RecoveryPlan& get_plan() const { return plan_; }

  void check_source_records() const {
    for (const History* source : {&members_, &merged_}) {
      for (const auto& [id, record] : source->get_records()) {
        const pb::Register& value = get_register(record);
        if (!value.has_definition()) continue;
        if (get_data_set(value).has_access_token()) {
          check_token_is_kept(value, source == &members_);
        } else if (value.summary().is_data_set()) {
          check_data_set_is_kept(value, source == &members_);
        } else {
          check_run_is_kept(record, source == &members_);
        }
      }
    }
  }

  void check_result() const {
    EXPECT_FALSE(rows_.contains(std::string(kSliceKeyPrefix) + "log"));
    for (const RecoveredRun& run : plan_.runs) {
      const pb::DataSet& data_set = get_data_set(run.value);
      if (run.value.definition().has_data_set()) {
        const pb::Register* named = result_.resolve_name(data_set.name());
        EXPECT_TRUE(named && named->summary().run_id() == run.value.summary().run_id());
        EXPECT_FALSE(data_set.has_access_token() &&
                     world_.revoked_secrets.contains(data_set.access_token().secret_digest()));
      }
      for (const pb::SavedSlice& slice : run.slices) {
        EXPECT_EQ(slice.certificate().output().digest(),
                  compute_output(get_job(run.value).problem(), slice.certificate().slice_index()));
      }
      check_inputs(run);
      check_predecessor(run);
    }
  }

 private:
  const RecoveredRun* find_run(const std::string& id) const {
    const auto run = std::ranges::find(plan_.runs, id, [](const RecoveredRun& candidate) {
      return candidate.value.summary().run_id();
    });
    return run == plan_.runs.end() ? nullptr : &*run;
  }

  // Equal problems may belong to jobs that differ in other fields.
  bool has_other_ancestor(const pb::Job& job) const {
    const RecoveredRun* predecessor = find_run(job.predecessor_run_id());
    return predecessor &&
           (predecessor->has_other_job || !get_job(predecessor->value).data_set_ids().empty() ||
            std::ranges::any_of(predecessor->other_versions, &OtherVersion::is_deleted) ||
            !predecessor->value.has_definition() ||
            has_other_ancestor(get_job(predecessor->value)));
  }

  bool is_deleted_by_members(const pb::Register& value) const {
    const auto record = members_.get_records().find(value.summary().run_id());
    return record != members_.get_records().end() &&
           get_register(record->second).summary().deleted_submitted_at_ms() ==
               value.definition().submitted_at_ms();
  }

  void check_token_is_kept(const pb::Register& value, bool is_of_members) const {
    const RecoveredRun& token = *find_run(value.summary().run_id());
    const Digest& secret_digest = get_data_set(value).access_token().secret_digest();
    if (is_of_members && !world_.revoked_secrets.contains(secret_digest)) {
      EXPECT_EQ(get_data_set(token.value).access_token().secret_digest(), secret_digest);
    }
    EXPECT_TRUE(token.has_dropped_record || token.has_other_job ||
                get_data_set(token.value).access_token().secret_digest() ==
                    get_data_set(value).access_token().secret_digest());
  }

  void check_data_set_is_kept(const pb::Register& value, bool is_of_members) const {
    const auto has_content = [&](const pb::Register& other) {
      return get_data_set(other).content().SerializeAsString() ==
             get_data_set(value).content().SerializeAsString();
    };
    if (is_of_members) {
      const pb::Register* named = result_.resolve_name(get_data_set(value).name());
      EXPECT_TRUE(named && has_content(*named));
    } else if (is_deleted_by_members(value)) {
      EXPECT_TRUE(find_run(value.summary().run_id())->has_dropped_record);
    } else {
      EXPECT_TRUE(std::ranges::any_of(plan_.runs, has_content, &RecoveredRun::value));
    }
  }

  void check_run_is_kept(const Record& record, bool is_of_members) const {
    const pb::Register& value = get_register(record);
    const RecoveredRun& run = *find_run(value.summary().run_id());
    if (run.value.summary().is_deleted()) {
      EXPECT_TRUE(!is_of_members && is_deleted_by_members(value) && run.has_dropped_record);
      return;
    }
    const std::string& run_id = value.summary().run_id();
    const auto expected_problem = (is_of_members ? members_ : merged_).resolve_problem(run_id);
    const auto problem = result_.resolve_problem(run_id);
    const bool has_expected_problem =
        problem && expected_problem &&
        problem->SerializeAsString() == expected_problem->SerializeAsString();
    const pb::Job& job = get_job(run.value);
    if (!is_of_members && has_expected_problem &&
        job.predecessor_run_id() == get_job(value).predecessor_run_id() &&
        job.retention_days() == get_job(value).retention_days() && job.data_set_ids().empty() &&
        !has_other_ancestor(job)) {
      EXPECT_FALSE(run.has_other_job);
    }
    const bool is_same_submission =
        run.value.definition().submitted_at_ms() == value.definition().submitted_at_ms();
    if (!is_of_members && !is_same_submission &&
        (run.has_other_job || is_deleted_by_members(value)))
      return;
    if (!get_job(value).awaits_predecessor()) {
      EXPECT_EQ(get_job(run.value).problem().SerializeAsString(),
                get_job(value).problem().SerializeAsString());
    }
    EXPECT_GE(std::ssize(run.slices), record.slices_size());
    EXPECT_TRUE(has_expected_problem || !problem || !expected_problem);
    const pb::RunState state = run.value.summary().state();
    if (is_of_members) {
      EXPECT_TRUE(state == value.summary().state() ||
                  (is_active(value.summary()) && state == pb::RUN_STATE_COMPLETE));
    } else if (value.summary().state() == pb::RUN_STATE_COMPLETE) {
      EXPECT_NE(state, pb::RUN_STATE_RUNNING);
    }
    EXPECT_GE(get_retention_limit_days(run.value), get_retention_limit_days(value));
    if (is_held(value.summary()) && is_active(run.value.summary())) {
      EXPECT_TRUE(is_held(run.value.summary()) && awaits_queue(run.value.summary()));
    }
  }

  void check_inputs(const RecoveredRun& run) const {
    EXPECT_TRUE(run.damaged_data_set_ids.empty());
    for (const std::string& id : get_job(run.value).data_set_ids()) {
      const Digest& digest = get_job(run.value).problem().model().inputs(0).blob().digest();
      const pb::DataSet& data_set = get_data_set(find_run(id)->value);
      EXPECT_EQ(std::ranges::count(data_set.content().blobs(), digest, &pb::Blob::digest), 1);
      EXPECT_EQ(std::ranges::count(data_set.references(), run.value.summary().run_id(),
                                   &pb::DataSetReference::run_id),
                1);
      EXPECT_TRUE(rows_.contains(get_pin_key(id, digest)));
    }
  }

  void check_predecessor(const RecoveredRun& run) const {
    const pb::Job& job = get_job(run.value);
    const RecoveredRun* predecessor = find_run(job.predecessor_run_id());
    if (!predecessor || !predecessor->value.has_definition()) return;
    const pb::Problem& problem = get_job(predecessor->value).problem();
    if (!job.awaits_predecessor()) {
      if (get_job(predecessor->value).awaits_predecessor()) return;
      EXPECT_EQ(get_initial_state_digest(job.problem()), compute_output(problem, kSliceCount - 1));
      return;
    }
    const pb::RunDefinition& expected =
        world_.predecessors_by_submission.at(run.value.definition().submitted_at_ms());
    if (expected.job().awaits_predecessor()) {
      EXPECT_EQ(problem.step_count(), expected.job().problem().step_count());
    } else if (!get_job(predecessor->value).awaits_predecessor()) {
      EXPECT_EQ(problem.SerializeAsString(), expected.job().problem().SerializeAsString());
    }
  }

  const World& world_;
  const History& members_;
  const History& merged_;
  History result_;
  RecoveryPlan plan_;
  std::map<std::string, std::string> rows_;
};

TEST(RecoveryPlanTest, MergeKeepsOrReportsEverythingOfTwoDescendantsOfABackup) {
  std::map<std::string, int> finding_counts;
  for (int seed = 0; seed < kSeedCount && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    World world{std::mt19937_64(seed)};
    History original(world);
    original.apply_operations(16);
    History restored = original;
    restored.recover();
    for (int count = world.draw_index(3); count > 0; --count) original.recover();
    original.apply_operations(32);
    restored.apply_operations(32);
    for (const auto& [members, merged] :
         {std::pair(&original, &restored), {&restored, &original}}) {
      const Merge merge(world, *members, *merged);
      merge.check_source_records();
      merge.check_result();
      const Merge repetition(world, merge.get_result(), *merged);
      repetition.check_result();
      EXPECT_EQ(repetition.get_plan().runs.size(), merge.get_plan().runs.size());
      for (const RecoveredRun& run : merge.get_plan().runs) {
        finding_counts["has_other_job"] += run.has_other_job;
        finding_counts["has_merged_control"] += run.has_merged_control;
        finding_counts["has_dropped_record"] += run.has_dropped_record;
        finding_counts["has_lost_predecessor"] += run.has_lost_predecessor;
        finding_counts["former_name"] += !run.former_name.empty();
      }
    }
  }
  for (const auto& [name, count] : finding_counts) EXPECT_GT(count, kSeedCount / 20) << name;
}

TEST(RecoveryPlanTest, TombstoneWithoutASubmissionKeepsTheLinkToARestoredPredecessor) {
  for (int seed = 0; seed < kSeedCount && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    World world{std::mt19937_64(seed)};
    History original(world);
    original.apply_operations(16);
    History restored = original;
    restored.recover();
    original.apply_operations(96);
    original.clear_deleted_submissions();
    const Merge merge(world, restored, original);
    for (const RecoveredRun& run : merge.get_plan().runs)
      EXPECT_FALSE(run.has_lost_predecessor && !get_job(run.value).awaits_predecessor());
  }
}

TEST(RecoveryPlanTest, MergeAfterTheDeletionOfOtherJobsRestoresEveryLink) {
  int restored_link_count = 0;
  for (int seed = 0; seed < kSeedCount && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    World world{std::mt19937_64(seed)};
    History original(world);
    History restored = original;
    restored.recover();
    original.apply_operations(32);
    restored.apply_operations(8);
    const Merge merge(world, restored, original);
    History members = merge.get_result();
    for (const RecoveredRun& run : merge.get_plan().runs) {
      if (run.has_other_job && !run.value.summary().is_data_set())
        members.delete_run(run.value.summary().run_id());
    }
    const Merge repetition(world, members, original);
    repetition.check_result();
    for (const RecoveredRun& run : merge.get_plan().runs) {
      if (!run.has_lost_predecessor || run.has_other_job || run.source_rank == 0) continue;
      const std::string& run_id = run.value.summary().run_id();
      const std::string& predecessor_id =
          get_job(get_register(original.get_records().at(run_id))).predecessor_run_id();
      if (!get_register(members.get_records().at(predecessor_id)).summary().is_deleted()) continue;
      ++restored_link_count;
      EXPECT_EQ(get_job(get_register(repetition.get_result().get_records().at(run_id)))
                    .predecessor_run_id(),
                predecessor_id);
    }
  }
  EXPECT_GT(restored_link_count, kSeedCount / 100);
}

// Returns how many retries have a source.
int check_retries_and_members(const History& history, int variant) {
  int retry_count = 0;
  for (const auto& [run_id, record] : history.get_records()) {
    const pb::Job& job = get_job(get_register(record));
    if (get_ensemble_id(record) == "ensemble") {
      EXPECT_EQ(job.problem().tolerance(), variant);
    }
    const auto source = history.get_records().find(job.retry_source().run_id());
    if (source == history.get_records().end()) continue;
    ++retry_count;
    const pb::RunDefinition& definition = get_register(source->second).definition();
    EXPECT_EQ(job.problem().SerializeAsString(), definition.job().problem().SerializeAsString());
    EXPECT_EQ(job.retry_source().definition_hash(), compute_definition_hash(definition));
  }
  return retry_count;
}

TEST(RecoveryPlanTest, MergeJoinsNoRetryOrMemberToAnotherJob) {
  int separated_count = 0;
  for (int seed = 0; seed < kSeedCount && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    World world{std::mt19937_64(seed)};
    History original(world);
    original.apply_operations(16);
    History restored = original;
    restored.recover();
    for (History* history : {&original, &restored}) {
      history->apply_operations(16);
      history->submit_members(/*variant=*/history == &original);
    }
    const Merge merge(world, restored, original);
    const auto is_member = [](const auto& entry) { return !get_ensemble_id(entry.second).empty(); };
    if (std::ranges::none_of(restored.get_records(), is_member)) continue;
    int expected_retry_count = 0;
    for (const RecoveredRun& run : merge.get_plan().runs) {
      separated_count += run.has_lost_retry_source && run.has_other_ensemble;
      expected_retry_count += get_job(run.value).has_retry_source() && !run.has_lost_retry_source;
      EXPECT_FALSE(run.has_lost_retry_source &&
                   !restored.get_records().contains(get_job(get_register(original.get_records().at(
                                                                run.value.summary().run_id())))
                                                        .retry_source()
                                                        .run_id()));
    }
    EXPECT_EQ(check_retries_and_members(merge.get_result(), /*variant=*/0), expected_retry_count);
    const Merge repetition(world, merge.get_result(), original);
    EXPECT_EQ(check_retries_and_members(repetition.get_result(), /*variant=*/0),
              expected_retry_count);

    // Without the restored cluster's members, a further merge returns the original ensemble.
    History members = merge.get_result();
    for (const auto& [run_id, record] : restored.get_records()) {
      if (get_job(get_register(record)).has_ensemble()) members.delete_run(run_id);
    }
    const History result = Merge(world, members, original).get_result();
    for (const auto& [run_id, record] : original.get_records()) {
      const pb::Job& job = get_job(get_register(record));
      if (!job.has_ensemble()) continue;
      const pb::Job& merged_job = get_job(get_register(result.get_records().at(run_id)));
      EXPECT_EQ(get_ensemble_id(result.get_records().at(run_id)), "ensemble");
      EXPECT_EQ(merged_job.retry_source().run_id(), job.retry_source().run_id());
    }
  }
  EXPECT_GT(separated_count, kSeedCount / 20);
}

TEST(RecoveryPlanTest, RevocationsOfAMergeSurviveTheRestoreOfAnyEarlierBackup) {
  for (int seed = 0; seed < kSeedCount && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    World world{std::mt19937_64(seed)};
    History original(world);
    original.apply_operations(16);
    History restored = original;
    restored.recover();
    std::vector<History> backups;
    for (History* history : {&original, &restored, &original, &restored}) {
      history->apply_operations(32);
      backups.push_back(*history);
    }
    const History merged = Merge(world, restored, original).get_result();
    for (History& backup : backups) {
      backup.recover();
      const Merge merge(world, backup, merged);
      for (const RecoveredRun& run : merge.get_plan().runs) {
        const pb::DataSet& data_set = get_data_set(run.value);
        EXPECT_FALSE(data_set.has_access_token() &&
                     world.revoked_secrets.contains(data_set.access_token().secret_digest()));
      }
    }
  }
}

// tests/known_issues/test_recovery_limits.py runs this test, and expects it to fail.
TEST(RecoveryPlanTest, DISABLED_TombstoneWithoutASubmissionLinksNoChangedStateToAnotherJob) {
  for (int seed = 0; seed < kSeedCount && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    World world{std::mt19937_64(seed)};
    History original(world);
    History restored = original;
    restored.recover();
    restored.apply_operations(32);
    original.apply_operations(96);
    original.mark_initial_states_changed();
    original.clear_deleted_submissions();
    Merge(world, restored, original).check_result();
  }
}

}  // namespace
}  // namespace parareal
