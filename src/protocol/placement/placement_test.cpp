#include "protocol/placement/placement.h"

#include <gtest/gtest.h>

#include "common/run_id.h"
#include "protocol/context/test_cluster.h"
#include "protocol/record/record_state.h"

namespace parareal {
namespace {

constexpr const char* kRunId = "0123456789abcdef";

pb::RunDefinition define_run(const TestCluster& test, const std::string& run_id, int slice_count) {
  pb::RunDefinition definition;
  pb::Problem& problem = *definition.mutable_job()->mutable_problem();
  problem.set_slice_count(slice_count);
  for (const std::string& name : choose_placement(test.context.membership, run_id, problem)) {
    definition.add_placement(name);
  }
  return definition;
}

using Link = std::pair<std::string, std::string>;

std::set<Link> list_links(const pb::RunDefinition& definition) {
  std::set<Link> links;
  for (int index = 0; index < definition.placement_size(); ++index) {
    links.emplace(definition.placement(index),
                  definition.placement((index + 1) % definition.placement_size()));
  }
  return links;
}

TEST(PlacementTest, NeighbourCountIsBoundedAndTheDiameterIsSmall) {
  for (const size_t ring_size : {2, 5, 17, 18, 64, 512, 1000}) {
    const std::vector<size_t> offsets = get_neighbour_offsets(ring_size);
    EXPECT_LE(offsets.size(), 8);
    std::set<size_t> reached = {0};
    for (int hop = 0; hop < 6; ++hop) {
      for (const size_t index : std::set(reached)) {
        for (const size_t offset : offsets) {
          reached.insert({(index + offset) % ring_size, (index + ring_size - offset) % ring_size});
        }
      }
    }
    EXPECT_EQ(reached.size(), ring_size);
  }
}

TEST(PlacementTest, ConsecutiveSlicesAreInDifferentFailureDomains) {
  const TestCluster test(/*node_count=*/48, /*domain_count=*/6);
  const Membership& membership = test.context.membership;
  const pb::RunDefinition definition = define_run(test, kRunId, 512);
  EXPECT_EQ(std::set(definition.placement().begin(), definition.placement().end()).size(), 48);
  for (int first_index = 0; first_index < 510; ++first_index) {
    std::set<std::string> domains;
    for (int index = first_index; index < first_index + 3; ++index) {
      domains.insert(
          membership.get_failure_domain(find_slice_owner(membership, kRunId, definition, index)));
    }
    EXPECT_EQ(domains.size(), 3) << "first_index=" << first_index;
  }
}

TEST(PlacementTest, RunsStartOnDifferentNodes) {
  const TestCluster test(512, 512);
  std::set<std::string> first_names;
  for (int index = 0; index < 40; ++index) {
    first_names.insert(define_run(test, compute_run_id(std::to_string(index)), 512).placement(0));
  }
  EXPECT_GE(first_names.size(), 35);
}

// A chain that follows a slower one over the same nodes cannot overtake it.
TEST(PlacementTest, RunsShareFewLinks) {
  const TestCluster test(512, 512);
  std::vector<std::set<Link>> earlier_runs;
  for (int index = 0; index < 40; ++index) {
    const std::set<Link> links =
        list_links(define_run(test, compute_run_id(std::to_string(index)), 512));
    for (const std::set<Link>& earlier_links : earlier_runs) {
      std::vector<Link> shared_links;
      std::ranges::set_intersection(links, earlier_links, std::back_inserter(shared_links));
      EXPECT_LT(shared_links.size(), 512 / 6);
    }
    earlier_runs.push_back(links);
  }
}

TEST(PlacementTest, ConsecutiveSlicesAreOnNeighbours) {
  for (const int node_count : {2, 3, 4, 17, 18, 100, 512}) {
    const TestCluster test(node_count, node_count);
    const Members ring = order_ring(test.context.membership.get_roster());
    std::set<Link> neighbour_links;
    for (const size_t offset : get_neighbour_offsets(ring.size())) {
      for (size_t index = 0; index < ring.size(); ++index) {
        const std::string& name = ring[(index + offset) % ring.size()]->name();
        neighbour_links.insert({{ring[index]->name(), name}, {name, ring[index]->name()}});
      }
    }
    const std::set<Link> links = list_links(define_run(test, kRunId, 512));
    EXPECT_EQ(links.size(), node_count);
    EXPECT_TRUE(std::ranges::includes(neighbour_links, links)) << "node_count=" << node_count;
  }
}

TEST(PlacementTest, OnlyTheSlicesOfADeadNodeMoveAndTheyScatter) {
  TestCluster test(32, 32);
  const pb::RunDefinition definition = define_run(test, kRunId, 512);
  test.kill_node("node7");
  test.add_node(/*index=*/99, "domain99");
  std::set<std::string> substitute_names;
  for (int index = 0; index < 512; ++index) {
    const std::string owner = find_slice_owner(test.context.membership, kRunId, definition, index);
    if (definition.placement(index % 32) == "node7") {
      substitute_names.insert(owner);
    } else {
      EXPECT_EQ(owner, definition.placement(index % 32));
    }
  }
  EXPECT_GE(substitute_names.size(), 8);
  EXPECT_FALSE(substitute_names.contains("node7"));
}

}  // namespace
}  // namespace parareal
