#include "simulator/seed_run.h"

#include <gtest/gtest.h>

namespace parareal::simulator {
namespace {

// One test per seed, so that the shards divide them.
using SeedRunTest = testing::TestWithParam<int>;
INSTANTIATE_TEST_SUITE_P(FixedSeeds, SeedRunTest, testing::Range(0, 500));

TEST_P(SeedRunTest, KeepsEveryGuarantee) {
  const int seed = GetParam();
  EXPECT_EQ(run_seed(seed).violation.value_or(""), "") << "parareal-simulate replay " << seed;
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
