// Seeded faults that begin at a phase of a run's creation and split its group.
#include <gtest/gtest.h>

#include <cstdlib>

#include "common/run_id.h"
#include "protocol/placement/record_group.h"
#include "protocol/wire.pb.h"
#include "simulator/scenario.h"

namespace parareal::simulator {
namespace {

using namespace std::chrono_literals;

// docs/guarantees.md has an exception for larger clusters.
constexpr int kMaxNodeCount = 17;
constexpr int kRequestIdCount = 3;
constexpr int kRoundCount = 3;

enum class Phase { kFirstVote, kSecondVote, kForwardedRequest, kRecordSync, kRumors, kOther };

Phase get_phase(const NetworkMessage& message) {
  const pb::Envelope envelope = parse_envelope(message);
  if (envelope.has_vote_request()) {
    return envelope.vote_request().has_value() ? Phase::kSecondVote : Phase::kFirstVote;
  }
  if (envelope.has_forwarded_request()) return Phase::kForwardedRequest;
  if (envelope.has_record_sync()) return Phase::kRecordSync;
  return envelope.rumors().runs().empty() ? Phase::kOther : Phase::kRumors;
}

struct NetworkFault {
  // The nodes that a partition separates from the others.
  std::set<int> side;
  // If set, the partition begins at the first message of this phase.
  std::optional<Phase> start_phase;
  // If set, only the nodes of `majority_` receive the messages of this phase.
  std::optional<Phase> dropped_phase;
  // If set, the messages of this phase are delayed until a later round.
  std::optional<Phase> delayed_phase;
};

class CreationSearch {
 public:
  explicit CreationSearch(uint64_t seed)
      : random_(seed),
        scenario_({.node_count = static_cast<int>(
                       random_.draw_integer(3, random_.draw_boolean(0.8) ? 7 : kMaxNodeCount)),
                   .solve_duration = random_.draw_duration(1s, 8s),
                   .seed = seed}) {}

  // Returns an empty string if there is none.
  std::string find_violation() {
    const double growth_probability = random_.draw_boolean(0.2) ? 0.9 : 0.4;
    while (random_.draw_boolean(growth_probability)) add_node(/*has_own_domain=*/false);
    cluster_.wait_until_formed();
    if (random_.draw_boolean(0.2)) {
      cluster_.execute_request(make_mode_request(draw_node().get_name(), pb::NODE_MODE_DRAINING));
    }
    for (int index = 0; index < kRequestIdCount && !loop_.get_violation(); ++index) {
      request_id_ = fmt::format("request{}", random_.draw_bits());
      loop_.run_for(10s);
      inject_faults();
      const pb::ClientResponse response = cluster_.execute_request(make_submission());
      loop_.require(response.has_run(), "submission refused: {}", response.error_message());
      check_submission_time(response);
      wait_for_recovery(cluster_);
      for (SimulatedNode& node : cluster_.get_nodes()) {
        check_submission_time(cluster_.execute_request(node, make_submission()));
      }
    }
    return scenario_.get_violation();
  }

 private:
  pb::ClientRequest make_submission() const {
    return make_submit_request(request_id_, scenario_.get_job());
  }
  SimulatedNode& draw_node() { return random_.draw_element(cluster_.get_nodes()); }
  std::optional<Phase> draw_phase(double probability) {
    if (!random_.draw_boolean(probability)) return {};
    return static_cast<Phase>(random_.draw_integer(0, static_cast<int>(Phase::kRumors)));
  }

  void add_node(bool has_own_domain) {
    if (std::ssize(cluster_.get_nodes()) == kMaxNodeCount) return;
    cluster_.add_node(
        {.failure_domain = has_own_domain ? "" : draw_node().get_config().failure_domain,
         .seed_address = draw_node().get_config().address});
  }

  // About a bare majority of the run's group.
  std::set<int> draw_majority() {
    std::deque<pb::Member> entries;
    Members roster;
    for (const SimulatedNode& node : cluster_.get_nodes()) {
      pb::Member& member = entries.emplace_back();
      member.set_name(node.get_name());
      member.mutable_process()->set_failure_domain(node.get_config().failure_domain);
      roster.push_back(&member);
    }
    sort_by_rendezvous_hash(roster, compute_run_id(request_id_),
                            [](const pb::Member* member) -> const auto& { return member->name(); });
    const Members group = choose_group(roster);
    std::set<int> side;
    while (std::ssize(side) <= std::ssize(group) / 2 - random_.draw_boolean(0.1)) {
      side.insert(cluster_.get_node(random_.draw_element(group)->name()).get_index());
    }
    if (random_.draw_boolean(0.1) || side.empty()) side.insert(draw_node().get_index());
    return side;
  }

  // From `partition_round` on the side is usually the majority, and before it the proposer.
  NetworkFault draw_fault(int round, int partition_round, int proposer_index) {
    NetworkFault fault{.side = round < partition_round ? std::set{proposer_index} : majority_,
                       .start_phase = draw_phase(round == 0 ? 1 : 0.05),
                       .dropped_phase = draw_phase(0.1),
                       .delayed_phase = draw_phase(0.1)};
    if (round == 0 && random_.draw_boolean(0.6)) fault.start_phase = Phase::kRecordSync;
    if (round == 0 && partition_round > 0 && random_.draw_boolean(0.8)) {
      fault.dropped_phase = Phase::kSecondVote;
      if (random_.draw_boolean(0.5)) fault.delayed_phase = Phase::kForwardedRequest;
    }
    if (random_.draw_boolean(0.05)) fault.side = draw_majority();
    if (random_.draw_boolean(round < partition_round ? 0.3 : 0.05)) fault.side.clear();
    return fault;
  }

  bool filter_message(const NetworkMessage& message) {
    const Phase phase = get_phase(message);
    if (phase == fault_.start_phase) fault_.start_phase.reset();
    const bool crosses_partition = fault_.side.contains(message.source_index) !=
                                   fault_.side.contains(message.destination_index);
    if ((crosses_partition && !fault_.start_phase) ||
        (phase == fault_.dropped_phase && !majority_.contains(message.destination_index))) {
      return false;
    }
    if (phase == fault_.delayed_phase) delayed_messages_.push_back(message);
    return phase != fault_.delayed_phase;
  }

  // Each round has another network fault. In the second, a node of the majority changes sides and
  // restarts, usually with an old disk.
  void inject_faults() {
    majority_ = draw_majority();
    SimulatedNode& proposer = scenario_.get_node(random_.draw_element(majority_));
    SimulatedNode& restarted_node = scenario_.get_node(random_.draw_element(majority_));
    const DiskImage image = restarted_node.get_disk().get_image();
    const int partition_round = random_.draw_boolean(0.5) ? 0 : 2;
    cluster_.get_network().set_filter(std::bind_front(&CreationSearch::filter_message, this));
    for (int round = 0; round < kRoundCount; ++round) {
      if (round == 1) {
        majority_.erase(restarted_node.get_index());
        restarted_node.crash(CrashKind::kPowerLoss);
        if (random_.draw_boolean(0.9)) restarted_node.get_disk().restore_image(image);
        restarted_node.start();
      }
      fault_ = draw_fault(round, partition_round, proposer.get_index());
      if (random_.draw_boolean(0.1)) {
        while (random_.draw_boolean(0.8)) add_node(/*has_own_domain=*/random_.draw_boolean(0.7));
      }
      if (random_.draw_boolean(0.3)) deliver_delayed_messages();
      if (round == 0) {
        send_request(proposer, make_submission());
      } else {
        loop_.run_for(random_.draw_skewed_duration(30s, 3));
      }
      while (random_.draw_boolean(round == 1 ? 0.3 : 0.6)) {
        send_request(random_.draw_boolean(round == 0 ? 0.8 : 0.2) ? proposer : draw_node(),
                     draw_request());
      }
    }
    send_request(restarted_node, make_submission());
    send_request(draw_node(), make_submission());
    cluster_.get_network().set_filter(nullptr);
    deliver_delayed_messages();
  }

  void deliver_delayed_messages() {
    for (NetworkMessage& message : std::exchange(delayed_messages_, {})) {
      cluster_.get_network().deliver_message(std::move(message));
    }
  }

  pb::ClientRequest draw_request() {
    if (random_.draw_boolean(0.6)) return make_submission();
    const std::string run_id = compute_run_id(request_id_);
    return random_.draw_boolean(0.5) ? make_get_request(run_id) : make_cancel_request(run_id);
  }

  // May return before the answer, so that requests overlap each other and the next fault.
  void send_request(SimulatedNode& node, const pb::ClientRequest& request) {
    if (random_.draw_boolean(0.7))
      return check_submission_time(cluster_.execute_request(node, request));
    cluster_.send_request(node, request,
                          std::bind_front(&CreationSearch::check_submission_time, this));
    loop_.run_for(random_.draw_skewed_duration(10s, 8));
  }

  void check_submission_time(const pb::ClientResponse& response) {
    if (!response.has_run()) return;
    const pb::RunStatus& run = response.run();
    const int64_t expected_ms =
        submitted_at_ms_by_run_id_.emplace(run.run_id(), run.submitted_at_ms()).first->second;
    loop_.require(run.submitted_at_ms() == expected_ms,
                  "run {} has submitted_at_ms={}; expected {}", run.run_id(), run.submitted_at_ms(),
                  expected_ms);
  }

  Random random_;
  std::string request_id_;
  std::set<int> majority_;
  NetworkFault fault_;
  std::vector<NetworkMessage> delayed_messages_;
  std::map<std::string, int64_t> submitted_at_ms_by_run_id_;
  Scenario scenario_;
  SimulatedCluster& cluster_ = scenario_.get_cluster();
  EventLoop& loop_ = scenario_.get_loop();
};

uint64_t read_environment_integer(const char* name, uint64_t default_value) {
  const char* text = std::getenv(name);
  return text != nullptr ? std::stoull(text) : default_value;
}

TEST(CreationSearchTest, EachRequestIdGivesOneRunThatEnds) {
  const uint64_t first_seed = read_environment_integer("PARAREAL_CREATION_FIRST_SEED", 0);
  const uint64_t seed_count = read_environment_integer("PARAREAL_CREATION_SEED_COUNT", 30);
  for (uint64_t seed = first_seed; seed < first_seed + seed_count; ++seed) {
    const std::string violation = CreationSearch(seed).find_violation();
    EXPECT_TRUE(violation.empty()) << "seed=" << seed << ": " << violation;
  }
}

}  // namespace
}  // namespace parareal::simulator
