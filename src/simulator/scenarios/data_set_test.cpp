// A data set lasts for as long as a run needs it, keeps its copies, and is freed afterwards.
#include <gtest/gtest.h>

#include <ranges>

#include "protocol/record/data_set_record.h"
#include "protocol/runs/storage_estimate.h"
#include "simulator/scenario.h"

namespace parareal::simulator {
namespace {

using namespace std::chrono_literals;

constexpr int kPartCount = 12;
constexpr uint64_t kSeedCount = 60;

pb::Blob make_part(int index) {
  pb::Blob blob;
  blob.set_digest(compute_digest(std::to_string(index)));
  blob.set_size_bytes(1000);
  return blob;
}

class DataSetClient {
 public:
  explicit DataSetClient(SimulatedCluster& cluster, int copy_count = 0) : cluster_(cluster) {
    open_data_set(copy_count);
  }

  const std::string& get_id() const { return id_; }

  pb::ClientRequest make_request(const std::function<void(pb::DataSetRequest&)>& edit) const {
    pb::ClientRequest request;
    request.mutable_data_set()->set_name("forcing");
    request.mutable_data_set()->set_data_set_id(id_);
    edit(*request.mutable_data_set());
    return request;
  }
  pb::ClientRequest make_deletion() const {
    return make_request(&pb::DataSetRequest::mutable_delete_data_set);
  }

  void open_data_set(int copy_count = 0) {
    const pb::ClientRequest request = make_request(
        [&](pb::DataSetRequest& data_set) { data_set.mutable_open()->set_copy_count(copy_count); });
    id_ = cluster_.execute_request(request).run().run_id();
  }
  pb::ClientResponse store_parts(int part_count) {
    SimulatedNode& node = cluster_.get_nodes()[0];
    const pb::ClientRequest request = make_request([&](pb::DataSetRequest& data_set) {
      for (int index = 0; index < part_count; ++index)
        node.receive_blob(*data_set.mutable_store_blobs()->add_blobs() = make_part(index));
    });
    cluster_.get_loop().run_for(1s);
    return cluster_.execute_request(node, request);
  }
  void import_parts() {
    ASSERT_EQ(store_parts(kPartCount).SerializeAsString(), "");
    const pb::ClientRequest request = make_request([](pb::DataSetRequest& data_set) {
      for (int index = 0; index < kPartCount; ++index)
        *data_set.mutable_complete()->add_blobs() = make_part(index);
    });
    ASSERT_EQ(cluster_.execute_request(request).run().data_set().blob_count(), kPartCount);
  }
  bool is_deleted() {
    return cluster_.execute_request(make_request(&pb::DataSetRequest::mutable_get))
        .is_run_deleted();
  }
  std::multiset<std::string> list_copy_domains(int part_index) {
    std::multiset<std::string> domains;
    for (SimulatedNode& node : cluster_.get_nodes()) {
      if (node.is_running() && node.get_disk().has_durable_blob(make_part(part_index).digest()))
        domains.insert(node.get_config().failure_domain);
    }
    return domains;
  }

 private:
  SimulatedCluster& cluster_;
  std::string id_;
};

pb::ClientRequest make_submission(const Scenario& scenario, const DataSetClient& data_set) {
  pb::Job job = scenario.get_job();
  job.add_data_set_ids(data_set.get_id());
  return make_submit_request("scenario", job);
}

// Returns whether the run was acknowledged.
bool race_submission_and_deletion(uint64_t seed, bool checks_refused_run = false) {
  Scenario scenario({.seed = seed});
  SimulatedCluster& cluster = scenario.get_cluster();
  EventLoop& loop = scenario.get_loop();
  DataSetClient data_set(cluster);
  data_set.import_parts();
  loop.run_for(5s);
  const auto draw_delay = [&] { return loop.get_random().draw_duration(0ms, 100ms); };
  cluster.get_network().set_filter([&](const NetworkMessage&) { return draw_delay() > 10ms; });
  std::optional<pb::ClientResponse> submission, deletion;
  loop.schedule(draw_delay(), [&] {
    cluster.retry_request(make_submission(scenario, data_set),
                          [&](const pb::ClientResponse& response) { submission = response; });
  });
  loop.schedule(draw_delay(), [&] {
    cluster.retry_request(data_set.make_deletion(),
                          [&](const pb::ClientResponse& response) { deletion = response; });
  });
  SimulatedNode& node = scenario.get_node(static_cast<int>(seed % 5));
  loop.schedule(draw_delay(), [&] { node.crash(CrashKind::kPowerLoss); });
  loop.run_for(20s);
  node.start();
  cluster.get_network().set_filter(nullptr);
  loop.run_for(2min);
  EXPECT_EQ(scenario.get_violation(), "");
  const bool is_acknowledged = submission.value().error_code() == 0;
  EXPECT_NE(is_acknowledged, data_set.is_deleted());
  EXPECT_TRUE(deletion.value().error_code() != 0 || data_set.is_deleted());
  EXPECT_EQ(data_set.list_copy_domains(0).empty(), !is_acknowledged);
  if (checks_refused_run && !is_acknowledged) {
    EXPECT_FALSE(cluster.execute_request(make_get_request(scenario.get_run_id())).has_run())
        << "the refused submission has a run";
  }
  return is_acknowledged;
}

TEST(DataSetTest, NoAcknowledgedRunLosesItsDataSetToAConcurrentDeletion) {
  std::set<bool> outcomes;
  for (uint64_t seed = 0; seed < kSeedCount; ++seed) {
    SCOPED_TRACE(seed);
    outcomes.insert(race_submission_and_deletion(seed));
  }
  EXPECT_EQ(outcomes.size(), 2);
}

TEST(DataSetTest, DeletionWaitsForTheCreationOfAReferencedRun) {
  std::set<bool> outcomes;
  for (int delay_ms = -10; delay_ms <= 30; delay_ms += 2) {
    SCOPED_TRACE(delay_ms);
    Scenario scenario;
    SimulatedCluster& cluster = scenario.get_cluster();
    DataSetClient data_set(cluster);
    data_set.import_parts();
    scenario.get_loop().run_for(5s);
    std::optional<pb::ClientResponse> submission;
    scenario.get_loop().schedule(10ms, [&] {
      cluster.retry_request(make_submission(scenario, data_set),
                            [&](const pb::ClientResponse& response) { submission = response; });
    });
    scenario.get_loop().schedule(10ms + delay_ms * 1ms, [&] {
      cluster.retry_request(data_set.make_deletion(), [](const pb::ClientResponse&) {});
    });
    scenario.get_loop().run_for(30s);
    const bool is_acknowledged = submission.value().error_code() == 0;
    EXPECT_NE(is_acknowledged, data_set.is_deleted());
    EXPECT_EQ(cluster.execute_request(make_get_request(scenario.get_run_id())).has_run(),
              is_acknowledged);
    outcomes.insert(is_acknowledged);
  }
  EXPECT_EQ(outcomes.size(), 2);
}

// promise-104
TEST(DataSetTest, DISABLED_SubmissionThatADeletionOvertakesLeavesNoRun) {
  for (uint64_t seed = 0; seed < 10 * kSeedCount && !HasFailure(); ++seed)
    race_submission_and_deletion(seed, /*checks_refused_run=*/true);
}

TEST(DataSetTest, DeletionThatFoundTheRunUnknownFailsAfterItsConfirmation) {
  Scenario scenario;
  DataSetClient data_set(scenario.get_cluster());
  data_set.import_parts();
  ASSERT_EQ(
      scenario.get_cluster().execute_request(make_submission(scenario, data_set)).error_code(), 0);
  pb::Envelope delayed_message;
  scenario.get_cluster().get_network().set_observer([&](const NetworkMessage& message) {
    if (parse_envelope(message).has_heartbeat()) delayed_message = parse_envelope(message);
  });
  scenario.get_loop().run_for(2s);
  pb::ClientRequest& request = *delayed_message.mutable_forwarded_request()->mutable_request();
  request.mutable_data_set()->mutable_delete_data_set()->add_stale_references()->set_run_id(
      scenario.get_run_id());
  delayed_message.set_run_id(data_set.get_id());
  for (SimulatedNode& node : scenario.get_cluster().get_nodes())
    node.receive_message(delayed_message.SerializeAsString());
  scenario.get_loop().run_for(20s);
  EXPECT_FALSE(data_set.is_deleted());
}

// Submits kMaxReferenceCount runs, and returns their IDs.
std::vector<std::string> fill_references(Scenario& scenario, const DataSetClient& data_set) {
  std::vector<std::string> run_ids;
  pb::ClientRequest request = make_submission(scenario, data_set);
  for (int index = 0; index < kMaxReferenceCount; ++index) {
    request.mutable_submit()->set_request_id(std::to_string(index));
    run_ids.push_back(scenario.get_cluster().execute_request(request).run().run_id());
  }
  return run_ids;
}

TEST(DataSetTest, RunBeyondTheReferencesKeepsItsDataSetUntilItIsDeleted) {
  // The larger cluster's lists normally ask only the neighbours.
  for (const int node_count : {3, 20}) {
    Scenario scenario({.node_count = node_count, .problem = {.step_count = 2, .slice_count = 1}});
    SimulatedCluster& cluster = scenario.get_cluster();
    DataSetClient data_set(cluster);
    data_set.import_parts();
    const std::string run_id =
        cluster.execute_request(make_submission(scenario, data_set)).run().run_id();
    scenario.get_loop().run_for(20s);
    const std::vector<std::string> run_ids = fill_references(scenario, data_set);
    const auto count_references = [&](bool includes_copies) {
      const pb::ClientRequest request = data_set.make_request(
          [&](pb::DataSetRequest& get) { get.mutable_get()->set_include_copies(includes_copies); });
      return cluster.execute_request(request).run().data_set().data_set().references_size();
    };
    scenario.get_loop().run_for(20s);
    EXPECT_EQ(count_references(/*includes_copies=*/false), kMaxReferenceCount);
    EXPECT_EQ(count_references(/*includes_copies=*/true), kMaxReferenceCount + 1);

    for (const std::string& id : run_ids) cluster.execute_request(make_delete_request(id));
    for (SimulatedNode& node : cluster.get_nodes())
      EXPECT_TRUE(
          has_error(cluster.execute_request(node, data_set.make_deletion()), ErrorCode::kConflict));
    cluster.execute_request(make_delete_request(run_id));
    EXPECT_EQ(cluster.execute_request(data_set.make_deletion()).error_message(), "");
    EXPECT_TRUE(data_set.is_deleted());
  }
}

// Returns the messages to the holders that `request` has caused.
std::vector<std::string> record_forwarded_requests(SimulatedCluster& cluster,
                                                   const pb::ClientRequest& request) {
  std::vector<std::string> messages;
  cluster.get_network().set_observer([&](const NetworkMessage& message) {
    if (const pb::Envelope envelope = parse_envelope(message); envelope.has_forwarded_request())
      messages.push_back(envelope.SerializeAsString());
  });
  for (SimulatedNode& node : cluster.get_nodes())
    EXPECT_TRUE(has_error(cluster.execute_request(node, request), ErrorCode::kConflict));
  cluster.get_network().set_observer(nullptr);
  return messages;
}

TEST(DataSetTest, RefusedDeletionHasNoEffectAfterTheLastRunIsDeleted) {
  Scenario scenario;
  SimulatedCluster& cluster = scenario.get_cluster();
  DataSetClient data_set(cluster);
  data_set.import_parts();
  ASSERT_EQ(cluster.execute_request(make_submission(scenario, data_set)).error_code(), 0);
  // The second one has found no run before the submission.
  pb::ClientRequest overtaken_deletion = data_set.make_deletion();
  overtaken_deletion.mutable_data_set()->mutable_delete_data_set()->set_reference_version(0);
  const auto messages = {record_forwarded_requests(cluster, data_set.make_deletion()),
                         record_forwarded_requests(cluster, overtaken_deletion)};
  cluster.execute_request(make_delete_request(scenario.get_run_id()));
  scenario.get_loop().run_for(10s);
  for (const std::string& message : std::views::join(messages)) {
    for (SimulatedNode& node : cluster.get_nodes()) node.receive_message(message);
  }
  scenario.get_loop().run_for(20s);
  EXPECT_FALSE(data_set.is_deleted());
  EXPECT_EQ(cluster.execute_request(data_set.make_deletion()).error_message(), "");
}

TEST(DataSetTest, LateOpeningCreatesNothingAfterAnotherImportAndTheDeletion) {
  Scenario scenario;
  SimulatedCluster& cluster = scenario.get_cluster();
  pb::ClientRequest opening;
  opening.mutable_data_set()->set_name("forcing");
  opening.mutable_data_set()->mutable_open()->set_import_id(1);
  opening.mutable_data_set()->mutable_open()->set_max_generation(0);
  ASSERT_EQ(cluster.execute_request(opening).error_message(), "");
  const DataSetClient data_set(cluster);
  ASSERT_EQ(cluster.execute_request(data_set.make_deletion()).error_message(), "");
  EXPECT_FALSE(cluster.execute_request(scenario.get_node(0), opening).has_run());
  opening.mutable_data_set()->mutable_get();
  const pb::ClientResponse lookup = cluster.execute_request(opening);
  EXPECT_TRUE(has_error(lookup, ErrorCode::kNotFound));
  EXPECT_EQ(lookup.data_set_generation(), 1);
}

TEST(DataSetTest, PartsKeepOneCopyInEachFailureDomainAndNoneOnComputeNodes) {
  const ReferenceSet references;
  SimulatedCluster cluster(references, {});
  for (const char* domain : {"a", "b", "c", "a", "b", "c", "a", "a"}) cluster.add_node({domain});
  cluster.add_node({.failure_domain = "d", .role = pb::NODE_ROLE_COMPUTE});
  cluster.wait_until_formed();
  DataSetClient data_set(cluster, /*copy_count=*/3);
  ASSERT_EQ(data_set.store_parts(kPartCount + 1).error_message(), "");
  data_set.import_parts();
  for (const int node_index : {0, 1, 2, 3}) {
    cluster.get_nodes()[node_index].crash(CrashKind::kPowerLoss);
    cluster.get_loop().run_for(2min);
    for (int index = 0; index < kPartCount; ++index)
      EXPECT_EQ(data_set.list_copy_domains(index), (std::multiset<std::string>{"a", "b", "c"}));
  }
  // The content does not have this one.
  EXPECT_TRUE(data_set.list_copy_domains(kPartCount).empty());
}

TEST(DataSetTest, PartsAreRepairedOverALinkOnWhichEachTransferOutlastsACall) {
  Scenario scenario({.node_count = 3});
  DataSetClient data_set(scenario.get_cluster());
  data_set.import_parts();
  scenario.get_cluster().get_network().set_conditions({.blob_byte_duration_s = 12.0 / 1000});
  SimulatedNode& node = scenario.get_node(2);
  node.crash(CrashKind::kProcess);
  node.get_disk().restore_image({});
  node.start();
  scenario.get_loop().run_for(10min);
  for (int index = 0; index < kPartCount; ++index)
    EXPECT_EQ(data_set.list_copy_domains(index).size(), 3) << index;
}

TEST(DataSetTest, FastImportTakesNoSpaceThatARunHasReserved) {
  constexpr int64_t kCapacityBytes = 1 << 20;
  constexpr int64_t kPartSizeBytes = 20'000;
  Scenario scenario({.node_count = 3,
                     .problem = {.step_count = 80,
                                 .slice_count = 40,
                                 .tolerance = 0,
                                 .model_parameters = {make_number_parameter("value_count", 2048)}},
                     .solve_slot_count = 0});
  SimulatedCluster& cluster = scenario.get_cluster();
  for (SimulatedNode& node : cluster.get_nodes())
    node.get_disk().set_capacity_bytes(kCapacityBytes);
  scenario.submit_job();
  const DataSetClient data_set(cluster);
  scenario.get_loop().run_for(5s);
  SimulatedNode& node = scenario.get_node(0);
  pb::ClientResponse response;
  for (int index = 0, attempt = 0;
       attempt < 500 && !has_error(response, ErrorCode::kResourceExhausted); ++attempt) {
    pb::Blob part = make_part(index);
    part.set_size_bytes(kPartSizeBytes);
    node.receive_blob(part);
    scenario.get_loop().run_for(20ms);
    response =
        cluster.execute_request(node, data_set.make_request([&](pb::DataSetRequest& request) {
          *request.mutable_store_blobs()->add_blobs() = part;
        }));
    index += response.error_code() == 0;
  }
  EXPECT_TRUE(has_error(response, ErrorCode::kResourceExhausted)) << response.error_message();
  scenario.get_loop().run_for(1min);
  int64_t free_bytes = 0;
  for (SimulatedNode& other : cluster.get_nodes()) free_bytes += other.get_disk().get_free_bytes();
  EXPECT_GE(free_bytes, estimate_storage_bytes(scenario.get_job()));
  EXPECT_LT(free_bytes, estimate_storage_bytes(scenario.get_job()) + 100'000);
}

TEST(DataSetTest, PartsAwaitTheirSpaceBeforeTheyAreUploaded) {
  constexpr int64_t kCapacityBytes = 1 << 20;
  Scenario scenario({.node_count = 3});
  for (SimulatedNode& node : scenario.get_cluster().get_nodes())
    node.get_disk().set_capacity_bytes(kCapacityBytes);
  const DataSetClient data_set(scenario.get_cluster());
  scenario.get_loop().run_for(5s);
  const auto announce_part = [&](int index, int64_t size_bytes) {
    pb::Blob part = make_part(index);
    part.set_size_bytes(size_bytes);
    return scenario.get_cluster().execute_request(
        scenario.get_node(0), data_set.make_request([&](pb::DataSetRequest& request) {
          *request.mutable_store_blobs()->add_blobs() = part;
        }));
  };
  EXPECT_TRUE(has_error(announce_part(0, 2 * kCapacityBytes), ErrorCode::kResourceExhausted));
  EXPECT_EQ(announce_part(1, kCapacityBytes / 2).missing_digests_size(), 1);
  EXPECT_TRUE(has_error(announce_part(2, kCapacityBytes / 2), ErrorCode::kUnavailable));
}

TEST(DataSetTest, ImportIsRefusedWithoutSpaceInTwoFailureDomains) {
  Scenario scenario({.node_count = 3});
  DataSetClient data_set(scenario.get_cluster());
  for (const int node_index : {1, 2}) scenario.get_node(node_index).get_disk().set_full(true);
  scenario.get_loop().run_for(5s);
  EXPECT_TRUE(has_error(data_set.store_parts(1), ErrorCode::kResourceExhausted));
}

TEST(DataSetTest, OnlyAnImportThatIsAbandonedForAWeekExpires) {
  const ReferenceSet references;
  SimulatedCluster cluster(references, {.heartbeat_interval = 5min});
  for (int index = 0; index < 3; ++index) cluster.add_node();
  cluster.wait_until_formed();
  DataSetClient abandoned(cluster);
  ASSERT_EQ(abandoned.store_parts(1).error_message(), "");
  cluster.get_loop().run_for(std::chrono::days(6));
  abandoned.open_data_set();
  cluster.get_loop().run_for(std::chrono::days(6));
  EXPECT_EQ(abandoned.list_copy_domains(0).size(), 3);
  cluster.get_loop().run_for(std::chrono::days(2));
  EXPECT_TRUE(abandoned.is_deleted());
  EXPECT_TRUE(abandoned.list_copy_domains(0).empty());

  DataSetClient completed(cluster);
  completed.import_parts();
  cluster.get_loop().run_for(std::chrono::days(8));
  EXPECT_EQ(completed.list_copy_domains(0).size(), 3);
}

// Release 0.5.0 created registers of up to a whole message.
TEST(DataSetTest, RegisterOfOverHalfAMessageChangesAndReachesALaggingHolder) {
  Scenario scenario({.node_count = 3});
  SimulatedCluster& cluster = scenario.get_cluster();
  DataSetClient data_set(cluster);
  scenario.get_loop().run_for(5s);
  scenario.get_node(2).crash(CrashKind::kProcess);
  const pb::ClientRequest completion = data_set.make_request([](pb::DataSetRequest& request) {
    request.mutable_complete()->set_description(std::string(kMaxMessageSizeBytes * 6 / 10, 'a'));
  });
  ASSERT_EQ(cluster.execute_request(completion).error_message(), "");
  // The other two holders accept a further version, and neither learns that it is decided.
  cluster.get_network().set_filter([](const NetworkMessage& message) {
    const pb::Vote vote = parse_envelope(message).vote();
    return !vote.acceptor().has_accepted_value();
  });
  cluster.execute_request(scenario.get_node(0),
                          data_set.make_request(&pb::DataSetRequest::mutable_open));
  scenario.get_node(2).start();
  scenario.get_loop().run_for(10s);
  cluster.get_network().set_filter(nullptr);
  scenario.get_node(0).crash(CrashKind::kProcess);
  EXPECT_EQ(cluster.execute_request(data_set.make_deletion()).error_message(), "");
  EXPECT_TRUE(data_set.is_deleted());
  EXPECT_EQ(scenario.get_violation(), "");
}

TEST(DataSetTest, DefaultCopiesSurviveAsManyLostDisksAsARecordOfAGrownCluster) {
  Scenario scenario({.node_count = 3});
  SimulatedCluster& cluster = scenario.get_cluster();
  DataSetClient data_set(cluster);
  data_set.import_parts();
  for (const auto& [node_count, copy_count] : {std::pair(6, 4), {7, 4}, {17, 9}}) {
    while (std::ssize(cluster.get_nodes()) < node_count) cluster.add_node();
    scenario.get_loop().run_for(1min);
    for (int index = 0; index < kPartCount; ++index)
      EXPECT_EQ(data_set.list_copy_domains(index).size(), copy_count) << index;
  }
}

}  // namespace
}  // namespace parareal::simulator
