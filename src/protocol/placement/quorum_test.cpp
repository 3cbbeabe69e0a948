#include "protocol/placement/quorum.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <bit>
#include <random>

#include "protocol/context/test_cluster.h"

namespace parareal {
namespace {

constexpr int kNodeCount = 8;
constexpr unsigned kAllNodes = (1U << kNodeCount) - 1;

unsigned get_node_bit(const std::string& name) { return 1U << (name.back() - '0'); }

// The groups of a run under every roster that has the nodes of `stable_mask`, as masks.
std::set<unsigned> enumerate_groups(const Membership& membership, const std::string& run_id,
                                    unsigned stable_mask, QuorumOptions options) {
  std::set<unsigned> groups;
  const std::vector<std::string> names = rank_eligible_nodes(membership, run_id, {});
  for (unsigned roster_mask = 1; roster_mask <= kAllNodes; ++roster_mask) {
    if ((roster_mask & stable_mask) != stable_mask) continue;
    Members roster;
    for (const std::string& name : names) {
      if ((roster_mask & get_node_bit(name)) != 0) roster.push_back(membership.find(name));
    }
    unsigned group = 0;
    unsigned version_1_group = 0;
    std::set<std::string> domains;
    for (const pb::Member* member : choose_group(roster, options.limits)) {
      group |= get_node_bit(member->name());
      if (domains.insert(member->process().failure_domain()).second) version_1_group = group;
    }
    groups.insert({group, options.includes_version_1_groups ? version_1_group : group});
  }
  return groups;
}

int compute_worst_margin(const std::set<unsigned>& groups, unsigned answer_mask) {
  int margin = kNodeCount;
  for (const unsigned group : groups) {
    // A single voter that has answered is all of its group.
    if (std::has_single_bit(group) && (group & answer_mask) != 0) continue;
    margin = std::min(margin, 2 * std::popcount(group & answer_mask) - std::popcount(group));
  }
  return margin;
}

Quorum add_answers(Quorum quorum, unsigned answer_mask) {
  for (const Quorum::Voter& voter : quorum.get_voters()) {
    if ((answer_mask & get_node_bit(voter.node.name())) != 0) {
      quorum.add_answer(voter.node, /*is_caught_up=*/true);
    }
  }
  return quorum;
}

// Draws domains and stable nodes, and enumerates every roster and every set of answers.
TEST(QuorumTest, MetQuorumHasAMajorityOfTheGroupUnderEveryPossibleRoster) {
  std::minstd_rand generator(1);
  for (int trial_index = 0; trial_index < 300; ++trial_index) {
    TestCluster test(1, 1);
    for (int index = 1; index < kNodeCount; ++index) {
      test.add_node(index, fmt::format("domain{}", generator() % (2 + trial_index % 11)));
    }
    const Membership& membership = test.context.membership;
    unsigned stable_mask = 0;
    std::vector<Quorum::Voter> voters;
    for (const pb::Member* member : membership.get_roster()) {
      const bool is_stable = std::cmp_greater_equal(generator() % 6, trial_index % 5);
      if (is_stable) stable_mask |= get_node_bit(member->name());
      voters.push_back({make_reference(*member), member->process().failure_domain(), is_stable});
    }
    const QuorumOptions options{.limits = {.max_size = 4 + static_cast<int>(generator() % 5)},
                                .includes_version_1_groups = trial_index % 4 == 0};
    const Quorum all_runs_quorum(membership, voters, options);
    Quorum run_quorum = all_runs_quorum;
    const std::string run_id = std::to_string(trial_index);
    run_quorum.select_voters(run_id);
    const std::set<unsigned> groups = enumerate_groups(membership, run_id, stable_mask, options);

    for (unsigned answer_mask = 0; answer_mask <= kAllNodes; ++answer_mask) {
      const int margin = compute_worst_margin(groups, answer_mask);
      for (const Quorum& empty_quorum : {run_quorum, all_runs_quorum}) {
        const Quorum quorum = add_answers(empty_quorum, answer_mask);
        ASSERT_TRUE(margin >= 1 || !quorum.is_met()) << trial_index << " " << answer_mask;
        ASSERT_TRUE(margin >= 2 || !quorum.tolerates_old_disk())
            << trial_index << " " << answer_mask;
      }
      if (stable_mask == kAllNodes && !options.includes_version_1_groups) {
        const int min_margin = std::popcount(*groups.begin()) <= kMaxSmallGroupSize ? 1 : 2;
        ASSERT_EQ(add_answers(run_quorum, answer_mask).is_met(), margin >= min_margin)
            << trial_index << " " << answer_mask;
      }
    }
  }
}

TEST(QuorumTest, SilentVotersAndTheRestartedOnesOfOneDomainAreNoMajority) {
  for (const int domain_count : {2, 3, 4, 5, 8}) {
    TestCluster test(kNodeCount, domain_count);
    test.context.settled_roster.settle_current_roster({});
    const pb::RunSummary group = choose_first_holders(test.context.membership, "0123456789abcdef");
    for (unsigned answer_mask = 0; answer_mask <= kAllNodes; ++answer_mask) {
      CreationQuorum quorum = *test.context.settled_roster.make_creation_quorum(group.run_id());
      std::vector<int> answer_counts(domain_count);
      int silent_count = 0;
      for (const pb::NodeReference& holder : group.holders()) {
        const unsigned bit = get_node_bit(holder.name());
        if ((answer_mask & bit) == 0) {
          ++silent_count;
        } else {
          quorum.add_answer(holder, /*is_caught_up=*/false);
          ++answer_counts[std::countr_zero(bit) % domain_count];
        }
      }
      EXPECT_EQ(quorum.is_met(),
                2 * (silent_count + std::ranges::max(answer_counts)) <= group.holders_size())
          << domain_count << " " << answer_mask;
    }
  }
}

TEST(QuorumTest, RosterWithAJoinSettlesWithoutOneDomain) {
  for (const int domain_count : {3, 4, 5}) {
    for (int node_count = domain_count; node_count < 30; ++node_count) {
      TestCluster test(node_count, domain_count);
      SettledRoster& settled_roster = test.context.settled_roster;
      settled_roster.settle_current_roster({});
      test.add_node(node_count, "domain2");
      std::vector<Quorum::Voter> voters = settled_roster.get_voters();
      for (Quorum::Voter& voter : voters) {
        voter.has_answered = voter.is_caught_up = voter.failure_domain != "domain1";
      }
      EXPECT_TRUE(settled_roster.make_quorum(voters).is_met()) << domain_count << " " << node_count;
    }
  }
}

TEST(QuorumTest, RosterOfWireVersion1NeedsItsOwnVotersUntilItSettlesAgain) {
  TestCluster test(30, 3);
  SettledRoster& settled_roster = test.context.settled_roster;
  settled_roster.settle_current_roster({});
  pb::SettledRoster stored = settled_roster.get_value();
  stored.clear_has_version_2_groups();
  SettledRoster upgraded(test.context.membership, test.context.metadata,
                         {{{kJoinKey, ""}, {"settled_roster", stored.SerializeAsString()}}, {}});
  const pb::RunSummary group = choose_first_holders(test.context.membership, "0123456789abcdef");
  for (const bool has_settled : {false, true}) {
    EXPECT_EQ(upgraded.is_current(), has_settled);
    CreationQuorum quorum = *upgraded.make_creation_quorum("0123456789abcdef");
    // The first two are a majority of the three voters of version 1.
    for (int index = 2; index < kMaxRecordHolderCount; ++index) {
      quorum.add_answer(group.holders(index), /*is_caught_up=*/true);
    }
    EXPECT_EQ(quorum.is_met(), has_settled);
    upgraded.settle_current_roster({});
  }
}

TEST(QuorumTest, VotersAreTheFirstHoldersWhoeverIsDead) {
  for (const int domain_count : {3, 24}) {
    TestCluster test(24, domain_count);
    test.context.settled_roster.settle_current_roster({});
    const std::string run_id = "0123456789abcdef";
    const pb::RunSummary holders = choose_first_holders(test.context.membership, run_id);
    for (int index = 1; index < 24; ++index) test.kill_node(fmt::format("node{}", index));
    const CreationQuorum quorum = *test.context.settled_roster.make_creation_quorum(run_id);
    EXPECT_EQ(quorum.get_summary().holders_size(), kMaxRecordHolderCount);
    for (const auto& voter : quorum.get_summary().holders()) EXPECT_TRUE(is_holder(holders, voter));
  }
}

}  // namespace
}  // namespace parareal
