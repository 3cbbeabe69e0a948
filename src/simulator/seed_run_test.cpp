#include "simulator/seed_run.h"

#include <gtest/gtest.h>

#include <array>
#include <set>

#include "simulator/test_jobs.h"

namespace parareal::simulator {
namespace {

// One test per seed, so that the shards divide them.
using SeedRunTest = testing::TestWithParam<int>;
INSTANTIATE_TEST_SUITE_P(FixedSeeds, SeedRunTest, testing::Range(0, 500));
INSTANTIATE_TEST_SUITE_P(FixedSeedsWithComputeNodes, SeedRunTest, testing::Range(1000, 1150));
INSTANTIATE_TEST_SUITE_P(RemovalBesideADisconnectedNode, SeedRunTest, testing::Values(9382713));
INSTANTIATE_TEST_SUITE_P(HedgeSuspendedByAHungGang, SeedRunTest, testing::Values(95028427));

TEST_P(SeedRunTest, KeepsEveryGuarantee) {
  const int seed = GetParam();
  EXPECT_EQ(run_seed(seed).violation.value_or(""), "") << "parareal-simulate replay " << seed;
}

TEST(ProblemCatalogTest, SegmentsHaveJumpsWithEachMethodWithAndWithoutSplittingAndMeans) {
  const ProblemCatalog& catalog = get_problem_catalog();
  std::set<std::array<bool, 3>> combinations;
  for (const pb::Problem* problem : catalog.problems) {
    const auto& certificates = catalog.references.get_reference(*problem).get_certificates();
    if (problem->scheme().segment_end_indexes().empty() || certificates.empty() ||
        certificates.back().error_bound() == 0)
      continue;
    combinations.insert({problem->scheme().has_single_sweep(), problem->max_tile_count() > 0,
                         certificates.back().has_diagnostics()});
  }
  EXPECT_EQ(combinations.size(), 8);
}

TEST(SeedReplayTest, SeedReplaysExactlyWithAndWithoutLog) {
  for (uint64_t seed = 0; seed < 5; ++seed) {
    std::FILE* log_file = std::tmpfile();
    ASSERT_NE(log_file, nullptr);
    const SeedResult logged = run_seed(seed, log_file);
    EXPECT_GT(std::ftell(log_file), 0);
    std::fclose(log_file);
    EXPECT_EQ(logged.fingerprint, run_seed(seed).fingerprint);
    EXPECT_NE(logged.fingerprint, run_seed(seed + 1).fingerprint);
  }
}

}  // namespace
}  // namespace parareal::simulator
