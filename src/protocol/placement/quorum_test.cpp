#include "protocol/placement/quorum.h"

#include <gtest/gtest.h>

#include <algorithm>

#include "protocol/context/test_cluster.h"
#include "protocol/placement/placement.h"

namespace parareal {
namespace {

bool has_bit(unsigned mask, int index) { return ((mask >> index) & 1U) != 0; }

// The first node of each failure domain in the run's order, up to `group_size`.
std::vector<pb::NodeReference> choose_group(const Membership& membership, const std::string& run_id,
                                            int group_size) {
  std::vector<pb::NodeReference> group;
  std::set<std::string> domains;
  for (const std::string& name : rank_eligible_nodes(membership, run_id, {})) {
    if (std::ssize(group) < group_size &&
        domains.insert(membership.get_failure_domain(name)).second) {
      group.push_back(make_reference(*membership.find(name)));
    }
  }
  return group;
}

// The parameter is a group size that the enumerated rosters can exceed.
class QuorumTest : public testing::TestWithParam<int> {};

// Enumerates every roster between the settled and the current one, and every set of answers.
TEST_P(QuorumTest, MetQuorumHasAMajorityOfTheVotersUnderEveryPossibleRoster) {
  constexpr int kNodeCount = 8;
  constexpr int kDomainCount = 6;
  int met_count = 0;
  for (int settled_count = 1; settled_count <= kNodeCount; ++settled_count) {
    const std::string run_id = fmt::format("{:016x}", settled_count);
    const auto add_nodes = [&](TestCluster& test, unsigned mask) {
      for (int index = settled_count; index < kNodeCount; ++index) {
        if (has_bit(mask, index))
          test.add_node(index, fmt::format("domain{}", index % kDomainCount));
      }
    };
    std::vector<std::vector<pb::NodeReference>> groups;
    for (unsigned mask = 0; mask < 1U << kNodeCount; mask += 1U << settled_count) {
      TestCluster other(settled_count, kDomainCount);
      add_nodes(other, mask);
      groups.push_back(choose_group(other.context.membership, run_id, GetParam()));
    }
    TestCluster test(settled_count, kDomainCount);
    test.context.settled_roster.settle_current_roster({});
    add_nodes(test, ~0U);

    for (unsigned mask = 0; mask < 1U << kNodeCount; ++mask) {
      const auto has_answered = [&](const pb::NodeReference& node) {
        return has_bit(mask, node.name().back() - '0');
      };
      Quorum quorum(test.context.membership, test.context.settled_roster.get_voters(), GetParam());
      quorum.select_voters(run_id);
      for (const pb::Member* member : test.context.membership.get_roster()) {
        const pb::NodeReference node = make_reference(*member);
        if (has_answered(node)) quorum.add_answer(node, /*is_caught_up=*/true);
      }
      const bool has_every_majority = std::ranges::all_of(groups, [&](const auto& group) {
        return 2 * std::ranges::count_if(group, has_answered) > std::ssize(group);
      });
      met_count += quorum.is_met();
      EXPECT_TRUE(has_every_majority || !quorum.is_met()) << settled_count << " " << mask;
      if (settled_count == kNodeCount) {
        EXPECT_EQ(quorum.is_met(), has_every_majority) << mask;
      }
    }
  }
  EXPECT_GT(met_count, 0);
}

INSTANTIATE_TEST_SUITE_P(EvenAndOddGroups, QuorumTest, testing::Values(4, 5));

TEST(VoterTest, DeathsDoNotChangeARunsVoters) {
  TestCluster test(24, 24);
  test.context.settled_roster.settle_current_roster({});
  const auto get_voters = [&] {
    const std::string run_id = "0123456789abcdef";
    return make_creation_summary(run_id,
                                 *test.context.settled_roster.make_creation_quorums(run_id));
  };
  const pb::RunSummary voters = get_voters();
  EXPECT_EQ(voters.holders_size(), kMaxCreationVoterCount);
  for (int index = 1; index < 24; ++index) test.kill_node(fmt::format("node{}", index));
  EXPECT_EQ(get_voters().SerializeAsString(), voters.SerializeAsString());
}

}  // namespace
}  // namespace parareal
