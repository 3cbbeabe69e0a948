#include "scheme/machines/window.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <functional>
#include <vector>

#include "scheme/oracles/test_model.h"

namespace parareal {
namespace {

constexpr int kSliceCount = 512;

// The width of each sweep, if the sweep at a frontier accepts get_advance(frontier_index) slices
// or its whole window.
std::vector<int> compute_widths(const std::function<int(int)>& get_advance) {
  const pb::Problem problem =
      make_test_problem({.step_count = 5120,
                         .slice_count = kSliceCount,
                         .scheme_options = {make_number_parameter("initial_window", 8),
                                            make_number_parameter("window", 64)}});
  std::vector<int> widths;
  pb::WindowHistory history;
  for (int frontier_index = 0; frontier_index < kSliceCount;) {
    const Window window = choose_window(problem, frontier_index, history);
    history = window.history;
    widths.push_back(window.end - frontier_index);
    frontier_index += std::min(get_advance(frontier_index), widths.back());
  }
  return widths;
}

TEST(WindowTest, GrowsWithFrontierUpToMaximum) {
  const std::vector<int> widths = compute_widths([](int) { return 16; });
  EXPECT_EQ(std::vector(widths.begin(), widths.begin() + 7),
            (std::vector{8, 16, 32, 48, 64, 64, 64}));
}

TEST(WindowTest, ClosesWithoutProgressAndProbesRarely) {
  const std::vector<int> widths = compute_widths([](int) { return 1; });
  EXPECT_EQ(widths[12], 1);
  EXPECT_EQ(widths[12 + 64], 8);
  EXPECT_LE(std::ranges::count_if(widths, [](int width) { return width > 1; }), 36);
}

TEST(WindowTest, ReopensOnceConvergenceRecovers) {
  const std::vector<int> widths =
      compute_widths([](int frontier_index) { return frontier_index < 50 ? 1 : 16; });
  EXPECT_EQ(std::ranges::max(widths), 64);
}

}  // namespace
}  // namespace parareal
