#include "protocol/quorum.h"

#include <gtest/gtest.h>

#include <algorithm>

#include "protocol/placement.h"
#include "protocol/test_cluster.h"

namespace parareal {
namespace {

bool has_bit(unsigned mask, int index) { return ((mask >> index) & 1U) != 0; }

// Smaller than kMaxCreationVoterCount, so that the enumerated rosters exceed it.
constexpr int kGroupSize = 5;

Quorum make_quorum(const TestCluster& test, const std::string& run_id) {
  Quorum quorum(test.cluster.membership, test.cluster.settled_roster.get_voters(), kGroupSize);
  quorum.select_voters(run_id);
  return quorum;
}

// Enumerates every roster between the settled and the current one, and every set of answers.
TEST(QuorumTest, MetQuorumHasAMajorityOfTheVotersUnderEveryPossibleRoster) {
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
    std::vector<pb::RunSummary> groups;
    for (unsigned mask = 0; mask < 1U << kNodeCount; mask += 1U << settled_count) {
      TestCluster other(settled_count, kDomainCount);
      add_nodes(other, mask);
      other.cluster.settled_roster.settle_current_roster({});
      groups.push_back(make_creation_summary(run_id, {make_quorum(other, run_id)}));
    }
    TestCluster test(settled_count, kDomainCount);
    test.cluster.settled_roster.settle_current_roster({});
    add_nodes(test, ~0U);

    for (unsigned mask = 0; mask < 1U << kNodeCount; ++mask) {
      const auto has_answered = [&](const pb::NodeReference& node) {
        return has_bit(mask, node.name().back() - '0');
      };
      Quorum quorum = make_quorum(test, run_id);
      for (const pb::Member* member : test.cluster.membership.get_roster()) {
        const pb::NodeReference node = make_reference(*member);
        if (has_answered(node)) quorum.add_answer(node, /*is_caught_up=*/true);
      }
      const bool has_every_majority = std::ranges::all_of(groups, [&](const auto& summary) {
        return 2 * std::ranges::count_if(summary.holders(), has_answered) > summary.holders_size();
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

}  // namespace
}  // namespace parareal
