#include "protocol/placement/record_group.h"

#include <gtest/gtest.h>

#include <numeric>
#include <random>

#include "protocol/context/test_cluster.h"

namespace parareal {
namespace {

TEST(RecordGroupTest, SizeIsTheLargestThatNoDomainDominates) {
  EXPECT_EQ(choose_group_size({9}), 1);
  EXPECT_EQ(choose_group_size({9, 2}), 4);
  EXPECT_EQ(choose_group_size({10, 1, 1}), 3);
  EXPECT_EQ(choose_group_size({3, 3, 3, 3}), 12);
  EXPECT_EQ(choose_group_size({171, 171, 170}), 16);
  EXPECT_EQ(choose_group_size({171, 170, 170, 1}), 16);
  EXPECT_EQ(choose_group_size(DomainSizes(512, 1)), 16);
}

TEST(RecordGroupTest, GroupToleratesAsManyLostDomainsAsOneNodePerDomain) {
  std::minstd_rand generator(1);
  for (int trial_index = 0; trial_index < 300; ++trial_index) {
    const int domain_count = 3 + trial_index % 14;
    TestCluster test(domain_count, domain_count);
    for (int count = static_cast<int>(generator() % 40); count > 0; --count) {
      const auto max_domain_index = generator() % domain_count;
      test.add_node(domain_count + count,
                    fmt::format("domain{}", generator() % (max_domain_index + 1)));
    }
    const Membership& membership = test.context.membership;
    const pb::RunSummary summary = choose_first_holders(membership, std::to_string(trial_index));
    std::vector<int> counts(domain_count);
    for (const pb::NodeReference& holder : summary.holders()) {
      ++counts[std::stoi(membership.get_failure_domain(holder.name()).substr(6))];
    }
    std::ranges::sort(counts);
    EXPECT_GT(counts.front(), 0) << trial_index;
    EXPECT_GT(2 * std::reduce(counts.begin(), counts.end() - count_tolerated_domains(domain_count)),
              summary.holders_size())
        << trial_index;
  }
}

}  // namespace
}  // namespace parareal
